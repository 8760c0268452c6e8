#pragma once

#include <optional>

#include "simulation/simulation.h"

namespace wavelength {

enum class FaultProfile {
  kNone,
  kSingle,       // One fault at a time, with time to recover: every promise must hold.
  kOverlapping,  // Any number at once.
  kStarvation,   // As kOverlapping, and whole roles lack CPU time. Only on request.
  // As kSingle, but a group of nodes fails at once. The others can carry every stream, so no
  // stall is excused. Only on request.
  kCorrelated,
  // As kCorrelated, but a further group fails before the last has returned, so too few nodes may
  // survive. Only on request.
  kOverlappingGroups,
};

// Draws a small cluster, its settings, a load near its capacity, and faults. An absent `profile`
// or `network` is drawn too.
SimulationPlan DrawSimulationPlan(uint64_t seed, std::optional<FaultProfile> profile = {},
                                  std::optional<NetworkProfile> network = {});

}  // namespace wavelength
