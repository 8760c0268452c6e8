#pragma once

#include <sys/types.h>

#include <vector>

#include "base/units.h"

namespace wavelength {

struct ProcessEntry {
  pid_t pid = 0;
  pid_t group_id = 0;
  Duration cpu_time{};  // User and system time of all its threads.
};

// Reads /proc.
std::vector<ProcessEntry> ListProcesses();

// Returns 0 for a process that has exited.
Bytes ReadPeakResidentSize(pid_t pid);

}  // namespace wavelength
