#include "controller/core/nodes/peer_selection.h"

#include <algorithm>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

constexpr size_t kProbePeersPerRelay = 4;
// For each region. Few origins each get more, so that their padding reaches every relay.
constexpr size_t kMinProbePeersPerOrigin = 4;
constexpr size_t kMaxProbePeersPerOrigin = 16;

}  // namespace

bool HasDeepDrop(const pb::NodeRecord& node) {
  const auto is_deep_drop = [](const pb::LinkCapacity& link) {
    return IsDeepDrop(Rate(link.limit_bps()), Rate(link.nominal_bps()));
  };
  return is_deep_drop(node.capacity().ingress()) || is_deep_drop(node.capacity().egress());
}

PeerSelection::PeerSelection(const NodeTable& nodes) : nodes_(nodes) {
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    (nodes[index].is_relay() ? relays_ : origins_).push_back(index);
    if (nodes[index].is_relay()) {
      relays_by_region_[nodes[index].record.hello().region()].push_back(index);
    }
  }
}

std::vector<NodeIndex> PeerSelection::SelectPeers(NodeIndex node) const {
  std::vector<NodeIndex> peers = origins_;
  std::erase_if(peers, [&](NodeIndex peer) { return peer == node || nodes_[peer].IsRemoved(); });
  if (nodes_[node].is_relay()) {
    const std::vector<NodeIndex>& region =
        relays_by_region_.at(nodes_[node].record.hello().region());
    const std::vector<NodeIndex>& relays = region.size() > 1 ? region : relays_;
    const size_t first = std::ranges::upper_bound(relays, node) - relays.begin();
    AppendRelays(relays, first, kProbePeersPerRelay, node, peers);
    return peers;
  }
  const size_t origin_index = std::ranges::lower_bound(origins_, node) - origins_.begin();
  for (const auto& [region, relays] : relays_by_region_) {
    const size_t count = std::clamp(2 * relays.size() / origins_.size(), kMinProbePeersPerOrigin,
                                    kMaxProbePeersPerOrigin);
    AppendRelays(relays, origin_index * count, count, node, peers);
  }
  return peers;
}

void PeerSelection::AppendRelays(const std::vector<NodeIndex>& relays, size_t first, size_t count,
                                 NodeIndex node, std::vector<NodeIndex>& peers) const {
  const size_t former_size = peers.size();
  for (const bool has_deep_drop : {false, true}) {
    for (size_t step = 0; step < relays.size() && peers.size() < former_size + count; ++step) {
      const NodeIndex relay = relays[(first + step) % relays.size()];
      if (relay != node && nodes_[relay].reachability != NodeAvailability::kDown &&
          !nodes_[relay].IsRemoved() && HasDeepDrop(nodes_[relay].record) == has_deep_drop) {
        peers.push_back(relay);
      }
    }
    if (peers.size() > former_size) return;
  }
}

}  // namespace wavelength
