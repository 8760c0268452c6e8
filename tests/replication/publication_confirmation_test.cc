#include <gmock/gmock.h>

#include <fstream>

#include "replication/message_body.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

class PublicationConfirmationTest : public testing::Test {
 protected:
  PublicationClient BeginCommand() {
    FenceEarlierRequests(controllers_).value();
    return PublicationClient::Open(cluster_.access, "film").value();
  }

  Status Replace(PublicationClient& client) const {
    const TestTitle title = cluster_.WriteTitle("film", 'b');
    return PublishTitle(client, BuildTitleManifest(title.directory).value(), title.directory);
  }

  TestReplicationCluster cluster_{1};
  ClusterClient controllers_{cluster_.access};
  const TestTitle first_ = cluster_.AddTitle("film", 'a');
};

TEST_F(PublicationConfirmationTest, AConfirmedVersionStopsOnlyAnEarlierReplacement) {
  PublicationClient earlier = BeginCommand();
  PublicationClient confirming = BeginCommand();
  PublicationClient later = BeginCommand();
  EXPECT_TRUE(confirming.ConfirmPublication(first_.version, {}).value());
  EXPECT_THAT(Replace(earlier).error().message, HasSubstr("another command has published"));
  EXPECT_FALSE(earlier.RemoveTitle());
  EXPECT_TRUE(earlier.ChangeLabel({.name = "Not confirmed"}));
  EXPECT_TRUE(Replace(later));
}

TEST_F(PublicationConfirmationTest, AConfirmedNameStopsOnlyAnEarlierRename) {
  RenameTitle(cluster_.access, "film", "Name").value();
  PublicationClient earlier = BeginCommand();
  EXPECT_TRUE(BeginCommand().ConfirmPublication(0, {.name = "Name"}).value());
  EXPECT_FALSE(earlier.ChangeLabel({.name = "Other"}));
  EXPECT_TRUE(Replace(earlier));
}

TEST_F(PublicationConfirmationTest, PublishingTheSameVersionWithANewNameConfirmsIt) {
  PublicationClient earlier = BeginCommand();
  FenceEarlierRequests(controllers_).value();
  PublishTitle(cluster_.access, first_.directory, {.name = "New"}).value();
  EXPECT_FALSE(Replace(earlier));
}

TEST_F(PublicationConfirmationTest, AnEarlierConfirmationDoesNotUndoALaterOne) {
  PublicationClient earliest = BeginCommand();
  PublicationClient replacing = BeginCommand();
  BeginCommand().ConfirmPublication(first_.version, {}).value();
  earliest.ConfirmPublication(first_.version, {}).value();
  EXPECT_FALSE(Replace(replacing));
}

TEST_F(PublicationConfirmationTest, ARequestInTransitFailsAfterAConfirmation) {
  PublicationClient confirming = BeginCommand();
  const std::string target = "/v1/publications/film?" + confirming.initial_state().precondition;
  confirming.ConfirmPublication(first_.version, {}).value();
  EXPECT_EQ(controllers_.Send({.method = "DELETE", .target = target})->status, kStaleRequestStatus);
}

TEST_F(PublicationConfirmationTest, AReplacedVersionIsNotConfirmed) {
  PublicationClient confirming = BeginCommand();
  cluster_.AddTitle("film", 'b');
  EXPECT_EQ(confirming.ConfirmPublication(first_.version, {}).error().code, ErrorCode::kConflict);
}

TEST_F(PublicationConfirmationTest, ARevisionOfALostStoreBlocksNoLaterCommand) {
  const TitleStore store{EtcdClient(cluster_.GetEndpoints())};
  pb::TitleConfirmation confirmation;
  confirmation.set_version_store_revision(1'000'000'000);
  ASSERT_TRUE(
      store.AddConfirmation("film", store.ReadRecord("film")->revision(), confirmation).value());
  PublicationClient later = BeginCommand();
  EXPECT_TRUE(Replace(later));
}

TEST_F(PublicationConfirmationTest, AVerificationNoticesAnOverwrittenFileAtOnce) {
  const std::filesystem::path path = cluster_.GetMediaPath(0, first_);
  // A file's time has the resolution of the kernel's tick.
  const auto modification_time = last_write_time(path) + 1h;
  last_write_time(path, modification_time);
  EXPECT_TRUE(BeginCommand().VerifyPublication().value());
  std::fstream(path) << "overwritten";
  last_write_time(path, modification_time + 1s);
  EXPECT_FALSE(BeginCommand().VerifyPublication().value());
}

}  // namespace
}  // namespace wavelength
