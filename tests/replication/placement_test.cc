#include "replication/placement.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

namespace wavelength {
namespace {

// Consecutive origins share a site.
std::vector<OriginConfig> MakeOrigins(int count, int site_count = 1) {
  std::vector<OriginConfig> origins(count);
  for (int index = 0; index < count; ++index) {
    origins[index].name = "origin-" + std::to_string(index);
    origins[index].site = "site-" + std::to_string(index * site_count / count);
  }
  return origins;
}

TEST(PlacementTest, IsEvenAndMovesReplicasOnlyToANewOrigin) {
  for (const int site_count : {1, 2}) {
    std::vector<OriginConfig> origins = MakeOrigins(10, site_count);
    const ReplicaPlacement before{std::span(origins).first(9)};
    std::ranges::reverse(origins);
    const ReplicaPlacement after(origins);
    std::map<std::string, int> replica_counts;
    for (int index = 0; index < 10'000; ++index) {
      const std::string id = "title-" + std::to_string(index);
      std::vector<std::string> permitted = before.SelectOrigins(id, 3);
      permitted.emplace_back("origin-9");
      for (const std::string& origin : after.SelectOrigins(id, 3)) {
        ASSERT_THAT(permitted, testing::Contains(origin));
        ++replica_counts[origin];
      }
    }
    for (const OriginConfig& origin : origins) EXPECT_NEAR(replica_counts[origin.name], 3000, 200);
  }
}

TEST(PlacementTest, SpansSitesAndMovesOnlyTitlesThatDidNot) {
  const ReplicaPlacement without_sites(MakeOrigins(40));
  for (const size_t site_count : {2, 3, 4}) {
    const std::vector<OriginConfig> origins = MakeOrigins(40, static_cast<int>(site_count));
    const ReplicaPlacement placement(origins);
    const auto count_sites = [&](const std::vector<std::string>& names) {
      std::set<std::string> sites;
      for (const auto& name : names) sites.insert(FindConfigEntry(origins, "", name).value()->site);
      return sites.size();
    };
    for (int index = 0; index < 2000; ++index) {
      const std::string id = "title-" + std::to_string(index);
      const std::vector<std::string> before = without_sites.SelectOrigins(id, 3);
      const std::vector<std::string> after = placement.SelectOrigins(id, 3);
      ASSERT_EQ(count_sites(after), std::min<size_t>(site_count, 3));
      if (count_sites(before) != count_sites(after)) continue;
      ASSERT_THAT(after, testing::UnorderedElementsAreArray(before));
    }
  }
}

TEST(PlacementTest, NeverChanges) {
  EXPECT_THAT(ReplicaPlacement(MakeOrigins(40)).SelectOrigins("film", 3),
              testing::ElementsAre("origin-11", "origin-6", "origin-28"));
  EXPECT_THAT(ReplicaPlacement(MakeOrigins(40, 2)).SelectOrigins("film", 3),
              testing::ElementsAre("origin-11", "origin-28", "origin-6"));
}

}  // namespace
}  // namespace wavelength
