#pragma once

#include <atomic>
#include <mutex>

#include "node/driver/probe/capacity_forwarder.h"
#include "node/driver/probe/padding_socket.h"

namespace wavelength {

// Serves the probes of other nodes: discards the padding that they push, and sends the padding that
// they pull, as far as media leaves this node's egress idle. Thread-safe.
class ProbeServer {
 public:
  // The meters count padding. The arguments must outlive the connections.
  ProbeServer(TrafficMeter& egress_meter, TrafficMeter& ingress_meter,
              const CapacityForwarder& forwarder)
      : egress_meter_(egress_meter), ingress_meter_(ingress_meter), forwarder_(forwarder) {}

  Task<> ServeConnection(StreamSocket stream);

  void SetEgressRates(Rate limit, Rate idle_rate);
  // See DelayProbe::ServeConnection.
  void SetEgressDelay(Duration delay) { egress_delay_ = delay; }

 private:
  Task<Status> ServePulls(PaddingSocket& socket);
  // Returns the word that answers a request.
  uint32_t GrantPadding(Bytes requested);

  TrafficMeter& egress_meter_;
  TrafficMeter& ingress_meter_;
  const CapacityForwarder& forwarder_;
  std::atomic<Duration> egress_delay_{};
  std::mutex mutex_;  // Guards the following members.
  Rate limit_;
  Rate idle_rate_;
  Bytes queued_;  // Granted padding that the idle rate had not covered at queued_time_.
  Instant queued_time_;
};

}  // namespace wavelength
