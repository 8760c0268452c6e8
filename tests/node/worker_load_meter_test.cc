#include "node/driver/worker_load_meter.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <latch>
#include <thread>

namespace wavelength {
namespace {

// A spinning thread is always runnable and a blocked one never is, however busy the machine is.
TEST(WorkerLoadMeterTest, FollowsTheBusiestThread) {
  if (!std::filesystem::exists("/proc/thread-self/schedstat")) GTEST_SKIP();
  WorkerLoadMeter meter;
  const auto wait_for_load = [&](auto predicate) {
    const Instant deadline = ReadClock() + 30s;
    while (!predicate(meter.MeasureLoad(ReadClock()))) {
      if (ReadClock() > deadline) return false;
      std::this_thread::sleep_for(250ms);
    }
    return true;
  };
  meter.AddCallingThread();
  std::latch exit_latch(1);
  std::jthread worker([&](const std::stop_token& stop) {
    meter.AddCallingThread();
    while (!stop.stop_requested()) {
    }
    exit_latch.wait();
  });
  EXPECT_TRUE(wait_for_load([](double load) { return load > 0.6; }));
  worker.request_stop();
  EXPECT_TRUE(wait_for_load([](double load) { return load < 0.3; }));
  exit_latch.count_down();
}

}  // namespace
}  // namespace wavelength
