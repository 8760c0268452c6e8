#include "controller/driver/core_queue.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace wavelength {
namespace {

TEST(CoreQueueTest, ShedsPlaysAndStillServesOtherCallsFirst) {
  CoreQueue queue;
  std::vector<CorePriority> executed;
  const auto push_job = [&](CorePriority priority) {
    return queue.TryPush(priority, {[&, priority] { executed.push_back(priority); }}, Instant());
  };
  size_t play_count = 0;
  while (push_job(CorePriority::kPlay)) ASSERT_LT(++play_count, 10'000);
  ASSERT_TRUE(push_job(CorePriority::kCall));

  for (const CoreQueue::Job& job : queue.TakeJobs(0s)) job.run();
  EXPECT_EQ(executed.front(), CorePriority::kCall);
  EXPECT_LT(executed.size(), play_count);
  EXPECT_TRUE(push_job(CorePriority::kPlay));
}

// Each play takes 100 us. Returns the number that one turn runs, of 1,000 that wait.
size_t CountPlaysOfTurn(Duration message_duration, Duration flush_duration,
                        bool defers_plays = false) {
  CoreQueue queue;
  Instant now;
  for (int i = 0; i < 1000; ++i) queue.TryPush(CorePriority::kPlay, {[&] { now += 100us; }}, now);
  queue.TryPush(CorePriority::kNodeMessage, {[&] { now += message_duration; }}, now);
  std::vector<CoreQueue::Job> jobs = queue.TakeJobs(0s);
  const auto run_jobs = [](std::span<const CoreQueue::Job> group) {
    for (const CoreQueue::Job& job : group) job.run();
  };
  queue.RunTurn(jobs, flush_duration, defers_plays, run_jobs, [&] { return now; });
  return jobs.size() - 1;
}

TEST(CoreQueueTest, GivesWaitingPlaysAsMuchTimeAsOtherWorkUpToALimit) {
  EXPECT_EQ(CountPlaysOfTurn(0s, 0s), 16);
  EXPECT_EQ(CountPlaysOfTurn(16ms, 0s), 160);
  EXPECT_EQ(CountPlaysOfTurn(8ms, 8ms), 160);
  EXPECT_EQ(CountPlaysOfTurn(500ms, 0s), 256);
}

TEST(CoreQueueTest, ShedsPlaysOnlyBehindALongDelayedQueue) {
  CoreQueue queue;
  const auto push_play = [&](Duration time) {
    return queue.TryPush(CorePriority::kPlay, {}, Instant(time));
  };
  EXPECT_TRUE(push_play(0s));
  EXPECT_TRUE(push_play(1s));
  for (int i = 0; i < 1000; ++i) ASSERT_TRUE(push_play(0s));
  EXPECT_FALSE(push_play(1s));
}

TEST(CoreQueueTest, KeepsThePlayQueueShortUnderALastingOverload) {
  CoreQueue queue;
  size_t length = 0;
  for (Instant now; now < Instant(1s); now += 1ms) {
    for (int i = 0; i < 32; ++i) length += queue.TryPush(CorePriority::kPlay, {}, now) ? 1 : 0;
    length -= queue.TakeJobs(0s).size();
    ASSERT_GT(length, 0);
  }
  EXPECT_LE(length, 512);
}

TEST(CoreQueueTest, ReportsDelayedAndRefusedCallsButNotPlays) {
  CoreQueue queue;
  const auto fill_queue = [&](CorePriority priority) {
    while (queue.TryPush(priority, {}, Instant())) continue;
  };
  fill_queue(CorePriority::kPlay);
  EXPECT_FALSE(queue.CheckForMissedInput(Instant(5s)));
  fill_queue(CorePriority::kCall);
  EXPECT_TRUE(queue.CheckForMissedInput(Instant()));
  EXPECT_FALSE(queue.CheckForMissedInput(Instant()));
  EXPECT_TRUE(queue.CheckForMissedInput(Instant(5s)));
}

TEST(CoreQueueTest, AnOverloadedFlowNeitherRefusesNorDelaysAnother) {
  for (const CorePriority priority : {CorePriority::kCall, CorePriority::kPlay}) {
    CoreQueue queue;
    while (queue.TryPush(priority, {.flow_index = 1}, Instant())) continue;
    for (int i = 0; i < 8; ++i) {
      ASSERT_TRUE(queue.TryPush(priority, {.flow_index = 2}, Instant(5s)));
    }
    EXPECT_FALSE(queue.TryPush(priority, {.flow_index = 1}, Instant(5s)));
    EXPECT_EQ(std::ranges::count(queue.TakeJobs(0s), 2, &CoreQueue::Job::flow_index), 8);
  }
}

TEST(CoreQueueTest, DiscardsWithdrawnJobsAndClaimsTheOthers) {
  CoreQueue queue;
  std::atomic<bool> is_withdrawn = true;
  std::atomic<bool> is_claimed = false;
  for (int i = 0; i < 100; ++i) {
    ASSERT_TRUE(queue.TryPush(CorePriority::kPlay, {.is_claimed = &is_withdrawn}, Instant()));
  }
  ASSERT_TRUE(queue.TryPush(CorePriority::kPlay, {.is_claimed = &is_claimed}, Instant()));
  EXPECT_EQ(queue.TakeJobs(0s).size(), 1);
  EXPECT_TRUE(is_claimed);
}

TEST(CoreQueueTest, RunsOnlyTheMinimumNumberOfDeferredPlays) {
  EXPECT_EQ(CountPlaysOfTurn(16ms, 0s, /*defers_plays=*/true), 16);
}

TEST(CoreQueueTest, RunsThreePlaysForFourFailoversUnlessPlaysAreDeferred) {
  for (const bool defers_plays : {false, true}) {
    CoreQueue queue;
    for (int i = 0; i < 1000; ++i) {
      queue.TryPush(CorePriority::kFailover, {}, Instant());
      queue.TryPush(CorePriority::kPlay, {}, Instant());
    }
    std::vector<CoreQueue::Job> jobs = queue.TakeJobs(0s);
    size_t run_count = 0;
    queue.RunTurn(
        jobs, 0s, defers_plays, [&](auto group) { run_count += group.size(); },
        [] { return Instant(); });
    EXPECT_EQ(run_count, jobs.size());
    EXPECT_EQ(std::ranges::count(jobs, CorePriority::kFailover, &CoreQueue::Job::priority), 64);
    EXPECT_EQ(std::ranges::count(jobs, CorePriority::kPlay, &CoreQueue::Job::priority),
              defers_plays ? 16 : 48);
  }
}

TEST(CoreQueueTest, FailoversPrecedeABacklogOfOtherCallsWithoutStarvingIt) {
  CoreQueue queue;
  const auto push_calls = [&](const StreamCall& call, size_t flow_index) {
    for (int i = 0; i < 1000; ++i) {
      ASSERT_TRUE(queue.TryPush(GetCallPriority(call), {.flow_index = flow_index}, Instant()));
    }
  };
  for (size_t index = 0; index < 10; ++index) push_calls({.kind = StreamCallKind::kLocate}, index);
  push_calls({.kind = StreamCallKind::kLocate, .failed_relay = "relay-0"}, 0);

  const std::vector<CoreQueue::Job> jobs = queue.TakeJobs(0s);
  EXPECT_EQ(jobs.front().priority, CorePriority::kFailover);
  for (const CorePriority priority : {CorePriority::kFailover, CorePriority::kCall}) {
    EXPECT_EQ(std::ranges::count(jobs, priority, &CoreQueue::Job::priority), 64);
  }
}

}  // namespace
}  // namespace wavelength
