#include "capacity/pacing_policy.h"

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

constexpr Duration kDrainTime = 1s;
constexpr double kMaxDrainFraction = 0.4;  // Of the limit.
// A link that carries less of its limit for such an interval has drained.
constexpr double kMaxIdleLoadFraction = 0.93;
constexpr Duration kMinIdleInterval = 200ms;
// For this long, streams that catch up keep the link full. The slack stays unused meanwhile,
// because headers or an error of the limit would otherwise fill the queues again.
constexpr Duration kCatchUpTime = 5s;

}  // namespace

void PacingPolicy::AddSample(const LinkSample& sample) {
  const Duration interval = sample.time - last_sample_.time;
  const Bytes media_size = sample.media_delivered - last_sample_.media_delivered;
  const Bytes size = media_size + sample.padding_delivered - last_sample_.padding_delivered;
  backlog_ = std::max(backlog_ + std::min(offered_rate_, GetRate()) * interval - media_size, 0_B);
  // The backlog is overestimated if full sockets have kept it in the deadline queue.
  if (interval >= kMinIdleInterval && size < limit_.ScaleBy(kMaxIdleLoadFraction) * interval)
    drain_rate_ = Rate();
  last_sample_ = sample;
}

void PacingPolicy::HandlePass(Rate media_rate) {
  offered_rate_ = media_rate;
  backlog_ = 0_B;
}

void PacingPolicy::SetLimit(Rate limit) {
  if (limit >= std::exchange(limit_, limit)) return;
  drain_rate_ = std::min(backlog_ / kDrainTime, limit.ScaleBy(kMaxDrainFraction));
  drop_time_ = last_sample_.time;
}

Rate PacingPolicy::GetRate() const {
  const Duration age = drop_time_ ? last_sample_.time - *drop_time_ : Duration::max();
  Rate rate = age < kCatchUpTime ? limit_.ScaleBy(kUsableGoodputFraction) : limit_;
  if (age < kDrainTime) rate = std::min(rate, limit_ - drain_rate_);
  return std::min(rate, provisional_rate_.value_or(rate));
}

}  // namespace wavelength
