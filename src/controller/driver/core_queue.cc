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

CoreQueue::Job CoreQueue::FairQueue::PopJob() {
  const size_t index = active_indexes.front();
  active_indexes.pop_front();
  Job job = std::move(flows[index].front().job);
  flows[index].pop_front();
  if (!flows[index].empty()) active_indexes.push_back(index);
  return job;
}

bool CoreQueue::TryPush(CorePriority priority, Job job, Instant now) {
  const QueueLimits& limits = kLimits[static_cast<size_t>(priority)];
  {
    const std::lock_guard lock(mutex_);
    FairQueue& queue = queues_[static_cast<size_t>(priority)];
    if (queue.IsEmpty()) queue.last_empty_time = now;
    if (job.flow_index >= queue.flows.size()) queue.flows.resize(job.flow_index + 1);
    std::deque<Entry>& flow = queue.flows[job.flow_index];
    const bool is_burst = now - queue.last_empty_time <= limits.max_burst_time;
    if (flow.size() * queue.active_indexes.size() >= limits.max_length / (is_burst ? 1 : 8)) {
      has_refused_input_ |= priority != CorePriority::kPlay;
      return false;
    }
    if (flow.empty()) queue.active_indexes.push_back(job.flow_index);
    flow.push_back({std::move(job), now});
  }
  job_added_.notify_one();
  return true;
}

std::vector<CoreQueue::Job> CoreQueue::TakeJobs(Duration timeout) {
  std::unique_lock lock(mutex_);
  job_added_.wait_for(lock, timeout,
                      [&] { return !std::ranges::all_of(queues_, &FairQueue::IsEmpty); });
  std::vector<Job> jobs;
  for (size_t index = 0; index < queues_.size(); ++index) {
    const size_t max_job_count = jobs.size() + kLimits[index].max_jobs_per_turn;
    while (jobs.size() < max_job_count && !queues_[index].IsEmpty()) {
      Job job = queues_[index].PopJob();
      if (!job.is_claimed || !job.is_claimed->exchange(true)) jobs.push_back(std::move(job));
    }
  }
  return jobs;
}

bool CoreQueue::IsEmpty() {
  const std::lock_guard lock(mutex_);
  return std::ranges::all_of(queues_, &FairQueue::IsEmpty);
}

bool CoreQueue::CheckForMissedInput(Instant now) {
  const std::lock_guard lock(mutex_);
  const auto is_overdue = [&](CorePriority priority) {
    const FairQueue& queue = queues_[static_cast<size_t>(priority)];
    return std::ranges::any_of(queue.active_indexes, [&](size_t index) {
      return now - queue.flows[index].front().arrival_time > kMaxInputDelay;
    });
  };
  return std::exchange(has_refused_input_, false) || is_overdue(CorePriority::kNodeMessage) ||
         is_overdue(CorePriority::kCall);
}

}  // namespace wavelength
