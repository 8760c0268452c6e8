#include "relay/core/access_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/access_limit.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// A byte is queued if it is unacknowledged after this many round trips and a delayed
// acknowledgement, which is longer than a fast retransmission takes.
constexpr int kRecoveryRoundTripCount = 2;
constexpr Duration kMaxAcknowledgementDelay = 40ms;
// A longer time without an acknowledged byte is an outage, which tells no rate.
constexpr Duration kMaxProgressGap = 3 * AccessMonitor::kMinInterval;
// A socket that waited for the network for less of an interval has waited for the relay.
constexpr double kMinBusyFraction = 0.75;
// A backlog of this duration and this many round trips outlasts a retransmission timeout and the
// slow start after it.
constexpr Duration kMinBacklogDuration = 800ms;
constexpr int kSlowStartRoundTripCount = 4;
// The rate is that of the recent part of a longer backlog.
constexpr Duration kMaxBacklogDuration = 3s;
// The socket holds what the link carries in a round trip and two steps of a backlog, so the link
// never idles.
constexpr Duration kSocketDuration = 250ms;
static_assert(kAccessReportHoldTime < kSocketDuration);
// A long step leaves the link idle for most of a second, and the viewer needs about this long to
// regain its guard time.
constexpr Duration kShortStepDuration = 2 * kFullGuardTime;

// This many writes in a row at this multiple of the reported rate show a recovery, and not only
// its scatter or acknowledgements that were delayed together.
constexpr int kRecoveryWriteCount = 3;
constexpr double kRecoveryRateRatio = 1.4;
// A rate under this multiple of the reported one may need another rendition.
constexpr double kFurtherDropRateRatio = 0.8;

// The interval between a stream's reports doubles up to the second value, which bounds the leader's
// load, and renews a limit twice within its lifetime.
constexpr Duration kMinReportInterval = 1s;
constexpr Duration kMaxReportInterval = 10s;
static_assert(2 * kMaxReportInterval < kAccessLimitLifetime);

Bytes GetQueuedSize(const ViewerBacklog& backlog) {
  return backlog.unacknowledged_size - backlog.selectively_acknowledged_size;
}

Duration GetMaxTransitTime(const ViewerBacklog& backlog) {
  return kRecoveryRoundTripCount * backlog.round_trip + kMaxAcknowledgementDelay;
}

}  // namespace

void AccessMonitor::ResetConnection(Instant now) {
  EndBacklog(now);
  sample_time_ = now;
  hold_end_time_ = observation_end_time_ = Instant::min();
}

void AccessMonitor::ObserveBefore(Bytes offset, Instant now) {
  EndBacklog(now);
  withheld_offset_ = offset;
  observation_end_time_ = now + kMinInterval;
  short_step_end_time_ = std::max(short_step_end_time_, observation_end_time_);
}

void AccessMonitor::HandlePlan(Rate limit, Instant now) {
  hold_end_time_ = Instant::min();
  const bool has_limit = now < limit_end_time_;
  if (limit > Rate() && !has_limit && report_time_ == Instant::min()) {
    // The stream's previous relay has measured the link.
    reported_rate_ = limit;
    limit_end_time_ = now + kAccessLimitLifetime;
  } else if (limit == Rate() && has_limit) {
    ResetReportInterval();  // A new leader does not know the limit.
  }
}

void AccessMonitor::AddSample(Bytes sent_offset, const ViewerBacklog& backlog, Rate schedule_rate,
                              Instant now) {
  sample_time_ = now;
  if (backlog.is_window_closed || !backlog.delivery) return EndBacklog(now);
  if (now < limit_end_time_ && !has_backlog()) CheckRate(backlog, now);
  if (backlog.unacknowledged_size == 0_B) return EndBacklog(now);
  interval_ += *backlog.delivery;
  const Duration elapsed = now - interval_start_time_;
  if (has_backlog()) LimitSocket(sent_offset, backlog);
  if (elapsed < (interval_.size > 0_B ? kMinInterval : kMaxProgressGap)) return;
  // The first interval can begin before the write.
  const Duration min_busy_time =
      has_backlog() ? FromSeconds(ToSeconds(elapsed) * kMinBusyFraction) : kMinInterval * 3 / 4;
  if (interval_.size == 0_B || interval_.duration < min_busy_time) return EndBacklog(now);
  ExtendBacklog(sent_offset, backlog, schedule_rate, now);
}

Bytes AccessMonitor::GetMaxSendOffset(Duration guard_time) const {
  if (sample_time_ < hold_end_time_) return 0_B;
  if (sample_time_ < observation_end_time_) return withheld_offset_;
  const bool may_limit = guard_time >= kFailoverGuardTime || sample_time_ < limit_end_time_;
  return may_limit ? max_send_offset_ : kUnboundedOffset;
}

void AccessMonitor::LimitSocket(Bytes sent_offset, const ViewerBacklog& backlog) {
  max_send_offset_ = sent_offset - GetQueuedSize(backlog) + max_queued_size_;
}

void AccessMonitor::EndBacklog(Instant now) {
  interval_start_time_ = now;
  interval_ = backlog_ = {};
  max_send_offset_ = kUnboundedOffset;
}

void AccessMonitor::ExtendBacklog(Bytes sent_offset, const ViewerBacklog& backlog,
                                  Rate schedule_rate, Instant now) {
  const bool is_first_interval = !has_backlog();
  const SocketDelivery interval = std::exchange(interval_, {});
  interval_start_time_ = now;
  backlog_ += interval;
  // The last interval is faster than the whole backlog if that began with an outage.
  const Rate rate = std::max(backlog_.size / backlog_.duration, interval.size / interval.duration);
  // Once the relay limits the socket, the busy time shows that the link has a queue.
  if (rate >= schedule_rate ||
      (is_first_interval && GetQueuedSize(backlog) <= rate * GetMaxTransitTime(backlog))) {
    return EndBacklog(now);
  }
  max_queued_size_ = rate * (kSocketDuration + backlog.round_trip);
  LimitSocket(sent_offset, backlog);
  short_step_end_time_ = now + kShortStepDuration;
  if (is_first_interval ||
      backlog_.duration < kMinBacklogDuration + kSlowStartRoundTripCount * backlog.round_trip) {
    return;
  }
  fast_write_count_ = 0;
  const bool has_limit = now < limit_end_time_;
  const bool is_scatter = has_limit && rate <= reported_rate_.ScaleBy(kRecoveryRateRatio);
  unreported_rate_ = is_scatter ? std::min(rate, reported_rate_) : rate;
  if (!has_limit || rate < reported_rate_.ScaleBy(kFurtherDropRateRatio)) ResetReportInterval();
  if (backlog_.duration > kMaxBacklogDuration)
    backlog_ = {backlog_.size / 2, backlog_.duration / 2};
}

void AccessMonitor::CheckRate(const ViewerBacklog& backlog, Instant now) {
  const auto [size, duration] = *backlog.delivery;
  if (duration == 0s) return;
  // The transmission of a shorter write cannot be told from its round trip.
  const bool is_measurable = duration > GetMaxTransitTime(backlog);
  const Rate rate = size / (is_measurable ? duration - backlog.round_trip : duration);
  if (rate > reported_rate_.ScaleBy(kRecoveryRateRatio)) {
    if (++fast_write_count_ < kRecoveryWriteCount) return;
    limit_end_time_ = now;
    unreported_rate_.reset();
  } else if (is_measurable && size > 0_B) {
    fast_write_count_ = 0;
    unreported_rate_ = unreported_rate_.value_or(reported_rate_);
  }
}

void AccessMonitor::ResetReportInterval() {
  report_interval_ = std::min(report_interval_, kMinReportInterval);
}

std::optional<Rate> AccessMonitor::TakeReport(Instant now) {
  if (!unreported_rate_ || now < report_time_ + report_interval_) return std::nullopt;
  reported_rate_ = *std::exchange(unreported_rate_, std::nullopt);
  report_time_ = now;
  report_interval_ = std::clamp(2 * report_interval_, kMinReportInterval, kMaxReportInterval);
  limit_end_time_ = now + kAccessLimitLifetime;
  if (has_backlog()) hold_end_time_ = now + kAccessReportHoldTime;
  return reported_rate_;
}

}  // namespace wavelength
