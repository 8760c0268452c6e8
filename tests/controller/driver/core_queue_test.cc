#include "controller/driver/core_queue.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

TEST(CoreQueueTest, ShedsPlaysAndStillServesOtherCallsFirst) {
  CoreQueue queue;
  std::vector<CorePriority> executed;
  const auto push_job = [&](CorePriority priority) {
    return queue.TryPush(priority, [&, priority] { executed.push_back(priority); }, Instant());
  };
  size_t play_count = 0;
  while (push_job(CorePriority::kPlay)) ASSERT_LT(++play_count, 10'000);
  ASSERT_TRUE(push_job(CorePriority::kCall));

  for (const CoreQueue::Job& job : queue.TakeJobs(0s)) job();
  EXPECT_EQ(executed.front(), CorePriority::kCall);
  EXPECT_LT(executed.size(), play_count);
  EXPECT_TRUE(push_job(CorePriority::kPlay));
}

TEST(CoreQueueTest, ShedsPlaysOnlyBehindALongDelayedQueue) {
  CoreQueue queue;
  const auto push_play = [&](Duration time) {
    return queue.TryPush(CorePriority::kPlay, [] {}, Instant(time));
  };
  EXPECT_TRUE(push_play(0s));
  EXPECT_TRUE(push_play(1s));
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(push_play(0s));
  EXPECT_FALSE(push_play(1s));
}

}  // namespace
}  // namespace wavelength
