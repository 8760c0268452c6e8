#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace wavelength {

// A bounded queue of jobs that a worker thread executes in order, and whose results the owner's
// thread then collects in order. Which jobs a call collects does not depend on the worker's speed,
// so the owner stays deterministic. Only the owner's thread calls the methods. The jobs are reused,
// so that their vectors keep their memory.
template <typename Job>
class WorkerQueue {
 public:
  using Handler = std::function<void(Job&)>;

  // `execute` runs on either thread, never concurrently. `collect` runs on the owner's.
  WorkerQueue(const char* thread_name, Handler execute, Handler collect)
      : execute_(std::move(execute)),
        collect_(std::move(collect)),
        thread_([this, thread_name](const std::stop_token& stop) {
          pthread_setname_np(pthread_self(), thread_name);
          while (!stop.stop_requested()) {
            has_work_.wait(0);
            has_work_ = 0;
            const std::lock_guard lock(execution_mutex_);
            ExecuteJobs(started_count_);
          }
        }) {}
  WorkerQueue(const WorkerQueue&) = delete;
  WorkerQueue& operator=(const WorkerQueue&) = delete;
  ~WorkerQueue() {
    thread_.request_stop();
    WakeWorker();
  }

  // Adds the job that `fill` writes.
  void PushJob(auto fill) {
    // Waiting for all jobs instead would leave first this thread and then the worker idle.
    if (pushed_count_ - collected_count_ == kCapacity) {
      CollectJobs(collected_count_ + kJobsPerWakeup);
    }
    fill(jobs_[pushed_count_++ % kCapacity]);
    if (pushed_count_ % kJobsPerWakeup == 0) StartJobs();
  }

  // Gives the worker all jobs, and collects those that were pushed before the previous call.
  void AdvanceJobs() {
    StartJobs();
    CollectJobs(std::exchange(advanced_count_, pushed_count_));
  }

  void FinishJobs() { CollectJobs(pushed_count_); }

 private:
  static constexpr size_t kCapacity = 512;
  static constexpr size_t kJobsPerWakeup = 64;

  void StartJobs() {
    if (started_count_.exchange(pushed_count_) != pushed_count_) WakeWorker();
  }

  void WakeWorker() {
    has_work_ = 1;
    has_work_.notify_one();
  }

  // Requires execution_mutex_.
  void ExecuteJobs(size_t end_count) {
    for (size_t count = executed_count_; count < end_count;) {
      execute_(jobs_[count % kCapacity]);
      executed_count_.store(++count, std::memory_order_release);
    }
  }

  // Executes the missing jobs itself unless the worker is running.
  void CollectJobs(size_t end_count) {
    while (executed_count_ < end_count) {
      if (const std::unique_lock lock(execution_mutex_, std::try_to_lock); lock) {
        ExecuteJobs(end_count);
      } else {
        std::this_thread::yield();
      }
    }
    for (; collected_count_ < end_count; ++collected_count_) {
      collect_(jobs_[collected_count_ % kCapacity]);
    }
  }

  const Handler execute_;
  const Handler collect_;
  size_t pushed_count_ = 0;
  size_t advanced_count_ = 0;
  size_t collected_count_ = 0;
  std::array<Job, kCapacity> jobs_;
  std::atomic<size_t> started_count_ = 0;
  std::atomic<size_t> executed_count_ = 0;
  std::atomic<int> has_work_ = 0;  // An int can be waited for with a futex of its own.
  std::mutex execution_mutex_;
  std::jthread thread_;
};

}  // namespace wavelength
