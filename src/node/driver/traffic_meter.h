#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "node/core/capacity/capacity_effects.h"
#include "node/driver/tcp_statistics.h"

namespace wavelength {

// Counts the bytes that a set of TCP connections deliver in one direction, from the kernel's
// statistics, so that the threads that own the connections do no accounting. Thread-safe.
class TrafficMeter {
 public:
  // One metered connection. Destroy it before the descriptor is closed and before the meter.
  class Flow {
   public:
    // An origin passes the `region` of the relay that its bytes go to, if it is known.
    Flow(TrafficMeter& meter, int descriptor, const std::string& region = "");
    Flow(Flow&&) = delete;
    ~Flow();

    // Egress only: call after each write has completed. The meter skips idle connections.
    void MarkWritten() {
      if (write_time_.load(std::memory_order_relaxed) == kNoWrite)
        write_time_.store(ReadClock(), std::memory_order_relaxed);
    }

    // Ingress only: lets the meter skip the connection while it is idle. The owner must then call
    // MarkRead after each read, and must not raise SO_RCVLOWAT.
    void SetIdleSkipping(bool is_enabled);
    void MarkRead() { has_read_.store(true, std::memory_order_relaxed); }

   private:
    friend class TrafficMeter;

    static constexpr Instant kNoWrite = Instant::max();

    // These require the lock of the meter's mutex.
    bool MayHaveDelivered(Instant now) const;
    void UpdateDelivered();
    void AddDelivered(Bytes size);
    Bytes EstimateReceived(const TcpStatistics& former) const;

    TrafficMeter& meter_;
    const int descriptor_;
    std::atomic<Instant> write_time_ = kNoWrite;  // Of the first write since the last update.
    bool is_in_epoll_ = false;                    // Only the owner uses it.
    std::atomic<bool> is_skippable_ = false;
    std::atomic<bool> has_read_ = false;  // Since the last update.
    // Guarded by the meter's mutex.
    size_t index_ = 0;
    TcpStatistics statistics_;
    bool has_gap_ = false;  // Segments behind a lost one do not make the socket readable.
    Bytes delivered_;
    Bytes* region_delivered_ = nullptr;
  };

  struct Reading {
    Bytes delivered;  // By all flows, including former ones.
    std::map<std::string, Bytes> delivered_by_region;
    Bytes lossy_size;  // The part of `delivered` that a flow delivered while it lost segments.
    // Egress only, and without queueing: of the recent bytes, and of the last that a reading found.
    Duration mean_round_trip{};
    Duration last_round_trip{};
  };

  explicit TrafficMeter(LinkDirection direction) : direction_(direction) {}

  // Egress only: counts what a connection has delivered before its Flow exists. The handshakes of a
  // mass failover would otherwise read as a capacity drop.
  void AddHandshake(int descriptor);

  // Costs one system call for each active flow.
  Reading Read();

 private:
  // These require the lock of mutex_.
  void AddRoundTrip(Duration round_trip, Bytes size);
  void MarkReadableFlows();

  const LinkDirection direction_;
  std::atomic<int64_t> handshake_size_ = 0;  // Since the last reading, which holds mutex_ for long.
  std::mutex mutex_;
  std::vector<Flow*> flows_;
  FileDescriptor epoll_;  // Has each flow that has ever been skippable.
  std::vector<epoll_event> events_;
  Bytes delivered_;
  Bytes lossy_size_;
  double mean_round_trip_s_ = 0;
  double last_round_trip_s_ = 0;
  Bytes unread_size_;  // Acknowledged since the last reading.
  std::map<std::string, Bytes> delivered_by_region_;
};

}  // namespace wavelength
