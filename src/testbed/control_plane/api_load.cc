#include "testbed/control_plane/api_load.h"

#include "scenario/viewer_commands.h"

namespace wavelength {
namespace {

constexpr int kMaxConnectionCount = 8000;  // Of all parts, to the leaders of all shards.

}  // namespace

ApiLoad::ApiLoad(const ClusterConfig& cluster, const std::vector<Duration>& title_durations,
                 int part_count)
    : cluster_(cluster), title_durations_(title_durations) {
  std::vector<std::vector<std::string>> urls_by_shard(cluster.GetShardCount());
  for (const ControllerConfig& controller : cluster.controllers) {
    urls_by_shard[controller.shard].push_back(cluster.GetPublicUrl(controller));
  }
  for (auto& urls : urls_by_shard) {
    callers_.emplace_back(std::move(urls), kMaxConnectionCount / part_count / urls_by_shard.size());
  }
}

Task<std::deque<CallSample>> ApiLoad::Run(std::deque<ViewerRequest> requests, Instant start_time,
                                          std::stop_token stop) {
  start_time_ = start_time;
  const Executor executor = co_await kCurrentExecutor;
  viewers_.reserve(requests.size());  // Rehashing would delay requests.
  for (const ViewerRequest& request : requests) {
    const Duration delay = start_time + request.time - ReadClock();
    if (delay > 0s) co_await SleepFor(delay);
    if (stop.stop_requested()) co_return std::move(samples_);
    DispatchRequest(request, executor);
  }
  while (active_viewer_count_ > 0) co_await SleepFor(10ms);
  co_return std::move(samples_);
}

void ApiLoad::DispatchRequest(const ViewerRequest& request, const Executor& executor) {
  if (request.action == ViewerAction::kPause || request.action == ViewerAction::kResume) return;
  if ((request.action == ViewerAction::kPlay) == viewers_.contains(request.viewer)) return;
  Viewer& viewer = viewers_[request.viewer];
  viewer.requests.push_back(request);
  if (viewer.requests.size() > 1) return;
  ++active_viewer_count_;
  SpawnTask(executor, ExecuteRequests(request.viewer));
}

Task<> ApiLoad::ExecuteRequests(int64_t viewer_id) {
  Viewer& viewer = viewers_.at(viewer_id);
  bool has_stream = true;
  for (size_t index = 0; has_stream && index < viewer.requests.size(); ++index) {
    has_stream = co_await ExecuteRequest(viewer, viewer.requests[index]);
  }
  viewer.requests.clear();
  if (!has_stream) viewers_.erase(viewer_id);
  --active_viewer_count_;
}

Task<bool> ApiLoad::ExecuteRequest(Viewer& viewer, ViewerRequest request) {
  StreamCall call;
  if (request.action == ViewerAction::kPlay) {
    viewer.shard = cluster_.regions[request.region_index].shard;
    viewer.title_index = request.title_index;
    call = MakePlayCall(request, title_durations_[viewer.title_index]);
    call.max_wait = 0s;
  } else if (request.action == ViewerAction::kSeek) {
    call.kind = StreamCallKind::kSeek;
    call.position = ComputeRequestPosition(request, title_durations_[viewer.title_index]);
  } else {
    call.kind = StreamCallKind::kStop;
  }
  const bool has_succeeded = co_await MeasureCall(viewer, call, request.time);
  if (call.kind == StreamCallKind::kStop) co_return false;
  if (has_succeeded) {
    call.kind = StreamCallKind::kLocate;
    call.playback_index = viewer.playback_index;
    co_await MeasureCall(viewer, call, ReadClock() - start_time_);
  }
  co_return !viewer.public_id.empty();
}

Task<bool> ApiLoad::MeasureCall(Viewer& viewer, const StreamCall& call, Duration start_time) {
  const StreamCredentials credentials{viewer.public_id, call.viewer};
  Result<ApiReply> reply = co_await callers_[viewer.shard].SendCall(call, credentials);
  std::string_view outcome = reply ? "ok" : "error";
  if (reply && reply->stream.problem) outcome = GetReasonName(reply->stream.problem->reason);
  samples_.push_back(
      {start_time, ReadClock() - start_time_ - start_time, outcome, call.kind, viewer.shard});
  if (reply && !reply->public_id.empty()) {
    viewer.public_id = std::move(reply->public_id);
    viewer.playback_index = reply->stream.playback_index;
  }
  co_return outcome == "ok";
}

}  // namespace wavelength
