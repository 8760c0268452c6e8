#include "net/lifo_mutex.h"

#include <utility>

namespace wavelength {

Task<bool> LifoMutex::TryLockFor(Duration timeout, int priority) {
  if (!std::exchange(is_locked_, true)) {
    lock_time_ = ReadClock();
    co_return true;
  }
  AsyncEvent unlock_event;
  const std::pair key(priority, ++last_waiter_id_);
  waiters_.emplace(key, &unlock_event);
  co_await unlock_event.Wait(timeout);
  // Unlock removes the waiter that it selects, possibly just after the timeout.
  co_return waiters_.erase(key) == 0;
}

void LifoMutex::Unlock() {
  is_locked_ = !waiters_.empty();
  if (is_locked_) waiters_.extract(std::prev(waiters_.end())).mapped()->Notify();
}

}  // namespace wavelength
