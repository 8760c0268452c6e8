#include "admission/node_stream_lists.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace wavelength {
namespace {

TEST(NodeStreamListsTest, MatchesAScanAfterRandomUpdates) {
  constexpr NodeIndex kNodeCount = 4;
  Random random(1);
  NodeStreamLists lists;
  std::vector<NodeIndex> nodes;
  for (int step = 0; step < 2000; ++step) {
    const size_t operation = nodes.empty() ? 0 : random.DrawIndex(4);
    if (operation == 0) {
      lists.AppendEntry();
      nodes.push_back(kNoNode);
    } else if (const size_t index = random.DrawIndex(nodes.size()); operation == 1) {
      lists.EraseEntry(index);
      nodes[index] = nodes.back();
      nodes.pop_back();
    } else {
      const auto node = static_cast<NodeIndex>(random.DrawIndex(kNodeCount + 1));
      nodes[index] = node == kNodeCount ? kNoNode : node;
      lists.SetNode(index, nodes[index]);
    }
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      std::vector<uint32_t> expected_indices;
      for (uint32_t index = 0; index < nodes.size(); ++index) {
        if (nodes[index] == node) expected_indices.push_back(index);
      }
      const auto indices = lists.GetEntryIndices(node);
      ASSERT_THAT(std::vector(indices.begin(), indices.end()),
                  testing::UnorderedElementsAreArray(expected_indices));
    }
  }
}

}  // namespace
}  // namespace wavelength
