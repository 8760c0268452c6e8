#include "node/driver/cpu_load_meter.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <sstream>

#include "base/file.h"
#include "base/number_text.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kMinSampleInterval = 250ms;
constexpr Duration kShortTimeConstant = 2 * kMinSampleInterval;
// A node that goes from idle to saturated passes the default max_cpu_load of 0.8 after ln(5) = 1.61
// time constants. That must not exceed the video that its playing viewers hold.
constexpr Duration kLongTimeConstant = kAmpleBufferTime * 3 / 5;

double DivideDurations(Duration dividend, Duration divisor) {
  return ToSeconds(dividend) / ToSeconds(divisor);
}

}  // namespace

double CpuTicks::ComputeUtilizationSince(const CpuTicks& former) const {
  const int64_t busy_increase = busy_count - former.busy_count;
  const int64_t total_increase = busy_increase + spare_count - former.spare_count;
  // Some sandboxes report only zeros.
  if (total_increase <= 0) return 0;
  return static_cast<double>(busy_increase) / static_cast<double>(total_increase);
}

Duration CpuTicks::GetMeanStolenTime() const {
  return Duration(1s) * stolen_count / (sysconf(_SC_CLK_TCK) * std::max(cpu_count, 1));
}

CpuTicks ParseCpuTicks(const std::string& statistics, const cpu_set_t& cpus) {
  std::istringstream input(statistics);
  CpuTicks ticks;
  for (std::string label; input >> label && label.starts_with("cpu");) {
    std::array<int64_t, 8> columns{};
    std::string line;
    std::getline(input, line);
    std::istringstream line_input(line);
    for (int64_t& column : columns) line_input >> column;
    const auto index = ParseNumber<size_t>(label.substr(3));
    if (!index || !CPU_ISSET(*index, &cpus)) continue;
    const auto [user, nice, system, idle, io_wait, interrupt, soft_interrupt, stolen] = columns;
    ticks.stolen_count += stolen;
    ++ticks.cpu_count;
    ticks.busy_count += user + system + interrupt + soft_interrupt;
    ticks.spare_count += nice + idle + io_wait;
  }
  return ticks;
}

CpuTicks ReadCpuTicks() {
  const Result<std::string> statistics = ReadFile("/proc/stat");
  if (!statistics) return {};
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  return ParseCpuTicks(*statistics, cpus);
}

void CpuLoadFilter::AddSample(double utilization, Duration elapsed) {
  const auto update_average = [&](double& average, Duration time_constant) {
    average = std::lerp(std::clamp(utilization, 0.0, 1.0), average,
                        std::exp(-DivideDurations(elapsed, time_constant)));
  };
  update_average(long_average_, kLongTimeConstant);
  update_average(short_average_, kShortTimeConstant);
}

void CpuLoadMeter::AddCallingThread() {
  const std::lock_guard lock(mutex_);
  workers_.push_back({fmt::format("/proc/self/task/{}/schedstat", gettid())});
}

double CpuLoadMeter::MeasureLoad(Instant now) {
  const std::lock_guard lock(mutex_);
  const Duration elapsed = now - sample_time_;
  if (elapsed < kMinSampleInterval) return filter_.GetLoad();
  sample_time_ = now;
  double sample = SampleMachineUtilization();
  for (Worker& worker : workers_) sample = std::max(sample, worker.SampleUtilization(elapsed));
  filter_.AddSample(sample, elapsed);
  return filter_.GetLoad();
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

double CpuLoadMeter::SampleMachineUtilization() {
  const CpuTicks ticks = ReadCpuTicks();
  if (ticks.cpu_count == 0) return 0;
  const std::optional<CpuTicks> former = std::exchange(machine_ticks_, ticks);
  return former ? ticks.ComputeUtilizationSince(*former) : 0;
}

}  // namespace wavelength
