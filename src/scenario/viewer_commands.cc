#include "scenario/viewer_commands.h"

#include <algorithm>

#include "catalog/title_generator.h"
#include "protocol/segments.h"
#include "scenario/scenario_cluster.h"

namespace wavelength {

Duration ComputeRequestPosition(const ViewerRequest& request, Duration title_duration) {
  return std::min(FromSeconds(request.position * ToSeconds(title_duration)), title_duration - 1ms);
}

Duration ComputeSeekPosition(const ViewerRequest& seek, Duration title_duration,
                             Duration playout_position) {
  return seek.skip_distance > 0s ? playout_position + seek.skip_distance
                                 : ComputeRequestPosition(seek, title_duration);
}

StreamCall MakePlayCall(const ViewerRequest& request, Duration title_duration) {
  return {.kind = StreamCallKind::kPlay,
          .title = FormatGeneratedTitleId(request.title_index),
          .region = FormatRegionName(request.region_index),
          .buffer_size = request.buffer_size,
          .viewer = fmt::format("viewer-{}", request.viewer),
          .is_stock_player = request.plays_hls,
          .segment_window = request.plays_hls ? kDefaultSegmentWindow : 0us,
          .position = ComputeRequestPosition(request, title_duration)};
}

void ApplyViewerRequest(const ViewerRequest& request, Duration title_duration, ClientCore& client,
                        Instant now) {
  if (request.action == ViewerAction::kStop) return client.Stop(now);
  if (client.is_queued()) return;
  if (request.action == ViewerAction::kPause) return client.Pause(now);
  if (request.action == ViewerAction::kResume) return client.Resume(now);
  client.Seek(ComputeRequestPosition(request, title_duration), now);
}

}  // namespace wavelength
