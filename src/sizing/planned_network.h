#pragma once

#include "admission/planner.h"
#include "base/cluster_config.h"
#include "sizing/capacity_report.h"

namespace wavelength {

// The nodes of a cluster in a planner, at their configured capacity, and their mean usage.
class PlannedNetwork {
 public:
  // Adds every origin and relay to `planner`, which must outlive this object.
  PlannedNetwork(const ClusterConfig& cluster, Planner& planner);

  std::string FormatResource(ResourceId resource) const;
  void CountRefusal(ResourceId resource);
  void SampleUsage(Rate played_rate, LedgerTime now);
  std::vector<ResourceClassUsage> ComputeMeanUsage() const;

 private:
  struct ResourceClass {
    pb::NodeRole role;
    ResourceKind kind;
    ResourceClassUsage sums;  // Over the samples.
    int64_t total_capacity = 0;
  };

  void AddNode(NodeDescription node, Rate egress_wire_rate, Rate ingress_wire_rate);

  Planner& planner_;
  std::vector<NodeDescription> nodes_;
  std::vector<ResourceClass> classes_{
      {pb::ROLE_ORIGIN, ResourceKind::kEgress, {"origin egress", 0}},
      {pb::ROLE_RELAY, ResourceKind::kIngress, {"relay ingress", 0}},
      {pb::ROLE_RELAY, ResourceKind::kBuffer, {"relay buffer"}},
      {pb::ROLE_RELAY, ResourceKind::kEgress, {"relay egress", 0}},
  };
  int sample_count_ = 0;
};

}  // namespace wavelength
