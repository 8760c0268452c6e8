#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "admission/network_types.h"

namespace wavelength {

struct PlacedTitle;
class TitleRegistry;

using NodeList = std::vector<NodeIndex>;

struct Region {
  std::string name;
  uint32_t index = 0;
  std::vector<NodeIndex> relays;
  ptrdiff_t up_relay_count = 0;
  ptrdiff_t active_relay_count = 0;      // Neither down nor draining.
  size_t existing_relay_count = 0;       // Without the removed ones.
  bool spans_failure_domains = false;    // With the relays that are up.
  std::vector<const Region*> fallbacks;  // In order of preference.
};

// The nodes that a shard knows. A node that was never described is down.
class Topology {
 public:
  void SetNode(NodeIndex index, const NodeDescription& description);

  // The result is valid for the lifetime of this object.
  Region& GetOrAddRegion(const std::string& name);
  void SetFallbackRegions(const std::string& region, const std::vector<std::string>& fallbacks);
  // The fallback of `home` that `relay` belongs to, or else `home`.
  const Region& GetServingRegion(const Region& home, NodeIndex relay) const;
  // Null unless `node` is a known relay.
  const Region* FindRegionOfRelay(NodeIndex node) const {
    return node < nodes_.size() ? nodes_[node].region : nullptr;
  }
  // `titles` must outlive this object.
  void SetTitleRegistry(const TitleRegistry& titles) { titles_ = &titles; }
  // The registry's present placement of the version of `title`. Null without an intact replica: a
  // stream then keeps its origins, which serve it again once they are repaired.
  std::shared_ptr<const PlacedTitle> FindNewestPlacement(const PlacedTitle& title) const;
  // The known origins that now hold `title`, whatever their availability.
  NodeList FindOrigins(const PlacedTitle& title) const;
  // The replicas that `title` has without removed origins, and keeps once its copies have moved.
  size_t CountReplicas(const PlacedTitle& title) const;

  NodeAvailability GetAvailability(NodeIndex node) const {
    return node < nodes_.size() ? nodes_[node].availability : NodeAvailability::kDown;
  }
  bool IsUp(NodeIndex node) const { return GetAvailability(node) == NodeAvailability::kUp; }
  // True if the streams and backups that the node has may stay on it.
  bool KeepsStreams(NodeIndex node) const {
    return IsUp(node) || GetAvailability(node) == NodeAvailability::kUnreachable;
  }
  bool AcceptsPlans(NodeIndex node) const {
    return IsUp(node) || GetAvailability(node) == NodeAvailability::kDraining;
  }
  // True if only the leader cannot reach the node, so that no wait for its failure ends.
  bool IsCutOffFromLeader(NodeIndex node, LedgerTime now) const {
    return GetAvailability(node) == NodeAvailability::kUnreachable &&
           now > nodes_[node].max_down_time;
  }
  bool IsRemoved(NodeIndex node) const { return node < nodes_.size() && nodes_[node].is_removed; }
  // Both nodes must have been described.
  bool ShareSite(NodeIndex first, NodeIndex second) const {
    return nodes_[first].site == nodes_[second].site;
  }
  // Likewise.
  bool ShareFailureDomain(NodeIndex first, NodeIndex second) const {
    return nodes_[first].domain_index == nodes_[second].domain_index;
  }
  // The first described node with the role and the failure domain that `node` had when it was first
  // described. The result never changes afterwards, so it can identify claims in the ledger.
  NodeIndex GetDomainRepresentative(NodeIndex node) const {
    const bool is_described = node < nodes_.size() && nodes_[node].domain_representative != kNoNode;
    return is_described ? nodes_[node].domain_representative : node;
  }
  bool IsLimitedByDisk(NodeIndex node) const {
    return node < nodes_.size() && nodes_[node].is_limited_by_disk;
  }
  std::string GetName(NodeIndex node) const {
    return node < nodes_.size() ? nodes_[node].name : "";
  }

  const TitleRegistry* titles() const { return titles_; }
  const std::map<std::string, Region>& regions() const { return regions_; }
  size_t relay_count() const { return relay_count_; }
  size_t origin_count() const { return origins_by_name_.size(); }
  uint64_t availability_change_count() const { return availability_change_count_; }

 private:
  struct Node {
    NodeAvailability availability = NodeAvailability::kDown;
    std::string name;
    std::string site;
    Region* region = nullptr;  // Of a relay.
    bool is_removed = false;
    bool is_limited_by_disk = false;
    LedgerTime max_down_time{};
    size_t domain_index = 0;
    NodeIndex domain_representative = kNoNode;
  };

  void SummarizeRelays(Region& region) const;

  const TitleRegistry* titles_ = nullptr;  // Null if no title's origins ever change.
  std::vector<Node> nodes_;
  std::map<std::string, Region> regions_;
  boost::unordered_flat_map<std::string, NodeIndex> origins_by_name_;
  // The index and the first node of each failure domain, by role and name.
  std::map<std::pair<pb::NodeRole, std::string>, std::pair<size_t, NodeIndex>> failure_domains_;
  size_t relay_count_ = 0;
  uint64_t availability_change_count_ = 0;
};

// The nodes behind a shared link.
struct LinkScope {
  LinkScope() = default;
  LinkScope(const SharedLinkDescription& link, const Topology& topology);

  bool Contains(NodeIndex node) const { return node < members.size() && members[node]; }

  SharedLinkDescription description;
  std::vector<bool> members;   // By node. Empty for a link that has no budget, and so no claims.
  bool splits_region = false;  // A stream may avoid the link on another relay of its region.
};

}  // namespace wavelength
