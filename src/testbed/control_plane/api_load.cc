#include "testbed/control_plane/api_load.h"

#include "protocol/tokens.h"
#include "scenario/viewer_commands.h"
#include "testbed/control_plane/relay_callers.h"

namespace wavelength {
namespace {

constexpr int kMaxConnectionCount = 8000;  // Of all parts, to the leaders of all shards.
constexpr Bytes kFailoverOffset = 64_KiB;  // Within the shortest playback.

}  // namespace

ApiLoad::ApiLoad(const ClusterConfig& cluster, const std::vector<Duration>& title_durations,
                 ApiLoadOptions options)
    : cluster_(cluster), title_durations_(title_durations), options_(std::move(options)) {
  std::vector<std::vector<std::string>> urls_by_shard(cluster.GetShardCount());
  for (const ControllerConfig& controller : cluster.controllers) {
    urls_by_shard[controller.shard].push_back(cluster.GetPublicUrl(controller));
  }
  for (auto& urls : urls_by_shard) {
    callers_.emplace_back(std::move(urls),
                          kMaxConnectionCount / options_.part_count / urls_by_shard.size(),
                          options_.tls);
  }
}

Task<std::deque<CallSample>> ApiLoad::Run(std::deque<ViewerRequest> requests, Instant start_time,
                                          std::stop_token stop) {
  start_time_ = start_time;
  const Executor executor = co_await kCurrentExecutor;
  viewers_.reserve(requests.size());  // Rehashing would delay requests.
  for (const Fault& fault : options_.relay_faults) SpawnTask(executor, ReportRelayFailure(fault));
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
  AddStep({.request = request}, executor);
}

void ApiLoad::AddStep(Step step, const Executor& executor) {
  const int64_t viewer_id = step.request.viewer;
  Viewer& viewer = viewers_[viewer_id];
  viewer.steps.push_back(std::move(step));
  if (viewer.steps.size() > 1) return;
  ++active_viewer_count_;
  SpawnTask(executor, ExecuteSteps(viewer_id));
}

Task<> ApiLoad::ReportRelayFailure(Fault fault) {
  const Executor executor = co_await kCurrentExecutor;
  co_await SleepFor(start_time_ + fault.time - ReadClock());
  std::vector<int64_t> viewer_ids;
  for (const auto& [id, viewer] : viewers_) {
    if (viewer.relay == fault.target) viewer_ids.push_back(id);
  }
  for (const int64_t id : viewer_ids) {
    AddStep({{.time = fault.time, .viewer = id}, fault.target}, executor);
  }
}

Task<> ApiLoad::ExecuteSteps(int64_t viewer_id) {
  Viewer& viewer = viewers_.at(viewer_id);
  if (options_.uses_device_connections && !viewer.device_tls) {
    viewer.device_tls = TlsContext::CopyWithTicketCache(options_.tls);
  }
  bool has_stream = true;
  for (size_t index = 0; has_stream && index < viewer.steps.size(); ++index) {
    DeviceConnection connection(viewer_id, viewer.device_tls, abandoned_sockets_);
    DeviceConnection* device = options_.uses_device_connections ? &connection : nullptr;
    if (viewer.steps[index].failed_relay.empty()) {
      has_stream = co_await ExecuteRequest(viewer, viewer.steps[index].request, device);
    } else {
      co_await FailOver(viewer, viewer.steps[index], device);
    }
    connection.AbandonConnection();
  }
  viewer.steps.clear();
  if (!has_stream) viewers_.erase(viewer_id);
  --active_viewer_count_;
}

Task<> ApiLoad::FailOver(Viewer& viewer, Step step, DeviceConnection* device) {
  StreamCall call;
  call.kind = StreamCallKind::kLocate;
  call.playback_index = viewer.playback_index;
  call.client_position = ClientPosition{.offset = kFailoverOffset, .rendition = viewer.rendition};
  call.failed_relay = step.failed_relay;
  co_await MeasureCall(viewer, call, step.request.time, device);
}

Task<bool> ApiLoad::ExecuteRequest(Viewer& viewer, ViewerRequest request,
                                   DeviceConnection* device) {
  StreamCall call;
  if (request.action == ViewerAction::kPlay) {
    viewer.region_index = request.region_index;
    viewer.title_index = request.title_index;
    call = MakePlayCall(request, title_durations_[viewer.title_index]);
    call.max_wait = 0s;
  } else if (request.action == ViewerAction::kSeek) {
    call.kind = StreamCallKind::kSeek;
    call.position = ComputeRequestPosition(request, title_durations_[viewer.title_index]);
  } else {
    call.kind = StreamCallKind::kStop;
  }
  const bool has_succeeded = co_await MeasureCall(viewer, call, request.time, device);
  if (call.kind == StreamCallKind::kStop) co_return false;
  if (has_succeeded && options_.relay_callers == nullptr) {
    call.kind = StreamCallKind::kLocate;
    call.playback_index = viewer.playback_index;
    co_await MeasureCall(viewer, call, ReadClock() - start_time_, device);
  }
  co_return !viewer.public_id.empty();
}

// Like a client, a viewer calls its stream's relay unless it has none or that has failed.
Task<Result<ApiReply>> ApiLoad::SendCall(const Viewer& viewer, const StreamCall& call,
                                         const StreamCredentials& credentials,
                                         DeviceConnection* device) {
  RelayCallers* relays = options_.relay_callers;
  if (relays == nullptr)
    return callers_[cluster_.regions[viewer.region_index].shard].SendCall(call, credentials,
                                                                          device);
  const bool has_relay = !viewer.relay.empty() && call.failed_relay.empty();
  return relays->SendCall(
      has_relay ? viewer.relay
                : relays->SelectRelay(viewer.region_index, random_.DrawBits(), call.failed_relay),
      call, credentials);
}

Task<bool> ApiLoad::MeasureCall(Viewer& viewer, const StreamCall& call, Duration start_time,
                                DeviceConnection* device) {
  const StreamCredentials credentials{viewer.public_id, call.viewer};
  Result<ApiReply> reply = co_await SendCall(viewer, call, credentials, device);
  std::string_view outcome = reply ? "ok" : "error";
  if (reply && reply->stream.problem) outcome = GetReasonName(reply->stream.problem->reason);
  samples_.push_back({start_time, ReadClock() - start_time_ - start_time, outcome, call.kind,
                      cluster_.regions[viewer.region_index].shard, !call.failed_relay.empty(),
                      ParseStreamId(viewer.public_id).value_or(0)});
  if (reply && !reply->public_id.empty()) {
    viewer.public_id = std::move(reply->public_id);
    viewer.playback_index = reply->stream.playback_index;
    viewer.rendition = reply->stream.rendition;
  }
  if (reply && !reply->stream.relay.empty()) viewer.relay = reply->stream.relay;
  co_return outcome == "ok";
}

}  // namespace wavelength
