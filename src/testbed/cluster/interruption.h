#pragma once

#include <filesystem>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Sleeps until `deadline`, or fails as soon as the process receives SIGINT or SIGTERM. Both must be
// blocked in every thread; see InitializeServerProcess.
Status SleepUnlessInterrupted(Instant deadline);

// Starts a process that removes `directory` once this process has exited, even by SIGKILL.
Status RemoveDirectoryAfterExit(const std::filesystem::path& directory);

}  // namespace wavelength
