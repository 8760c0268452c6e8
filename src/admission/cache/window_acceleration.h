#pragma once

#include <functional>

#include "admission/placement/placement.h"

namespace wavelength {

// An accelerated window fills its buffer in this time.
inline constexpr Duration kWindowCatchUpTime = 20s;

using WindowPredicate = std::function<bool(const PlannedStream& window)>;

// Lets the windows that began behind their cohorts catch up, within a share of the origins. The
// first two copies of each cohort precede all others, and the lowest rendition precedes the top.
// Returns those of the first two copies that remain slow, in that order.
// A window for which `exceeds_origins` is false leaves part of its links to plays.
std::vector<const PlannedStream*> AccelerateWindows(Ledger& ledger, StreamTable& streams,
                                                    StreamPlacer& placer,
                                                    const WindowPredicate& exceeds_origins,
                                                    std::vector<StreamChange>& changes);

}  // namespace wavelength
