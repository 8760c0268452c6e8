#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/units.h"

namespace wavelength {

// In descending order.
enum class CorePriority {
  kStoreResult,
  kNodeMessage,
  kCall,  // About an existing stream, or from an operator.
  kPlay,
};

// The work that other threads give the core thread: one bounded FIFO queue for each priority.
// Thread-safe.
class CoreQueue {
 public:
  struct Job {
    std::function<void()> run;
    // Optional. What `run` will read, so that the core thread can prefetch it.
    std::shared_ptr<const void> input;
    size_t input_size = 0;
    uint64_t stream_id = 0;
  };

  // Returns false, without adding `job`, if its queue is too long. A queue may grow longer in a
  // burst than under a lasting overload, where its length adds only delay.
  bool TryPush(CorePriority priority, Job job, Instant now);

  // Waits up to `timeout` for a job, and then takes a bounded number of each priority.
  std::vector<Job> TakeJobs(Duration timeout);

  bool IsEmpty();

  // True if a node message or a kCall job is overdue, or was refused since the last call. Either
  // may be a viewer's only sign of activity.
  bool CheckForMissedInput(Instant now);

 private:
  struct Entry {
    Job job;
    Instant arrival_time;
  };

  std::mutex mutex_;
  std::condition_variable job_added_;
  std::array<std::deque<Entry>, 4> queues_;
  std::array<Instant, 4> last_empty_times_;
  bool has_refused_input_ = false;
};

}  // namespace wavelength
