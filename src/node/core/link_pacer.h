#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace wavelength {

// Limits the transfers that a node starts on one link to the link's rate. The excess then waits in
// the caller's deadline queue, not in socket queues, which know no deadlines. Thread-safe, so that
// the workers of a node can share it.
class LinkPacer {
 public:
  // The transmission time of the bytes that may be queued for the link, unless SetMaxBurst lowers
  // it.
  static constexpr Duration kMaxBurst = 25ms;
  // A caller that wakes late may use this much of the time that the link has lost. The resulting
  // queue keeps the link busy during the next delay, and fits a link's buffer of 50 ms.
  static constexpr Duration kMaxCatchUpTime = 40ms;

  explicit LinkPacer(Rate rate) { SetRate(rate); }

  void SetRate(Rate rate) { rate_.store(std::max(rate, 1_kbps), std::memory_order_relaxed); }

  // Call before another thread uses the pacer.
  void SetMaxBurst(Duration time) { max_burst_ = time; }
  Duration max_burst() const { return max_burst_; }

  Rate GetRate() const { return rate_.load(std::memory_order_relaxed); }

  bool IsReady(Instant now) const { return GetIdleTime() <= now + max_burst_; }
  // The time that a late caller can still use does not count as idle.
  bool IsIdleBy(Instant time) const {
    const bool has_waiter = has_waiter_.load(std::memory_order_relaxed);
    return GetIdleTime() + (has_waiter ? kMaxCatchUpTime : 0us) <= time;
  }

  // Like IsReady, for a caller that has a transfer, and otherwise calls again at GetResumeTime().
  bool TryBeginTransfer(Instant now) {
    const bool is_ready = IsReady(now);
    if (has_waiter_.exchange(!is_ready, std::memory_order_relaxed) && is_ready)
      catch_up_end_time_.store(now + kMaxWakeupDelay, std::memory_order_relaxed);
    return is_ready;
  }

  // When a caller that found the pacer not ready should continue, to keep the link busy.
  Instant GetResumeTime() const {
    return GetIdleTime() - std::max(max_burst_ / 2, std::min(max_burst_ - 1ms, kMaxWakeupDelay));
  }

  Bytes GetConsumedSize() const { return Bytes(consumed_size_.load(std::memory_order_relaxed)); }

  void ConsumeBytes(Bytes size, Instant now) {
    consumed_size_.fetch_add(size.count(), std::memory_order_relaxed);
    const bool is_catching_up = now <= catch_up_end_time_.load(std::memory_order_relaxed);
    const Instant start_time = is_catching_up ? now - kMaxCatchUpTime : now;
    const Duration cost = size / GetRate();
    Instant idle_time = GetIdleTime();
    while (!idle_time_.compare_exchange_weak(idle_time, std::max(idle_time, start_time) + cost,
                                             std::memory_order_relaxed)) {
    }
  }

 private:
  // A worker's timer has a resolution of 1 ms, and its wakeup can take longer.
  static constexpr Duration kMaxWakeupDelay = 3ms;

  Instant GetIdleTime() const { return idle_time_.load(std::memory_order_relaxed); }

  Duration max_burst_ = kMaxBurst;
  std::atomic<Rate> rate_;
  std::atomic<int64_t> consumed_size_ = 0;
  std::atomic<Instant> idle_time_{};  // When the link has transmitted all consumed bytes.
  std::atomic<bool> has_waiter_ = false;
  std::atomic<Instant> catch_up_end_time_{Instant::min()};
};

}  // namespace wavelength
