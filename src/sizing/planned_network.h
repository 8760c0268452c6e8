#pragma once

#include "admission/planner.h"
#include "base/cluster_config.h"
#include "base/random.h"
#include "sizing/capacity_report.h"

namespace wavelength {

// The nodes and declared links of a cluster in a planner, at their configured capacity, and their
// mean usage.
class PlannedNetwork {
 public:
  // Adds them to `planner`, which must outlive this object.
  PlannedNetwork(const ClusterConfig& cluster, Planner& planner);

  // A uniformly random relay of `region`, if it has any.
  std::optional<NodeIndex> DrawRelay(const std::string& region, Random& random) const;
  void CountRefusal(ResourceId resource);
  void SampleUsage(Rate played_rate, LedgerTime now);
  std::vector<ResourceClassUsage> ComputeMeanUsage() const;

 private:
  // One row of the report: a kind of resource of all nodes of a role, or one shared link.
  struct ResourceClass {
    ResourceClassUsage sums;  // Over the samples.
    std::vector<ResourceId> resources;
    int64_t total_capacity = 0;
  };
  enum NodeClassIndex { kOriginEgress, kRelayIngress, kRelayBuffer, kRelayEgress, kOriginDisk };

  NodeIndex AddNode(NodeDescription node, Rate egress_wire_rate, Rate ingress_wire_rate,
                    std::optional<Rate> disk_rate = {});
  void AddDisk(NodeIndex node, const OriginConfig& origin);
  void AddSharedLink(const ClusterConfig& cluster, SharedLinkIndex index);
  void AddResource(size_t class_index, ResourceId resource, int64_t capacity);

  Planner& planner_;
  std::map<std::string, std::vector<NodeIndex>> relays_by_region_;
  NodeIndex node_count_ = 0;
  std::vector<ResourceClass> classes_{
      {{"origin egress", 0}}, {{"relay ingress", 0}}, {{"relay buffer"}}, {{"relay egress", 0}}};
  std::map<ResourceId, size_t> class_indices_;
  int sample_count_ = 0;
};

}  // namespace wavelength
