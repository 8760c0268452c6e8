#include "controller/core/calls/offset_seek.h"

namespace wavelength {

bool MayBeOffsetSeek(const LeaderContext& context, const StreamEntry& entry,
                     const StreamCall& call) {
  return call.seeks_by_offset && entry.relay &&
         context.nodes[*entry.relay].reachability == NodeAvailability::kUp;
}

PlanOutcome PlanOffsetSeek(LeaderContext& context, StreamProgress& progress) {
  const LedgerTime now = context.ledger_time();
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
