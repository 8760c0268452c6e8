#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>

#include "node/core/deadline_queue.h"
#include "protocol/node.pb.h"
#include "relay/core/burst_prefetcher.h"
#include "relay/core/origin_fetcher.h"
#include "relay/core/relay_counters.h"
#include "relay/core/relay_effects.h"
#include "relay/core/relay_resources.h"
#include "relay/core/relay_stream.h"
#include "relay/core/segment_sessions.h"
#include "relay/core/step_scheduler.h"
#include "relay/core/viewer_partition_detector.h"
#include "relay/core/viewer_sender.h"

namespace wavelength {

// The worker that owns a stream.
constexpr size_t GetWorkerOfStream(StreamId id, size_t worker_count) { return id % worker_count; }

struct RelayCoreOptions {
  size_t worker_index = 0;
  size_t worker_count = 1;
  uint64_t seed = 0;  // Should differ between relays.
};

// The streams of one relay worker: their plans, their viewers and the pacing of both hops. Pure,
// deterministic and single-threaded.
class RelayCore {
 public:
  // `resources` and `effects` must outlive the core.
  RelayCore(const RelayCoreOptions& options, RelayResources& resources, RelayEffects& effects);

  // Executes this worker's part of a command that ControllerSession has accepted. All of its
  // reports have been emitted on return.
  void HandleCommand(const pb::NodeCommand& command, Instant now);

  void HandleMediaRequest(ViewerConnectionId viewer, const MediaRequest& request, Instant now);
  // Passes a viewer's heartbeat on to the controller. The stream may have moved to another relay.
  // Those of one stream within one second become one report.
  void HandleViewerHeartbeat(StreamId id, Instant now);
  // These two ignore a viewer that is not accepted and open.
  void HandleViewerWritable(ViewerConnectionId viewer, Instant now);
  // `silence_time` is the age of the last acknowledgement from the viewer's host.
  void HandleViewerClosed(ViewerConnectionId viewer, Instant now, Duration silence_time = {});

  // Where the payload of a read belongs. Absent if it is no longer needed, which can change while
  // the payload arrives.
  std::optional<BufferRange> FindReadDestination(const std::string& origin, ReadId id);
  // A connection is open. `round_trip` is the least that its transport has measured.
  void HandleOriginConnection(const std::string& origin, Duration round_trip);
  // Part of a reply has arrived.
  void HandleOriginActivity(const std::string& origin, Instant now);
  // A whole reply, or a keepalive, has arrived.
  void HandleReadReply(const std::string& origin, ReadId id, ReadStatus status, Instant now);
  void HandleOriginFailure(const std::string& origin, Instant now);

  // Runs timers and emits writes and reads. Call after each group of events, and at the returned
  // time, which may be Instant::max().
  Instant Flush(Instant now);

  const RelayCounters& counters() const { return counters_; }
  size_t stream_count() const { return streams_.size() - prefetcher_.prefetch_count(); }
  size_t viewer_count() const { return stream_by_viewer_.size(); }

 private:
  // A request whose plan has not arrived yet.
  struct HeldRequest {
    ViewerConnectionId viewer;
    MediaRequest request;
  };

  // Commands, in relay_core_commands.cc.
  void PreparePlan(const pb::StreamPlan& message, Instant now);
  void CommitPlan(StreamId id, uint64_t generation, Instant now);
  void ReleaseStream(StreamId id, uint64_t generation, Instant now);
  bool CanActivate(StreamId id, const RelayPlan& plan);
  RelayStream& ActivatePlan(StreamId id, RelayPlan plan, Instant now);
  void SendCommandReport(StreamId id, pb::ReportKind kind, uint64_t subject_generation,
                         Instant now);

  // Viewers, in relay_core_viewers.cc.
  void ObserveLateSegment(RelayStream& stream, uint32_t segment_index, Instant now);
  void HoldRequest(ViewerConnectionId viewer, const MediaRequest& request);
  void HandleSegmentRequest(RelayStream* stream, ViewerConnectionId viewer, MediaRequest request,
                            Instant now);
  void ResumeHeldRequest(StreamId id, Instant now);
  void ServeRequest(RelayStream& stream, ViewerConnectionId viewer, const MediaRequest& request,
                    Instant now);
  RelayStream& CreateRangeProbeStream(RelayStream& stream, Bytes end_offset, Instant now);
  ViewerStatus PollViewer(RelayStream& stream, Instant now);
  void CloseViewer(RelayStream& stream, bool is_complete, Instant now);
  // Closes the viewer and reports it. Returns false if that has erased the stream.
  bool DisconnectViewer(RelayStream& stream, bool is_complete, Instant now);
  bool ResetViewer(RelayStream& stream, Instant now);  // Likewise.
  bool ShouldResetViewer(RelayStream& stream, Instant now) const;
  void DisconnectPartitionedViewers(Instant now);

  void StepStream(RelayStream& stream, Instant now);
  void ExpirePendingState(StreamId id, Instant now);
  void EraseStream(RelayStream& stream, Instant now);
  void SendReport(const RelayStream& stream, pb::ReportKind kind, Instant now);

  static constexpr Duration kPreparedPlanLifetime = 10s;
  static constexpr Duration kMaxHoldTime = 1s;
  // Without a command. It exceeds a takeover, and is well below kVanishTimeout.
  static constexpr Duration kViewerlessReportDelay = 4s;

  const RelayCoreOptions options_;
  RelayResources& resources_;
  RelayCounters counters_;
  RelayStreamTable streams_;
  SegmentSessions effects_;  // Passes them on to the driver.
  std::unordered_map<ViewerConnectionId, StreamId> stream_by_viewer_;
  std::unordered_map<StreamId, RelayPlan> prepared_plans_;
  std::unordered_map<StreamId, HeldRequest> held_requests_;
  DeadlineQueue<StreamId> expirations_;  // Of prepared plans and held requests.
  ViewerPartitionDetector partition_detector_;
  std::unordered_set<StreamId> heartbeat_streams_;  // Reported in the current window.
  Instant heartbeat_window_end_ = Instant::min();
  Instant command_time_{};
  StepScheduler steps_;
  ViewerSender sender_;
  OriginFetcher fetcher_;
  BurstPrefetcher prefetcher_{streams_, resources_, fetcher_};
};

}  // namespace wavelength
