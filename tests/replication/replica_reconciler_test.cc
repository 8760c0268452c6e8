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

TEST(ReplicaReconcilerTest, DamagedFilesAreNeitherServedNorCopied) {
  TestReplicationCluster cluster(3);
  const TestTitle title = cluster.AddTitle("film");
  for (const int index : {0, 1}) {
    WriteFileAtomically(cluster.GetMediaPath(index, title), "!" + title.media.substr(1)).value();
  }
  cluster.origins.erase(2);
  cluster.origins.erase(0);
  cluster.StartOrigin(0);
  ASSERT_TRUE(WaitUntil([&] { return cluster.registry().FindById("film")->origins.size() == 2; }));
  EXPECT_FALSE(WaitUntil(
      [&] { return cluster.origins.at(0).titles->FindTitle(title.version) != nullptr; }, 1s));

  cluster.StartOrigin(2);
  EXPECT_TRUE(WaitUntil([&] { return cluster.CountReplicas(title) == 2; }));
}

TEST(ReplicaReconcilerTest, ATitleMovesToANewOriginWithoutLosingItsLastCopy) {
  TestReplicationCluster cluster(1, /*replica_count=*/1);
  const std::vector<std::string> names = {"origin-0", "origin-1"};
  std::string id = "film";
  while (SelectReplicaOrigins(id, names, 1)[0] != "origin-1") id += "s";
  const TestTitle title = cluster.AddTitle(id);

  cluster.AddOrigin();
  EXPECT_TRUE(WaitUntil([&] {
    EXPECT_GE(cluster.CountReplicas(title), 1);
    return !exists(cluster.GetMediaPath(0, title));
  }));
  EXPECT_THAT(cluster.registry().FindById(id)->origins, ElementsAre("origin-1"));
}

}  // namespace
}  // namespace wavelength
