#include "controller/core/calls/locate_policy.h"

#include "protocol/guard_margin.h"
#include "protocol/path_timing.h"
#include "protocol/timing.h"
#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// From a reply until the viewer's request reaches its relay: the redirect, and the connection.
constexpr int kConnectRoundTripCount = kHandshakeRoundTripCount + 1;
// Of kStartTolerance, at least this much is left for those round trips and the relay.
constexpr Duration kMinConnectTime = kStartTolerance / 2;
// The same for a viewer that waits on a connection to the stream's relay, and needs no handshake.
constexpr Duration kMinAttachTime = kStartTolerance / 5;
// A relay must catch up on the time for which a running plan had no viewer.
constexpr Duration kMaxRunningPlanAge = kStartTolerance;
// How long a viewer may wait for a running plan to reach its offset.
constexpr Duration kMaxIdleTime = 100ms;
// A new plan for a hedged attempt would close the connection that the first answer has opened. By
// this age the relay has reported that connection; see journal/mass-seek.md.
constexpr Duration kMaxRepeatedPlanAge = 2s;
// Beside the round trips: a stock player's connection, and a relay's report of a closed one.
constexpr Duration kConnectTimeout = 900ms;
constexpr Duration kDisconnectReportTimeout = 50ms;
// The nodes of a controller that is cut off become unreachable within one command interval.
constexpr Duration kMinSuspectedOutageAge = 200ms;
// A relay that still has viewers this long after it became unreachable is cut off only from the
// controller.
constexpr Duration kMaxSuspectedOutageAge = kAmpleBufferSilenceTimeout + 100ms;

// Whether the stream's relay is back after a restart. It reports all its streams before it is up.
bool HasRelayRestarted(const LeaderContext& context, const StreamEntry& entry) {
  if (!entry.relay) return false;
  const NodeEntry& relay = context.nodes[*entry.relay];
  return relay.reachability == NodeAvailability::kUp &&
         entry.last_seen_on_relay < relay.connect_time;
}

// Only once, so that a relay that has failed as well is left after a second silence timeout. A
// partition also makes a path look congested, but only then does a relay reset its viewers.
bool MayBeCongested(const LeaderContext& context, const StreamEntry& entry) {
  return entry.revision.cause != pb::CAUSE_RECONNECT && entry.relay && !entry.was_reset_by_relay &&
         context.nodes[*entry.relay].reachability == NodeAvailability::kUp &&
         context.planner.IsPathCongested(entry.id, context.ledger_time());
}

bool HasFailedRecently(const LeaderContext& context, NodeIndex index) {
  const NodeEntry& node = context.nodes[index];
  return node.reachability != NodeAvailability::kUp ||
         (node.outage_time && context.ledger_time() - *node.outage_time < kFailoverGuardTime);
}

// A relay resets the viewers for which it has no origin. If every origin of the title has failed,
// that is no fault of the relay. Only once, as in MayBeCongested.
bool WasResetForFailedOrigins(const LeaderContext& context, const StreamEntry& entry) {
  if (!entry.was_reset_by_relay || entry.revision.cause == pb::CAUSE_RECONNECT || !entry.relay ||
      HasFailedRecently(context, *entry.relay)) {
    return false;
  }
  const auto has_failed = [&](const std::string& name) {
    const std::optional<NodeIndex> origin = context.nodes.FindNode(name);
    return !origin || HasFailedRecently(context, *origin);
  };
  return std::ranges::all_of(context.planner.SummarizeStream(entry.id).title->origins, has_failed);
}

// Whether a node of the stream has failed recently, even if it is back. Playback must then
// continue within the bound of a failover.
bool FollowsFailure(const LeaderContext& context, const StreamEntry& entry, const StreamCall& call,
                    const StreamSummary& summary) {
  const pb::ChangeCause cause = entry.revision.cause;
  return !call.failed_relay.empty() || HasFailedRecently(context, summary.path->relay) ||
         HasFailedRecently(context, summary.path->origin) ||
         ((cause == pb::CAUSE_ORIGIN_FAILOVER || cause == pb::CAUSE_RELAY_FAILOVER) &&
          context.ledger_time() - summary.planned_at < kFailoverGuardTime);
}

}  // namespace

uint32_t GetAnsweredSequence(const StreamEntry& entry) {
  return std::max(entry.revision.call_sequence, entry.answered_sequence);
}

bool IsRepeatedCall(const StreamCall& call, const StreamEntry& entry) {
  return call.sequence != 0 && call.sequence == GetAnsweredSequence(entry);
}

bool IsFirstLocateAtOffset(const StreamCall& call, const StreamEntry& entry) {
  return call.kind == StreamCallKind::kLocate && call.sequence == 0 &&
         entry.first_unlocated_offset &&
         call.client_position->offset >= *entry.first_unlocated_offset;
}

void RecordLocatedOffset(const StreamCall& call, StreamEntry& entry) {
  if (auto& offset = entry.first_unlocated_offset) {
    offset = std::max(*offset, call.client_position->offset + 1_B);
  }
}

bool CanUseCurrentPlan(const LeaderContext& context, const StreamEntry& entry,
                       const StreamCall& call) {
  if (entry.state != pb::STREAM_ADMITTED) return false;
  const NodeEntry& relay = context.nodes[*entry.relay];
  if (relay.reachability != NodeAvailability::kUp) return false;
  // The plan for a retried call has already taken the failure into account.
  const bool is_retry = call.sequence != 0 && call.sequence == entry.revision.call_sequence;
  if (relay.name() == call.failed_relay && !is_retry) return false;

  const ClientPosition& position = *call.client_position;
  const LedgerTime now = context.ledger_time();
  if (!entry.revision.previous_histories.empty()) {
    const SpliceList splices = context.planner.EstimateProgress(call.stream_id, now).splices;
    const auto resolved = ResolveSplices(splices, entry.revision.previous_histories, position);
    if (!resolved || !HaveSameLastSplice(*resolved, splices)) return false;
  }

  const StreamSummary summary = context.planner.SummarizeStream(call.stream_id);
  const Duration age = now - summary.planned_at;
  if (IsRepeatedCall(call, entry) && age <= kMaxRepeatedPlanAge) return true;
  if (!entry.unused_plan) return false;
  if (entry.unused_plan == pb::CLOCK_RUNNING) {
    // A moved viewer can have received writes that its relay had not seen acknowledged.
    const Bytes max_offset =
        context.planner.EstimateProgress(call.stream_id, now + kMaxIdleTime).sent_offset;
    return position.is_playing && position.offset >= summary.start_offset &&
           age <= kMaxRunningPlanAge && position.offset <= max_offset;
  }
  // A client that stalls during a failover's call can call again. A second plan would be that of a
  // start, whose delay has no bound.
  const Duration min_time = call.asked_relay == relay.name() ? kMinAttachTime : kMinConnectTime;
  const Duration connect_time = entry.revision.cause == pb::CAUSE_RELAY_FAILOVER
                                    ? 0us
                                    : std::max(min_time, kConnectRoundTripCount * call.round_trip);
  // During a lasting delay of commits, a second plan would be just as old at its reply. The relay
  // reports a start later than kStartTolerance as off plan.
  return position.offset == summary.start_offset &&
         age + connect_time <= kStartTolerance + context.commit_delay.GetDelay(context.now);
}

bool CanOmitLocate(const LeaderContext& context, const StreamEntry& entry, const StreamCall& call) {
  using enum StreamCallKind;
  if (call.kind != kPlay && call.kind != kGet && call.kind != kSeek) return false;
  return CanUseCurrentPlan(context, entry,
                           {.kind = kLocate,
                            .stream_id = entry.id,
                            .round_trip = call.round_trip,
                            .asked_relay = call.asked_relay,
                            .client_position = ClientPosition{.is_playing = false}});
}

bool IsViewerConnected(const LeaderContext& context, const StreamEntry& entry) {
  if (!entry.relay) return false;
  const NodeEntry& relay = context.nodes[*entry.relay];
  if (relay.reachability == NodeAvailability::kUp) return entry.is_connected;
  // If the backup does not answer either, it is probably this controller that is cut off.
  const std::optional<StreamPath> path = context.planner.SummarizeStream(entry.id).path;
  const auto backup = path ? path->backup_relay : std::nullopt;
  if (!backup || context.nodes[*backup].reachability != NodeAvailability::kUp) return true;
  if (relay.reachability == NodeAvailability::kDown) return false;
  const LedgerTime now = context.ledger_time();
  const Duration outage_age = now - relay.outage_time.value_or(now);
  return outage_age < kMinSuspectedOutageAge || outage_age > kMaxSuspectedOutageAge;
}

bool AwaitsDisconnectReport(const LeaderContext& context, const StreamEntry& entry,
                            Instant call_time) {
  if (!entry.is_connected || !MayBeCongested(context, entry)) return false;
  const PathTiming relay_path = context.nodes[*entry.relay].round_trip.timing();
  return context.now - call_time < kDisconnectReportTimeout + relay_path.round_trip;
}

std::optional<NodeIndex> FindFailedRelay(const LeaderContext& context, const StreamEntry& entry,
                                         const StreamCall& call) {
  // The reservation there is intact, and the backups have capacity for the streams of only one
  // relay.
  if (HasRelayRestarted(context, entry)) return std::nullopt;
  if (MayBeCongested(context, entry) && !entry.is_connected) return std::nullopt;
  if (WasResetForFailedOrigins(context, entry)) return std::nullopt;
  if (!call.failed_relay.empty()) return context.nodes.FindNode(call.failed_relay);
  // A stock player names no relay. It has failed if the player returns without having connected,
  // or from a connection that delivered nothing.
  if (entry.revision.cause != pb::CAUSE_RECONNECT) return std::nullopt;
  const StreamSummary summary = context.planner.SummarizeStream(call.stream_id);
  const ClientPosition& position = *call.client_position;
  const bool has_failed =
      entry.unused_plan
          ? context.ledger_time() - summary.planned_at >
                kConnectTimeout + kConnectRoundTripCount * call.round_trip
          : !position.playout && !entry.is_connected && position.offset == summary.start_offset;
  return has_failed ? entry.relay : std::nullopt;
}

Duration ChooseGuardMargin(const LeaderContext& context, const StreamEntry& entry,
                           const StreamCall& call, const StreamProgress& progress) {
  const StreamSummary summary = context.planner.SummarizeStream(entry.id);
  if (entry.state != pb::STREAM_ADMITTED || progress.is_clock_running) return summary.guard_margin;
  if (FollowsFailure(context, entry, call, summary)) return ComputeGuardMargin(call.round_trip);
  const LedgerTime now = context.ledger_time();
  // A client that pauses and resumes at once also locates with a stopped clock, but holds video.
  const bool has_stalled =
      progress.clock && !entry.unused_plan && !IsRepeatedCall(call, entry) &&
      now >= summary.planned_at + summary.startup_delay &&
      context.planner.EstimateBufferedTime(progress, now) < kMinGuardTime + summary.guard_margin;
  return has_stalled ? RaiseGuardMargin(summary.guard_margin) : summary.guard_margin;
}

std::optional<StreamProgress> DeriveClientProgress(const LeaderContext& context,
                                                   const StreamEntry& entry, StreamId id,
                                                   const ClientPosition& position) {
  const StreamProgress estimate = context.planner.EstimateProgress(id, context.ledger_time());
  auto splices = ResolveSplices(estimate.splices, entry.revision.previous_histories, position);
  if (!splices) return std::nullopt;
  // A client without a byte cannot be playing. A stock player does not say whether it is.
  const bool is_playing = position.is_playing && position.offset > 0_B &&
                          (position.playout || entry.state == pb::STREAM_ADMITTED);
  return StreamProgress{.stream_id = id,
                        .clock = position.playout,
                        .is_clock_running = is_playing,
                        .acknowledged_offset = position.offset,
                        .sent_offset = position.offset,
                        .fetched_offset = position.offset,
                        .splices = std::move(*splices)};
}

}  // namespace wavelength
