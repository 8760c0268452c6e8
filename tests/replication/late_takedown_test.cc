#include <gtest/gtest.h>

#include "replication/store_backup.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

// The store has restored the title as published. Its takedown and removal are only on origin-1,
// which is stopped.
class LateTakedownTest : public testing::Test {
 protected:
  LateTakedownTest() {
    cluster_.media_size = 100;
    cluster_.AddTitle("film");
    SaveBackupFile(cluster_.access, cluster_.directory.path() / "first").value();
    cluster_.origins.erase(0);
    cluster_.controllers.at(0).titles->SetTakenDownTitles(std::vector<std::string>{"film"}).value();
    RemoveTitle(cluster_.access, "film").value();
    removal_revision_ = ReadRecord().revision();
    LoseStore(cluster_);
    cluster_.StartOrigin(0);
    RestoreBackupFile(cluster_.access, cluster_.directory.path() / "first").value();
    for (auto& [index, controller] : cluster_.controllers)
      controller.marks_restored_takedowns = true;
  }

  pb::TitleRecord ReadRecord() const {
    return TitleStore(EtcdClient(cluster_.GetEndpoints())).ReadRecord("film").value();
  }

  TestReplicationCluster cluster_{2};
  uint64_t removal_revision_ = 0;
};

TEST_F(LateTakedownTest, TheLeadersMarkDoesNotPreventTheAdoptionOfAReportedRecord) {
  ASSERT_NE(ReadRecord().current_version(), 0);
  cluster_.StartOrigin(1);
  ASSERT_TRUE(WaitUntil([&] { return ReadRecord().revision() >= removal_revision_; }));
  EXPECT_EQ(ReadRecord().current_version(), 0);
  EXPECT_EQ(ReadRecord().restored_revision(), removal_revision_);
}

TEST_F(LateTakedownTest, TheLeadersMarkDoesNotPreventTheAdoptionInARepeatedRestore) {
  pb::StoreBackup backup;
  pb::TitleRecord& withdrawn = *backup.add_withdrawn_titles();
  withdrawn.set_title_id("film");
  withdrawn.set_revision(removal_revision_);
  withdrawn.set_is_taken_down(true);
  const auto path = cluster_.directory.path() / "second";
  WriteFileAtomically(path, EncodeBackupFile(backup)).value();
  RestoreBackupFile(cluster_.access, path).value();
  EXPECT_EQ(ReadRecord().current_version(), 0);
  EXPECT_EQ(ReadRecord().restored_revision(), removal_revision_);
}

}  // namespace
}  // namespace wavelength
