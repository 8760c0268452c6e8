#include <gmock/gmock.h>

#include "replication/placement.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;

TEST(ReplicaReconcilerTest, NodesWithEmptyDisksFetchTheirFiles) {
  TestReplicationCluster cluster(2);
  const TestTitle title = cluster.AddTitle("film");
  cluster.origins.erase(0);
  cluster.controllers.erase(1);
  RemoveRecursively(cluster.config.origins[0].data_directory).value();
  RemoveRecursively(cluster.config.controllers[1].data_directory).value();

  cluster.StartOrigin(0);
  cluster.StartController(1);
  ASSERT_TRUE(
      WaitUntil([&] { return cluster.controllers.at(1).titles->CheckReady().has_value(); }));
  EXPECT_TRUE(cluster.registry().FindById("film"));
  EXPECT_TRUE(WaitUntil([&] { return cluster.CountReplicas(title) == 2; }));
}

TEST(ReplicaReconcilerTest, ATitleMovesToANewOriginWithoutLosingItsLastCopy) {
  TestReplicationCluster cluster(1, /*replica_count=*/1);
  ReplicaPlacement placement;
  for (const char* name : {"origin-0", "origin-1"}) placement.AddOrigin(name, "default");
  std::string id = "film";
  while (placement.SelectOrigins(id, 1)[0] != "origin-1") id += "s";
  const TestTitle title = cluster.AddTitle(id);

  cluster.AddOrigin();
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_GE(cluster.CountReplicas(title), 1);
    return !exists(cluster.GetMediaPath(0, title));
  }));
  EXPECT_THAT(cluster.registry().FindById(id)->origins, ElementsAre("origin-1"));
}

std::vector<TestTitle> AddTitles(const TestReplicationCluster& cluster) {
  std::vector<TestTitle> titles(12);
  for (size_t index = 0; index < titles.size(); ++index)
    titles[index] = cluster.AddTitle(fmt::format("film-{}", index));
  return titles;
}

TEST(ReplicaReconcilerTest, ADrainedOriginKeepsItsTitlesAndOthersCopyThem) {
  TestReplicationCluster cluster(3, /*replica_count=*/2);
  const std::vector<TestTitle> titles = AddTitles(cluster);
  const int64_t replica_count = cluster.origins.at(0).titles->GetStatistics().replica_count;
  const auto count_dependent_titles = [&] {
    return cluster.GetHealth().dependent_titles_by_origin.at("origin-0");
  };
  ASSERT_GT(replica_count, 0);
  EXPECT_EQ(count_dependent_titles(), replica_count);

  const std::vector<std::string> names = {"origin-0", "relay-0"};
  cluster.controllers.at(0).titles->SetDrainedNodes(names).value();
  ASSERT_TRUE(WaitUntil([&] { return count_dependent_titles() == 0; }));
  EXPECT_EQ(cluster.origins.at(0).titles->GetStatistics().replica_count, replica_count);
  cluster.origins.erase(0);
  EXPECT_EQ(cluster.GetHealth().under_replicated_count, 0);
  for (const TestTitle& title : titles) EXPECT_EQ(cluster.CountReplicas(title), 2);
}

TEST(ReplicaReconcilerTest, TitlesMoveAcrossNewSitesWithoutLosingACopy) {
  TestReplicationCluster cluster(4, /*replica_count=*/2);
  const std::vector<TestTitle> titles = AddTitles(cluster);
  for (int index = 0; index < 4; ++index)
    cluster.config.origins[index].site = index < 2 ? "east" : "west";
  cluster.controllers.erase(1);
  cluster.StartController(1);
  ASSERT_TRUE(WaitUntil([&] { return cluster.registry().GetTitleCount() == titles.size(); }));
  EXPECT_GT(cluster.GetHealth().single_site_count, 0);

  for (int index = 0; index < 4; ++index) {
    cluster.origins.erase(index);
    cluster.StartOrigin(index);
  }
  EXPECT_TRUE(WaitUntil([&] {
    int replica_count = 0;
    for (const TestTitle& title : titles) {
      EXPECT_GE(cluster.CountReplicas(title), 2);
      replica_count += cluster.CountReplicas(title);
    }
    const CatalogHealth health = cluster.GetHealth();
    EXPECT_EQ(health.under_replicated_count, 0);
    return health.single_site_count == 0 && replica_count == 2 * std::ssize(titles);
  }));
}

}  // namespace
}  // namespace wavelength
