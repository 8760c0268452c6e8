#pragma once

#include <pthread.h>

#include <array>
#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <thread>

namespace wavelength {

// A bounded queue of jobs that a worker thread executes in order, and whose results the owner's
// thread then collects in order. Only the owner's thread calls the methods. The jobs are reused, so
// that their vectors keep their memory.
template <typename Job>
class DeferredQueue {
 public:
  using Handler = std::function<void(Job&)>;

  // `execute` runs on either thread, never concurrently. `collect` runs on the owner's.
  DeferredQueue(const char* thread_name, Handler execute, Handler collect)
      : execute_(std::move(execute)),
        collect_(std::move(collect)),
        thread_([this, thread_name](const std::stop_token& stop) {
          pthread_setname_np(pthread_self(), thread_name);
          while (!stop.stop_requested()) {
            has_work_.wait(0);
            has_work_ = 0;
            ExecuteJobs();
          }
        }) {}
  DeferredQueue(const DeferredQueue&) = delete;
  DeferredQueue& operator=(const DeferredQueue&) = delete;
  ~DeferredQueue() {
    thread_.request_stop();
    WakeWorker();
  }

  // Adds the job that `fill` writes.
  void PushJob(auto fill) {
    // Waiting for all jobs instead would leave first this thread and then the worker idle.
    while (pushed_count_ - collected_count_ == kCapacity) {
      std::this_thread::sleep_for(kFullQueueDelay);
      StartJobs();
    }
    fill(jobs_[pushed_count_++ % kCapacity]);
    if (pushed_count_ % kJobsPerWakeup == 0) StartJobs();
  }

  // Gives the worker the jobs that it does not have yet, and collects the executed ones.
  void StartJobs() {
    if (started_count_.exchange(pushed_count_) != pushed_count_) WakeWorker();
    CollectJobs();
  }

  // Returns once every job is collected. It executes them itself unless the worker is running.
  void FinishJobs() {
    started_count_ = pushed_count_;
    ExecuteJobs();
    CollectJobs();
  }

 private:
  static constexpr size_t kCapacity = 512;
  static constexpr size_t kJobsPerWakeup = 64;
  static constexpr std::chrono::microseconds kFullQueueDelay{200};

  void WakeWorker() {
    has_work_ = 1;
    has_work_.notify_one();
  }

  void ExecuteJobs() {
    const std::lock_guard lock(execution_mutex_);
    for (size_t count = executed_count_; count < started_count_;) {
      execute_(jobs_[count % kCapacity]);
      executed_count_.store(++count, std::memory_order_release);
    }
  }

  void CollectJobs() {
    for (const size_t end = executed_count_; collected_count_ < end; ++collected_count_) {
      collect_(jobs_[collected_count_ % kCapacity]);
    }
  }

  const Handler execute_;
  const Handler collect_;
  size_t pushed_count_ = 0;
  size_t collected_count_ = 0;
  std::array<Job, kCapacity> jobs_;
  std::atomic<size_t> started_count_ = 0;
  std::atomic<size_t> executed_count_ = 0;
  std::atomic<int> has_work_ = 0;  // An int can be waited for with a futex of its own.
  std::mutex execution_mutex_;
  std::jthread thread_;
};

}  // namespace wavelength
