#include "node/driver/cpu_load_meter.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <thread>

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
  EXPECT_EQ(ParseSpareCpuTime(statistics, cpus), std::nullopt);
  CPU_SET(0, &cpus);
  CPU_SET(2, &cpus);
  EXPECT_EQ(ParseSpareCpuTime(statistics, cpus), 4s);
  EXPECT_EQ(ParseSpareCpuTime("cpu0 0 0 0 0 0\n", cpus), std::nullopt);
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
