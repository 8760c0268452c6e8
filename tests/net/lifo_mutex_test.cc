#include "net/lifo_mutex.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

Task<> AppendWhenLocked(LifoMutex& mutex, std::vector<int>& order, int index, int priority) {
  const bool is_locked = co_await mutex.TryLockFor(1h, priority);
  EXPECT_TRUE(is_locked);
  order.push_back(index);
  mutex.Unlock();
}

Task<std::vector<int>> RunThreeWaiters(LifoMutex& mutex, int first_priority = 0) {
  std::vector<int> order;
  const Executor executor = co_await kCurrentExecutor;
  co_await mutex.TryLockFor(0s);
  for (int index = 0; index < 3; ++index)
    SpawnTask(executor, AppendWhenLocked(mutex, order, index, index == 0 ? first_priority : 0));
  const bool is_locked_twice = co_await mutex.TryLockFor(20ms);
  EXPECT_FALSE(is_locked_twice);
  mutex.Unlock();
  while (order.size() < 3) co_await SleepFor(1ms);
  co_return order;
}

TEST(LifoMutexTest, ServesTheNewestWaiterFirstAndSkipsOneThatTimedOut) {
  LifoMutex mutex;
  EXPECT_THAT(RunBlocking(RunThreeWaiters(mutex)), testing::ElementsAre(2, 1, 0));
  EXPECT_TRUE(RunBlocking(mutex.TryLockFor(0s)));
}

TEST(LifoMutexTest, LockedTimeEndsWhenTheMutexIsFree) {
  LifoMutex mutex;
  ASSERT_TRUE(RunBlocking(mutex.TryLockFor(0s)));
  ASSERT_FALSE(RunBlocking(mutex.TryLockFor(20ms)));
  EXPECT_GE(mutex.GetLockedTime(), 20ms);
  mutex.Unlock();
  EXPECT_EQ(mutex.GetLockedTime(), 0s);
}

TEST(LifoMutexTest, ServesAHigherPriorityFirst) {
  LifoMutex mutex;
  EXPECT_THAT(RunBlocking(RunThreeWaiters(mutex, 1)), testing::ElementsAre(0, 2, 1));
}

}  // namespace
}  // namespace wavelength
