#include "capacity/pacing_policy.h"

#include <algorithm>
#include <utility>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// Media leaves unused the rate that would drain the queue in this time.
constexpr Duration kDrainTimeConstant = 100ms;
constexpr double kMinDrainingRateFraction = 0.65;  // Of the limit.
// Origins spread their padding over a region's relays, and spare only one that has a queue. Media
// that made room for it at once would keep that queue short, and lose the padding's share.
constexpr Duration kToleratedIngressQueueDelay = 25ms;
constexpr Duration kMaxSampleInterval = 1min;  // The first sample has no predecessor.
constexpr Duration kMaxUnexplainedBacklogTime = 25ms;
// A link that carries this fraction of its limit for such an interval is full.
constexpr double kMinFullLoadFraction = 0.93;
constexpr Duration kMinLoadInterval = 200ms;
// For this long, streams that catch up keep the link full. The slack stays unused meanwhile,
// because headers or an error of the limit would otherwise fill the queues again.
constexpr Duration kCatchUpTime = 5s;
// If the limit is too high, the socket queues fill again. TCP then shares the link equally, which
// stalls the streams that start at a high rate.
constexpr double kBackoffRateFraction = 0.9;
constexpr Duration kBackoffTime = 3s;
constexpr Duration kMinBackoffStartDelay = 1200ms;  // Until then, the queue of the drop drains.
// Slow access links look like such a backlog, and a lasting backoff would starve the reservations.
constexpr Duration kMaxBackoffStartDelay = 12s;

}  // namespace

void PacingPolicy::AddSample(const LinkSample& sample) {
  const Bytes submitted = sample.media_submitted - last_sample_.media_submitted;
  const Bytes media = sample.media_delivered - last_sample_.media_delivered;
  const Bytes padding = sample.padding_delivered - last_sample_.padding_delivered;
  const Duration interval = std::min(sample.time - last_sample_.time, kMaxSampleInterval);
  allowed_size_ += GetRate() * interval;
  const Bytes drained = std::max(limit_ * interval, media + padding);
  queue_size_ = std::max(queue_size_ + submitted + padding - drained, 0_B);
  media_backlog_ = std::max(media_backlog_ + submitted - media, 0_B);

  if (const Duration time = sample.time - load_interval_start_.time; time >= kMinLoadInterval) {
    const Bytes size = sample.GetTotalDelivered() - load_interval_start_.GetTotalDelivered();
    is_full_ = size / time >= limit_.ScaleBy(kMinFullLoadFraction);
    is_media_waiting_ = sample.media_submitted - load_interval_start_.media_submitted >=
                        std::exchange(allowed_size_, 0_B).ScaleBy(1 - kMaxUnusedFraction);
    has_padding_ = sample.padding_delivered - load_interval_start_.padding_delivered >
                   size.ScaleBy(kMaxUnusedFraction);
    load_interval_start_ = sample;
    // The backlog of a drop includes transfers that were cancelled since.
    if (!is_full_ && HasDropSince(sample.time - kCatchUpTime))
      media_backlog_ -= std::min(media_backlog_, std::exchange(queue_size_, 0_B));
  }
  // A backlog that padding has caused is no evidence against the limit.
  has_padding_ |= padding > drained.ScaleBy(kMaxUnusedFraction);
  if (is_full_ && !has_padding_ && sample.is_media_backlogged &&
      HasDropSince(sample.time - kMaxBackoffStartDelay) &&
      !HasDropSince(sample.time - kMinBackoffStartDelay)) {
    backoff_end_time_ = sample.time + kBackoffTime;
  }
  last_sample_ = sample;
  recent_totals_.push_back({sample.time, sample.GetTotalDelivered()});
  while (recent_totals_.size() > 1 && sample.time - recent_totals_[1].time >= kMinLoadInterval) {
    recent_totals_.pop_front();
  }
}

Rate PacingPolicy::GetCarriedRate() const {
  if (recent_totals_.empty()) return Rate();
  const auto& [time, size] = recent_totals_.front();
  return (recent_totals_.back().size - size) / std::max(last_sample_.time - time, kMinLoadInterval);
}

void PacingPolicy::SetLimit(Rate limit) {
  if (limit >= std::exchange(limit_, limit)) return;
  queue_size_ = media_backlog_;
  drop_time_ = last_sample_.time;
}

void PacingPolicy::EndProbe() {
  provisional_rate_.reset();
  media_backlog_ = queue_size_;
}

bool PacingPolicy::HasUnexplainedBacklog() const {
  return media_backlog_ - queue_size_ > limit_ * kMaxUnexplainedBacklogTime;
}

Rate PacingPolicy::GetRate() const {
  Rate rate =
      std::max(limit_ - queue_size_ / kDrainTimeConstant, limit_.ScaleBy(kMinDrainingRateFraction));
  const Rate usable_rate = limit_.ScaleBy(kUsableGoodputFraction);
  if (HasDropSince(last_sample_.time - kCatchUpTime)) {
    rate = std::min(rate, usable_rate);
  } else if (is_media_waiting_ && last_sample_.is_counted_on_arrival) {
    const Bytes excess = std::max(queue_size_ - limit_ * kToleratedIngressQueueDelay, 0_B);
    rate = std::max(rate, usable_rate - excess / kDrainTimeConstant);
  }
  if (last_sample_.time < backoff_end_time_)
    rate = std::min(rate, limit_.ScaleBy(kBackoffRateFraction));
  return std::min(rate, provisional_rate_.value_or(rate));
}

}  // namespace wavelength
