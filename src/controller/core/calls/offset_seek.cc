#include "controller/core/calls/offset_seek.h"

#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// A relay leads a startup by less than the first of these on its schedule, and a reconnection by
// less than the second at the title's highest rate.
constexpr Duration kMaxScheduleLead = kFailoverGuardTime + kGuardRampTime;
constexpr Duration kMaxReconnectionLead = 2s;

// Whether the player cannot have received the bytes before its offset, so that it is seeking.
bool SkipsBytes(const LeaderContext& context, const StreamProgress& progress) {
  const StreamId id = progress.stream_id;
  // The relay may be sending on an earlier, faster plan.
  if (!context.state.FindStream(id)->revision.previous_histories.empty()) return false;
  const Rate max_rate =
      context.planner.SummarizeStream(id).title->title->renditions()[0].mean_rate();
  const Bytes scheduled_offset =
      context.planner.EstimateProgress(id, context.ledger_time() + kMaxScheduleLead).sent_offset;
  return progress.acknowledged_offset > scheduled_offset + max_rate * kMaxReconnectionLead;
}

}  // namespace

bool MayBeOffsetSeek(const LeaderContext& context, const StreamEntry& entry,
                     const StreamCall& call) {
  return call.seeks_by_offset && entry.relay &&
         context.nodes[*entry.relay].reachability == NodeAvailability::kUp;
}

PlanOutcome PlanOffsetSeek(LeaderContext& context, StreamProgress& progress) {
  const LedgerTime now = context.ledger_time();
  // A demuxer bounds its search by the timestamps that earlier searches found at their offsets, so
  // every search must see the same bytes.
  if (progress.splices.size() > 1 && SkipsBytes(context, progress)) progress.splices.resize(1);
  progress.is_clock_running = false;
  // At clock 0, the buffered time is the decode time of the offset.
  progress.clock = 0s;
  progress.clock = context.planner.EstimateBufferedTime(progress, now);
  PlanOutcome outcome = context.planner.ContinueStream(progress, std::nullopt, now);

  const auto* refusal = std::get_if<Refusal>(&outcome);
  const bool is_past_end = refusal && refusal->reason == RefusalReason::kPositionPastEnd &&
                           progress.acknowledged_offset > refusal->stream_size;
  if (!is_past_end || progress.splices.size() <= 1) return outcome;
  progress.splices.resize(1);
  return PlanOffsetSeek(context, progress);
}

}  // namespace wavelength
