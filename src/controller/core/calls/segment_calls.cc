// The part of CallHandler that plans for a segment that a player's present plan does not continue
// with. The request is a seek, a resume or a retry, and the player does not say which.
#include "admission/reservation_codec.h"
#include "admission/segments.h"
#include "controller/core/calls/call_handler.h"
#include "protocol/segments.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// A player that can reach its relay follows a redirect within this time and the round trips of a
// connection, and otherwise repeats its request after at least as long.
constexpr Duration kRedirectTimeout = 900ms;

// The relay of the stream, if its player cannot get the segment at `offset` from there.
std::optional<NodeIndex> FindUnusableRelay(const LeaderContext& context, const StreamEntry& entry,
                                           const StreamCall& call, std::optional<Bytes> offset) {
  if (!entry.relay) return std::nullopt;
  const StreamSummary summary = context.planner.SummarizeStream(entry.id);
  const bool was_redirected =
      entry.unused_plan && offset == summary.start_offset &&
      (entry.revision.cause == pb::CAUSE_SEEK || entry.revision.cause == pb::CAUSE_RECONNECT) &&
      context.ledger_time() - summary.planned_at >
          kRedirectTimeout + (kHandshakeRoundTripCount + 1) * call.round_trip;
  const bool is_up = context.nodes[*entry.relay].reachability == NodeAvailability::kUp;
  return !is_up || entry.was_reset_by_relay || was_redirected ? entry.relay : std::nullopt;
}

// Whether a player that has every segment before the one at `offset` and `time` is where its
// running plan expects it, and holds enough video for a plan with the same clock.
bool CanKeepClock(const LeaderContext& context, const StreamProgress& planned, Bytes offset,
                  Duration time) {
  const LedgerTime horizon = context.ledger_time() + kFullGuardTime;
  return planned.is_clock_running && offset > 0_B && time - *planned.clock >= kMinGuardTime &&
         offset <= context.planner.EstimateProgress(planned.stream_id, horizon).sent_offset;
}

// Whether the viewer of an unused plan for a start connects within the tolerance of its
// reservation. If it is later, the relay asks for a new plan.
bool CanUseStartPlan(const LeaderContext& context, const StreamEntry& entry,
                     const StreamCall& call) {
  if (entry.state != pb::STREAM_ADMITTED || entry.unused_plan != pb::CLOCK_STARTS_ON_CONNECT ||
      context.nodes[*entry.relay].reachability != NodeAvailability::kUp) {
    return false;
  }
  const StreamSummary summary = context.planner.SummarizeStream(entry.id);
  const Duration connect_time = (kHandshakeRoundTripCount + 2) * call.round_trip;
  return summary.start_offset == 0_B &&
         context.ledger_time() - summary.planned_at + connect_time <= kStartTolerance;
}

void SetOffsets(StreamProgress& progress, Bytes offset) {
  progress.acknowledged_offset = progress.sent_offset = progress.fetched_offset = offset;
}

// The progress of a player that has no byte yet, and is to start at `clock` in segment `index`.
StreamProgress MakeStartProgress(StreamId id, const StreamSummary& summary, uint32_t index,
                                 Duration clock) {
  const StreamSplice start{0_B, static_cast<uint32_t>(summary.rendition), index};
  return {.stream_id = id,
          .clock = clock,
          .is_clock_running = false,
          .splices = {EncodeSplice(summary.title->title->renditions(), start)}};
}

}  // namespace

void CallHandler::PauseSegmentPlayer(const StreamEntry& entry) {
  const LedgerTime now = context_.ledger_time();
  StreamProgress progress = context_.planner.EstimateProgress(entry.id, now);
  SetOffsets(progress, *entry.expired_lease_offset);
  progress.clock.reset();
  progress.is_clock_running = false;
  changes_.SubmitChange(context_.planner.PauseStream(progress, now));
}

void CallHandler::ExecuteSegmentLocate(CallId id, const StreamCall& call, StreamEntry& entry) {
  Planner& planner = context_.planner;
  const StreamSummary summary = planner.SummarizeStream(entry.id);
  const RenditionLadder ladder = summary.title->title->renditions();
  const uint32_t index = *call.segment_index;
  if (!summary.is_segmented || index >= ladder[0].keyframes().size()) {
    return RefuseCall(
        id, {ProblemReason::kUnknownResource, fmt::format("the stream has no segment {}", index)});
  }
  const LedgerTime now = context_.ledger_time();
  StreamProgress progress = planner.EstimateProgress(entry.id, now);
  std::vector<StreamSplice> splices;
  splices.reserve(progress.splices.size());
  for (const pb::Splice& splice : progress.splices) splices.push_back(DecodeSplice(ladder, splice));
  const std::optional<Bytes> offset = FindSegmentOffset(ladder, splices, index);
  if (offset == 0_B && CanUseStartPlan(context_, entry, call)) return ReplyWithoutChange(id);

  const Duration time = ladder[0].keyframes()[index].time;
  const std::optional<NodeIndex> failed_relay = FindUnusableRelay(context_, entry, call, offset);
  const bool is_interrupted = failed_relay || entry.unused_plan == pb::CLOCK_RUNNING;
  const bool keeps_buffer = offset && !call.has_skipped;
  const bool is_behind_schedule =
      keeps_buffer && entry.state == pb::STREAM_ADMITTED && offset == entry.expired_lease_offset;
  // A player that a slow access link has delayed can have an empty buffer.
  const bool is_delayed_by_link = is_behind_schedule && planner.HasAccessLimit(entry.id);
  if (is_behind_schedule && !is_delayed_by_link) {
    // The player is behind the schedule because its buffer is full.
    SetOffsets(progress, *offset);
    progress.clock = time - planner.LimitSegmentWindow(entry.id, kShortSegmentWindow);
  } else if (keeps_buffer && is_interrupted && CanKeepClock(context_, progress, *offset, time)) {
    SetOffsets(progress, *offset);
  } else if (offset == 0_B && entry.unused_plan == pb::CLOCK_STARTS_ON_CONNECT) {
    // The player is only late for a plan that states its position.
    const Duration clock =
        *planner.EstimateProgress(entry.id, summary.planned_at + summary.startup_delay).clock;
    progress = MakeStartProgress(entry.id, summary, index, clock);
  } else if (failed_relay || is_delayed_by_link) {
    progress =
        MakeStartProgress(entry.id, summary, index,
                          ComputeSegmentStartClock(ladder, ComputeSegmentLead(ladder), time));
  } else {
    // A plan for an empty buffer is safe for a player that holds video too. A seek's target may be
    // the segment's end.
    const Duration position = ladder[0].keyframes()[index + 1].time - 1us;
    return HandleOutcome(id, planner.SeekStream(entry.id, position, now),
                         {.live_splices = SpliceList(), .resolves_switches = true});
  }
  // The player discards an incomplete segment, so the outcome of an earlier switch is irrelevant.
  HandleOutcome(id, planner.ContinueStream(progress, failed_relay, now),
                {.live_splices = SpliceList(), .resolves_switches = true, .is_reconnect = true});
}

}  // namespace wavelength
