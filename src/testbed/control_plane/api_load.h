#pragma once

#include <deque>
#include <stop_token>
#include <unordered_map>

#include "base/random.h"
#include "scenario/fault.h"
#include "scenario/request_source.h"
#include "testbed/control_plane/shard_caller.h"

namespace wavelength {

class RelayCallers;

struct CallSample {
  Duration start_time{};  // In scenario time; for a scheduled request, when it was due.
  Duration latency{};
  std::string_view outcome;  // "ok", "error" or the reason of a refusal.
  StreamCallKind kind = StreamCallKind::kPlay;
  uint32_t shard = 0;
  bool is_failover = false;
  StreamId stream_id = 0;  // 0 for a play.
};

struct ApiLoadOptions {
  int part_count = 1;
  uint64_t seed = 0;  // Of the choice of relays.
  std::shared_ptr<const TlsContext> tls;
  // Each play, seek, stop and failover opens a DeviceConnection.
  bool uses_device_connections = false;
  RelayCallers* relay_callers = nullptr;  // If not null, it sends every call.
  std::vector<Fault> relay_faults;  // At each, the viewers of the target report that it has failed.
};

// One thread's part of a scenario's viewers, who make calls and fetch no media. At a controller,
// each play and seek is followed by its redirect. A viewer who vanishes stops instead, and pauses
// are skipped.
class ApiLoad {
 public:
  // `cluster` and `title_durations` must outlive the load.
  ApiLoad(const ClusterConfig& cluster, const std::vector<Duration>& title_durations,
          ApiLoadOptions options);

  // Returns once every call has ended. Call once.
  Task<std::deque<CallSample>> Run(std::deque<ViewerRequest> requests, Instant start_time,
                                   std::stop_token stop);

 private:
  struct Step {
    ViewerRequest request;  // Only its time and viewer apply to a failover.
    std::string failed_relay;
  };

  struct Viewer {
    std::string public_id;  // Empty until the admission.
    uint32_t region_index = 0;
    uint32_t title_index = 0;
    uint32_t playback_index = 0;
    std::string relay;
    int rendition = 0;
    std::shared_ptr<const TlsContext> device_tls;  // Holds its session ticket.
    std::vector<Step> steps;                       // The first is being executed.
  };

  void DispatchRequest(const ViewerRequest& request, const Executor& executor);
  void AddStep(Step step, const Executor& executor);
  Task<> ReportRelayFailure(Fault fault);
  Task<> ExecuteSteps(int64_t viewer_id);
  Task<> FailOver(Viewer& viewer, Step step, DeviceConnection* device);
  // Returns false once the viewer has no stream.
  Task<bool> ExecuteRequest(Viewer& viewer, ViewerRequest request, DeviceConnection* device);
  Task<Result<ApiReply>> SendCall(const Viewer& viewer, const StreamCall& call,
                                  const StreamCredentials& credentials, DeviceConnection* device);
  Task<bool> MeasureCall(Viewer& viewer, const StreamCall& call, Duration start_time,
                         DeviceConnection* device);

  const ClusterConfig& cluster_;
  const std::vector<Duration>& title_durations_;
  const ApiLoadOptions options_;
  Instant start_time_;
  Random random_{options_.seed};
  std::deque<ShardCaller> callers_;  // By shard.
  std::unordered_map<int64_t, Viewer> viewers_;
  std::deque<StreamSocket> abandoned_sockets_;
  int active_viewer_count_ = 0;
  std::deque<CallSample> samples_;
};

}  // namespace wavelength
