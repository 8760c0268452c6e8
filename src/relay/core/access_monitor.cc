#include "relay/core/access_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/access_limit.h"

namespace wavelength {
namespace {

// A byte is queued if it is unacknowledged after this many round trips and a delayed
// acknowledgement, which is longer than a fast retransmission takes.
constexpr int kRecoveryRoundTripCount = 2;
constexpr Duration kMaxAcknowledgementDelay = 40ms;
// A backlog with steady progress outlasts a retransmission timeout and the slow start after it.
constexpr Duration kMinBacklogDuration = 1100ms;
// The rate is that of the recent part of a longer backlog.
constexpr Duration kMaxBacklogDuration = 3 * kMinBacklogDuration;
// The socket holds this multiple of what the link carries in a step, so the link never idles.
constexpr int kBacklogStepCount = 2;

// A write at this multiple of the measured rate shows a recovery, and not only its scatter.
constexpr double kRecoveryRateRatio = 1.4;

constexpr Duration kReportInterval = 1s;

}  // namespace

void AccessMonitor::ResetConnection() {
  writes_.clear();
  last_sample_ = {};
  backlog_start_.reset();
  max_send_offset_ = kUnboundedOffset;
}

void AccessMonitor::RecordWrite(Bytes offset, Instant now) {
  if (writes_.empty() || (writes_.back().time < now && writes_.back().offset < offset)) {
    writes_.push_back({now, offset});
  }
}

void AccessMonitor::AddSample(Bytes sent_offset, const ViewerBacklog& backlog, Instant now) {
  const TimedOffset sample{now, sent_offset - backlog.unacknowledged_size};
  const TimedOffset previous = std::exchange(last_sample_, sample);
  max_send_offset_ = kUnboundedOffset;
  if (writes_.empty()) return;
  if (IsWatching(now) && writes_.front().offset == previous.offset) {
    CheckRate(writes_.front(), sample, backlog);
  }
  if (backlog.unacknowledged_size == 0_B) {
    writes_.clear();
    return backlog_start_.reset();
  }
  const auto next_write =
      std::ranges::upper_bound(writes_, sample.offset, {}, &TimedOffset::offset);
  if (next_write != writes_.begin()) writes_.erase(writes_.begin(), std::prev(next_write));
  const TimedOffset& write = writes_.front();
  const bool is_queued =
      !backlog.is_window_closed && sample.offset > previous.offset &&
      now - write.time > kRecoveryRoundTripCount * backlog.round_trip + kMaxAcknowledgementDelay;
  if (!is_queued) return backlog_start_.reset();
  if (backlog_start_) return MeasureBacklog(previous, sample);
  backlog_start_ = {write.time + backlog.round_trip, write.offset};
}

void AccessMonitor::MeasureBacklog(const TimedOffset& previous, const TimedOffset& sample) {
  const Bytes step_size = sample.offset - previous.offset;
  max_send_offset_ = sample.offset + step_size * kBacklogStepCount;
  const Duration duration = sample.time - backlog_start_->time;
  if (duration < kMinBacklogDuration || sample.time <= previous.time) return;
  // The last step is faster than the whole backlog if that began with a pause.
  rate_ = std::max((sample.offset - backlog_start_->offset) / duration,
                   step_size / (sample.time - previous.time));
  has_evidence_ = true;
  if (duration > kMaxBacklogDuration) backlog_start_ = sample;
}

void AccessMonitor::CheckRate(const TimedOffset& write, const TimedOffset& sample,
                              const ViewerBacklog& backlog) {
  const Duration duration = sample.time - write.time - backlog.round_trip;
  if (duration <= backlog.round_trip + kMaxAcknowledgementDelay || backlog.is_window_closed) return;
  if ((sample.offset - write.offset) / duration > rate_.ScaleBy(kRecoveryRateRatio)) {
    watch_end_time_ = sample.time;
    has_evidence_ = false;
  } else if (backlog.unacknowledged_size > 0_B) {
    has_evidence_ = true;
  }
}

std::optional<Rate> AccessMonitor::TakeReport(Instant now) {
  if (!has_evidence_ || now < next_report_time_) return std::nullopt;
  has_evidence_ = false;
  next_report_time_ = now + kReportInterval;
  watch_end_time_ = now + kAccessLimitLifetime;
  return rate_;
}

}  // namespace wavelength
