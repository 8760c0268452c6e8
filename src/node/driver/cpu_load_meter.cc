#include "node/driver/cpu_load_meter.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <sstream>

#include "base/file.h"
#include "base/number_text.h"

namespace wavelength {
namespace {

constexpr Duration kMinSampleInterval = 250ms;
constexpr Duration kAveragingTimeConstant = 500ms;

double DivideDurations(Duration dividend, Duration divisor) {
  return ToSeconds(dividend) / ToSeconds(divisor);
}

}  // namespace

std::optional<Duration> ParseSpareCpuTime(const std::string& statistics, const cpu_set_t& cpus) {
  std::istringstream input(statistics);
  int64_t tick_count = 0;
  int64_t cpu_count = 0;
  for (std::string label; input >> label && label.starts_with("cpu");) {
    std::array<int64_t, 5> columns{};
    for (int64_t& column : columns) input >> column;
    input.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
    const auto index = ParseNumber<size_t>(label.substr(3));
    if (!index || !CPU_ISSET(*index, &cpus)) continue;
    const auto [user, nice, system, idle, io_wait] = columns;
    tick_count += nice + idle + io_wait;
    ++cpu_count;
  }
  // Some sandboxes report only zeros.
  if (tick_count == 0) return std::nullopt;
  return Duration(1s) / sysconf(_SC_CLK_TCK) * tick_count / cpu_count;
}

void CpuLoadMeter::AddCallingThread() {
  const std::lock_guard lock(mutex_);
  workers_.push_back({fmt::format("/proc/self/task/{}/schedstat", gettid())});
}

double CpuLoadMeter::MeasureLoad(Instant now) {
  const std::lock_guard lock(mutex_);
  const Duration elapsed = now - sample_time_;
  if (elapsed < kMinSampleInterval) return load_;
  sample_time_ = now;
  double sample = SampleMachineUtilization(elapsed);
  for (Worker& worker : workers_) sample = std::max(sample, worker.SampleUtilization(elapsed));
  load_ = std::lerp(std::clamp(sample, 0.0, 1.0), load_,
                    std::exp(-DivideDurations(elapsed, kAveragingTimeConstant)));
  return load_;
}

double CpuLoadMeter::Worker::SampleUtilization(Duration elapsed) {
  const Result<std::string> statistics = ReadFile(statistics_file);
  if (!statistics) return 0;
  std::istringstream input(*statistics);
  const auto read_increase = [&](Duration& total) {
    int64_t nanosecond_count = 0;
    input >> nanosecond_count;
    const Duration former = std::exchange(total, Duration(nanosecond_count / 1000));
    return total - former;
  };
  const Duration running = read_increase(running_time);
  // The thread cannot use the time in which it waits, for example under a cgroup's CPU quota.
  const Duration available = elapsed - read_increase(waiting_time);
  return available > 0s ? DivideDurations(running, available) : 1;
}

double CpuLoadMeter::SampleMachineUtilization(Duration elapsed) {
  const Result<std::string> statistics = ReadFile("/proc/stat");
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  const std::optional<Duration> former =
      std::exchange(spare_time_, statistics ? ParseSpareCpuTime(*statistics, cpus) : std::nullopt);
  return former && spare_time_ ? 1 - DivideDurations(*spare_time_ - *former, elapsed) : 0;
}

}  // namespace wavelength
