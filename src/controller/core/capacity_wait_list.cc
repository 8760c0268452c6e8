#include "controller/core/capacity_wait_list.h"

#include <algorithm>

namespace wavelength {
namespace {

// A change waits for two rounds of renegotiation, and is then planned again. Each round has a
// progress query and a prepare.
constexpr int kRenegotiationRoundCount = 2;
constexpr int kRoundTripsPerRound = 2;
constexpr Duration kRoundTimeWithoutNetwork = 125ms;

}  // namespace

void CapacityWaitList::AddChange(StreamId id) {
  // The streams that release an origin's capacity can be on any relay.
  const NodeIndex relay = context_.planner.SummarizeStream(id).path->relay;
  const Duration round_trip = std::max(context_.nodes[relay].round_trip.timing().round_trip,
                                       sessions_.GetShardTiming().round_trip);
  const Duration round_time = kRoundTimeWithoutNetwork + kRoundTripsPerRound * round_trip;
  entries_.push_back({.id = id, .deadline = context_.now + kRenegotiationRoundCount * round_time});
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

void CapacityWaitList::ResolveChanges(const ChangeHandler& log_change,
                                      const ChangeHandler& abort_change) {
  std::vector<StreamId> ids(entries_.size());
  std::ranges::transform(entries_, ids.begin(), &Entry::id);
  ids = context_.planner.SelectChangesToLog(ids, context_.ledger_time());
  for (const StreamId id : ids) log_change(id);
  std::ranges::sort(ids);
  std::vector<StreamId> expired_ids;
  for (const Entry& entry : std::exchange(entries_, {})) {
    if (std::ranges::binary_search(ids, entry.id)) continue;
    if (context_.now >= entry.deadline) {
      expired_ids.push_back(entry.id);
    } else {
      entries_.push_back(entry);
    }
  }
  for (const StreamId id : expired_ids) abort_change(id);
}

}  // namespace wavelength
