#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/core/nodes/node_table.h"

namespace wavelength {

// Whether a link of `node` has had a deep drop. Padding would keep that link's queue full, which
// delays the node's media and commands, and lowers what the probes of other links carry.
bool HasDeepDrop(const pb::NodeRecord& node);

// Chooses the nodes that each node is told about: all origins, and a few relays as probe peers. An
// origin gets some of each region, and a relay some of its own, so that the padding between relays
// crosses no shared link. Each relay serves about as many peers as the others.
class PeerSelection {
 public:
  // `nodes` must outlive the selection.
  explicit PeerSelection(const NodeTable& nodes);

  std::vector<NodeIndex> SelectPeers(NodeIndex node) const;

 private:
  // Appends up to `count` of `relays` that are not down, from index `first` on, except `node`.
  // Those with a deep drop are used only if there is no other.
  void AppendRelays(const std::vector<NodeIndex>& relays, size_t first, size_t count,
                    NodeIndex node, std::vector<NodeIndex>& peers) const;

  const NodeTable& nodes_;
  std::vector<NodeIndex> origins_;
  std::vector<NodeIndex> relays_;
  std::map<std::string, std::vector<NodeIndex>> relays_by_region_;
};

}  // namespace wavelength
