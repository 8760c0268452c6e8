#pragma once

#include <memory>
#include <mutex>

#include "net/task.h"

namespace wavelength {

// Wakes one task from any thread. A notification with no waiter is kept for the next Wait. If the
// waiter can time out or be destroyed first, share the event through a shared_ptr.
class AsyncEvent {
 public:
  void Notify();

  // Consumes the notification, or returns false after `timeout`. One waiter at a time.
  Task<bool> Wait(Duration timeout);
  Task<> WaitIndefinitely();

 private:
  struct Waiter;

  std::mutex mutex_;
  bool is_notified_ = false;
  std::shared_ptr<Waiter> waiter_;
};

}  // namespace wavelength
