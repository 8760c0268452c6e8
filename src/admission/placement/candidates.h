#pragma once

#include "admission/placement/placement.h"

// The nodes that PlaceStream tries, best first. The stream's former nodes come before others.
namespace wavelength {

NodeList RankRelays(PlannerState& state, const PlannedStream& stream, const Reservation& draft,
                    const NodeList& origins, const PlacementRules& rules);

NodeList RankOrigins(PlannerState& state, const PlannedStream& stream, const PlacementRules& rules);

// Relays other than draft.path.relay, by how little of its load they back up already. For a cached
// draft, only those that cache it too.
NodeList RankBackupRelays(PlannerState& state, const PlannedStream& stream,
                          const Reservation& draft, const PlacementRules& rules);

// `origins` without `primary`, by how little of its load they back up already. If one is in another
// site than `primary`, those of the same site come last, and only if the alternative is no backup.
NodeList RankBackupOrigins(PlannerState& state, const PlannedStream& stream, NodeIndex primary,
                           NodeList origins, const PlacementRules& rules);

// A quick test, before any schedule is joined: the shortage if every relay or every origin lacks
// free capacity for even the floor of a stream that has no path.
PlacementFailure CheckHeadroom(PlannerState& state, const PlannedStream& stream,
                               const PlacementRules& rules);

}  // namespace wavelength
