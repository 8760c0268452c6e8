#pragma once

#include <deque>
#include <stop_token>
#include <unordered_map>

#include "scenario/request_source.h"
#include "testbed/control_plane/shard_caller.h"

namespace wavelength {

struct CallSample {
  Duration start_time{};  // In scenario time; for a scheduled request, when it was due.
  Duration latency{};
  std::string_view outcome;  // "ok", "error" or the reason of a refusal.
  StreamCallKind kind = StreamCallKind::kPlay;
  uint32_t shard = 0;
};

// One thread's part of a scenario's viewers, who call the controllers and fetch no media. Each play
// and seek is followed by its redirect. A viewer who vanishes stops instead, and pauses are
// skipped.
class ApiLoad {
 public:
  // `cluster` and `title_durations` must outlive the load.
  ApiLoad(const ClusterConfig& cluster, const std::vector<Duration>& title_durations,
          int part_count);

  // Returns once every call has ended. Call once.
  Task<std::deque<CallSample>> Run(std::deque<ViewerRequest> requests, Instant start_time,
                                   std::stop_token stop);

 private:
  struct Viewer {
    std::string public_id;  // Empty until the admission.
    uint32_t shard = 0;
    uint32_t title_index = 0;
    uint32_t playback_index = 0;
    std::vector<ViewerRequest> requests;  // The first is being executed.
  };

  void DispatchRequest(const ViewerRequest& request, const Executor& executor);
  Task<> ExecuteRequests(int64_t viewer_id);
  // Returns false once the viewer has no stream.
  Task<bool> ExecuteRequest(Viewer& viewer, ViewerRequest request);
  Task<bool> MeasureCall(Viewer& viewer, const StreamCall& call, Duration start_time);

  const ClusterConfig& cluster_;
  const std::vector<Duration>& title_durations_;
  Instant start_time_;
  std::deque<ShardCaller> callers_;  // By shard.
  std::unordered_map<int64_t, Viewer> viewers_;
  int active_viewer_count_ = 0;
  std::deque<CallSample> samples_;
};

}  // namespace wavelength
