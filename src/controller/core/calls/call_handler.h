#pragma once

#include <deque>
#include <map>

#include "controller/core/calls/call_table.h"
#include "controller/core/calls/relay_quarantine.h"
#include "controller/core/calls/viewer_log_limiter.h"
#include "controller/core/change_pipeline.h"
#include "controller/core/nodes/progress_queries.h"
#include "protocol/timing.h"

namespace wavelength {

// Executes clients' calls. A call that must wait (for its stream's pending change, a node, a probe
// or the queue) is later executed again from the start.
class CallHandler {
 public:
  CallHandler(LeaderContext& context, CallTable& calls, LogWriter& log, NodeSessions& sessions,
              ViewerMonitor& viewers, ChangePipeline& changes, ProgressQueries& queries,
              RelayQuarantine& quarantine)
      : context_(context),
        calls_(calls),
        log_(log),
        sessions_(sessions),
        viewers_(viewers),
        changes_(changes),
        queries_(queries),
        quarantine_(quarantine) {}

  // Gives a play the ID that an earlier attempt got under another secret, if there is one.
  void ResolveStreamId(StreamCall& call) const;
  // For a call that has just arrived.
  void StartCall(CallId id);
  // Submits a change that takes a stream out of the queue, and answers its long polls.
  void SubmitQueueDecision(const StreamChange& change);
  void RunTimers();
  // Pauses a stream that has an expired_lease_offset and no pending change.
  void PauseSegmentPlayer(const StreamEntry& entry);

 private:
  // Does nothing if the call was answered.
  void ExecuteCall(CallId id);
  void ExecuteOnStream(CallId id, const StreamCall& call, StreamEntry& entry);
  void ExecutePlay(CallId id, const StreamCall& call);
  void ExecuteRepeatedPlay(CallId id, const StreamCall& call, const StreamEntry& entry);
  void ExecuteClaim(CallId id, const StreamCall& call);
  void ReadmitParkedStream(CallId id, const StreamCall& play, const StreamEntry& entry);
  void ExecuteGet(CallId id, const StreamCall& call, const StreamEntry& entry);
  void ExecuteHeartbeat(CallId id, const StreamCall& call);
  // Describes the stream once it has no pending change, without executing the call again.
  void ReplyAfterChange(CallId id, StreamId stream_id);
  void ExecuteStop(CallId id, const StreamCall& call);
  void ExecutePause(CallId id, const StreamCall& call, const StreamEntry& entry);
  void ExecuteResume(CallId id, const StreamCall& call, StreamEntry& entry);
  void ExecuteLocate(CallId id, const StreamCall& call, StreamEntry& entry);
  // In segment_calls.cc.
  void ExecuteSegmentLocate(CallId id, const StreamCall& call, StreamEntry& entry);
  void ContinueFromClient(CallId id, const StreamCall& call, StreamEntry& entry);

  // Refuses a call for media if its sender may not see the stream's title. Returns whether it did.
  bool RefuseOutsideScope(CallId id, const StreamCall& call, const StreamEntry& entry);
  // Answers a call that needs no change, once no attempt of an earlier call can undo it.
  void ReplyWithoutChange(CallId id);
  // Whether the limit of streams is reached without the parked ones that a play may end.
  bool IsQuotaFull(uint64_t quota_key, const StreamEntry* replaced = nullptr) const;
  // Ends one of those if the admission of `admitted_id` has exceeded the limit. Returns whether it
  // did, and only then calls back.
  bool EndExcessParkedStream(StreamId admitted_id, ChangePipeline::Callback on_done = nullptr);
  // Answers the call once the change is durable, or retries or refuses it.
  void HandleOutcome(CallId id, const PlanOutcome& outcome, ChangeDetails details);
  void HandleRefusal(CallId id, const Refusal& refusal);
  void RetryOrRefuse(CallId id, Duration timeout, Problem problem);
  // Answers after the next append: a deposed leader must not deny what its successor knows.
  void RefuseCall(CallId id, Problem problem);
  void LogRefusal(StreamId stream_id, const pb::StreamRequest& request, const std::string& viewer,
                  uint64_t quota_key, const Problem& problem);
  void LogViewerEvent(uint64_t quota_key, pb::LogRecord record);
  // 0 if the configuration does not limit viewers.
  uint64_t GetLimitedKey(uint64_t quota_key) const;
  void RecordPlayback(const StreamCall& call, StreamEntry& entry);
  // ExecuteCall for a call that has waited for the log, now or at a later timer.
  void ResumeCall(CallId id);
  // ExecuteCall that returns its cost, of which one batch may have GetMaxBatchCost.
  size_t ExecuteWaitingCall(CallId id);
  size_t GetMaxBatchCost() const;
  bool CanPostponeRetry(CallId id) const;
  void WakeLongPolls(StreamId stream_id);
  void ExpireLongPoll(CallId id);

  LeaderContext& context_;
  CallTable& calls_;
  LogWriter& log_;
  NodeSessions& sessions_;
  ViewerMonitor& viewers_;
  ChangePipeline& changes_;
  ProgressQueries& queries_;
  RelayQuarantine& quarantine_;

  ViewerLogLimiter log_limiter_{context_.options.admission.max_streams_per_viewer,
                                context_.options.audit_archive_size};
  std::deque<CallId> retries_;
  uint64_t plan_count_ = 0;  // With refusals.
  size_t resumed_cost_ = 0;  // Since the last RunTimers.
  // By region: the plays that have lacked measured capacity since the start of the last RunTimers.
  std::map<std::string, size_t> unmeasured_counts_;
  Instant burst_end_time_ = Instant::min();
  std::multimap<StreamId, CallId> long_polls_;
  std::multimap<Instant, CallId> long_poll_deadlines_;
};

}  // namespace wavelength
