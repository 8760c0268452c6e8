#include "admission/placement/link_price.h"

#include <algorithm>
#include <cmath>

namespace wavelength {
namespace {

constexpr double kMaxPricedHeadroomFraction = 0.5;
// Startups fill the earlier blocks, and no choice of a stored schedule changes that.
constexpr size_t kFirstPricedBlock = 2;
// A block that is this fraction of the limit below the peak has 1/e of the peak's price.
constexpr double kPriceDecayFraction = 0.015;
// Most blocks are so far below the peak that their price is less than a rate's rounding.
constexpr double kMinExponent = -20;

}  // namespace

std::optional<LinkPrice> LinkPrice::Create(Ledger& ledger, ResourceId link) {
  LedgerResource& resource = ledger.GetResource(link);
  const LoadUnits limit = std::max(resource.budget.limit, 1);
  if (resource.FindHeadroom() > kMaxPricedHeadroomFraction * limit) return std::nullopt;
  return LinkPrice(resource.GetRecentPeaks(), limit, ledger.now());
}

LinkPrice::LinkPrice(const BlockLoad& load, LoadUnits limit, LedgerTime now)
    : elapsed_time_(now % kBlockDuration) {
  LoadUnits peak = 0;
  for (size_t block = kFirstPricedBlock; block < kBlockCount; ++block) {
    peak = std::max(peak, load.GetBlock(block));
  }
  for (size_t block = kFirstPricedBlock; block < kBlockCount; ++block) {
    const double exponent = (load.GetBlock(block) - peak) / (kPriceDecayFraction * limit);
    weight_sums_[block + 1] =
        weight_sums_[block] + (exponent > kMinExponent ? std::exp(exponent) : 0);
  }
}

double LinkPrice::SumWeights(Duration time) const {
  const auto block = static_cast<size_t>(time / kBlockDuration);
  if (block >= kBlockCount) return weight_sums_.back();
  return std::lerp(weight_sums_[block], weight_sums_[block + 1],
                   ToSeconds(time % kBlockDuration) / ToSeconds(kBlockDuration));
}

double LinkPrice::ComputeWeightedRate(const StoredSchedule& schedule, Duration clock) const {
  size_t index = std::max<size_t>(schedule.FindPointAfter(clock), 1);
  SchedulePoint from = schedule.GetPoint(index - 1);
  double sum = 0;
  for (double weight = 0; weight < weight_sums_.back() && index < schedule.point_count(); ++index) {
    const SchedulePoint to = schedule.GetPoint(index);
    const double end_weight = SumWeights(to.time - clock + elapsed_time_);
    sum += (end_weight - weight) * static_cast<double>(ComputeSegmentRate(from, to).count());
    weight = end_weight;
    from = to;
  }
  return sum / weight_sums_.back();
}

}  // namespace wavelength
