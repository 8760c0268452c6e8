#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// A failed TCP connection reports these too; EPOLLERR alone only announces the error queue.
inline constexpr uint32_t kSocketClosedEvents = EPOLLRDHUP | EPOLLHUP;

// The epoll loop of a relay or origin worker. Unlike an EventLoop it costs no allocation or system
// call for each transfer, and it tells its handler when a group of events has ended.
class WorkerThread {
 public:
  // Called on the thread.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void HandleSocketEvents(uint64_t tag, uint32_t events, Instant now) = 0;
    // Follows each group of events. Returns when to call it again, or Instant::max().
    virtual Instant Flush(Instant now) = 0;
  };

  // Starts the thread, which calls nothing before the first Post. Declare it as the last member of
  // the handler, so that it stops first.
  WorkerThread(const std::string& name, Handler& handler);
  ~WorkerThread();

  // Thread-safe. Functions run in order, and each is destroyed before the next one runs.
  void Post(std::function<void(Instant now)> function);

  // Thread-safe. Since when the thread has had unfinished work; in the future while it sleeps.
  Instant GetDueTime() const { return due_time_.load(std::memory_order_relaxed); }

  // Reports `events` and kSocketClosedEvents of `descriptor`, edge-triggered, with `tag`, which is
  // not 0, until the descriptor is closed.
  Status AddSocket(int descriptor, uint32_t events, uint64_t tag);
  // For a descriptor that stays open.
  void RemoveSocket(int descriptor);

 private:
  void Run();
  void RunPostedFunctions();

  Handler& handler_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_event_;
  std::mutex mutex_;
  std::vector<std::function<void(Instant)>> posted_functions_;
  bool is_stopped_ = false;
  std::atomic<Instant> due_time_ = Instant::max();
  std::thread thread_;
};

}  // namespace wavelength
