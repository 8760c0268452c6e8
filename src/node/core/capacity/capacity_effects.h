#pragma once

#include <map>
#include <string>

#include "capacity/media/timestamp_exchange.h"

namespace wavelength {

enum class LinkDirection { kEgress, kIngress };

// Totals of the bytes that a link or a path has delivered.
struct DeliveredTotals {
  Bytes media;
  Bytes padding;
};

struct LinkReading {
  Instant time;
  DeliveredTotals totals;                          // With the padding of other nodes.
  std::map<std::string, DeliveredTotals> regions;  // Only for an origin.
  Bytes lossy_size;  // The part of `totals` that was delivered while its connection lost segments.
  // How much longer the acknowledgements of media take than those of padding. 0 on an ingress.
  Duration media_lag{};
};

// The actions of a CapacityCore. No method may call back into the core.
class CapacityEffects {
 public:
  virtual ~CapacityEffects() = default;

  virtual LinkReading ReadLink(LinkDirection direction) = 0;
  // The total that a hypervisor has withheld from the node's CPUs, divided by their number.
  virtual Duration ReadStolenTime() = 0;
  // Pushes padding through the egress, or pulls it through the ingress.
  virtual void TransferPadding(LinkDirection direction, Bytes size) = 0;
  virtual void SendPathPadding(const std::string& region, Bytes size) = 0;
  virtual void SendTimestamp(const pb::NodeHello& peer, const TimestampMessage& request) = 0;
  virtual void ReportCapacity(const pb::NodeCapacity& capacity) = 0;
  virtual void ReportPaths(const pb::PathReport& report) = 0;
};

}  // namespace wavelength
