#pragma once

#include <vector>

#include "controller/core/nodes/node_table.h"

namespace wavelength {

// Chooses the nodes that each node is told about: all origins, and a few relays as
// probe peers, spread so that each relay serves about as many as the others.
class PeerSelection {
 public:
  explicit PeerSelection(const NodeTable& nodes);

  std::vector<NodeIndex> SelectPeers(NodeIndex node) const;

 private:
  std::vector<NodeIndex> origins_;
  std::vector<NodeIndex> relays_;  // Without those that are down.
};

}  // namespace wavelength
