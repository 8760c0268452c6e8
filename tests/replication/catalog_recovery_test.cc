#include "replication/catalog_recovery.h"

#include <gmock/gmock.h>

#include "replication/publication_log.h"
#include "replication/store_backup.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(CatalogRecoveryTest, RestoresTheTitlesOfALostStore) {
  TestReplicationCluster cluster(2);
  const TestTitle film = cluster.AddTitle("film");
  cluster.AddTitle("news", 'a');
  const auto path = cluster.directory.path() / "backup";
  EXPECT_EQ(SaveBackupFile(cluster.access, path).value(), 2);

  cluster.Stop();
  RemoveRecursively(cluster.config.stores[0].data_directory).value();
  cluster.Start();
  EXPECT_EQ(SaveBackupFile(cluster.access, path).error().code, ErrorCode::kConflict);
  const TestTitle news = cluster.AddTitle("news", 'b');
  cluster.controllers.erase(1);
  EXPECT_EQ(RestoreBackupFile(cluster.access, path).value().reply.restored_count(), 1);

  cluster.StartController(1);
  ASSERT_TRUE(WaitUntil([&] { return cluster.registry().GetTitleCount() == 2; }));
  EXPECT_EQ(cluster.registry().FindById("news")->title->version(), news.version);
  EXPECT_EQ(cluster.CountReplicas(film), 2);

  resize_file(path, file_size(path) - 1);
  EXPECT_THAT(RestoreBackupFile(cluster.access, path).error().message, HasSubstr("truncated"));
}

TEST(CatalogRecoveryTest, RestoresMoreTitlesThanOneTransactionHolds) {
  TestReplicationCluster cluster(1);
  cluster.AddTitle("film");
  cluster.origins.clear();
  cluster.controllers.clear();
  const TitleStore store{EtcdClient(LoadEtcdEndpoints(cluster.config).value())};
  pb::StoreBackup backup = ReadBackup(store).value();
  const uint64_t change_count = store.ReadChanges(std::nullopt)->change_count;
  constexpr int kCopyCount = 2 * TitleStore::kMaxUpdatedRecordCount + 1;
  for (int index = 0; index < kCopyCount; ++index) {
    pb::VersionRecord copy = backup.titles(0);
    copy.mutable_manifest()->set_title_id(fmt::format("title-{}", index));
    *backup.add_titles() = copy;
  }
  EXPECT_EQ(CatalogRecovery(backup).WriteRecords(store, [](const auto&) {})->restored_count(),
            kCopyCount);
  EXPECT_EQ(CatalogRecovery(backup).WriteRecords(store, [](const auto&) {})->restored_count(), 0);
  EXPECT_EQ(ReadBackup(store)->titles_size(), kCopyCount + 1);
  EXPECT_EQ(store.ReadChanges(change_count)->records.size(), kCopyCount);
}

TEST(CatalogRecoveryTest, KeepsTheChangesSinceTheBackupWhileOneOriginIsStaleAndOneIsDown) {
  TestReplicationCluster cluster(3);
  for (const char* id : {"kept", "renamed"}) cluster.AddTitle(id);
  const TestTitle former = cluster.AddTitle("replaced", 'a');
  const TestTitle withdrawn = cluster.AddTitle("withdrawn");
  const auto path = cluster.directory.path() / "backup";
  SaveBackupFile(cluster.access, path).value();

  cluster.origins.erase(0);
  cluster.AddTitle("added");
  RenameTitle(cluster.access, "renamed", "New name").value();
  const TestTitle replacement = cluster.AddTitle("replaced", 'b');
  RemoveTitle(cluster.access, "withdrawn").value();
  LoseStore(cluster);
  EXPECT_THAT(RestoreBackupFile(cluster.access, path).error().message, HasSubstr("no origin"));

  for (const int index : {0, 1}) cluster.StartOrigin(index);
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_THAT(RestoreAndListDifferences(cluster, path),
                ElementsAre("added ADDED", "renamed RENAMED", "replaced REPLACED",
                            "withdrawn WITHDRAWN", "origin-2"));
    ASSERT_TRUE(WaitUntil([&] { return cluster.registry().GetTitleCount() == 4; }));
    EXPECT_FALSE(cluster.registry().FindById("withdrawn"));
    EXPECT_EQ(cluster.registry().FindById("renamed")->name(), "New name");
    EXPECT_EQ(cluster.registry().FindById("replaced")->title->version(), replacement.version);
  }
  EXPECT_TRUE(WaitUntil(
      [&] { return cluster.CountReplicas(former) + cluster.CountReplicas(withdrawn) == 0; }));

  RemoveTitle(cluster.access, "kept").value();
  EXPECT_THAT(RestoreAndListDifferences(cluster, path), testing::Contains("kept WITHDRAWN"));
}

TEST(CatalogRecoveryTest, AnOriginThatMissedTheRestoreAppliesWhatOnlyItKnows) {
  TestReplicationCluster cluster(2);
  cluster.config.catalog.retention = 1h;
  cluster.AddTitle("film");
  const auto path = cluster.directory.path() / "backup";
  SaveBackupFile(cluster.access, path).value();
  cluster.origins.erase(0);
  RemoveTitle(cluster.access, "film").value();
  LoseStore(cluster);

  cluster.StartOrigin(0);
  EXPECT_THAT(RestoreAndListDifferences(cluster, path), ElementsAre("origin-1"));
  ASSERT_TRUE(WaitUntil([&] { return cluster.registry().GetTitleCount() == 1; }));
  cluster.StartOrigin(1);
  EXPECT_TRUE(WaitUntil([&] { return cluster.registry().GetTitleCount() == 0; }));
}

TEST(CatalogRecoveryTest, ABackupAloneDoesNotPublishATitleThatWasTakenDown) {
  TestReplicationCluster cluster(1);
  cluster.AddTitle("banned");
  cluster.controllers.at(0).titles->SetTakenDownTitles(std::vector<std::string>{"banned"}).value();
  const auto path = cluster.directory.path() / "backup";
  EXPECT_EQ(SaveBackupFile(cluster.access, path).value(), 0);
  LoseStore(cluster);
  RemoveRecursively(cluster.config.origins[0].data_directory / "publications").value();

  cluster.StartOrigin(0);
  EXPECT_THAT(RestoreAndListDifferences(cluster, path),
              ElementsAre("banned WITHDRAWN", "banned UNRECORDED"));
}

TEST(CatalogRecoveryTest, ReportsMissingAndUnrecordedFiles) {
  TestReplicationCluster cluster(1);
  const TestTitle lost = cluster.AddTitle("lost");
  const auto path = cluster.directory.path() / "backup";
  SaveBackupFile(cluster.access, path).value();
  const TestTitle unrecorded = cluster.AddTitle("unrecorded");
  LoseStore(cluster);
  RemoveRecursively(cluster.GetMediaPath(0, lost).parent_path()).value();
  RemoveRecursively(cluster.config.origins[0].data_directory / "publications").value();

  cluster.StartOrigin(0);
  EXPECT_THAT(RestoreAndListDifferences(cluster, path),
              ElementsAre("lost NO_REPLICA", "unrecorded UNRECORDED"));
  EXPECT_FALSE(cluster.registry().FindById("unrecorded"));
  EXPECT_EQ(cluster.CountReplicas(unrecorded), 1);
  EXPECT_EQ(cluster.GetHealth().unavailable_count, 1);
}

TEST(CatalogRecoveryTest, ReadsFormatVersion1AndRefusesALaterOne) {
  const std::string backup = EncodeBackupFile({});
  ASSERT_THAT(backup, testing::StartsWith("wavelength-backup 3 "));
  const auto set_version = [&](const char* digit) {
    return std::string(backup).replace(backup.find('3'), 1, digit);
  };
  EXPECT_TRUE(DecodeBackupFile(set_version("1")));
  EXPECT_TRUE(DecodeBackupFile(set_version("2")));
  EXPECT_THAT(DecodeBackupFile(set_version("5")).error().message, HasSubstr("format version 5"));

  const TestStore members;
  const EtcdClient etcd(members.GetEndpoints());
  const TitleStore store(etcd);
  pb::TitleRecord record;
  record.set_title_id("film");
  const auto put_record = [&] {
    RunBlocking(
        etcd.CommitTransaction({.puts = {{"/wavelength/titles/film", record.SerializeAsString()}}}))
        .value();
  };
  put_record();
  store.UpdateRecord("film", AdvanceRevision).value();
  EXPECT_EQ(store.ReadChanges(std::nullopt)->records.at(0).format_version(), 2);
  record.set_format_version(4);
  put_record();
  EXPECT_THAT(store.ReadChanges(std::nullopt).error().message, HasSubstr("format_version 4"));
  EXPECT_THAT(store.UpdateRecord("film", AdvanceRevision).error().message,
              HasSubstr("format_version 4"));
}

TEST(PublicationLogTest, WritesADeletedFileAgainWithoutANewRecord) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  pb::TitleRecord record;
  record.set_title_id("film");
  PublicationLog log(directory.path());
  log.AddRecord(record);
  log.Sync().value();
  remove(directory.path() / "publications");
  log.Sync().value();
  pb::OriginInventory inventory;
  PublicationLog(directory.path()).CopyRecords(inventory);
  EXPECT_EQ(inventory.records_size(), 1);
}

TEST(PublicationLogTest, KeepsTheEntriesBeforeAndAfterATornWrite) {
  const TemporaryDirectory directory = TemporaryDirectory::Create().value();
  const auto add_title = [&](const std::string& id) {
    pb::TitleRecord record;
    record.set_title_id(id);
    PublicationLog log(directory.path());
    log.AddRecord(record);
    log.Sync().value();
  };
  add_title("first");
  add_title("torn");
  resize_file(directory.path() / "publications", file_size(directory.path() / "publications") - 1);
  add_title("last");
  pb::OriginInventory inventory;
  PublicationLog(directory.path()).CopyRecords(inventory);
  const auto has_id = [](const char* id) {
    return testing::Property(&pb::TitleRecord::title_id, id);
  };
  EXPECT_THAT(inventory.records(), testing::UnorderedElementsAre(has_id("first"), has_id("last")));
}

}  // namespace
}  // namespace wavelength
