#include "controller/core/moved_region.h"

namespace wavelength {
namespace {

bool HasRegionMoved(const NodeTable& nodes, std::string_view region) {
  bool has_moved_relay = false;
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    const NodeEntry& node = nodes[index];
    if (!node.is_relay() || node.record.hello().region() != region) continue;
    if (!node.IsRemoved()) return false;
    has_moved_relay |= node.settings.is_in_other_shard;
  }
  return has_moved_relay;
}

}  // namespace

void EndStreamOfMovedRegion(const StreamCall& call, LeaderContext& context,
                            ChangePipeline& changes) {
  using enum StreamCallKind;
  if (call.kind != kResume && call.kind != kSeek && call.kind != kLocate) return;
  const StreamEntry* entry = context.state.FindStream(call.stream_id);
  if (!entry || changes.IsPending(entry->id)) return;
  if (entry->state != pb::STREAM_PARKED && entry->state != pb::STREAM_SUSPENDED) return;
  if (!HasRegionMoved(context.nodes, context.planner.SummarizeStream(entry->id).region)) return;
  changes.SubmitChange(
      context.planner.EndStream(entry->id, pb::CAUSE_DRAIN, context.ledger_time()));
}

}  // namespace wavelength
