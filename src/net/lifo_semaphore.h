#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "net/async_event.h"

namespace wavelength {

// Numbered permits for the tasks of one executor. It prefers its newest waiter: under overload,
// that is the one whose client is most likely to be still waiting.
class LifoSemaphore {
 public:
  // The permits are 0 to permit_count - 1. Free ones are given out in turn.
  explicit LifoSemaphore(size_t permit_count);

  // Absent after `timeout`. A waiter with a higher `priority` precedes newer ones.
  Task<std::optional<size_t>> TryAcquireFor(Duration timeout, int priority = 0);
  void Release(size_t permit);
  // The time since a permit was last free; passing one to a waiter does not free it.
  Duration GetExhaustedTime() const {
    return free_permits_.empty() ? ReadClock() - acquisition_time_ : 0s;
  }

 private:
  struct Waiter {
    AsyncEvent granted;
    std::optional<size_t> permit;
  };

  std::deque<size_t> free_permits_;
  Instant acquisition_time_;  // Of the last permit that was free.
  uint64_t last_waiter_id_ = 0;
  std::map<std::pair<int, uint64_t>, Waiter*> waiters_;  // By priority and ID.
};

}  // namespace wavelength
