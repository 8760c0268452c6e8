#include "relay/core/viewer_partition_detector.h"

#include <algorithm>

#include "protocol/path_timing.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kCheckInterval = 100ms;
// The retransmission timeouts that one viewer's silence must outlast.
constexpr int kToleratedLossCount = 2;
// The losses of many viewers are independent, so this does not grow with their round trips.
constexpr Duration kMinSilenceTime = PathTiming().GetReplyTimeout(kToleratedLossCount);
constexpr ptrdiff_t kConclusiveSilentViewerCount = 16;

}  // namespace

void ViewerPartitionDetector::RecordActivity(Instant time) {
  activity_time_ = std::max(activity_time_, time);
  scope_ = Scope::kNone;
}

bool ViewerPartitionDetector::CheckIfDue(RelayStreamTable& streams,
                                         const std::function<void(RelayStream&)>& poll_viewer,
                                         Instant now) {
  if (now < check_time_) return false;
  check_time_ = now + kCheckInterval;
  ptrdiff_t silent_count = 0;
  Duration max_silence_time{};
  for (auto& [id, stream] : streams) {
    if (now - activity_time_ < kMinSilenceTime) break;
    poll_viewer(stream);
    const Duration silence_time = stream.viewer().GetSilenceTime(now);
    silent_count += silence_time >= stream.viewer().round_trip() + kCheckInterval;
    max_silence_time = std::max(max_silence_time, silence_time);
  }
  if (std::min(now - activity_time_, max_silence_time) < kMinSilenceTime) return true;
  if (silent_count >= kConclusiveSilentViewerCount) {
    scope_ = Scope::kAllViewers;
  } else if (now - activity_time_ > kAmpleBufferWriteInterval) {
    scope_ = std::max(scope_, Scope::kSilentViewers);
  }
  return true;
}

bool ViewerPartitionDetector::IsPartitioned(const RelayStream& stream, Instant now) const {
  const RelayPlan& plan = stream.plan();
  if (!has_partition() || plan.is_stock_player || plan.clock_mode == pb::CLOCK_STOPPED)
    return false;
  const PathTiming path{stream.viewer().round_trip()};
  return scope_ == Scope::kAllViewers ||
         stream.viewer().GetSilenceTime(now) >= path.GetReplyTimeout(kToleratedLossCount);
}

}  // namespace wavelength
