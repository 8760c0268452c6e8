#include "net/task.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <thread>

#include "net/event_loop.h"

namespace wavelength {
namespace {

enum class WorkerStage { kCreated, kRunning, kFinished };

Task<> RunBusyWorker(std::atomic<WorkerStage>& stage, Duration duration) {
  const std::function<void()> work = [&] {
    stage = WorkerStage::kRunning;
    const auto end_time = std::chrono::steady_clock::now() + duration;
    while (std::chrono::steady_clock::now() < end_time) std::this_thread::yield();
    stage = WorkerStage::kFinished;
  };
  co_await RunInBackground(work);
}

// ThreadSanitizer reports a notification that reaches the queue of a loop under destruction.
TEST(RunInBackgroundTest, LoopIsDestroyedWhileItsWorkerFinishes) {
  for (Duration duration = 0us; duration < 2ms; duration += 4us) {
    std::atomic stage = WorkerStage::kCreated;
    {
      const EventLoop loop("test");
      SpawnTask(loop.executor(), RunBusyWorker(stage, duration));
      while (stage == WorkerStage::kCreated) std::this_thread::yield();
    }
    ASSERT_EQ(stage, WorkerStage::kFinished);
  }
}

}  // namespace
}  // namespace wavelength
