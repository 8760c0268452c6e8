#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "base/units.h"
#include "protocol/node.pb.h"
#include "protocol/path_timing.h"

namespace wavelength {

// Compares what a relay has requested from one origin with what has arrived. A path whose reads
// queue without interruption delivers all that it can, whatever limits it. Lock-free.
class OriginMeter {
 public:
  // Counts as pending until it is destroyed, which must precede the meter's destruction.
  class Read {
   public:
    void MarkDelivered() const;

   private:
    friend class OriginMeter;

    struct Remover {
      Bytes size;
      void operator()(OriginMeter* meter) const;
    };

    Read(OriginMeter& meter, Bytes size) : meter_(&meter, Remover{size}) {}

    std::unique_ptr<OriginMeter, Remover> meter_;
  };

  Read StartRead(Bytes size);
  // Any byte has arrived from the origin.
  void RecordActivity() { has_activity_.store(true, std::memory_order_relaxed); }
  // What the origin has delivered in about the last second. Empty until the first sample.
  std::optional<Rate> FindRecentRate() const;

  // Returns a report without an origin if the path is late. Only one thread at a time may call it.
  std::optional<pb::LatePath> TakeSample(Instant now);

 private:
  struct Sample {
    Instant time;
    Bytes delivered;
  };

  std::atomic<int64_t> pending_size_ = 0;
  std::atomic<int64_t> delivered_size_ = 0;
  std::atomic<int64_t> recent_bps_ = -1;  // Negative until the first sample.
  std::atomic<bool> has_activity_ = false;
  Instant activity_time_;
  std::deque<Sample> samples_;
  Instant backlog_start_;   // Since then, reads have queued at every sample.
  Instant lateness_start_;  // Since then, they have queued for over kMaxReplyTime.
};

// The OriginMeters of a relay. Thread-safe.
class DeliveryMeter {
 public:
  static constexpr Duration kSampleInterval = 100ms;
  // A read that takes longer waits for more than a full queue of the link and one retransmission.
  static constexpr Duration kMaxReplyTime =
      kSlowestBackbonePath.GetReplyTimeout(1) + 2 * kMaxQueueDelay;

  // Takes a lock. The result is valid for the lifetime of this object, so callers should keep it.
  OriginMeter& GetOriginMeter(const std::string& origin);

  // Call every kSampleInterval. Returns a message for the controllers if any path is late.
  std::optional<pb::NodeMessage> SampleLatePaths(Instant now);

 private:
  std::mutex mutex_;
  std::map<std::string, OriginMeter> paths_;
};

}  // namespace wavelength
