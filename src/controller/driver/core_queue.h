#pragma once

#include <array>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/units.h"
#include "protocol/stream_api.h"

namespace wavelength {

class ControllerCore;

// In descending order.
enum class CorePriority {
  kStoreResult,
  kNodeMessage,
  kFailover,
  kCall,  // Any other call about an existing stream, or from an operator.
  kPlay,
};

CorePriority GetCallPriority(const StreamCall& call);

// The work that other threads give the core thread: one bounded queue for each priority. The flows
// of a queue take turns, and each is FIFO, so that no region can take another's share of the core.
// Thread-safe.
class CoreQueue {
 public:
  struct Job {
    std::function<void()> run;
    // Optional. What `run` will read, so that the core thread can prefetch it.
    std::shared_ptr<const void> input;
    size_t input_size = 0;
    uint64_t stream_id = 0;
    size_t flow_index = 0;  // Small, since it indexes a vector.
    // Optional, and kept alive by `input`. TakeJobs sets it, and discards the job if its submitter
    // has withdrawn it by setting it first.
    std::atomic<bool>* is_claimed = nullptr;
    CorePriority priority = CorePriority::kCall;  // TryPush sets it.
  };

  // Returns false, without adding `job`, if its flow has its share of the queue's length. A queue
  // may grow longer in a burst than under a lasting overload, where its length adds only delay.
  bool TryPush(CorePriority priority, Job job, Instant now);

  // Waits up to `timeout` for a job, and then takes a bounded number of each priority from
  // `first_priority` to `last_priority`.
  std::vector<Job> TakeJobs(Duration timeout,
                            CorePriority first_priority = CorePriority::kStoreResult,
                            CorePriority last_priority = CorePriority::kPlay);

  // Passes `jobs`, which TakeJobs has returned, to `run_jobs`. Waiting calls and plays follow, and
  // are appended to `jobs`, until they have had as much time as the other jobs and the last flush,
  // which took `flush_duration`. So background work cannot starve them, nor they it. Three
  // plays run for every four failovers. If `defers_plays` is set, no play is appended.
  void RunTurn(std::vector<Job>& jobs, Duration flush_duration, bool defers_plays,
               const std::function<void(std::span<const Job>)>& run_jobs,
               const std::function<Instant()>& read_clock);

  bool IsEmpty();

  // True if a node message or a call other than a play is overdue, or was refused since the last
  // check. Either may be a viewer's only sign of activity.
  bool CheckForMissedInput(Instant now);

 private:
  struct Entry {
    Job job;
    Instant arrival_time;
  };
  struct FairQueue {
    std::deque<std::deque<Entry>> flows;
    std::deque<size_t> active_indexes;  // Of the flows with entries, in the order of their turns.
    Instant last_empty_time;

    bool IsEmpty() const { return active_indexes.empty(); }
    Job PopJob();
  };

  std::mutex mutex_;
  std::condition_variable job_added_;
  std::array<FairQueue, 5> queues_;
  bool has_refused_input_ = false;
};

// Runs `jobs` in order, and prefetches their inputs and their streams in `core`.
void RunJobs(const ControllerCore& core, std::span<const CoreQueue::Job> jobs);

}  // namespace wavelength
