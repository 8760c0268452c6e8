#include "controller/core/capacity_wait_list.h"

#include <ranges>

namespace wavelength {
namespace {

// A change waits for two rounds of renegotiation, and is then planned again. Each round has a
// progress query and a prepare.
constexpr int kRenegotiationRoundCount = 2;
constexpr int kRoundTripsPerRound = 2;
constexpr Duration kRoundTimeWithoutNetwork = 125ms;

}  // namespace

void CapacityWaitList::AddChange(StreamId id, const StreamRevision& revision) {
  // The streams that release an origin's capacity can be on any relay.
  const NodeIndex relay = context_.planner.SummarizeStream(id).path->relay;
  const Duration round_trip = std::max(context_.nodes[relay].round_trip.timing().round_trip,
                                       sessions_.GetShardTiming().round_trip);
  const Duration round_time = kRoundTimeWithoutNetwork + kRoundTripsPerRound * round_trip;
  entries_.push_back({.id = id,
                      .generation = revision.generation,
                      .cause = revision.cause,
                      .deadline = context_.now + kRenegotiationRoundCount * round_time});
}

std::vector<StreamId> CapacityWaitList::RemoveChanges(
    const std::function<bool(StreamId)>& predicate) {
  std::vector<StreamId> ids;
  std::erase_if(entries_, [&](const Entry& entry) {
    if (!predicate(entry.id)) return false;
    ids.push_back(entry.id);
    return true;
  });
  return ids;
}

void CapacityWaitList::ResolveChanges(uint64_t first_unlogged_generation,
                                      const ChangeHandler& log_change,
                                      const ChangeHandler& abort_change) {
  // The newest come first, because each abort can release capacity for the older ones.
  std::vector<Entry> entries = std::exchange(entries_, {});
  std::vector<Entry> remaining_entries;  // The newest first.
  for (Entry& entry : std::views::reverse(entries)) {
    const PathLoad load = context_.planner.CheckPathLoad(entry.id, context_.ledger_time());
    const bool is_due = context_.now >= entry.deadline;
    if (load == PathLoad::kFits || (is_due && MayExceedPath(entry))) {
      entry.required_generation = 0;
    } else if (load == PathLoad::kFitsWithoutHolds) {
      entry.required_generation = std::min(entry.required_generation, last_generation_);
    } else {
      entry.required_generation = UINT64_MAX;
      first_unlogged_generation = std::min(first_unlogged_generation, entry.generation);
      if (is_due) {
        abort_change(entry.id);
        continue;
      }
    }
    remaining_entries.push_back(entry);
  }
  for (const Entry& entry : std::views::reverse(remaining_entries)) {
    if (entry.required_generation < first_unlogged_generation) {
      log_change(entry.id);
    } else {
      entries_.push_back(entry);
    }
  }
}

// After a drop, the log exceeds the link until the renegotiation ends, with or without this change.
// But a seek to another relay can be planned again on the present one, where it still has its
// floor.
bool CapacityWaitList::MayExceedPath(const Entry& entry) const {
  const StreamPath path = *context_.planner.SummarizeStream(entry.id).path;
  const std::optional<NodeIndex> relay = context_.state.FindStream(entry.id)->relay;
  const bool is_optional_move =
      entry.cause == pb::CAUSE_SEEK && relay && relay != path.relay && sessions_.IsUp(*relay);
  return !is_optional_move && context_.nodes.IsPathCongested(path, context_.ledger_time());
}

}  // namespace wavelength
