#include "node/driver/worker_load_meter.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdlib>

#include "base/file.h"

namespace wavelength {
namespace {

constexpr Duration kMinSampleInterval = 100ms;
constexpr Duration kAveragingTimeConstant = 700ms;

// The file starts with the nanoseconds on a CPU and on a run queue. Returns 0 after the thread's
// exit.
Duration ReadRunnableTime(const FileDescriptor& statistics_file) {
  std::array<char, 80> text{};
  if (pread(statistics_file.get(), text.data(), text.size() - 1, 0) <= 0) return 0s;
  char* rest = nullptr;
  const std::chrono::nanoseconds running_time(std::strtoll(text.data(), &rest, 10));
  const std::chrono::nanoseconds waiting_time(std::strtoll(rest, nullptr, 10));
  return std::chrono::duration_cast<Duration>(running_time + waiting_time);
}

}  // namespace

void WorkerLoadMeter::AddCallingThread() {
  Result<FileDescriptor> file = OpenFile("/proc/thread-self/schedstat", O_RDONLY);
  if (!file) {
    spdlog::warn("admission ignores this node's CPU load: {}", file.error().message);
    return;
  }
  const Duration runnable_time = ReadRunnableTime(*file);
  const std::lock_guard lock(mutex_);
  workers_.push_back({std::move(*file), runnable_time, ReadClock()});
}

double WorkerLoadMeter::MeasureLoad(Instant now) {
  const std::lock_guard lock(mutex_);
  double max_load = 0;
  for (Worker& worker : workers_) {
    if (now - worker.sample_time >= kMinSampleInterval) UpdateLoad(worker, now);
    max_load = std::max(max_load, worker.load);
  }
  return max_load;
}

void WorkerLoadMeter::UpdateLoad(Worker& worker, Instant now) {
  const double elapsed_seconds = ToSeconds(now - std::exchange(worker.sample_time, now));
  const Duration total = ReadRunnableTime(worker.statistics_file);
  const double runnable_seconds = ToSeconds(total - std::exchange(worker.runnable_time, total));
  // The kernel counts a wait when it ends, so a sample can include time from before its interval.
  const double sample = std::clamp(runnable_seconds / elapsed_seconds, 0.0, 1.0);
  worker.load = std::lerp(sample, worker.load,
                          std::exp(-elapsed_seconds / ToSeconds(kAveragingTimeConstant)));
}

}  // namespace wavelength
