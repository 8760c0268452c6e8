#include "controller/driver/core_queue.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

struct QueueLimits {
  size_t max_length;
  Duration max_burst_time;   // A queue that is not empty for longer has an eighth of max_length.
  size_t max_jobs_per_turn;  // Bounds the time between two flushes of the core.
};

// By CorePriority. Under overload the queue of plays is served least, and so fills first.
constexpr std::array<QueueLimits, 4> kLimits{{
    {16, Duration::max(), 16},
    {100'000, Duration::max(), 4096},
    {100'000, 2s, 128},
    {4096, 100ms, 16},
}};

constexpr Duration kMaxInputDelay = 1s;

}  // namespace

bool CoreQueue::TryPush(CorePriority priority, Job job, Instant now) {
  const auto index = static_cast<size_t>(priority);
  {
    const std::lock_guard lock(mutex_);
    std::deque<Entry>& queue = queues_[index];
    if (queue.empty()) last_empty_times_[index] = now;
    const bool is_burst = now - last_empty_times_[index] <= kLimits[index].max_burst_time;
    if (queue.size() >= kLimits[index].max_length / (is_burst ? 1 : 8)) {
      has_refused_input_ |= priority != CorePriority::kPlay;
      return false;
    }
    queue.push_back({std::move(job), now});
  }
  job_added_.notify_one();
  return true;
}

std::vector<CoreQueue::Job> CoreQueue::TakeJobs(Duration timeout) {
  std::unique_lock lock(mutex_);
  job_added_.wait_for(lock, timeout,
                      [&] { return !std::ranges::all_of(queues_, &std::deque<Entry>::empty); });
  std::vector<Job> jobs;
  for (size_t index = 0; index < queues_.size(); ++index) {
    std::deque<Entry>& queue = queues_[index];
    for (size_t count = 0; count < kLimits[index].max_jobs_per_turn && !queue.empty(); ++count) {
      jobs.push_back(std::move(queue.front().job));
      queue.pop_front();
    }
  }
  return jobs;
}

bool CoreQueue::IsEmpty() {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(queues_, &std::deque<Entry>::empty);
}

bool CoreQueue::CheckForMissedInput(Instant now) {
  const std::lock_guard lock(mutex_);
  const auto is_overdue = [&](CorePriority priority) {
    const std::deque<Entry>& queue = queues_[static_cast<size_t>(priority)];
    return !queue.empty() && now - queue.front().arrival_time > kMaxInputDelay;
  };
  return std::exchange(has_refused_input_, false) || is_overdue(CorePriority::kNodeMessage) ||
         is_overdue(CorePriority::kCall);
}

}  // namespace wavelength
