#include "node/driver/capacity_monitor.h"

#include "capacity/link_rates.h"
#include "node/driver/media_capacity_monitor.h"

namespace wavelength {
namespace {

// Leaves the node with its configured rates.
class PassiveMonitor final : public CapacityMonitor {
 public:
  void HandleCommand(const pb::NodeCommand& /*command*/) override {}
  void SetPeers(const pb::PeerList& /*peers*/) override {}
  void SetMaxOriginPadding(Rate /*rate*/) override {}
  TrafficMeter& GetMeter(LinkDirection direction) override {
    return direction == LinkDirection::kEgress ? egress_ : ingress_;
  }

 private:
  TrafficMeter egress_{LinkDirection::kEgress};
  TrafficMeter ingress_{LinkDirection::kIngress};
};

}  // namespace

Result<std::unique_ptr<CapacityMonitor>> CapacityMonitor::Start(
    const ClusterConfig& config, const CapacityMonitorOptions& options, Listener listener) {
  if (config.measure_capacity)
    return StartMediaCapacityMonitor(options, config.byte_scale, std::move(listener));
  listener(MakeConfiguredCapacity(options.egress, options.ingress));
  return std::make_unique<PassiveMonitor>();
}

}  // namespace wavelength
