#include "capacity/link_rates.h"

namespace wavelength {
namespace {

constexpr int64_t kSegmentPayloadSize = 1448;
constexpr int64_t kEthernetFrameSize = 1514;

}  // namespace

Rate ConvertWireRateToGoodput(Rate wire_rate) {
  return wire_rate * kSegmentPayloadSize / kEthernetFrameSize;
}

Bytes ComputeShortSegmentOverhead(Bytes size, int64_t segment_count) {
  const Bytes unused_size = std::max(Bytes(segment_count * kSegmentPayloadSize) - size, 0_B);
  return unused_size * (kEthernetFrameSize - kSegmentPayloadSize) / kEthernetFrameSize;
}

pb::LinkCapacity MakeLinkCapacity(Rate measured, Rate limit, Rate nominal) {
  pb::LinkCapacity capacity;
  capacity.set_measured_bps(measured.ScaleBy(kUsableGoodputFraction).count());
  capacity.set_limit_bps(limit.ScaleBy(kUsableGoodputFraction).count());
  capacity.set_nominal_bps(nominal.ScaleBy(kUsableGoodputFraction).count());
  return capacity;
}

pb::LinkCapacity ComputeSendingCapacity(const pb::NodeCapacity& capacity) {
  pb::LinkCapacity link = capacity.egress();
  if (!capacity.has_disk()) return link;
  link.set_measured_bps(std::min(link.measured_bps(), capacity.disk().measured_bps()));
  link.set_limit_bps(std::min(link.limit_bps(), capacity.disk().limit_bps()));
  return link;
}

pb::NodeCapacity MakeConfiguredCapacity(Rate egress_wire_rate, Rate ingress_wire_rate) {
  const Rate egress = ConvertWireRateToGoodput(egress_wire_rate);
  const Rate ingress = ConvertWireRateToGoodput(ingress_wire_rate);
  pb::NodeCapacity capacity;
  capacity.set_version(1);
  *capacity.mutable_egress() = MakeLinkCapacity(egress, egress, egress);
  if (ingress > Rate()) *capacity.mutable_ingress() = MakeLinkCapacity(ingress, ingress, ingress);
  return capacity;
}

}  // namespace wavelength
