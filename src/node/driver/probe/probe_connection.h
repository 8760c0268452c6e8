#pragma once

#include <deque>
#include <memory>
#include <string>

#include "capacity/link_sample.h"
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

  // Updates status(). Call before each order.
  void UpdateStatus(Instant now);
  const PaddingStatus& status() const { return status_; }

  void OrderPadding(Bytes size, Instant now);
  // Orders the least padding whose delay can be observed, unless that much is outstanding.
  void KeepBusy(Instant now);

  // Whether the network or the peer delays the padding, as of the last UpdateStatus.
  bool has_overdue_padding() const { return has_overdue_padding_; }
  // Whether the peer granted less than the last request.
  bool is_throttled() const { return is_throttled_; }

 private:
  struct Order {
    Instant time;
    Bytes size;
  };

  // Whether padding is overdue. Only a recent order can show that it no longer is.
  bool UpdateBacklog(Instant now);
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
  bool is_source_busy_ = false;

  PaddingStatus status_{.state = PaddingState::kDraining};
  std::deque<Order> recent_orders_;  // Too recent to have been delivered.
  uint32_t segment_count_ = 0;       // Delivered, as of the last UpdateStatus.
  Instant progress_time_;
  bool has_overdue_padding_ = false;
};

}  // namespace wavelength
