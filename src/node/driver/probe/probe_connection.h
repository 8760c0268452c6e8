#pragma once

#include <deque>
#include <memory>
#include <string>

#include "net/async_event.h"
#include "node/driver/probe/padding_socket.h"

namespace wavelength {

// A connection that this node opened to push padding through its egress or pull padding through its
// ingress. Used on one executor.
class ProbeConnection {
 public:
  // `mode` is kPush or kPull. `region` is where the padding goes, or empty if the sender does not
  // count it by region.
  ProbeConnection(const Executor& executor, StreamSocket socket, ProbeMode mode,
                  TrafficMeter& meter, const std::string& region);

  // Transfers the ordered padding until the connection fails or is closed.
  static Task<> Run(std::shared_ptr<ProbeConnection> connection);
  void Close();

  // Updates outstanding_size() and is_stalled(). Call before each order.
  void UpdateStatus(Instant now);
  void OrderPadding(Bytes size, Instant now);

  // Ordered and not delivered yet.
  Bytes outstanding_size() const { return outstanding_size_; }
  Duration round_trip() const { return round_trip_; }  // Without queueing.
  // Whether padding is outstanding, and none has been delivered recently.
  bool is_stalled() const { return is_stalled_; }
  // Whether the peer granted less than the last request.
  bool is_throttled() const { return is_throttled_; }

 private:
  static Task<> ReceiveUntilClosed(std::shared_ptr<ProbeConnection> connection);
  Task<Status> SendOrders();
  Task<Status> ReceiveGrants();

  const ProbeMode mode_;
  const std::string preamble_;
  PaddingSocket socket_;
  AsyncEvent order_event_;
  bool is_closed_ = false;

  Bytes unsent_;                // Ordered, and neither written nor requested yet.
  std::deque<Bytes> requests_;  // Not answered yet.
  Bytes unreceived_;            // Of the current grant.
  bool is_throttled_ = false;

  Bytes outstanding_size_;
  Duration round_trip_{};
  bool is_stalled_ = false;
  uint32_t segment_count_ = 0;  // Delivered, as of the last UpdateStatus.
  Instant progress_time_;
};

}  // namespace wavelength
