#include "net/lifo_semaphore.h"

#include <gmock/gmock.h>

namespace wavelength {
namespace {

Task<> AppendWhenAcquired(LifoSemaphore& semaphore, std::vector<int>& order, int index,
                          int priority) {
  const std::optional<size_t> permit = co_await semaphore.TryAcquireFor(1h, priority);
  order.push_back(index);
  semaphore.Release(permit.value());
}

Task<std::vector<int>> RunThreeWaiters(LifoSemaphore& semaphore, int first_priority = 0) {
  std::vector<int> order;
  const Executor executor = co_await kCurrentExecutor;
  co_await semaphore.TryAcquireFor(0s);
  for (int index = 0; index < 3; ++index) {
    SpawnTask(executor,
              AppendWhenAcquired(semaphore, order, index, index == 0 ? first_priority : 0));
  }
  const std::optional<size_t> second_permit = co_await semaphore.TryAcquireFor(20ms);
  EXPECT_FALSE(second_permit);
  semaphore.Release(0);
  while (order.size() < 3) co_await SleepFor(1ms);
  co_return order;
}

TEST(LifoSemaphoreTest, ServesTheNewestWaiterFirstAndSkipsOneThatTimedOut) {
  LifoSemaphore semaphore(1);
  EXPECT_THAT(RunBlocking(RunThreeWaiters(semaphore)), testing::ElementsAre(2, 1, 0));
  EXPECT_EQ(RunBlocking(semaphore.TryAcquireFor(0s)), 0);
}

TEST(LifoSemaphoreTest, ExhaustedTimeEndsWhenAPermitIsFree) {
  LifoSemaphore semaphore(2);
  ASSERT_EQ(RunBlocking(semaphore.TryAcquireFor(0s)), 0);
  EXPECT_EQ(semaphore.GetExhaustedTime(), 0s);
  ASSERT_EQ(RunBlocking(semaphore.TryAcquireFor(0s)), 1);
  ASSERT_FALSE(RunBlocking(semaphore.TryAcquireFor(20ms)));
  EXPECT_GE(semaphore.GetExhaustedTime(), 20ms);
  semaphore.Release(1);
  EXPECT_EQ(semaphore.GetExhaustedTime(), 0s);
  EXPECT_EQ(RunBlocking(semaphore.TryAcquireFor(0s)), 1);
}

TEST(LifoSemaphoreTest, ServesAHigherPriorityFirst) {
  LifoSemaphore semaphore(1);
  EXPECT_THAT(RunBlocking(RunThreeWaiters(semaphore, 1)), testing::ElementsAre(0, 2, 1));
}

}  // namespace
}  // namespace wavelength
