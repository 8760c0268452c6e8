#include "controller/core/calls/call_handler.h"

#include "controller/core/calls/locate_policy.h"
#include "controller/core/calls/offset_seek.h"
#include "controller/core/calls/playback_index.h"
#include "controller/core/calls/problems.h"
#include "controller/core/calls/rights_policy.h"
#include "protocol/api_codec.h"
#include "protocol/guard_margin.h"

namespace wavelength {
namespace {

// Decisions pause for at most 1.5 s. The leader or the store can fail just as a play's wait for a
// probe ends, and the next decision then takes up to 0.9 s; see journal/decision-pauses.md.
constexpr Duration kMaxProbeWait = 1500ms - 900ms;
// A play that a standby has held through a takeover can be a hedged attempt, which its client sent
// 0.42 s after the first. The decision itself takes the rest.
constexpr Duration kMaxPlayAge = 1500ms - 420ms - 80ms;
// A hedged attempt through a relay has crossed that relay's queue in three round trips. While the
// leader hears no relay of the region, its refusal is the only decision, and is due that much
// sooner.
constexpr Duration kMaxRelayPathDelay = (kHandshakeRoundTripCount + 1) * kMaxQueueDelay;
// A burst's plays are queued at once, for long enough that all of the waiting ones are retried.
constexpr Duration kBurstDuration = 100ms;
// How long another call is retried while a node does not answer, or its change awaits a proof.
constexpr Duration kStreamRetryTimeout = 2500ms;
// Another attempt of an old play may have started a stream that has ended since. Admitting it again
// after a longer delay would hold its reservation past the 15 s bound of a reclaim.
constexpr Duration kMaxPlayForwardingDelay = 5s;
// A player may have repeated an older call elsewhere. Only a number would show that.
constexpr Duration kMaxUnnumberedCallDelay = 1s;
// Every viewer of a failed region keeps calling. Beyond this many waiting calls, theirs are refused
// at once, so that they neither delay the retries of other regions nor pass for a burst of plays.
constexpr size_t kMaxRetriesWithoutRelay = kMinBurstSize / 2;
// The CPU time of a call that is planned, as a multiple of that of any other.
constexpr size_t kPlanCost = 16;
// For each region and timer. Below a burst, every waiting play is then retried within 16 timers,
// which is under half of kMaxProbeWait.
constexpr size_t kMaxUnmeasuredRetryCount = kMinBurstSize / 16;
constexpr size_t kMaxLongPollsPerStream = 4;

pb::StreamRequest MakeStreamRequest(const StreamCall& call, const PlacedTitle* title) {
  pb::StreamRequest request;
  if (title) request.set_title_version(title->title->version());
  if (title) request.set_title_id(title->title->id());
  request.set_region(call.region);
  request.set_client_buffer_bytes(call.buffer_size.count());
  request.set_max_rate_bps(call.max_rate.value_or(Rate()).count());
  request.set_position_us(call.position.count());
  request.set_is_stock_player(call.is_stock_player);
  request.set_cannot_reconnect(call.cannot_reconnect);
  request.set_awaits_burst(call.awaits_burst);
  request.set_is_dash(call.is_dash);
  request.set_segment_window_us(call.segment_window.count());
  request.set_guard_margin_us(ComputeGuardMargin(call.round_trip).count());
  return request;
}

Problem MakeQueueTimeoutProblem() {
  return MakeTransientProblem(ProblemReason::kQueueTimeout,
                              "no capacity became free within wait_s");
}

// Whether a later reply to the poll of a dequeued stream might arrive after its stated wait.
bool IsQueueAnswerDue(const StreamCall& call, const StreamEntry& entry, LedgerTime now) {
  return call.kind == StreamCallKind::kGet &&
         now + PathTiming{call.round_trip}.GetReplyTimeout(1) >= entry.queue_deadline;
}

Problem MakeChangeRateProblem() {
  return {.reason = ProblemReason::kQuotaExceeded,
          .detail = "this viewer has made too many plays, seeks and pauses",
          .retry_after = ViewerLogLimiter::Budget::kRefillInterval};
}

Problem MakeQuotaProblem(const AdmissionConfig& config) {
  return {ProblemReason::kQuotaExceeded,
          fmt::format("the limit of {} concurrent streams for one viewer is reached",
                      config.max_streams_per_viewer)};
}

Problem MakeDelayedCallProblem(const StreamCall& call) {
  return MakeTransientProblem(
      ProblemReason::kOverloaded,
      fmt::format("the request waited for {:.1f} s before it reached the leader",
                  ToSeconds(call.forwarding_delay)));
}

bool HasPlaybackReport(const StreamCall& call) {
  const std::optional<PlaybackReport>& report = call.report;
  return report && (report->startup != 0s || report->stall_count != 0 || report->stall_time != 0s);
}

Instant EstimateSendTime(const OpenCall& open) {
  return open.arrival_time - open.call.forwarding_delay;
}

// A leader orders no proof and reads no acknowledgement while it lacks CPU time, so the wait of a
// play restarts at the end of such a pause.
Duration ComputePauseExtension(const LeaderContext& context, const OpenCall& play) {
  const Instant send_time = EstimateSendTime(play);
  return std::min(std::max(context.resume_time, send_time) - send_time,
                  kStreamRetryTimeout - kMaxPlayAge);
}

bool CanAwaitProbe(const LeaderContext& context, const OpenCall& play) {
  const Duration wait = context.now - play.arrival_time - ComputePauseExtension(context, play);
  return wait < kMaxProbeWait && wait + play.call.forwarding_delay < kMaxPlayAge;
}

// For how long after `time` the stream's origin can be silent without being down. Its backup takes
// no added load until then.
Duration GetOriginDetectionDelay(const LeaderContext& context, const StreamEntry* entry,
                                 Instant time) {
  if (!entry || !entry->relay) return 0s;
  const NodeEntry& origin = context.nodes[entry->origin];
  if (origin.reachability == NodeAvailability::kUp || !origin.outage_time) return 0s;
  return std::max<Duration>(context.ledger_origin + origin.GetMaxDownTime() - time, 0s);
}

// Whether no relay is up in the region of the call, whose stream is `entry` if it has one.
bool LacksRelay(const LeaderContext& context, const StreamCall& call, const StreamEntry* entry) {
  return !context.planner.IsRegionServed(entry ? context.planner.SummarizeStream(entry->id).region
                                               : call.region);
}

// Whether the call, or a later one of its client, has already been executed.
bool IsSuperseded(const StreamCall& call, const StreamEntry& entry) {
  if (call.sequence == 0) return false;
  // The reply to a kLocate can get lost, and then its plan may be too old to use.
  const bool may_repeat = call.kind == StreamCallKind::kLocate && !entry.is_connected;
  return call.sequence < GetAnsweredSequence(entry) + (may_repeat ? 0 : 1);
}

// Whether a later call of the client, or an attempt of this stop, has already been executed.
bool IsStopSuperseded(const StreamCall& stop, const StreamEntry& entry,
                      const EndedStreamTable& ended) {
  return stop.sequence != 0 && (stop.sequence < GetAnsweredSequence(entry) ||
                                ended.IsPlaySuperseded(stop.stream_id, stop.sequence - 1));
}

// Whether the client of a delayed call without a number has evidently continued without it.
bool MayBeOutdated(const OpenCall& open, const StreamEntry& entry) {
  const StreamCall& call = open.call;
  if (call.sequence != 0 || call.forwarding_delay <= kMaxUnnumberedCallDelay) return false;
  return EstimateSendTime(open) < entry.last_call_send_time ||
         (call.kind == StreamCallKind::kLocate && entry.is_connected);
}

void RecordSendTime(const OpenCall& open, StreamEntry& entry) {
  entry.last_call_send_time = std::max(entry.last_call_send_time, EstimateSendTime(open));
}

// Only the pause of a suspended stream parks it with that cause. If its resume or seek does not
// fit, it is suspended again, because suspended streams have priority when a link recovers.
bool ResumesPausedSuspension(const StreamCall& call, const StreamEntry& entry) {
  return (call.kind == StreamCallKind::kResume || call.kind == StreamCallKind::kLocate ||
          call.kind == StreamCallKind::kSeek) &&
         entry.state == pb::STREAM_PARKED && entry.revision.cause == pb::CAUSE_PAUSE;
}

}  // namespace

void CallHandler::ResolveStreamId(StreamCall& call) const {
  ShardState& state = context_.state;
  if (call.alternate_stream_ids.empty() || state.FindStream(call.stream_id)) return;
  for (const StreamId id : call.alternate_stream_ids) {
    if (state.FindStream(id) || state.takedowns().FindCause(id) ||
        state.ended_streams().IsPlaySuperseded(id, call.sequence)) {
      call.stream_id = id;
    }
  }
}

void CallHandler::StartCall(CallId id) {
  const StreamCall& call = calls_.Find(id)->call;
  StreamEntry* entry = context_.state.FindStream(call.stream_id);
  // No reply may precede the record that ends a logged silence. A failover with a new number gets a
  // later record before its reply, so it need not wait for two appends.
  if (entry && viewers_.RecordContact(*entry, call.forwarding_delay) &&
      !(IsFailover(call) && call.sequence > GetAnsweredSequence(*entry))) {
    return log_.AppendBarrier([this, id] { ResumeCall(id); });
  }
  ExecuteCall(id);
}

// One durable batch can release the thousands of calls of a large failure, and planning them in one
// event would outlast the standby's timeout.
void CallHandler::ResumeCall(CallId id) {
  if (resumed_cost_ >= GetMaxBatchCost()) return retries_.push_back(id);
  resumed_cost_ += ExecuteWaitingCall(id);
}

size_t CallHandler::GetMaxBatchCost() const { return context_.batch_sizer.size() / 2 * kPlanCost; }

// Most calls that wait during a large failure are further attempts, which need no plan.
size_t CallHandler::ExecuteWaitingCall(CallId id) {
  const uint64_t former_plan_count = plan_count_;
  ExecuteCall(id);
  return plan_count_ == former_plan_count ? 1 : kPlanCost;
}

void CallHandler::ExecuteCall(CallId id) {
  const OpenCall* open = calls_.Find(id);
  if (!open) return;
  const StreamCall& call = open->call;
  StreamEntry* entry = context_.state.FindStream(call.stream_id);
  if (!sessions_.IsTakeoverComplete()) return retries_.push_back(id);
  if (call.kind == StreamCallKind::kClaim) return ExecuteClaim(id, call);
  if (changes_.IsPending(call.stream_id)) {
    return changes_.AwaitChange(call.stream_id, [this, id](bool) { ResumeCall(id); });
  }

  const EndedStreamTable& ended = context_.state.ended_streams();
  // A later play can have the ID of the stream that this call has stopped.
  const bool is_obsolete_stop =
      call.kind == StreamCallKind::kStop &&
      (entry ? IsStopSuperseded(call, *entry, ended) : ended.IsStopped(call.stream_id));
  if (is_obsolete_stop) {
    calls_.SendReply(id, {.stream_id = call.stream_id, .state = pb::STREAM_ENDED});
  } else if (entry) {
    ExecuteOnStream(id, call, *entry);
  } else if (const auto cause = context_.state.takedowns().FindCause(call.stream_id)) {
    RefuseCall(id, MakeTakedownProblem(*cause));
  } else if (call.kind == StreamCallKind::kPlay &&
             !ended.IsPlaySuperseded(call.stream_id, call.sequence)) {
    ExecutePlay(id, call);
  } else if (ended.HasTimedOut(call.stream_id)) {
    calls_.FailCall(id, MakeQueueTimeoutProblem());
  } else {
    RefuseCall(id, {ProblemReason::kUnknownStream, "the stream has ended or never existed"});
  }
}

void CallHandler::ExecuteOnStream(CallId id, const StreamCall& call, StreamEntry& entry) {
  if (RefuseOutsideScope(id, call, entry)) return;
  const bool awaits_admission =
      call.kind == StreamCallKind::kPlay ||
      (call.kind == StreamCallKind::kGet && entry.revision.cause == pb::CAUSE_DEQUEUE);
  if (awaits_admission && !changes_.CanConfirmAdmission(entry)) {
    // The stream remains, because the former leader may have confirmed it to another attempt.
    if (sessions_.IsUp(*entry.relay) && IsQueueAnswerDue(call, entry, context_.ledger_time())) {
      return RefuseCall(id, MakeQueueTimeoutProblem());
    }
    return HandleRefusal(id, {RefusalReason::kNodeUnavailable, {}, "the path has lost capacity"});
  }
  if (HasPlaybackReport(call)) RecordPlayback(call, entry);
  switch (call.kind) {
    case StreamCallKind::kPlay:
      return ExecuteRepeatedPlay(id, call, entry);
    case StreamCallKind::kGet:
      return ExecuteGet(id, call, entry);
    case StreamCallKind::kHeartbeat:
      return ExecuteHeartbeat(id, call);
    case StreamCallKind::kStop:
    case StreamCallKind::kTakeDown:
      return ExecuteStop(id, call);
    default:
      break;
  }

  // The player does reconnect. If this call fails, ffmpeg would return to its former connection,
  // and take the chunk headers there for media.
  if (call.kind == StreamCallKind::kLocate) changes_.ResetKeptConnection(entry);
  if (entry.state == pb::STREAM_QUEUED) {
    RefuseCall(id, MakeTransientProblem(ProblemReason::kQueued, "the stream is still queued"));
  } else if (call.playback_index &&
             !NamesPlayback(*call.playback_index, entry.revision.playback_index)) {
    RefuseCall(id, {ProblemReason::kStalePlayback, "a seek or a play has replaced this playback"});
  } else if (IsSuperseded(call, entry)) {
    ReplyWithoutChange(id);
  } else if (MayBeOutdated(*calls_.Find(id), entry)) {
    calls_.FailCall(id, MakeDelayedCallProblem(call));
  } else if (!log_limiter_.CanLogChange(entry.quota_key, entry.id, context_.now)) {
    RefuseCall(id, MakeChangeRateProblem());
  } else if (call.kind == StreamCallKind::kPause) {
    ExecutePause(id, call, entry);
  } else if (context_.state.IsDisposable(entry) && IsQuotaFull(entry.quota_key)) {
    RefuseCall(id, MakeQuotaProblem(context_.options.admission));
  } else if (call.kind == StreamCallKind::kResume) {
    ExecuteResume(id, call, entry);
  } else if (call.kind == StreamCallKind::kLocate) {
    ExecuteLocate(id, call, entry);
  } else {
    HandleOutcome(
        id, context_.planner.SeekStream(call.stream_id, call.position, context_.ledger_time()),
        {.live_splices = SpliceList()});
  }
}

bool CallHandler::RefuseOutsideScope(CallId id, const StreamCall& call, const StreamEntry& entry) {
  if (!RequestsMedia(call)) return false;
  const std::string& title_id = context_.planner.SummarizeStream(entry.id).title->title->id();
  std::optional<Problem> problem = CheckViewerScope(
      title_id, context_.state.titles().FindRights(title_id).get(), call.viewer_scope);
  if (!problem) return false;
  if (call.kind != StreamCallKind::kPlay) {
    pb::Reservation reservation;
    context_.planner.WriteReservation(entry.id, reservation);
    reservation.mutable_request()->set_title_id(title_id);
    LogRefusal(entry.id, reservation.request(), entry.viewer, entry.quota_key, *problem);
  }
  RefuseCall(id, std::move(*problem));
  return true;
}

void CallHandler::ExecutePlay(CallId id, const StreamCall& call) {
  if (call.forwarding_delay > kMaxPlayForwardingDelay) {
    return RefuseCall(id, MakeDelayedCallProblem(call));
  }
  if (context_.state.IsTakenDown(call.title)) {
    return RefuseCall(id, MakeTakedownProblem(pb::CAUSE_TITLE_TAKEDOWN));
  }
  const AdmissionConfig& config = context_.options.admission;
  std::shared_ptr<const PlacedTitle> title = context_.state.titles().FindById(call.title);
  if (!title && !context_.state.titles().HasCurrentVersion(call.title)) {
    return RefuseCall(id, {ProblemReason::kUnknownTitle,
                           fmt::format("title \"{}\" is not in the catalog", call.title)});
  }
  if (auto problem =
          CheckTitleAccess(call.title, context_.state.titles().FindRights(call.title).get(),
                           call.viewer_scope, context_.unix_time())) {
    return RefuseCall(id, std::move(*problem));
  }
  if (!title) return RefuseCall(id, MakeTitleReloadingProblem(call.title));
  if (title->origins.empty()) return RefuseCall(id, MakeTitleDamagedProblem(*title));
  if (!context_.nodes.HasRegion(call.region) && !context_.planner.IsRegionServed(call.region)) {
    return RefuseCall(id, {ProblemReason::kUnknownRegion,
                           fmt::format("region \"{}\" has no relay", call.region)});
  }
  if (context_.state.operator_settings().contains(
          {pb::OperatorRecord::CLOSE_REGION, call.region})) {
    return RefuseCall(id,
                      {.reason = ProblemReason::kRegionClosed,
                       .detail = fmt::format("an operator has closed region \"{}\"", call.region),
                       .retry_after = 1min});
  }
  if (!log_limiter_.CanLogPlay(call.quota_key, context_.now)) {
    return RefuseCall(id, MakeChangeRateProblem());
  }
  const StreamEntry* replaced = context_.state.FindStream(call.replaced_stream_id);
  if (replaced && changes_.IsPending(replaced->id)) {
    return changes_.AwaitChange(replaced->id, [this, id](bool) { ExecuteCall(id); });
  }
  if (IsQuotaFull(call.quota_key, replaced)) return RefuseCall(id, MakeQuotaProblem(config));

  const pb::StreamRequest request = MakeStreamRequest(call, title.get());
  const Duration max_wait =
      std::min(call.max_wait.value_or(config.default_queue_wait), config.max_queue_wait);
  const uint64_t viewer_key =
      call.quota_key ^ (call.viewer.empty() ? 0 : std::hash<std::string>()(call.viewer));
  if (retries_.size() >= kMinBurstSize) burst_end_time_ = context_.now + kBurstDuration;
  const bool can_await_probe =
      context_.now >= burst_end_time_ && CanAwaitProbe(context_, *calls_.Find(id));
  const std::optional<NodeIndex> asked_relay = context_.nodes.FindNode(call.asked_relay);
  const PlanOutcome outcome =
      replaced
          ? context_.planner.ReplaceStream(replaced->id, call.stream_id, title, request,
                                           context_.ledger_time(), can_await_probe, asked_relay)
          : context_.planner.AdmitStream(call.stream_id, title, request, max_wait,
                                         context_.ledger_time(), viewer_key,
                                         /*queues_for_probe=*/!can_await_probe, asked_relay);
  if (std::holds_alternative<StreamChange>(outcome)) {
    context_.state.AddStream(call.stream_id, call.viewer, call.quota_key);
  }
  HandleOutcome(id, outcome, {.live_splices = SpliceList(), .prober_key = call.prober_key});
}

bool CallHandler::IsQuotaFull(uint64_t quota_key, const StreamEntry* replaced) const {
  const int limit = context_.options.admission.max_streams_per_viewer;
  int count = context_.state.CountStreamsInQuota(quota_key);
  count -= replaced && replaced->quota_key == quota_key && !context_.state.IsDisposable(*replaced);
  if (limit <= 0 || count < limit) return false;
  for (const StreamId id : context_.state.ListDisposableStreams(quota_key)) {
    const bool is_resuming = context_.planner.SummarizeStream(id).path.has_value();
    count -= !is_resuming;
  }
  return count >= limit;
}

bool CallHandler::EndExcessParkedStream(StreamId admitted_id, ChangePipeline::Callback on_done) {
  const StreamEntry* entry = context_.state.FindStream(admitted_id);
  const int limit = context_.options.admission.max_streams_per_viewer;
  if (!entry || entry->state != pb::STREAM_ADMITTED || limit <= 0 ||
      context_.state.CountStreamsInQuota(entry->quota_key) <= limit) {
    return false;
  }
  std::vector<StreamId> ids = context_.state.ListDisposableStreams(entry->quota_key);
  std::erase_if(ids, [this](StreamId id) { return changes_.IsPending(id); });
  if (ids.empty()) return false;
  // The stream whose viewer is least likely to return.
  const StreamId ended_id = std::ranges::min(ids, {}, [this](StreamId id) {
    const StreamEntry& parked = *context_.state.FindStream(id);
    return std::tuple(parked.is_connected, !parked.has_viewer_left,
                      context_.planner.SummarizeStream(id).planned_at);
  });
  changes_.SubmitChange(
      context_.planner.EndStream(ended_id, pb::CAUSE_VANISH, context_.ledger_time()), {},
      std::move(on_done));
  return true;
}

// Players without cookies differ only by their key, so each stream is given out once, also across
// a takeover.
void CallHandler::ExecuteClaim(CallId id, const StreamCall& call) {
  for (const StreamId stream_id : call.stream_id == 0
                                      ? context_.state.ListProbedStreams(call.prober_key)
                                      : std::vector{call.stream_id}) {
    StreamEntry* entry = context_.state.FindStream(stream_id);
    if (!entry || entry->revision.prober_key == 0) continue;
    // The player that probed may be using the URL to which its probe was redirected.
    const bool is_idle = entry->state == pb::STREAM_PAUSED || entry->state == pb::STREAM_PARKED;
    if (call.stream_id == 0 && (is_idle || IsViewerConnected(context_, *entry))) continue;
    if (changes_.IsPending(stream_id)) {
      return changes_.AwaitChange(stream_id, [this, id](bool) { ExecuteCall(id); });
    }
    const auto reply = [this, id, stream_id] { calls_.SendReply(id, {.stream_id = stream_id}); };
    if (call.is_probe) return reply();
    StreamRevision revision = entry->revision;
    revision.prober_key = 0;
    context_.state.SetRevision(stream_id, std::move(revision));
    return changes_.LogStreamState(*entry, reply);
  }
  Problem problem{ProblemReason::kUnknownStream, "the player has no probed stream"};
  // Without a cookie a play follows, which a deposed leader cannot confirm.
  call.stream_id == 0 ? calls_.FailCall(id, std::move(problem))
                      : RefuseCall(id, std::move(problem));
}

void CallHandler::ExecuteRepeatedPlay(CallId id, const StreamCall& call, const StreamEntry& entry) {
  const StreamSummary summary = context_.planner.SummarizeStream(call.stream_id);
  if (summary.title->title->id() != call.title || summary.region != call.region ||
      summary.client_buffer_size != call.buffer_size || entry.viewer != call.viewer) {
    calls_.FailCall(id, {ProblemReason::kIdempotencyMismatch,
                         "Idempotency-Key was already used for a request with other parameters"});
  } else if (context_.state.IsDisposable(entry) && !summary.is_stock_player &&
             call.sequence >= GetAnsweredSequence(entry)) {
    ReadmitParkedStream(id, call, entry);
  } else if (call.sequence == 0) {
    calls_.ReplyWithStream(id);
  } else if (call.sequence > GetAnsweredSequence(entry) &&
             !log_limiter_.CanLogChange(entry.quota_key, entry.id, context_.now)) {
    RefuseCall(id, MakeChangeRateProblem());
  } else {
    ReplyWithoutChange(id);  // A stop with a lower number may still arrive.
  }
}

// The client has missed the reply to its play, and the reservation has been released since. The
// reply must not confirm a stream without one.
void CallHandler::ReadmitParkedStream(CallId id, const StreamCall& play, const StreamEntry& entry) {
  if (play.forwarding_delay > kMaxPlayForwardingDelay) {
    RefuseCall(id, MakeDelayedCallProblem(play));
  } else if (!log_limiter_.CanLogChange(entry.quota_key, entry.id, context_.now)) {
    RefuseCall(id, MakeChangeRateProblem());
  } else if (IsQuotaFull(entry.quota_key)) {
    RefuseCall(id, MakeQuotaProblem(context_.options.admission));
  } else {
    HandleOutcome(id, context_.planner.SeekStream(entry.id, play.position, context_.ledger_time()),
                  {.live_splices = SpliceList()});
  }
}

void CallHandler::ExecuteGet(CallId id, const StreamCall& call, const StreamEntry& entry) {
  if (entry.state != pb::STREAM_QUEUED) return calls_.ReplyWithStream(id);
  if (call.max_wait && *call.max_wait < context_.options.admission.max_queue_wait) {
    const Instant deadline = calls_.Find(id)->arrival_time + *call.max_wait;
    if (deadline <= context_.now) return calls_.ReplyWithStream(id);
    long_poll_deadlines_.emplace(deadline, id);
  }
  if (long_polls_.count(call.stream_id) == kMaxLongPollsPerStream) {
    calls_.ReplyWithStream(long_polls_.extract(long_polls_.lower_bound(call.stream_id)).mapped());
  }
  long_polls_.emplace(call.stream_id, id);
}

// A client does not repeat a report that was answered, so the reply follows its record.
void CallHandler::ExecuteHeartbeat(CallId id, const StreamCall& call) {
  if (!HasPlaybackReport(call)) return calls_.ReplyWithStream(id);
  log_.AppendBarrier([this, id, stream_id = call.stream_id] { ReplyAfterChange(id, stream_id); });
}

void CallHandler::ReplyAfterChange(CallId id, StreamId stream_id) {
  if (!context_.state.FindStream(stream_id)) return ExecuteCall(id);
  if (!changes_.IsPending(stream_id)) return calls_.ReplyWithStream(id);
  changes_.AwaitChange(stream_id, [this, id, stream_id](bool) { ReplyAfterChange(id, stream_id); });
}

void CallHandler::ExecuteStop(CallId id, const StreamCall& call) {
  const StreamId stream_id = call.stream_id;
  const auto cause =
      call.kind == StreamCallKind::kStop ? pb::CAUSE_STOP : pb::CAUSE_STREAM_TAKEDOWN;
  context_.state.FindStream(stream_id)->answered_sequence = 0;  // The record has the stop's number.
  changes_.SubmitChange(context_.planner.EndStream(stream_id, cause, context_.ledger_time()),
                        {.call_sequence = call.sequence}, [this, id, stream_id](bool) {
                          calls_.SendReply(id, {.stream_id = stream_id, .state = pb::STREAM_ENDED});
                          WakeLongPolls(stream_id);
                        });
}

void CallHandler::ExecutePause(CallId id, const StreamCall& call, const StreamEntry& entry) {
  // The relay would resume a stream that is paused because its viewer stopped reading.
  const bool may_be_blocked = entry.state == pb::STREAM_PAUSED && entry.is_connected;
  const bool requests_media =
      entry.state == pb::STREAM_ADMITTED || entry.state == pb::STREAM_SUSPENDED;
  if (!requests_media && !may_be_blocked) return ReplyWithoutChange(id);
  const LedgerTime now = context_.ledger_time();
  std::optional<StreamProgress> progress;
  if (call.client_position) {
    progress = DeriveClientProgress(context_, entry, call.stream_id, *call.client_position);
  }
  if (progress) {
    return HandleOutcome(id, context_.planner.PauseStream(*progress, now),
                         {.live_splices = SpliceList()});
  }

  // The relay keeps the exact position, and a resume asks for it.
  StreamProgress estimate = context_.planner.EstimateProgress(call.stream_id, now);
  estimate.is_connected = entry.is_connected;
  HandleOutcome(id, context_.planner.PauseStream(estimate, now), {});
}

void CallHandler::ExecuteResume(CallId id, const StreamCall& call, StreamEntry& entry) {
  if (entry.state == pb::STREAM_ADMITTED) return ReplyWithoutChange(id);
  if (call.client_position) return ContinueFromClient(id, call, entry);

  const StreamId stream_id = call.stream_id;
  const uint64_t generation = entry.revision.generation;
  queries_.QueryStreams({&stream_id, 1}, [this, id, stream_id, generation](auto answers) {
    const StreamEntry* current = context_.state.FindStream(stream_id);
    if (!calls_.Find(id) || !current || current->revision.generation != generation ||
        changes_.IsPending(stream_id) || IsSuperseded(calls_.Find(id)->call, *current)) {
      return ExecuteCall(id);
    }
    if (answers.empty() && current->is_connected && sessions_.IsUp(*current->GetViewerRelay())) {
      return HandleRefusal(id, {RefusalReason::kNodeUnavailable, {}, "the relay did not answer"});
    }
    // Without a connection, the relay does not know which bytes the viewer has.
    if (!answers.empty() && !answers[0].progress.is_connected) answers.clear();
    const LedgerTime now = context_.ledger_time();
    const StreamProgress progress =
        answers.empty() ? context_.planner.EstimateProgress(stream_id, now) : answers[0].progress;
    const PlanOutcome outcome = context_.planner.ContinueStream(progress, std::nullopt, now);
    // The viewer may hold bytes past an estimated offset, so a switch there could mix renditions
    // within a frame. The stream resumes instead with the viewer's locate, which states its offset.
    if (answers.empty() && std::holds_alternative<StreamChange>(outcome) &&
        !HaveSameLastSplice(progress.splices,
                            context_.planner.EstimateProgress(stream_id, now).splices)) {
      context_.planner.AbortChange(stream_id, now);
      return ReplyWithoutChange(id);
    }
    HandleOutcome(id, outcome,
                  {.live_splices = progress.splices, .resolves_switches = !answers.empty()});
  });
}

void CallHandler::ExecuteLocate(CallId id, const StreamCall& call, StreamEntry& entry) {
  if (call.segment_index) return ExecuteSegmentLocate(id, call, entry);
  if (AwaitsDisconnectReport(context_, entry, calls_.Find(id)->arrival_time)) {
    return retries_.push_back(id);
  }
  if (!CanUseCurrentPlan(context_, entry, call)) return ContinueFromClient(id, call, entry);
  entry.located_sequence = std::max(entry.located_sequence, call.sequence);
  RecordLocatedOffset(call, entry);
  ReplyWithoutChange(id);
}

void CallHandler::ContinueFromClient(CallId id, const StreamCall& call, StreamEntry& entry) {
  const auto title = context_.state.titles().FindByVersion(
      context_.planner.SummarizeStream(call.stream_id).title->title->version());
  // Origins whose copies are damaged in different blocks may be about to repair each other.
  if (title && title->origins.empty())
    return RetryOrRefuse(id, 1s, MakeTitleDamagedProblem(*title));
  ClientPosition position = *call.client_position;
  // The client has kept playing while its call traveled and waited.
  if (position.is_playing && position.playout) {
    *position.playout += call.round_trip / 2 + call.forwarding_delay +
                         (context_.now - calls_.Find(id)->arrival_time);
  }
  auto progress = DeriveClientProgress(context_, entry, call.stream_id, position);
  if (!progress) {
    return RetryOrRefuse(id, entry.relay && sessions_.IsUp(*entry.relay) ? 200ms : 0ms,
                         {ProblemReason::kSwitchUnresolved,
                          fmt::format("offset {} lies past a rendition switch whose outcome is "
                                      "unknown; name the rendition or seek",
                                      call.client_position->offset.count())});
  }
  const auto failed_relay = FindFailedRelay(context_, entry, call);
  Planner& planner = context_.planner;
  const LedgerTime now = context_.ledger_time();
  planner.SetGuardMargin(call.stream_id, ChooseGuardMargin(context_, entry, call, *progress));
  const bool may_be_seek = !failed_relay && MayBeOffsetSeek(context_, entry, call);
  const PlanOutcome outcome = may_be_seek ? PlanOffsetSeek(context_, *progress)
                                          : planner.ContinueStream(*progress, failed_relay, now);
  // A relay is not at fault for a stream that no origin can supply.
  const auto* refusal = std::get_if<Refusal>(&outcome);
  if (failed_relay && failed_relay == entry.relay &&
      !(refusal && refusal->reason == RefusalReason::kNodeUnavailable)) {
    quarantine_.RecordFailure(call.stream_id, entry);
  }

  // Any other call may be a delayed attempt, whose client has received more bytes since.
  const bool is_latest_call =
      call.sequence == 0 ? IsFirstLocateAtOffset(call, entry) : !IsRepeatedCall(call, entry);
  const bool abandons_plan = is_latest_call && call.sequence == 0 && !may_be_seek;
  if (!refusal) RecordLocatedOffset(call, entry);
  // The client may be reading from an earlier answer to this call, far past the position that the
  // call states. A second answer must therefore not change the stream's bytes.
  if (IsRepeatedCall(call, entry) && entry.state == pb::STREAM_ADMITTED &&
      std::holds_alternative<StreamChange>(outcome) &&
      !HaveSameLastSplice(progress->splices,
                          planner.EstimateProgress(call.stream_id, now).splices)) {
    planner.AbortChange(call.stream_id, now);
    return calls_.ReplyWithStream(id);
  }
  HandleOutcome(id, outcome,
                {.live_splices = abandons_plan ? SpliceList() : progress->splices,
                 .resolves_switches = is_latest_call,
                 .is_reconnect = true});
}

void CallHandler::ReplyWithoutChange(CallId id) {
  const StreamCall& call = calls_.Find(id)->call;
  const StreamId stream_id = call.stream_id;
  StreamEntry& entry = *context_.state.FindStream(stream_id);
  const bool is_new_sequence = call.sequence > GetAnsweredSequence(entry);
  entry.answered_sequence = std::max(entry.answered_sequence, call.sequence);
  RecordSendTime(*calls_.Find(id), entry);
  // A new leader must know the number, or it would take a delayed attempt for a new call.
  const uint64_t logged_sequence = std::max(entry.revision.call_sequence, entry.durable_sequence);
  if (call.sequence <= logged_sequence) return calls_.ReplyWithStream(id);
  const auto reply = [this, id, stream_id, sequence = entry.answered_sequence,
                      is_play = call.kind == StreamCallKind::kPlay] {
    StreamEntry* current = context_.state.FindStream(stream_id);
    if (current) current->durable_sequence = sequence;
    // A play's admission must be confirmed at the time of its reply.
    if (!current || is_play || changes_.IsPending(stream_id)) return ExecuteCall(id);
    calls_.ReplyWithStream(id);
  };
  // An earlier call has appended the record of answered_sequence.
  if (!is_new_sequence) return log_.AppendBarrier(reply);
  log_limiter_.CountChange(GetLimitedKey(entry.quota_key), entry.id, context_.now);
  changes_.LogStreamState(entry, reply);
}

void CallHandler::HandleOutcome(CallId id, const PlanOutcome& outcome, ChangeDetails details) {
  ++plan_count_;
  if (const auto* refusal = std::get_if<Refusal>(&outcome)) return HandleRefusal(id, *refusal);
  const StreamCall& call = calls_.Find(id)->call;
  details.call_sequence = call.sequence;
  if (StreamEntry* entry = context_.state.FindStream(call.stream_id)) {
    RecordSendTime(*calls_.Find(id), *entry);
    log_limiter_.CountChange(GetLimitedKey(entry->quota_key), entry->id, context_.now);
  }
  changes_.SubmitChange(
      std::get<StreamChange>(outcome), std::move(details),
      [this, id, stream_id = call.stream_id, replaced_id = call.replaced_stream_id,
       is_play = call.kind == StreamCallKind::kPlay](bool is_durable) {
        if (is_durable) WakeLongPolls(replaced_id);
        const auto repeat_play = [this, id](bool) { ExecuteCall(id); };
        if (is_durable && is_play && EndExcessParkedStream(stream_id, repeat_play)) return;
        if (is_durable) return calls_.ReplyWithStream(id);
        HandleRefusal(id, {RefusalReason::kNodeUnavailable, {}, "a node did not confirm the plan"});
      });
}

void CallHandler::HandleRefusal(CallId id, const Refusal& refusal) {
  const OpenCall* open = calls_.Find(id);
  if (!open) return;
  const bool is_play = open->call.kind == StreamCallKind::kPlay;
  const bool awaits_backup = is_play && refusal.reason == RefusalReason::kNoBackup &&
                             !refusal.resource && sessions_.HasSilentNode() &&
                             retries_.size() < kMaxRetriesWithoutRelay;
  const bool is_transient = awaits_backup || refusal.reason == RefusalReason::kUnmeasured ||
                            refusal.reason == RefusalReason::kNodeUnavailable;
  Problem problem = ToProblem(refusal, context_.nodes);
  const StreamEntry* entry = context_.state.FindStream(open->call.stream_id);
  if (entry && refusal.resource && ResumesPausedSuspension(open->call, *entry) &&
      !changes_.IsPending(entry->id)) {
    log_limiter_.CountChange(GetLimitedKey(entry->quota_key), entry->id, context_.now);
    return changes_.SubmitChange(
        context_.planner.SuspendStream(entry->id, *refusal.resource, context_.ledger_time()), {},
        [this, id](bool) { ExecuteCall(id); });
  }
  if (entry && !is_play &&
      (entry->state == pb::STREAM_SUSPENDED || entry->state == pb::STREAM_PARKED) &&
      problem.reason >= ProblemReason::kNoCapacity) {
    problem.reason = ProblemReason::kSuspended;
  }
  // A paused stream or a seek lacks capacity only at a position that its cache does not hold. Its
  // client must poll.
  const bool is_full_seek =
      open->call.kind == StreamCallKind::kSeek && refusal.reason == RefusalReason::kNoCapacity;
  if (entry && (entry->state == pb::STREAM_PAUSED || is_full_seek) && refusal.resource) {
    problem.reason = ProblemReason::kSuspended;
  }
  if (!is_transient ||
      (retries_.size() >= kMaxRetriesWithoutRelay && LacksRelay(context_, open->call, entry))) {
    return RefuseCall(id, std::move(problem));
  }
  problem.retry_after = std::max<Duration>(problem.retry_after, 1s);
  if (is_play && refusal.reason == RefusalReason::kUnmeasured && !CanAwaitProbe(context_, *open)) {
    return RefuseCall(id, std::move(problem));
  }
  if (is_play && refusal.reason == RefusalReason::kUnmeasured)
    ++unmeasured_counts_[open->call.region];
  const bool is_from_unheard_relay =
      is_play && !open->call.asked_relay.empty() && LacksRelay(context_, open->call, entry);
  const Duration timeout =
      is_play ? kMaxPlayAge + ComputePauseExtension(context_, *open) - open->call.forwarding_delay -
                    (is_from_unheard_relay ? kMaxRelayPathDelay : 0s)
              : kStreamRetryTimeout + GetOriginDetectionDelay(context_, entry, open->arrival_time);
  RetryOrRefuse(id, timeout, std::move(problem));
}

void CallHandler::RetryOrRefuse(CallId id, Duration timeout, Problem problem) {
  if (context_.now - calls_.Find(id)->arrival_time < timeout) return retries_.push_back(id);
  RefuseCall(id, std::move(problem));
}

void CallHandler::RefuseCall(CallId id, Problem problem) {
  const StreamCall& call = calls_.Find(id)->call;
  if (call.kind == StreamCallKind::kPlay) {
    LogRefusal(call.stream_id,
               MakeStreamRequest(call, context_.state.titles().FindById(call.title).get()),
               call.viewer, call.quota_key, problem);
  }
  log_.AppendBarrier([this, id, problem = std::move(problem)] { calls_.FailCall(id, problem); });
}

void CallHandler::LogRefusal(StreamId stream_id, const pb::StreamRequest& request,
                             const std::string& viewer, uint64_t quota_key,
                             const Problem& problem) {
  pb::LogRecord record;
  pb::RefusalRecord& refusal = *record.mutable_refusal();
  refusal.set_stream_id(stream_id);
  *refusal.mutable_request() = request;
  refusal.set_reason(std::string(GetReasonName(problem.reason)));
  refusal.set_resource(problem.resource);
  refusal.set_viewer(viewer);
  LogViewerEvent(quota_key, std::move(record));
}

void CallHandler::LogViewerEvent(uint64_t quota_key, pb::LogRecord record) {
  if (!log_limiter_.AdmitEvent(GetLimitedKey(quota_key), record, context_.now)) return;
  log_.Append(std::move(record));
}

uint64_t CallHandler::GetLimitedKey(uint64_t quota_key) const {
  return context_.options.admission.max_streams_per_viewer > 0 ? quota_key : 0;
}

void CallHandler::RecordPlayback(const StreamCall& call, StreamEntry& entry) {
  const PlaybackReport& report = *call.report;
  if (!entry.RecordReportSequence(call.sequence)) return;
  pb::LogRecord record;
  pb::PlaybackRecord& playback = *record.mutable_playback();
  playback.set_stream_id(call.stream_id);
  playback.set_viewer(entry.viewer);
  playback.set_call_sequence(call.sequence);
  playback.set_startup_us(report.startup.count());
  playback.set_stall_count(report.stall_count);
  playback.set_stall_us(report.stall_time.count());
  LogViewerEvent(entry.quota_key, std::move(record));
}

void CallHandler::SubmitQueueDecision(const StreamChange& change) {
  const StreamId stream_id = change.stream_id;
  if (change.cause == pb::CAUSE_QUEUE_TIMEOUT) {
    pb::Reservation reservation;
    context_.planner.WriteReservation(stream_id, reservation);
    Problem problem{.reason = ProblemReason::kQueueTimeout};
    if (change.resource) problem.resource = context_.planner.FormatResource(*change.resource);
    const StreamEntry& entry = *context_.state.FindStream(stream_id);
    LogRefusal(stream_id, reservation.request(), entry.viewer, entry.quota_key, problem);
  }
  changes_.SubmitChange(change, {}, [this, stream_id](bool) {
    EndExcessParkedStream(stream_id);
    WakeLongPolls(stream_id);
  });
}

void CallHandler::WakeLongPolls(StreamId stream_id) {
  std::vector<CallId> polls;
  while (auto poll = long_polls_.extract(stream_id)) polls.push_back(poll.mapped());
  for (const CallId id : polls) ExecuteCall(id);
}

void CallHandler::ExpireLongPoll(CallId id) {
  const OpenCall* open = calls_.Find(id);
  if (!open) return;
  const auto [first, last] = long_polls_.equal_range(open->call.stream_id);
  const auto poll =
      std::find_if(first, last, [id](const auto& entry) { return entry.second == id; });
  if (poll == last) return;
  long_polls_.erase(poll);
  ExecuteCall(id);
}

// The search of a play that lacks measured capacity is the most expensive one, and the plays of a
// region mostly wait for the same proofs.
bool CallHandler::CanPostponeRetry(CallId id) const {
  const OpenCall* open = calls_.Find(id);
  if (!open || open->call.kind != StreamCallKind::kPlay) return false;
  const auto count = unmeasured_counts_.find(open->call.region);
  return count != unmeasured_counts_.end() && count->second >= kMaxUnmeasuredRetryCount &&
         context_.now >= burst_end_time_ && CanAwaitProbe(context_, *open);
}

void CallHandler::RunTimers() {
  resumed_cost_ = 0;
  while (!long_poll_deadlines_.empty() && long_poll_deadlines_.begin()->first <= context_.now) {
    ExpireLongPoll(long_poll_deadlines_.extract(long_poll_deadlines_.begin()).mapped());
  }
  // Thousands of calls wait through a takeover, and the oldest are answered before all are planned.
  unmeasured_counts_.clear();
  std::vector<CallId> postponed_ids;
  size_t cost = 0;
  size_t due_count = sessions_.IsTakeoverComplete() ? retries_.size() : 0;
  while (due_count > 0 && cost + kPlanCost <= GetMaxBatchCost()) {
    const size_t count = std::min(due_count, (GetMaxBatchCost() - cost) / kPlanCost);
    const auto retries_end = retries_.begin() + static_cast<ptrdiff_t>(count);
    const std::vector<CallId> due_retries(retries_.begin(), retries_end);
    retries_.erase(retries_.begin(), retries_end);
    due_count -= count;
    for (const CallId id : due_retries) {
      if (CanPostponeRetry(id)) {
        postponed_ids.push_back(id);
      } else {
        cost += ExecuteWaitingCall(id);
      }
    }
  }
  retries_.insert(retries_.begin(), postponed_ids.begin(), postponed_ids.end());
  context_.batch_sizer.BeginBatch(cost / kPlanCost, /*round_trip=*/0s, context_.now);
  for (pb::LogRecord& summary : log_limiter_.TakeDueSummaries(context_.now)) {
    log_.Append(std::move(summary));
  }
  context_.state.ended_streams().EraseExpired(context_.ledger_time());
}

}  // namespace wavelength
