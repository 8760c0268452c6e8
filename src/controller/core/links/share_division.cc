#include "controller/core/links/share_division.h"

namespace wavelength {
namespace {

// A donor acts only if its surplus is this fraction of its fair spare, and at least
// kMinTransferPpm.
constexpr double kMinSurplusFraction = 0.25;
constexpr double kMinTransferPpm = 100;
// Of the usual weight of a shard that admits nobody while another waits. It is left for seeks.
constexpr double kYieldingWeightFraction = 0.125;

bool YieldsTo(const pb::ShareNotice& notice, const pb::ShareNotice& other) {
  if (notice.has_waiting_streams())
    return HasReturningViewers(other) && !HasReturningViewers(notice);
  const bool has_no_waiting_play = !notice.requests_spare() && notice.queue_wait_us() == 0;
  return other.has_waiting_streams() || (other.requests_spare() && has_no_waiting_play) ||
         Duration(other.queue_wait_us() - notice.queue_wait_us()) > kQueueOrderTolerance;
}

// The share of notices[index] once it has credited everything that was given to it.
int64_t ComputeEventualShare(std::span<const pb::ShareNotice> notices, size_t index) {
  const pb::ShareNotice& receiver = notices[index];
  int64_t share =
      receiver.share_ppm() + std::min<int64_t>(ComputeBalance(receiver.shard(), receiver), 0);
  for (const pb::ShareNotice& donor : notices) {
    share += std::max<int64_t>(0, GetTotal(donor.given_ppm(), receiver.shard()) -
                                      GetTotal(receiver.received_ppm(), donor.shard()));
  }
  return share;
}

}  // namespace

int64_t GetTotal(const TransferTotals& totals, uint32_t shard) {
  return shard < std::ssize(totals) ? totals[shard] : 0;
}

void AddToTotal(TransferTotals& totals, uint32_t shard, int64_t amount) {
  if (shard >= std::ssize(totals)) totals.Resize(shard + 1, 0);
  totals[shard] += amount;
}

int64_t ComputeUnclaimedShare(std::span<const pb::ShareNotice> notices) {
  int64_t share = kWholeSharePpm;
  for (size_t index = 0; index < notices.size(); ++index) {
    share -= ComputeEventualShare(notices, index);
  }
  return share;
}

std::vector<int64_t> ComputeDonations(std::span<const pb::ShareNotice> notices,
                                      double base_spare_ppm) {
  std::vector<double> shares;
  double share_sum = 0;
  double required_sum = 0;
  for (size_t index = 0; index < notices.size(); ++index) {
    share_sum += shares.emplace_back(ComputeEventualShare(notices, index));
    required_sum += notices[index].required_ppm();
  }
  const double spare = share_sum - required_sum;
  const double equal_weight = std::max(required_sum, spare) / static_cast<double>(notices.size());
  double base_spare = std::min(base_spare_ppm, spare / static_cast<double>(notices.size()));
  std::vector<double> weights;
  weights.reserve(notices.size());
  for (const pb::ShareNotice& notice : notices) {
    const bool yields =
        std::ranges::any_of(notices, [&](const auto& other) { return YieldsTo(notice, other); });
    if (yields) base_spare = 0;
    weights.push_back((notice.required_ppm() + equal_weight) *
                      (yields ? kYieldingWeightFraction : 1));
  }
  const double weight_sum = std::reduce(weights.begin(), weights.end());
  const auto compute_fair_spare = [&](size_t index) {
    const double rest = spare - base_spare * static_cast<double>(notices.size());
    return spare > 0 ? base_spare + rest * weights[index] / weight_sum : 0;
  };
  const auto compute_deficit = [&](size_t index) {
    return notices[index].required_ppm() + compute_fair_spare(index) - shares[index];
  };

  const size_t donor = notices.size() - 1;
  const double surplus = -compute_deficit(donor);
  if (surplus < std::max(kMinTransferPpm, kMinSurplusFraction * compute_fair_spare(donor)))
    return {};
  double deficit_sum = 0;
  for (size_t index = 0; index < donor; ++index)
    deficit_sum += std::max(0.0, compute_deficit(index));
  std::vector<int64_t> donations(donor);
  for (size_t index = 0; index < donor; ++index) {
    donations[index] =
        static_cast<int64_t>(surplus * std::max(0.0, compute_deficit(index)) / deficit_sum);
  }
  return donations;
}

}  // namespace wavelength
