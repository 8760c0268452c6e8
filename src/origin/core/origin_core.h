#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <set>
#include <unordered_map>

#include "base/units.h"
#include "node/core/deadline_queue.h"
#include "node/core/link_pacer.h"
#include "node/core/range_read.h"

namespace wavelength {

// A connection from one relay worker. Chosen by the driver, never reused.
using RelayConnectionId = uint64_t;

// The actions of an OriginCore. No method may call back into the core.
class OriginEffects {
 public:
  virtual ~OriginEffects() = default;

  // Appends the reply to `read`, which may be a keepalive, to the connection's output. Call
  // HandleDrained once the socket has accepted all of the output.
  virtual void SendReply(RelayConnectionId connection, const RangeRead& read) = 0;
};

// Orders the replies of one origin worker: earliest deadline first among the connections that can
// accept more, at no more than the link's rate. Keeps no stream state. Pure and single-threaded.
class OriginCore {
 public:
  static constexpr size_t kMaxQueuedReadCount = 65'536;  // For each connection.

  // `pacer` and `effects` must outlive the core.
  OriginCore(LinkPacer& pacer, OriginEffects& effects) : pacer_(pacer), effects_(effects) {}

  // Returns false if the connection has kMaxQueuedReadCount reads; the driver then closes it.
  bool HandleRead(RelayConnectionId id, const RangeRead& read, Instant now);
  bool HasReads(RelayConnectionId id) const;
  void HandleDrained(RelayConnectionId id);
  // The connection's socket is full. It gets no reply until HandleDrained.
  void HandleBlocked(RelayConnectionId id);
  void HandleDisconnect(RelayConnectionId id);

  // Emits replies. Call after each group of events, and at the returned time, which may be
  // Instant::max().
  Instant Flush(Instant now);

 private:
  struct Connection {
    DeadlineQueue<RangeRead> reads;
    boost::unordered_flat_set<ReadId> cancelled_ids;  // Some may have been answered already.
    Bytes output_size;  // Payload emitted since the last HandleDrained.
    Instant reply_time{};
  };

  // A connection must be out of ready_ while its reads or its output_size change.
  void RemoveFromReady(RelayConnectionId id, const Connection& connection);
  void AddToReady(RelayConnectionId id, const Connection& connection);
  void SendReply(RelayConnectionId id, Connection& connection, const RangeRead& read, Instant now);
  void SendKeepalives(Instant now);

  LinkPacer& pacer_;
  OriginEffects& effects_;
  std::unordered_map<RelayConnectionId, Connection> connections_;
  // The connections that have a read and can accept its reply, by their earliest deadline.
  std::set<std::pair<Instant, RelayConnectionId>> ready_;
  Instant keepalive_time_{};
};

}  // namespace wavelength
