#pragma once

#include <optional>
#include <string>

#include "node/driver/data_node.h"
#include "node/driver/peer_activity_reporter.h"
#include "node/driver/read_protocol.h"
#include "relay/core/relay_core.h"
#include "relay/driver/pool_memory.h"

namespace wavelength {

// One relay worker's connection to one origin: batches requests, and receives each reply directly
// into the pool. The constructor's reference arguments must outlive it.
class OriginConnection {
 public:
  OriginConnection(std::string origin, DataNode& node, const PoolMemory& memory, RelayCore& core);

  const std::string& origin() const { return origin_; }
  bool is_connected() const { return flow_.has_value(); }

  void AttachSocket(StreamSocket socket);
  // Closes the socket, and drops the queued requests and any partial reply.
  void Close();

  // Requests queue up while there is no socket.
  void QueueRequest(const RangeRead& read, Rate ingress_rate);

  // These two transfer until the socket would block, and return false if it has failed.
  bool SendRequests();
  bool ReceiveReplies(Instant now);
  // When to call ReceiveReplies even if no poller reports input.
  Instant poll_time() const { return poll_time_; }

 private:
  // Makes the socket readable only once most of `expected_size` bytes have arrived.
  void DeferInputEvents(Bytes expected_size, Instant now);
  void AppendPayloadIovecs(TransferIovecs& iovecs);
  // Accounts for received bytes: the rest of the payload, then the next frame. Returns false if
  // that frame is invalid.
  bool ConsumeReceivedBytes(Bytes size, Instant now);

  const std::string origin_;
  TrafficMeter& meter_;
  const PoolMemory& memory_;
  RelayCore& core_;
  PeerActivityReporter activity_reporter_;
  StreamSocket socket_;
  std::optional<TrafficMeter::Flow> flow_;
  std::string requests_;
  Bytes min_readable_size_ = 1_B;
  Instant poll_time_ = Instant::max();

  ReadReplyFrame reply_{};
  Bytes remaining_payload_size_;  // Of reply_.
  ReadReplyFrame next_reply_{};
  size_t next_reply_size_ = 0;  // The bytes of next_reply_ that have arrived.
};

}  // namespace wavelength
