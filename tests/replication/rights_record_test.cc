#include "replication/rights_record.h"

#include <gmock/gmock.h>

#include "replication/store_backup.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::StartsWith;

class RightsRecordTest : public testing::Test {
 protected:
  PublicationClient OpenClient(const std::string& id = "film") {
    return PublicationClient::Open(cluster_.access, id).value();
  }

  Status PublishVersion(const std::string& id, char content, const RightsChange& rights) {
    return PublishTitle(cluster_.access, cluster_.WriteTitle(id, content).directory,
                        {.rights = rights});
  }

  TitleRights GetRights(const std::string& id = "film") const {
    const auto rights = cluster_.registry().FindRights(id);
    return rights ? *rights : TitleRights();
  }

  TestReplicationCluster cluster_{1};
  const TitleStore store_{EtcdClient(cluster_.GetEndpoints())};
};

TEST_F(RightsRecordTest, RightsLastUntilACommandNamesThem) {
  PublishVersion("film", 'a', {10s, 20s}).value();
  EXPECT_EQ(GetRights(), (TitleRights{10s, 20s}));
  cluster_.AddTitle("film", 'b');
  RenameTitle(cluster_.access, "film", "Film").value();
  RemoveTitle(cluster_.access, "film").value();
  cluster_.AddTitle("film", 'c');
  EXPECT_EQ(GetRights(), (TitleRights{10s, 20s}));
  OpenClient().ChangeLabel({.rights = {.available_from = std::optional<Duration>()}}).value();
  EXPECT_EQ(GetRights(), (TitleRights{{}, 20s}));
}

TEST_F(RightsRecordTest, RefusesAnEmptyWindowAndAnUnknownTerritory) {
  const RightsChange unknown{.territories = {{"de"}}};
  EXPECT_THAT(OpenClient().CheckRights(unknown).error().message, HasSubstr("named \"de\""));
  EXPECT_FALSE(PublishVersion("film", 'a', unknown));
  EXPECT_EQ(store_.ReadRecord("film")->current_version(), 0);
  PublishVersion("film", 'a', {10s}).value();
  EXPECT_THAT(OpenClient().ChangeLabel({.rights = {.available_until = 10s}}).error().message,
              HasSubstr("is not after available_from"));
  EXPECT_EQ(GetRights(), TitleRights{10s});
}

TEST_F(RightsRecordTest, AnEarlierCommandKeepsTheRightsOfALaterOne) {
  PublishVersion("film", 'a', {10s}).value();
  PublicationClient with_rights = OpenClient();
  PublicationClient without_rights = OpenClient();
  OpenClient().ChangeLabel({.rights = {30s}}).value();
  const std::filesystem::path directory = cluster_.WriteTitle("film", 'b').directory;
  const pb::TitleManifest manifest = BuildTitleManifest(directory).value();
  EXPECT_THAT(PublishTitle(with_rights, manifest, directory, {.rights = {10s}}).error().message,
              HasSubstr("has set the rights"));
  PublishTitle(without_rights, manifest, directory).value();
  EXPECT_EQ(GetRights(), TitleRights{30s});
}

TEST_F(RightsRecordTest, OnlyRestrictionsNeedTheFormatsThatRelease030Refuses) {
  PublishVersion("film", 'a', {10s}).value();
  EXPECT_EQ(store_.ReadRecord("film")->format_version(), 3);
  EXPECT_THAT(EncodeBackupFile(ReadBackup(store_).value()), StartsWith("wavelength-backup 4 "));
  OpenClient().ChangeLabel({.rights = {.available_from = std::optional<Duration>()}}).value();
  EXPECT_EQ(store_.ReadRecord("film")->format_version(), 2);
  EXPECT_THAT(EncodeBackupFile(ReadBackup(store_).value()), StartsWith("wavelength-backup 3 "));
}

TEST_F(RightsRecordTest, RestoreRecoversTheNewestRights) {
  for (const char* id : {"changed", "kept", "lifted", "reingested", "removed"})
    PublishVersion(id, 'a', {10s}).value();
  RemoveTitle(cluster_.access, "removed").value();
  const auto path = cluster_.directory.path() / "backup";
  SaveBackupFile(cluster_.access, path).value();
  OpenClient("changed").ChangeLabel({.rights = {30s}}).value();
  OpenClient("lifted")
      .ChangeLabel({.rights = {.available_from = std::optional<Duration>()}})
      .value();

  LoseStore(cluster_);
  cluster_.StartOrigin(0);
  cluster_.AddTitle("reingested", 'b');
  EXPECT_THAT(RestoreAndListDifferences(cluster_, path),
              ElementsAre("changed RIGHTS", "lifted RIGHTS", "reingested REPLACED"));
  cluster_.AddTitle("removed");
  EXPECT_EQ(GetRights("changed"), TitleRights{30s});
  EXPECT_EQ(GetRights("lifted"), TitleRights());
  for (const char* id : {"kept", "reingested", "removed"})
    EXPECT_EQ(GetRights(id), TitleRights{10s}) << id;
}

TEST_F(RightsRecordTest, RestoreRecoversEachFieldThatNoLaterCommandHasStated) {
  for (const char* id : {"extended", "lifted"}) PublishVersion(id, 'a', {10s, 20s}).value();
  const auto path = cluster_.directory.path() / "backup";
  SaveBackupFile(cluster_.access, path).value();

  LoseStore(cluster_);
  cluster_.StartOrigin(0);
  PublishVersion("extended", 'b', {.available_until = 30s}).value();
  PublishVersion("lifted", 'b', {.available_from = std::optional<Duration>()}).value();
  RestoreAndListDifferences(cluster_, path);
  EXPECT_EQ(GetRights("extended"), (TitleRights{10s, 30s}));
  EXPECT_EQ(GetRights("lifted"), (TitleRights{{}, 20s}));

  OpenClient("extended")
      .ChangeLabel({.rights = {.available_from = std::optional<Duration>()}})
      .value();
  OpenClient("extended").ChangeLabel({.rights = {.available_until = 40s}}).value();
  RestoreAndListDifferences(cluster_, path);
  EXPECT_EQ(GetRights("extended"), (TitleRights{{}, 40s}));
}

TEST_F(RightsRecordTest, AnIngestBeforeTheRestoreKeepsRightsThatOnlyOriginsHave) {
  const auto path = cluster_.directory.path() / "backup";
  SaveBackupFile(cluster_.access, path).value();
  PublishVersion("film", 'a', {10s}).value();

  LoseStore(cluster_);
  cluster_.StartOrigin(0);
  cluster_.AddTitle("film", 'b');
  RestoreAndListDifferences(cluster_, path);
  EXPECT_EQ(GetRights(), TitleRights{10s});
}

TEST(OverlayRightsTest, ReplacesTerritoriesOnlyIfTheLaterRightsStateThem) {
  pb::TitleRights rights = EncodeRights({.territories = {"at", "de"}}, {});
  OverlayRights(rights, EncodeRights({}, {10s}));
  EXPECT_EQ(DecodeRights(rights), (TitleRights{10s, {}, {"at", "de"}}));
  OverlayRights(rights, EncodeRights({}, {.territories = {{"fr"}}}));
  EXPECT_EQ(DecodeRights(rights), (TitleRights{10s, {}, {"fr"}}));
  OverlayRights(rights, EncodeRights({}, {.territories = std::vector<std::string>()}));
  EXPECT_EQ(DecodeRights(rights), TitleRights{10s});
}

}  // namespace
}  // namespace wavelength
