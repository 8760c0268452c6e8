#include "capacity/pacing_policy.h"

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

constexpr Duration kMaxDrainTime = 1s;
constexpr double kDrainingRateFraction = 0.65;  // Of the limit.
// A link that carries less of its limit for such an interval has drained.
constexpr double kMaxIdleLoadFraction = 0.93;
constexpr Duration kMinIdleInterval = 200ms;
// For this long, streams that catch up keep the link full. The slack stays unused meanwhile,
// because headers or an error of the limit would otherwise fill the queues again.
constexpr Duration kCatchUpTime = 5s;
// Probes add about 5% to a full link, and the limit can be too high, so the socket queues can fill
// again. TCP then shares the link equally, which stalls the streams that start at a high rate.
constexpr double kBackoffRateFraction = 0.9;
constexpr Duration kBackoffTime = 3s;
// Slow access links look like such a backlog, and a lasting backoff would starve the reservations.
constexpr Duration kMaxBackoffStartDelay = 12s;

}  // namespace

void PacingPolicy::AddSample(const LinkSample& sample) {
  const Duration interval = sample.time - last_sample_.time;
  const Bytes size = sample.GetTotalDelivered() - last_sample_.GetTotalDelivered();
  const bool is_idle =
      interval >= kMinIdleInterval && size < limit_.ScaleBy(kMaxIdleLoadFraction) * interval;
  is_draining_ = is_draining_ && !is_idle && sample.time - *drop_time_ < kMaxDrainTime;
  if (interval >= kMinIdleInterval) is_full_ = !is_idle;
  if (is_full_ && sample.is_media_backlogged && !is_draining_ && drop_time_ &&
      sample.time - *drop_time_ < kMaxBackoffStartDelay) {
    backoff_end_time_ = sample.time + kBackoffTime;
  }
  last_sample_ = sample;
}

void PacingPolicy::SetLimit(Rate limit) {
  if (limit >= std::exchange(limit_, limit)) return;
  is_draining_ = true;
  drop_time_ = last_sample_.time;
}

Rate PacingPolicy::GetRate() const {
  Rate rate = limit_;
  if (drop_time_ && last_sample_.time - *drop_time_ < kCatchUpTime)
    rate = limit_.ScaleBy(is_draining_ ? kDrainingRateFraction : kUsableGoodputFraction);
  if (last_sample_.time < backoff_end_time_)
    rate = std::min(rate, limit_.ScaleBy(kBackoffRateFraction));
  return std::min(rate, provisional_rate_.value_or(rate));
}

}  // namespace wavelength
