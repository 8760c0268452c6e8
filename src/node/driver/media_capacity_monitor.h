#pragma once

#include "node/driver/capacity_monitor.h"

namespace wavelength {

// Starts a monitor that drives a CapacityCore.
Result<std::unique_ptr<CapacityMonitor>> StartMediaCapacityMonitor(
    const CapacityMonitorOptions& options, double byte_scale, CapacityMonitor::Listener listener);

}  // namespace wavelength
