#pragma once

#include <mutex>

#include "capacity/padding_budget.h"
#include "node/core/link_pacer.h"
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
  // Makes the grants yield at once to the media of `pacer`, which must outlive the connections.
  // Call before the first connection.
  void YieldToMedia(LinkPacer& pacer) { media_pacer_ = &pacer; }

 private:
  Task<Status> ServePulls(PaddingSocket& socket);
  Bytes GrantPadding(Bytes requested);

  TrafficMeter& egress_meter_;
  TrafficMeter& ingress_meter_;
  const CapacityForwarder& forwarder_;
  LinkPacer* media_pacer_ = nullptr;
  std::mutex mutex_;  // Guards the following members.
  PaddingBudget budget_;
  Bytes counted_media_;
};

}  // namespace wavelength
