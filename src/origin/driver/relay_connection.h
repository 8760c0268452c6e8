#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "media/media_source.h"
#include "node/driver/bbr_restarter.h"
#include "node/driver/read_protocol.h"
#include "node/driver/traffic_meter.h"

namespace wavelength {

// An origin's end of a connection from one relay worker. It never blocks.
// Used by one thread at a time.
class RelayConnection {
 public:
  RelayConnection(StreamSocket socket, TrafficMeter& meter, Bytes max_unsent_size,
                  const std::string& region = "");

  int descriptor() const { return socket_.descriptor(); }
  size_t reply_count() const { return replies_.size(); }
  // If true, call SendReplies once the socket is writable, and queue no media until then.
  bool is_blocked() const { return !replies_.empty() || awaits_transmission_; }

  // Blocks the connection if its socket holds over `max_unsent_size` bytes, and returns whether it
  // does. Call it before choosing the next reply. A chosen reply cannot be overtaken, so the socket
  // takes it whole: in parts, each would cost a wakeup.
  bool BlockIfBacklogged();

  // `source` is null for a keepalive, and for a read that the origin cannot serve.
  void QueueReply(const RangeRead& read, std::shared_ptr<const MediaSource> source);

  // These two transfer until the socket would block. They return false if it has failed or the
  // relay has broken the protocol.
  bool ReceiveReads(std::vector<RangeRead>& reads);
  bool SendReplies();

 private:
  struct Reply {
    ReadReplyFrame frame;
    std::shared_ptr<const MediaSource> source;
    // What has not been sent yet.
    size_t frame_size = sizeof(ReadReplyFrame);
    Bytes offset;
    Bytes size;
  };

  void SetRelayRate(Rate rate);
  // Sets the unsent size below which the socket is writable.
  void SetAwaitsTransmission(bool awaits_transmission);
  // Sends as many replies as one system call takes.
  IoResult SendGathered();
  void ConsumeSentBytes(size_t size);

  StreamSocket socket_;
  TrafficMeter::Flow flow_;
  BbrRestarter bbr_restarter_;
  const Bytes max_unsent_size_;
  Bytes unsent_size_;  // An estimate that is too high, unless it has just been read.
  bool awaits_transmission_ = false;
  Rate relay_rate_;
  std::string partial_request_;
  std::deque<Reply> replies_;
};

}  // namespace wavelength
