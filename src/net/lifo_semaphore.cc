#include "net/lifo_semaphore.h"

#include <numeric>
#include <utility>

namespace wavelength {

LifoSemaphore::LifoSemaphore(size_t permit_count) : free_permits_(permit_count) {
  std::iota(free_permits_.begin(), free_permits_.end(), 0);
}

Task<std::optional<size_t>> LifoSemaphore::TryAcquireFor(Duration timeout, int priority) {
  if (!free_permits_.empty()) {
    const size_t permit = free_permits_.front();
    free_permits_.pop_front();
    acquisition_time_ = ReadClock();
    co_return permit;
  }
  Waiter waiter;
  const std::pair key(priority, ++last_waiter_id_);
  waiters_.emplace(key, &waiter);
  co_await waiter.granted.Wait(timeout);
  // Release can select the waiter just after the timeout.
  waiters_.erase(key);
  co_return waiter.permit;
}

void LifoSemaphore::Release(size_t permit) {
  if (waiters_.empty()) return free_permits_.push_back(permit);
  Waiter& waiter = *waiters_.extract(std::prev(waiters_.end())).mapped();
  waiter.permit = permit;
  waiter.granted.Notify();
}

}  // namespace wavelength
