#include "node/core/delivery_meter.h"

#include <algorithm>

namespace wavelength {
namespace {

// An origin that sends nothing for longer has an outage, which is a matter of failover.
constexpr Duration kMaxSilenceTime = 250ms;
constexpr Duration kMinReportedDuration = 300ms;
constexpr Duration kMaxRateWindow = 800ms;
// A single path gets its limit after this much lateness. A slow one completes so few reads in
// kMaxRateWindow that their rate can exceed its own by more than the limit's slack.
constexpr Duration kMaxBacklogWindow = 2500ms;
// The bursts of reads vary a queue by about this much, so only a shorter one ends a backlog.
constexpr Duration kMinBacklogTime = DeliveryMeter::kMaxReplyTime / 2;

}  // namespace

void OriginMeter::Read::MarkDelivered() const {
  meter_->delivered_size_ += meter_.get_deleter().size.count();
}

void OriginMeter::Read::Remover::operator()(OriginMeter* meter) const {
  meter->pending_size_ -= size.count();
}

OriginMeter::Read OriginMeter::StartRead(Bytes size) {
  pending_size_ += size.count();
  return {*this, size};
}

std::optional<Rate> OriginMeter::FindRecentRate() const {
  const Rate rate(recent_bps_);
  return rate >= Rate() ? std::optional(rate) : std::nullopt;
}

std::optional<pb::LatePath> OriginMeter::TakeSample(Instant now) {
  const Sample sample{now, Bytes(delivered_size_)};
  // After a pause of this relay, the activity has no known time.
  bool is_interrupted = now - activity_time_ > kMaxSilenceTime + DeliveryMeter::kSampleInterval;
  if (has_activity_.exchange(false)) activity_time_ = now;
  is_interrupted |= now - activity_time_ > kMaxSilenceTime;
  std::erase_if(samples_, [&](const Sample& old) { return now - old.time > kMaxBacklogWindow; });
  const auto compute_rate = [&](const Sample& start) {
    return start.time < now ? (sample.delivered - start.delivered) / (now - start.time) : Rate();
  };
  samples_.push_back(sample);
  const Rate former_rate = FindRecentRate().value_or(Rate());
  const Rate recent_rate =
      compute_rate(*std::ranges::lower_bound(samples_, now - kMaxRateWindow, {}, &Sample::time));
  recent_bps_ = recent_rate.count();
  const Bytes pending_size(pending_size_);
  if (is_interrupted || pending_size <= recent_rate * kMinBacklogTime) backlog_start_ = now;
  if (is_interrupted || pending_size <= recent_rate * DeliveryMeter::kMaxReplyTime) {
    lateness_start_ = now;
  }
  if (now - lateness_start_ < kMinReportedDuration) return std::nullopt;
  Rate rate = compute_rate(*std::ranges::upper_bound(samples_, backlog_start_, {}, &Sample::time));
  // A read counts when it completes, so one window can exceed the path's rate by a whole read.
  if (now - backlog_start_ > kMaxRateWindow) rate = std::min({rate, recent_rate, former_rate});
  pb::LatePath report;
  report.set_duration_us((now - backlog_start_).count());
  report.set_delivered_bps(rate.count());
  report.set_backlog_us((pending_size / std::max(rate, 1_kbps)).count());
  return report;
}

OriginMeter& DeliveryMeter::GetOriginMeter(const std::string& origin) {
  const std::scoped_lock lock(mutex_);
  return paths_[origin];
}

std::optional<pb::NodeMessage> DeliveryMeter::SampleLatePaths(Instant now) {
  const std::scoped_lock lock(mutex_);
  pb::NodeMessage message;
  for (auto& [origin, path] : paths_) {
    if (std::optional<pb::LatePath> report = path.TakeSample(now)) {
      report->set_origin(origin);
      *message.add_late_paths() = std::move(*report);
    }
  }
  if (message.late_paths().empty()) return std::nullopt;
  return message;
}

}  // namespace wavelength
