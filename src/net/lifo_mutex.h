#pragma once

#include <cstdint>
#include <map>

#include "net/async_event.h"

namespace wavelength {

// A mutex for the tasks of one executor that prefers its newest waiter. Under overload, that is the
// one whose client is most likely to be still waiting.
class LifoMutex {
 public:
  // Returns false after `timeout`. A waiter with a higher `priority` precedes newer ones.
  Task<bool> TryLockFor(Duration timeout, int priority = 0);
  void Unlock();
  // The time since the mutex was last free; passing it to a waiter does not free it.
  Duration GetLockedTime() const { return is_locked_ ? ReadClock() - lock_time_ : 0s; }

 private:
  bool is_locked_ = false;
  Instant lock_time_;
  uint64_t last_waiter_id_ = 0;
  std::map<std::pair<int, uint64_t>, AsyncEvent*> waiters_;  // By priority and ID.
};

}  // namespace wavelength
