#include "node/driver/capacity_monitor.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

class ConfiguredCapacityMonitor final : public CapacityMonitor {
 public:
  void SetDemand(Rate, Rate) override {}
  void SetPeers(const pb::PeerList&) override {}
  TrafficMeter& GetMeter(LinkDirection direction) override {
    return direction == LinkDirection::kEgress ? egress_ : ingress_;
  }

 private:
  TrafficMeter egress_{LinkDirection::kEgress};
  TrafficMeter ingress_{LinkDirection::kIngress};
};

}  // namespace

Result<std::unique_ptr<CapacityMonitor>> CapacityMonitor::Start(const ClusterConfig&,
                                                                CapacityMonitorOptions options,
                                                                Listener listener) {
  listener(MakeConfiguredCapacity(options.egress, options.ingress));
  return std::make_unique<ConfiguredCapacityMonitor>();
}

}  // namespace wavelength
