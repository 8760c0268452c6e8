#pragma once

#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace wavelength {

// Times since boot, in the kernel's ticks.
struct CpuTicks {
  // The busy fraction of the time that the CPUs have had since `former`; 0 if they have had none.
  double ComputeUtilizationSince(const CpuTicks& former) const;
  Duration GetMeanStolenTime() const;  // Of one CPU.

  int64_t busy_count = 0;
  int64_t spare_count = 0;   // Idle, or running programs with a positive nice value.
  int64_t stolen_count = 0;  // By a hypervisor. It counts neither as busy nor as spare.
  int cpu_count = 0;
};

// Sums the CPUs in `cpus`. `statistics` is the text of /proc/stat.
CpuTicks ParseCpuTicks(const std::string& statistics, const cpu_set_t& cpus);

// Of the CPUs on which the calling thread may run. All 0 if the kernel does not report them.
CpuTicks ReadCpuTicks();

// Turns samples of a utilization into a load that rises slowly and falls fast: the lesser of a long
// and a short moving average. So a burst of TLS handshakes, which leaves no lasting work, refuses
// no play, and a node reopens as soon as it has CPU time again.
class CpuLoadFilter {
 public:
  // `utilization` is the mean over the last `elapsed`.
  void AddSample(double utilization, Duration elapsed);
  double GetLoad() const { return std::min(long_average_, short_average_); }

 private:
  double long_average_ = 0;
  double short_average_ = 0;
};

// Measures a node's CPU load: the greater of the utilization of its busiest worker thread and that
// of the CPUs on which the process may run. The second matters if other processes share those CPUs;
// see journal/cpu-admission.md. A part that the kernel does not report counts as 0. Thread-safe.
class CpuLoadMeter {
 public:
  // Registers a worker thread.
  void AddCallingThread();

  // From 0 to 1; see CpuLoadFilter. Cheap if called often.
  double MeasureLoad(Instant now);

 private:
  struct Worker {
    // Reads the times, and returns the utilization since the previous reading, `elapsed` ago.
    double SampleUtilization(Duration elapsed);

    std::filesystem::path statistics_file;
    Duration running_time{};
    Duration waiting_time{};  // For a CPU.
  };

  double SampleMachineUtilization();

  std::mutex mutex_;
  std::vector<Worker> workers_;
  std::optional<CpuTicks> machine_ticks_;
  Instant sample_time_ = ReadClock();
  CpuLoadFilter filter_;
};

}  // namespace wavelength
