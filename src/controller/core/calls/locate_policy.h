#pragma once

#include "controller/core/leader_context.h"

// How a client's stated position relates to its stream's plan. Each function that takes a
// StreamEntry requires a stream without a pending change.
namespace wavelength {

inline bool IsFailover(const StreamCall& call) {
  return call.kind == StreamCallKind::kLocate && !call.failed_relay.empty();
}

// The sequence number of the stream's latest call that has been answered.
uint32_t GetAnsweredSequence(const StreamEntry& entry);

// Whether `call` is a retry or a hedged attempt of that call.
bool IsRepeatedCall(const StreamCall& call, const StreamEntry& entry);

// For a client that does not number its calls: whether `call` is the first kLocate to be answered
// at its offset. The client then has no other connection, and gets no more of the present plan.
bool IsFirstLocateAtOffset(const StreamCall& call, const StreamEntry& entry);
// Call it before a kLocate is answered.
void RecordLocatedOffset(const StreamCall& call, StreamEntry& entry);

// Whether the stream has a plan, with no connection yet, that serves a kLocate call as it is.
bool CanUseCurrentPlan(const LeaderContext& context, const StreamEntry& entry,
                       const StreamCall& call);

// Whether `call` begins a playback whose plan, with no connection yet, serves offset 0 as it is.
// Its reply then replaces that of a kLocate; see journal/start-round-trips.md.
bool CanOmitLocate(const LeaderContext& context, const StreamEntry& entry, const StreamCall& call);

// False if a client whose media is overdue should fail over before its silence timeout.
bool IsViewerConnected(const LeaderContext& context, const StreamEntry& entry);

// Whether FindFailedRelay must wait. A congested relay sees the client close its connection, and a
// relay that is cut off from viewers does not, although both measure a lower capacity.
bool AwaitsDisconnectReport(const LeaderContext& context, const StreamEntry& entry,
                            Instant call_time);

// The relay that a kLocate call shows to be unusable for its client.
std::optional<NodeIndex> FindFailedRelay(const LeaderContext& context, const StreamEntry& entry,
                                         const StreamCall& call);

// The guard margin for the plan that continues a stream at its client's `progress`. It grows with
// each stall that no failure explains.
Duration ChooseGuardMargin(const LeaderContext& context, const StreamEntry& entry,
                           const StreamCall& call, const StreamProgress& progress);

// Returns nullopt if the position lies past an unresolved switch and does not resolve it.
std::optional<StreamProgress> DeriveClientProgress(const LeaderContext& context,
                                                   const StreamEntry& entry, StreamId id,
                                                   const ClientPosition& position);

}  // namespace wavelength
