#include "admission/node_stream_lists.h"

namespace wavelength {

void NodeStreamLists::SetNode(uint32_t entry_index, NodeIndex node) {
  const Slot former = slots_[entry_index];
  if (former.node == node) return;
  if (former.node != kNoNode) {
    std::vector<uint32_t>& list = lists_[former.node];
    slots_[list.back()].list_index = former.list_index;
    list[former.list_index] = list.back();
    list.pop_back();
  }
  slots_[entry_index] = {};
  if (node == kNoNode) return;
  if (node >= lists_.size()) lists_.resize(node + 1);
  slots_[entry_index] = {node, static_cast<uint32_t>(lists_[node].size())};
  lists_[node].push_back(entry_index);
}

void NodeStreamLists::EraseEntry(uint32_t entry_index) {
  SetNode(entry_index, kNoNode);
  const Slot moved = slots_[entry_index] = slots_.back();
  if (moved.node != kNoNode) lists_[moved.node][moved.list_index] = entry_index;
  slots_.pop_back();
}

}  // namespace wavelength
