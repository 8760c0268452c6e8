#include <gtest/gtest.h>

#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

// Only origin-0 holds the removed title, whose retention outlasts the test.
class RetiredVersionDrainTest : public testing::Test {
 protected:
  RetiredVersionDrainTest() {
    cluster_.media_size = 100;
    cluster_.config.catalog.retention = 1h;
    cluster_.origins.erase(0);
    cluster_.StartOrigin(0);
    title_ = cluster_.AddTitle("film");
    RemoveTitle(cluster_.access, "film").value();
    cluster_.AddOrigin();
  }

  int64_t CountDependentTitles() const {
    return cluster_.GetHealth().dependent_titles_by_origin["origin-0"];
  }

  TestReplicationCluster cluster_{1, /*replica_count=*/1};
  TestTitle title_;
};

TEST_F(RetiredVersionDrainTest, ADrainWaitsForTheCopyOfARetiredVersion) {
  ASSERT_TRUE(WaitUntil([&] { return !cluster_.registry().HasCurrentVersion("film"); }));
  EXPECT_TRUE(WaitUntil([&] { return CountDependentTitles() == 1; }));
  EXPECT_EQ(cluster_.CountReplicas(title_), 1);

  const std::vector<std::string> names = {"origin-0"};
  cluster_.controllers.at(0).titles->SetDrainedNodes(names).value();
  ASSERT_TRUE(WaitUntil([&] { return CountDependentTitles() == 0; }));
  EXPECT_TRUE(WaitUntil([&] { return cluster_.CountReplicas(title_) == 2; }));
}

TEST_F(RetiredVersionDrainTest, TheCopyOfADeletedVersionIsCancelled) {
  const auto count_pending_copies = [&] {
    return cluster_.origins.at(1).titles->GetStatistics().pending_copy_count;
  };
  // A file with the name of the replica's directory makes each attempt fail.
  const std::filesystem::path destination = cluster_.GetMediaPath(1, title_).parent_path();
  CreateDirectories(destination.parent_path()).value();
  WriteFileAtomically(destination, "").value();
  const std::vector<std::string> names = {"origin-0"};
  cluster_.controllers.at(0).titles->SetDrainedNodes(names).value();
  ASSERT_TRUE(WaitUntil([&] { return count_pending_copies() == 1; }));

  cluster_.origins.erase(0);
  RemoveRecursively(cluster_.GetMediaPath(0, title_).parent_path()).value();
  cluster_.StartOrigin(0);
  EXPECT_TRUE(WaitUntil([&] { return count_pending_copies() == 0; }));
}

TEST_F(RetiredVersionDrainTest, ADrainDoesNotWaitForTheVersionOfAStoppedOrigin) {
  ASSERT_TRUE(WaitUntil([&] { return CountDependentTitles() == 1; }));
  cluster_.origins.erase(0);
  EXPECT_TRUE(WaitUntil([&] { return CountDependentTitles() == 0; }));
}

}  // namespace
}  // namespace wavelength
