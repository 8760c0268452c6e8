#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <thread>

#include "base/units.h"

namespace wavelength {

// Starts a thread that calls `step` repeatedly, and waits for the duration that each call returns.
// Destroying the result interrupts the wait and joins; a long step should poll its stop token.
inline std::jthread StartPeriodicThread(std::function<Duration(std::stop_token)> step) {
  return std::jthread([step = std::move(step)](std::stop_token stop) {
    std::mutex mutex;
    std::condition_variable_any never_notified;
    std::unique_lock lock(mutex);
    while (!stop.stop_requested()) {
      never_notified.wait_for(lock, stop, step(stop), [] { return false; });
    }
  });
}

}  // namespace wavelength
