#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <vector>

#include "node/driver/tcp_statistics.h"

namespace wavelength {

enum class LinkDirection { kEgress, kIngress };

// Counts the bytes that a set of TCP connections deliver in one direction, from the kernel's
// statistics, so that the threads that own the connections do no accounting. Thread-safe.
class TrafficMeter {
 public:
  // One metered connection. Destroy it before the descriptor is closed and before the meter.
  class Flow {
   public:
    Flow(TrafficMeter& meter, int descriptor);
    Flow(Flow&&) = delete;
    ~Flow();

    // Egress only: call after each write has completed. The meter skips idle connections.
    void MarkWritten() { is_written_.store(true, std::memory_order_relaxed); }

   private:
    friend class TrafficMeter;

    // Adds the new bytes to the meter, whose mutex must be locked. Returns whether it is
    // backlogged.
    bool UpdateDelivered();
    Bytes EstimateReceived(const TcpStatistics& former) const;

    TrafficMeter& meter_;
    const int descriptor_;
    std::atomic<bool> is_written_ = false;
    // Guarded by the meter's mutex.
    size_t index_ = 0;
    TcpStatistics statistics_;
    Bytes delivered_;
    Instant active_time_;
  };

  struct Reading {
    Bytes delivered;  // By all flows, including former ones.
    // Egress only: since the previous reading, the network has delayed a quarter of the active
    // flows.
    bool is_backlogged = false;
  };

  explicit TrafficMeter(LinkDirection direction) : direction_(direction) {}

  // Costs one system call for each active flow.
  Reading Read();

 private:
  const LinkDirection direction_;
  std::mutex mutex_;
  std::vector<Flow*> flows_;
  Bytes delivered_;
};

}  // namespace wavelength
