#include "controller/core/nodes/peer_selection.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr size_t kProbePeersPerRelay = 4;
constexpr size_t kProbePeersPerOrigin = 12;

}  // namespace

PeerSelection::PeerSelection(const NodeTable& nodes) {
  for (NodeIndex index = 0; index < nodes.size(); ++index) {
    if (!nodes[index].is_relay()) {
      origins_.push_back(index);
    } else if (nodes[index].reachability != NodeAvailability::kDown) {
      relays_.push_back(index);
    }
  }
}

std::vector<NodeIndex> PeerSelection::SelectPeers(NodeIndex node) const {
  const auto origin = std::ranges::lower_bound(origins_, node);
  const bool is_origin = origin != origins_.end() && *origin == node;
  std::vector<NodeIndex> peers = origins_;
  std::erase(peers, node);
  const size_t first = is_origin ? (origin - origins_.begin()) * kProbePeersPerOrigin
                                 : std::ranges::upper_bound(relays_, node) - relays_.begin();
  const size_t count = is_origin ? kProbePeersPerOrigin : kProbePeersPerRelay;
  for (size_t step = 0; step < std::min(count, relays_.size()); ++step) {
    const NodeIndex relay = relays_[(first + step) % relays_.size()];
    if (relay != node) peers.push_back(relay);
  }
  return peers;
}

}  // namespace wavelength
