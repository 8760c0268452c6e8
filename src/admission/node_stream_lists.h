#pragma once

#include <span>
#include <vector>

#include "admission/network_types.h"

namespace wavelength {

// Assigns each entry of a table to at most one node, and lists the entries of a node. Every update
// takes constant time.
class NodeStreamLists {
 public:
  // Appends an entry without a node.
  void AppendEntry() { slots_.emplace_back(); }
  // `node` may be kNoNode.
  void SetNode(uint32_t entry_index, NodeIndex node);
  // Erases the entry, whose index the last entry then takes.
  void EraseEntry(uint32_t entry_index);
  // In no particular order. The result is valid until the next update.
  std::span<const uint32_t> GetEntryIndices(NodeIndex node) const {
    return node < lists_.size() ? lists_[node] : std::span<const uint32_t>();
  }

 private:
  struct Slot {
    NodeIndex node = kNoNode;
    uint32_t list_index = 0;
  };

  std::vector<Slot> slots_;                   // By entry index.
  std::vector<std::vector<uint32_t>> lists_;  // By node.
};

}  // namespace wavelength
