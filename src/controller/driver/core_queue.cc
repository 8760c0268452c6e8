#include "controller/driver/core_queue.h"

#include <algorithm>
#include <utility>

#include "base/prefetch.h"
#include "controller/core/calls/locate_policy.h"
#include "controller/core/controller_core.h"

namespace wavelength {
namespace {

struct QueueLimits {
  size_t max_length;
  Duration max_burst_time;  // A queue that is not empty for longer has an eighth of max_length.
  size_t max_taken_count;   // Bounds the time between two flushes of the core.
};

// By CorePriority. Under overload the queue of plays is served least, and so fills first. A turn
// takes all node messages, which are cheap: acknowledgements behind a backlog would make healthy
// nodes unreachable.
constexpr std::array<QueueLimits, 5> kLimits{{
    {16, Duration::max(), 16},
    {100'000, Duration::max(), 100'000},
    {100'000, 2s, 64},
    {100'000, 2s, 64},
    {4096, 100ms, 16},
}};

constexpr size_t kJobsPerPrefetch = 32;
constexpr Duration kMaxInputDelay = 1s;
// As long as a batch of background changes; see BatchSizer.
constexpr Duration kMaxCallTimePerTurn = 25ms;

}  // namespace

CorePriority GetCallPriority(const StreamCall& call) {
  if (call.kind == StreamCallKind::kPlay) return CorePriority::kPlay;
  return IsFailover(call) ? CorePriority::kFailover : CorePriority::kCall;
}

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
    job.priority = priority;
    flow.push_back({std::move(job), now});
  }
  job_added_.notify_one();
  return true;
}

std::vector<CoreQueue::Job> CoreQueue::TakeJobs(Duration timeout, CorePriority first_priority,
                                                CorePriority last_priority) {
  std::unique_lock lock(mutex_);
  job_added_.wait_for(lock, timeout, [&] {
    return timeout == 0s || !std::ranges::all_of(queues_, &FairQueue::IsEmpty);
  });
  std::vector<Job> jobs;
  for (auto index = static_cast<size_t>(first_priority);
       index <= static_cast<size_t>(last_priority); ++index) {
    const size_t max_job_count = jobs.size() + kLimits[index].max_taken_count;
    while (jobs.size() < max_job_count && !queues_[index].IsEmpty()) {
      Job job = queues_[index].PopJob();
      if (!job.is_claimed || !job.is_claimed->exchange(true)) jobs.push_back(std::move(job));
    }
  }
  return jobs;
}

void CoreQueue::RunTurn(std::vector<Job>& jobs, Duration flush_duration, bool defers_plays,
                        const std::function<void(std::span<const Job>)>& run_jobs,
                        const std::function<Instant()>& read_clock) {
  const auto first_call =
      std::ranges::lower_bound(jobs, CorePriority::kFailover, {}, &Job::priority);
  const Instant start_time = read_clock();
  run_jobs({jobs.begin(), first_call});
  const Instant call_time = read_clock();
  const Instant end_time =
      call_time + std::min(flush_duration + (call_time - start_time), kMaxCallTimePerTurn);
  run_jobs({first_call, jobs.end()});
  const auto run_calls = [&](CorePriority first_priority, CorePriority last_priority) {
    std::vector<Job> calls = TakeJobs(0s, first_priority, last_priority);
    run_jobs(calls);
    std::ranges::move(calls, std::back_inserter(jobs));
    return !calls.empty();
  };
  const CorePriority last_priority = defers_plays ? CorePriority::kCall : CorePriority::kPlay;
  while (read_clock() < end_time && run_calls(CorePriority::kFailover, last_priority)) continue;
  if (defers_plays) return;
  // A turn with 64 failovers is too long for 16 plays to keep up with their arrivals.
  const auto count_jobs = [&](CorePriority priority) {
    return std::ranges::count(jobs, priority, &Job::priority);
  };
  const auto min_play_count = count_jobs(CorePriority::kFailover) * 3 / 4;
  while (min_play_count > 0 && count_jobs(CorePriority::kPlay) < min_play_count &&
         run_calls(CorePriority::kPlay, CorePriority::kPlay)) {
  }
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
         is_overdue(CorePriority::kFailover) || is_overdue(CorePriority::kCall);
}

void RunJobs(const ControllerCore& core, std::span<const CoreQueue::Job> jobs) {
  std::vector<StreamId> stream_ids;
  stream_ids.reserve(kJobsPerPrefetch);
  while (!jobs.empty()) {
    const auto group = jobs.first(std::min(jobs.size(), kJobsPerPrefetch));
    jobs = jobs.subspan(group.size());
    stream_ids.clear();
    for (const CoreQueue::Job& job : group) {
      PrefetchBytes(job.input.get(), job.input_size);
      if (job.stream_id != 0) stream_ids.push_back(job.stream_id);
    }
    core.PrefetchStreams(stream_ids);
    for (const CoreQueue::Job& job : group) job.run();
  }
}

}  // namespace wavelength
