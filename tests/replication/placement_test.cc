#include "replication/placement.h"

#include <gmock/gmock.h>

#include <map>

namespace wavelength {
namespace {

std::vector<std::string> MakeOriginNames(int count) {
  std::vector<std::string> names(count);
  for (int index = 0; index < count; ++index) names[index] = "origin-" + std::to_string(index);
  return names;
}

TEST(PlacementTest, IsEvenAndMovesReplicasOnlyToANewOrigin) {
  const std::vector<std::string> before = MakeOriginNames(9);
  std::vector<std::string> after = MakeOriginNames(10);
  std::ranges::reverse(after);
  std::map<std::string, int> replica_counts;
  for (int index = 0; index < 10'000; ++index) {
    const std::string id = "title-" + std::to_string(index);
    std::vector<std::string> permitted = SelectReplicaOrigins(id, before, 3);
    permitted.emplace_back("origin-9");
    for (const std::string& origin : SelectReplicaOrigins(id, after, 3)) {
      ASSERT_THAT(permitted, testing::Contains(origin));
      ++replica_counts[origin];
    }
  }
  for (const std::string& origin : after) EXPECT_NEAR(replica_counts[origin], 3000, 200);
}

TEST(PlacementTest, NeverChanges) {
  EXPECT_THAT(SelectReplicaOrigins("film", MakeOriginNames(40), 3),
              testing::ElementsAre("origin-11", "origin-6", "origin-28"));
}

}  // namespace
}  // namespace wavelength
