#include "relay/core/lead_pacer.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

// Several steps of a starting stream, and a quarter of the longest step interval.
constexpr Duration kMeasurementInterval = 240ms;
// The rest absorbs the difference between one interval's reserved load and the next one's.
constexpr double kIdleRateFraction = 0.5;
// Of the slower link. On a full link, deadlines give this to streams that have the least buffered.
constexpr double kMinRateFraction = 0.1;

}  // namespace

LeadPacer::LeadPacer(const LinkPacer& ingress, const LinkPacer& egress)
    : ingress_(ingress), egress_(egress) {}

bool LeadPacer::TryConsumeBytes(Bytes size, Instant now) {
  const std::lock_guard lock(mutex_);
  if (now - update_time_ >= kMeasurementInterval) UpdateRate(now);
  if (!pacer_.IsReady(now)) return false;
  pacer_.ConsumeBytes(size, now);
  return true;
}

void LeadPacer::SetMaxRate(Rate rate) {
  const std::lock_guard lock(mutex_);
  max_rate_ = rate;
  if (rate > Rate()) pacer_.SetRate(std::min(pacer_.GetRate(), rate));
}

void LeadPacer::UpdateRate(Instant now) {
  const Duration elapsed = now - std::exchange(update_time_, now);
  const auto take_size = [](const LinkPacer& pacer, Bytes& total_size) {
    const Bytes previous_size = std::exchange(total_size, pacer.GetConsumedSize());
    return total_size - previous_size;
  };
  const Bytes lead_size = take_size(pacer_, lead_size_);
  const auto measure_idle_rate = [&](const LinkPacer& link, Bytes& total_size) {
    return link.GetRate() - std::max(take_size(link, total_size) - lead_size, 0_B) / elapsed;
  };
  const Rate idle_rate = std::min(measure_idle_rate(ingress_, ingress_size_),
                                  measure_idle_rate(egress_, egress_size_));
  const Rate min_rate = std::min(ingress_.GetRate(), egress_.GetRate()).ScaleBy(kMinRateFraction);
  // A mean over a longer time does not show the streams that have just started.
  const bool is_current = elapsed < 2 * kMeasurementInterval;
  const Rate rate =
      is_current ? std::max(min_rate, idle_rate.ScaleBy(kIdleRateFraction)) : min_rate;
  pacer_.SetRate(max_rate_ > Rate() ? std::min(rate, max_rate_) : rate);
}

}  // namespace wavelength
