#include <gmock/gmock.h>

#include "replication/catalog_recovery.h"
#include "replication/store_backup.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RestoreTest : public testing::Test {
 protected:
  RestoreTest() { cluster_.media_size = 100; }

  std::filesystem::path SaveBackup(const char* name) const {
    SaveBackupFile(cluster_.access, cluster_.directory.path() / name).value();
    return cluster_.directory.path() / name;
  }

  void TakeDownTitle(const std::string& id) {
    cluster_.controllers.at(0).titles->SetTakenDownTitles(std::vector{id}).value();
    cluster_.controllers.at(0).titles->SendTakedown(id, /*is_taken_down=*/true).value();
  }

  TitleStore OpenStore() const { return TitleStore(EtcdClient(cluster_.GetEndpoints())); }

  TestReplicationCluster cluster_{2};
};

TEST_F(RestoreTest, ABackupOverridesAnOriginThatMissedATakedownOrRemoval) {
  for (const char* id : {"banned", "removed"}) cluster_.AddTitle(id);
  cluster_.origins.erase(1);
  TakeDownTitle("banned");
  RemoveTitle(cluster_.access, "removed").value();
  const auto path = SaveBackup("backup");
  LoseStore(cluster_);
  cluster_.StartOrigin(1);
  EXPECT_THAT(RestoreAndListDifferences(cluster_, path),
              ElementsAre("banned WITHDRAWN", "origin-0"));
  EXPECT_EQ(cluster_.registry().GetTitleCount(), 0);
}

TEST_F(RestoreTest, AnOriginWithdrawsATakenDownTitleOfAVersion2Backup) {
  cluster_.AddTitle("banned");
  cluster_.origins.erase(1);
  pb::StoreBackup backup = ReadBackup(OpenStore()).value();
  TakeDownTitle("banned");
  backup.mutable_titles(0)->set_revision(OpenStore().ReadRecord("banned")->revision());
  const auto path = cluster_.directory.path() / "backup";
  WriteFileAtomically(path, EncodeBackupFile(backup)).value();
  LoseStore(cluster_);
  cluster_.StartOrigin(1);
  RestoreBackupFile(cluster_.access, path).value();
  cluster_.StartOrigin(0);
  EXPECT_TRUE(WaitUntil([&] { return cluster_.registry().GetTitleCount() == 0; }));
  EXPECT_THAT(RestoreAndListDifferences(cluster_, path), ElementsAre("banned WITHDRAWN"));
}

TEST_F(RestoreTest, ABackupOfARestoredStoreUndoesARemoval) {
  cluster_.config.catalog.retention = 1h;
  cluster_.AddTitle("film");
  const auto first_path = SaveBackup("first");
  LoseStore(cluster_);
  for (const int index : {0, 1}) cluster_.StartOrigin(index);
  EXPECT_THAT(RestoreAndListDifferences(cluster_, first_path), IsEmpty());
  const auto second_path = SaveBackup("second");
  EXPECT_THAT(RestoreAndListDifferences(cluster_, second_path), IsEmpty());
  RemoveTitle(cluster_.access, "film").value();
  EXPECT_THAT(RestoreAndListDifferences(cluster_, first_path), ElementsAre("film WITHDRAWN"));
  EXPECT_THAT(RestoreAndListDifferences(cluster_, second_path), ElementsAre("film REPUBLISHED"));
  EXPECT_TRUE(cluster_.registry().FindById("film"));
}

TEST_F(RestoreTest, ABackupDuringATakedownUndoesARemovalOnlyAfterItsUndo) {
  cluster_.config.catalog.retention = 1h;
  cluster_.origins.clear();
  for (const int index : {0, 1}) cluster_.StartOrigin(index);
  cluster_.AddTitle("film");
  TakeDownTitle("film");
  const auto path = SaveBackup("backup");
  RemoveTitle(cluster_.access, "film").value();
  EXPECT_THAT(RestoreAndListDifferences(cluster_, path), ElementsAre("film WITHDRAWN"));
  cluster_.controllers.at(0).titles->SetTakenDownTitles({}).value();
  EXPECT_THAT(RestoreAndListDifferences(cluster_, path), ElementsAre("film REPUBLISHED"));
}

TEST_F(RestoreTest, RecordsMayExceedTheRequestLimitOfTheStore) {
  cluster_.AddTitle("film");
  cluster_.origins.clear();
  cluster_.controllers.clear();
  const pb::VersionRecord model = ReadBackup(OpenStore())->titles(0);
  pb::OriginInventory inventory;
  for (size_t index = 0; index < TitleStore::kMaxUpdatedRecordCount; ++index) {
    pb::TitleRecord& record = *inventory.add_records();
    record.set_title_id(fmt::format("title-{}", index));
    for (uint64_t number = 1; number <= (index == 0 ? 200 : 3); ++number) {
      pb::VersionRecord version = model;
      version.mutable_manifest()->set_title_id(record.title_id());
      version.mutable_manifest()->set_version(number);
      version.mutable_label()->set_name(std::string(4096, 'n'));
      version.mutable_label()->set_description(std::string(4096, 'd'));
      SetCurrentVersion(record, version);
    }
  }
  CatalogRecovery recovery({});
  recovery.AddInventory("origin-0", inventory);
  EXPECT_EQ(recovery.WriteRecords(OpenStore(), [](const auto&) {}).value().restored_count(),
            inventory.records_size());
  const pb::StoreBackup backup = ReadBackup(OpenStore()).value();
  EXPECT_EQ(backup.titles_size(), inventory.records_size() + 1);
  EXPECT_EQ(backup.titles(1).label().description().size(), 4096);
}

TEST_F(RestoreTest, ReturnsOnceEveryControllerHasLoadedTheTitles) {
  constexpr size_t kTitleCount = 40;
  for (size_t index = 0; index < kTitleCount; ++index) cluster_.AddTitle(fmt::format("t{}", index));
  const auto path = SaveBackup("backup");
  LoseStore(cluster_);
  for (const ControllerConfig& controller : cluster_.config.controllers) {
    const auto index = static_cast<int>(&controller - cluster_.config.controllers.data());
    cluster_.controllers.erase(index);
    RemoveRecursively(controller.data_directory).value();
    cluster_.StartController(index);
  }
  // A slow origin makes the load take several steps.
  cluster_.StartOrigin(0, /*read_delay=*/25ms);
  RestoreBackupFile(cluster_.access, path).value();
  EXPECT_EQ(cluster_.registry().GetTitleCount(), kTitleCount);
}

}  // namespace
}  // namespace wavelength
