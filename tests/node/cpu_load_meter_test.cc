#include "node/driver/cpu_load_meter.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

#include "protocol/timing.h"

namespace wavelength {
namespace {

TEST(CpuLoadMeterTest, CountsIdleAndNiceTimeOfThePermittedCpusAsSpare) {
  const std::string statistics =
      "cpu  900 900 900 900 900 0 0\n"
      "cpu0 700 100 700 200 300 0 0\n"
      "cpu1 700 999 700 999 999 0 0\n"
      "cpu2 700 0 700 200 0 0 0\n"
      "intr 5 0 0\n";
  cpu_set_t cpus{};
  CPU_SET(0, &cpus);
  CPU_SET(2, &cpus);
  EXPECT_DOUBLE_EQ(ParseCpuTicks(statistics, cpus).ComputeUtilizationSince({}), 2800.0 / 3600);
  EXPECT_EQ(ParseCpuTicks("cpu0 0 0 0 0 0 0 0\n", cpus).ComputeUtilizationSince({}), 0);
}

TEST(CpuLoadMeterTest, CountsStolenTimeNeitherAsBusyNorAsSpare) {
  cpu_set_t cpus{};
  CPU_SET(0, &cpus);
  const CpuTicks former = ParseCpuTicks("cpu0 100 0 100 100 0 100 100 100\n", cpus);
  const auto compute_utilization = [&](const std::string& statistics) {
    return ParseCpuTicks(statistics, cpus).ComputeUtilizationSince(former);
  };
  EXPECT_DOUBLE_EQ(compute_utilization("cpu0 120 0 110 119 0 104 106 141\n"), 40.0 / 59);
  EXPECT_DOUBLE_EQ(compute_utilization("cpu0 159 0 100 100 0 100 100 141\n"), 1);
}

TEST(CpuLoadMeterTest, AveragesTheStolenTimeOfTheAllowedCpus) {
  cpu_set_t cpus{};
  CPU_SET(0, &cpus);
  CPU_SET(2, &cpus);
  const CpuTicks ticks = ParseCpuTicks(
      "cpu0 1 0 1 1 0 1 1 100 0 0\ncpu1 1 0 1 1 0 1 1 900 0 0\ncpu2 1 0 1 1 0 1 1 300 0 0\n", cpus);
  EXPECT_EQ(ticks.GetMeanStolenTime(), 2s);
}

// Adds samples of `utilization` until the load has crossed 0.8, for at most 10 s.
Duration MeasureCrossingTime(CpuLoadFilter& filter, double utilization) {
  const bool is_rising = filter.GetLoad() <= 0.8;
  Duration time{};
  for (; (filter.GetLoad() <= 0.8) == is_rising && time < 10s; time += 250ms) {
    filter.AddSample(utilization, 250ms);
  }
  return time;
}

TEST(CpuLoadFilterTest, IgnoresBurstsOfOneSecondOnAHalfBusyNode) {
  CpuLoadFilter filter;
  for (int burst = 0; burst < 10; ++burst) {
    filter.AddSample(0.5, 4s);
    filter.AddSample(1, 1s);
    EXPECT_LT(filter.GetLoad(), 0.8);
  }
}

TEST(CpuLoadFilterTest, ShowsASaturationBeforeViewersRunOutOfVideo) {
  CpuLoadFilter filter;
  EXPECT_LE(MeasureCrossingTime(filter, 1), kAmpleBufferTime);
}

TEST(CpuLoadFilterTest, ShowsALastingLoadJustAboveTheLimit) {
  CpuLoadFilter filter;
  EXPECT_LT(MeasureCrossingTime(filter, 0.83), 10s);
}

TEST(CpuLoadFilterTest, FallsWithinHalfASecondAfterALongSaturation) {
  CpuLoadFilter filter;
  filter.AddSample(1, 60s);
  EXPECT_LE(MeasureCrossingTime(filter, 0.6), 500ms);
}

// A spinning thread uses all the time that it can get, whether the machine is idle or busy.
TEST(CpuLoadMeterTest, ReportsOneSaturatedWorker) {
  if (!std::filesystem::exists("/proc/self/schedstat")) GTEST_SKIP();
  CpuLoadMeter meter;
  meter.AddCallingThread();
  const std::jthread worker([&](const std::stop_token& stop) {
    meter.AddCallingThread();
    while (!stop.stop_requested()) {
    }
  });
  for (const Instant deadline = ReadClock() + 30s; meter.MeasureLoad(ReadClock()) < 0.7;) {
    ASSERT_LT(ReadClock(), deadline);
    std::this_thread::sleep_for(100ms);
  }
}

}  // namespace
}  // namespace wavelength
