#pragma once

#include <sched.h>

#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace wavelength {

// The mean time since boot that the CPUs in `cpus` were idle or ran programs with a positive nice
// value. `statistics` is the text of /proc/stat. Absent if it lists none of them.
std::optional<Duration> ParseSpareCpuTime(const std::string& statistics, const cpu_set_t& cpus);

// Measures a node's CPU load: the greater of the utilization of its busiest worker thread and that
// of the CPUs on which the process may run. The second matters if other processes share those CPUs;
// see journal/cpu-admission.md. A part that the kernel does not report counts as 0. Thread-safe.
class CpuLoadMeter {
 public:
  // Registers a worker thread.
  void AddCallingThread();

  // From 0 to 1, averaged over about the last second. Cheap if called often.
  double MeasureLoad(Instant now);

 private:
  struct Worker {
    // Reads the times, and returns the utilization since the previous reading, `elapsed` ago.
    double SampleUtilization(Duration elapsed);

    std::filesystem::path statistics_file;
    Duration running_time{};
    Duration waiting_time{};  // For a CPU.
  };

  double SampleMachineUtilization(Duration elapsed);

  std::mutex mutex_;
  std::vector<Worker> workers_;
  std::optional<Duration> spare_time_;
  Instant sample_time_ = ReadClock();
  double load_ = 0;
};

}  // namespace wavelength
