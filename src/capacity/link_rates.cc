#include "capacity/link_rates.h"

namespace wavelength {

Rate ConvertWireRateToGoodput(Rate wire_rate) { return wire_rate * 1448 / 1514; }

pb::LinkCapacity MakeLinkCapacity(Rate measured, Rate limit) {
  pb::LinkCapacity capacity;
  capacity.set_measured_bps(measured.ScaleBy(kUsableGoodputFraction).count());
  capacity.set_limit_bps(limit.ScaleBy(kUsableGoodputFraction).count());
  return capacity;
}

pb::NodeCapacity MakeConfiguredCapacity(Rate egress_wire_rate, Rate ingress_wire_rate) {
  const Rate egress = ConvertWireRateToGoodput(egress_wire_rate);
  const Rate ingress = ConvertWireRateToGoodput(ingress_wire_rate);
  pb::NodeCapacity capacity;
  capacity.set_version(1);
  *capacity.mutable_egress() = MakeLinkCapacity(egress, egress);
  if (ingress > Rate()) *capacity.mutable_ingress() = MakeLinkCapacity(ingress, ingress);
  return capacity;
}

}  // namespace wavelength
