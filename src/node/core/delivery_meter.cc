#include "node/core/delivery_meter.h"

#include <algorithm>

#include "protocol/path_timing.h"

namespace wavelength {
namespace {

// Pending reads that take longer than this to arrive wait for more than a full queue of the link
// and one retransmission.
constexpr Duration kMaxReplyTime = kSlowestBackbonePath.GetReplyTimeout(1) + 2 * kMaxQueueDelay;
// An origin that sends nothing for longer has an outage, which is a matter of failover.
constexpr Duration kMaxSilenceTime = 250ms;
constexpr Duration kMinReportedDuration = 300ms;
constexpr Duration kMaxRateWindow = 800ms;

}  // namespace

void DeliveryMeter::Read::MarkDelivered() const {
  path_->delivered_size += path_.get_deleter().size.count();
}

void DeliveryMeter::Read::Remover::operator()(Path* path) const {
  path->pending_size -= size.count();
}

DeliveryMeter::Read DeliveryMeter::StartRead(const std::string& origin, Bytes size) {
  const std::scoped_lock lock(mutex_);
  Path& path = paths_[origin];
  path.pending_size += size.count();
  return {path, size};
}

void DeliveryMeter::RecordActivity(const std::string& origin) {
  const std::scoped_lock lock(mutex_);
  paths_[origin].has_activity = true;
}

std::optional<pb::NodeMessage> DeliveryMeter::SampleLatePaths(Instant now) {
  const std::scoped_lock lock(mutex_);
  pb::NodeMessage message;
  for (auto& [origin, path] : paths_) {
    const Sample sample{now, Bytes(path.delivered_size)};
    // After a pause of this relay, the activity has no known time.
    const bool is_interrupted = now - path.activity_time > kMaxSilenceTime + kSampleInterval;
    if (std::exchange(path.has_activity, false)) path.activity_time = now;
    std::erase_if(path.samples, [&](const Sample& old) { return now - old.time > kMaxRateWindow; });
    const auto compute_rate = [&](const Sample& start) {
      return start.time < now ? (sample.delivered - start.delivered) / (now - start.time) : Rate();
    };
    path.samples.push_back(sample);
    if (is_interrupted || now - path.activity_time > kMaxSilenceTime ||
        Bytes(path.pending_size) <= compute_rate(path.samples.front()) * kMaxReplyTime) {
      path.on_time_until = now;
    }
    if (now - path.on_time_until < kMinReportedDuration) continue;
    pb::LatePath& late_path = *message.add_late_paths();
    late_path.set_origin(origin);
    late_path.set_duration_us((now - path.on_time_until).count());
    late_path.set_delivered_bps(
        compute_rate(*std::ranges::upper_bound(path.samples, path.on_time_until, {}, &Sample::time))
            .count());
  }
  if (message.late_paths().empty()) return std::nullopt;
  return message;
}

}  // namespace wavelength
