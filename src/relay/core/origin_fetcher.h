#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <string>
#include <unordered_map>

#include "relay/core/origin_monitor.h"
#include "relay/core/relay_counters.h"
#include "relay/core/transfer_queue.h"

namespace wavelength {

// The origin hop: reads each stream's due bytes, earliest deadline first, at no more than the
// ingress rate, and changes to the backup origin when needed. The constructor's arguments must
// outlive it.
class OriginFetcher {
 public:
  OriginFetcher(RelayStreamTable& streams, RelayResources& resources, RelayEffects& effects,
                RelayCounters& counters)
      : streams_(streams),
        resources_(resources),
        effects_(effects),
        counters_(counters),
        monitor_(effects),
        queue_(streams, &RelayStream::QueueState::read_deadline) {}

  // Must precede the activation of `plan`.
  void WatchOrigins(const RelayPlan& plan, Instant now);
  // Queues a read if the stream has enough due bytes.
  void EnqueueStream(RelayStream& stream, Instant now);
  // Whether the stream or its cache fill has bytes to read that no origin supplies. Either both of
  // its origins are down, which after a single failure means that the relay is partitioned, or they
  // keep refusing its reads and it has sent what it had.
  bool LacksOrigin(RelayStream& stream, Instant now) const;
  bool AreOriginsDown(const RelayPlan& plan) const;
  // False if AreOriginsDown is false for every stream.
  bool MayBePartitioned() const { return monitor_.down_count() >= 2; }
  // Whether a read from `origin` would wait behind others.
  bool IsCongested(const std::string& origin, Instant now);
  // Stream `id` has taken over the window of `stream`, with its pending reads.
  void ReassignReads(const RelayStream& stream, StreamId id);

  // RelayCore documents these.
  std::optional<BufferRange> FindReadDestination(const std::string& origin, ReadId id);
  void HandleConnection(const std::string& origin, Duration round_trip) {
    monitor_.SetRoundTrip(origin, round_trip);
  }
  void HandleActivity(const std::string& origin, Instant now);
  void HandleFailure(const std::string& origin, Instant now);
  // Returns the stream whose window has grown, or null.
  RelayStream* HandleReply(const std::string& origin, ReadId id, ReadStatus status, Instant now);

  // Requests what the link allows. Returns when to continue, or Instant::max().
  Instant Flush(Instant now);

 private:
  struct PendingRead {
    StreamId stream_id = 0;
    Bytes offset;
    Bytes size;
    Instant request_time;
    Instant deadline;
    OriginMeter::Read metered_read;
  };
  using PendingReads = boost::container::flat_map<ReadId, PendingRead>;  // The oldest is first.

  struct OriginPath {
    OriginMeter* meter = nullptr;  // Set by GetOriginMeter.
    PendingReads reads;
    Instant answered_request_time = Instant::min();  // Of the newest read that has been answered.
    Instant overdue_time = Instant::min();  // When a read last waited until near its deadline.
    Rate reply_rate;  // The size of the last reply, over the time from its request.
  };

  OriginMeter& GetOriginMeter(const std::string& origin);
  // Null if the read is unknown or was cancelled.
  RelayStream* FindReader(const PendingReads& reads, ReadId id);
  // Returns false if each origin that the stream may read from is down.
  bool SelectOrigin(RelayStream& stream, Instant now);
  bool TrySwitchOrigin(RelayStream& stream, Instant now);
  // How long a read takes at most, unless it waits behind other reads.
  Duration GetMaxReadTime(const std::string& origin) const;
  // Whether the stream has fewer pending reads than its rate and its origin's round trip need.
  bool CanBeginRead(RelayStream& stream) const;
  // The deadline of the stream's read at `offset`. On a congested path, a cache fill yields to
  // viewers until a stream is about to send its next bytes.
  Instant ComputeReadDeadline(RelayStream& stream, Bytes offset, Instant now);
  // Whether `origin` would answer an urgent read at once.
  bool IsPrompt(const std::string& origin, Instant now) const;
  // Whether the stream's `read`, which it needs by `deadline`, would arrive in time only from its
  // other origin, because its current one is silent or too slow.
  bool NeedsOtherOrigin(RelayStream& stream, const PendingRead& read, Instant deadline,
                        Instant now);
  // Cancels the queued reads that no stream needs any more, and repeats those that a new plan needs
  // sooner. After a deep drop, they would occupy the link and block their streams for seconds. A
  // stream that needs its other origin repeats its read there.
  void CancelStaleReads(const std::string& origin, OriginPath& path, Instant now);
  // A read cannot be preempted, so on a slow path a large one would delay more urgent ones. A
  // read of this size can still use the whole path, and sustains the stream despite a queue.
  Bytes ComputeMaxReadSize(RelayStream& stream, Instant now);
  // Returns 0 to postpone the read of `due_size` bytes.
  Bytes ChooseReadSize(RelayStream& stream, Bytes due_size, Instant now);
  void RequestNextRange(RelayStream& stream, Instant now);

  RelayStreamTable& streams_;
  RelayResources& resources_;
  RelayEffects& effects_;
  RelayCounters& counters_;
  OriginMonitor monitor_;
  Instant poll_time_{};
  TransferQueue queue_;
  Instant backlog_start_time_ = Instant::max();  // Since when queue_ has waited for the pacer.
  std::unordered_map<std::string, OriginPath> paths_;
  ReadId last_read_id_ = kKeepaliveReadId;
};

}  // namespace wavelength
