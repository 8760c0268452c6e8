#pragma once

#include "checker/history.h"
#include "scenario/fault.h"

namespace wavelength {

// Adds an applied fault to the failures or shaper changes of `history`, whose cluster must be set.
// `target` is resolved, and the fault took effect at some time within `interval`.
void RecordFault(const Fault& fault, const FaultTarget& target, ValueInterval<Duration> interval,
                 History& history);

}  // namespace wavelength
