#pragma once

#include <functional>
#include <vector>

#include "base/units.h"
#include "node/core/deadline_queue.h"

namespace wavelength {

// The true time of a simulation, and the actions that are due at later times. Actions of equal
// times run in the order in which they were scheduled.
class VirtualClock {
 public:
  using Action = std::function<void()>;

  explicit VirtualClock(Duration start_time) : now_(start_time) {}

  Duration now() const { return now_; }

  void ScheduleAt(Duration time, Action action) {
    actions_.Push(Instant(std::max(time, now_)), std::move(action));
  }
  void ScheduleAfter(Duration delay, Action action) { ScheduleAt(now_ + delay, std::move(action)); }

  void RunUntil(Duration end_time) {
    while (actions_.GetEarliestDeadline() <= Instant(end_time)) {
      now_ = actions_.GetEarliestDeadline().time_since_epoch();
      actions_.Pop()();
    }
    now_ = end_time;
  }

 private:
  Duration now_;
  DeadlineQueue<Action> actions_;
};

}  // namespace wavelength
