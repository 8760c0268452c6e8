#pragma once

#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace wavelength {

// Measures pb::NodeMessage::worker_load from the kernel's scheduler statistics, at no cost to the
// measured threads. Thread-safe.
class WorkerLoadMeter {
 public:
  // Logs a warning and ignores the thread if the kernel has no statistics for it.
  void AddCallingThread();

  // The load of the busiest thread, averaged over about the last second. Cheap if called often.
  double MeasureLoad(Instant now);

 private:
  struct Worker {
    FileDescriptor statistics_file;
    Duration runnable_time{};  // The total at sample_time.
    Instant sample_time;
    double load = 0;
  };

  static void UpdateLoad(Worker& worker, Instant now);

  std::mutex mutex_;
  std::vector<Worker> workers_;
};

}  // namespace wavelength
