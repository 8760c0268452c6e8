#include <gmock/gmock.h>

#include "replication/message_body.h"
#include "replication/publication_log.h"
#include "replication/store_backup.h"
#include "replication/title_record.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

class PublicationOrderTest : public testing::Test {
 protected:
  PublicationClient OpenClient() {
    return PublicationClient::Open(cluster_.access, "film").value();
  }

  Status PublishWith(PublicationClient& client, const TestTitle& title,
                     const LabelChange& label = {}) {
    return PublishTitle(client, BuildTitleManifest(title.directory).value(), title.directory,
                        label);
  }

  // A PUT of the current version, a PATCH and a DELETE, which are valid now.
  std::vector<HttpRequest> PrepareRequests() {
    const std::string target = "/v1/publications/film?" + OpenClient().initial_state().precondition;
    const pb::TitleRecord record = store_.ReadRecord("film").value();
    pb::TitleLabel label;
    label.set_name("Delayed");
    return {{.method = "PUT", .target = target, .body = record.versions(0).SerializeAsString()},
            {.method = "PATCH", .target = target, .body = label.SerializeAsString()},
            {.method = "DELETE", .target = target}};
  }

  void ExpectStale(const std::vector<HttpRequest>& requests) {
    const uint64_t revision = store_.ReadRecord("film")->revision();
    for (const HttpRequest& request : requests)
      EXPECT_EQ(controllers_.Send(request)->status, kStaleRequestStatus) << request.method;
    EXPECT_EQ(store_.ReadRecord("film")->revision(), revision);
  }

  TestReplicationCluster cluster_{1};
  const TitleStore store_{EtcdClient(cluster_.GetEndpoints())};
  ClusterClient controllers_{cluster_.access};
  const TestTitle first_ = cluster_.AddTitle("film", 'a');
};

TEST_F(PublicationOrderTest, ADelayedRequestUndoesNoLaterChange) {
  std::vector<HttpRequest> requests = PrepareRequests();
  RenameTitle(cluster_.access, "film", "Later").value();
  ExpectStale(requests);
  requests = PrepareRequests();
  cluster_.AddTitle("film", 'b');
  ExpectStale(requests);
  requests = PrepareRequests();
  RemoveTitle(cluster_.access, "film").value();
  ExpectStale(requests);
}

TEST_F(PublicationOrderTest, ADelayedRequestFailsAfterACommandThatChangedNothing) {
  const std::vector<HttpRequest> requests = PrepareRequests();
  PublicationClient running_client = OpenClient();
  FenceEarlierRequests(controllers_).value();
  ExpectStale(requests);
  EXPECT_TRUE(running_client.ChangeLabel({.name = "Still running"}));
}

TEST_F(PublicationOrderTest, AReplacementKeepsARenameDuringItsEncode) {
  PublicationClient client = OpenClient();
  PublicationClient naming_client = OpenClient();
  RenameTitle(cluster_.access, "film", "Later").value();
  const TestTitle second = cluster_.WriteTitle("film", 'b');
  EXPECT_THAT(PublishWith(naming_client, second, {.name = "Earlier"}).error().message,
              HasSubstr("another command has changed the name"));
  PublishWith(client, second, {.description = "New"}).value();
  const auto placed = cluster_.registry().FindById("film");
  EXPECT_EQ(std::tuple(placed->title->version(), placed->name(), placed->description()),
            std::tuple(second.version, "Later", "New"));
}

TEST_F(PublicationOrderTest, ARunningCommandUndoesNoLaterPublicationOrRemoval) {
  PublicationClient client = OpenClient();
  const TestTitle second = cluster_.WriteTitle("film", 'b');
  RemoveTitle(cluster_.access, "film").value();
  EXPECT_THAT(PublishWith(client, second).error().message, HasSubstr("has removed"));
  for (const char content : {'c', 'a'}) {
    const TestTitle later = cluster_.AddTitle("film", content);
    EXPECT_THAT(PublishWith(client, second).error().message, HasSubstr("has published"));
    EXPECT_THAT(client.RemoveTitle().error().message, HasSubstr("has published"));
    EXPECT_EQ(cluster_.registry().FindById("film")->title->version(), later.version);
  }
}

TEST_F(PublicationOrderTest, AChangeWhoseReplyWasLostCanBeRepeated) {
  PublicationClient client = OpenClient();
  const TestTitle second = cluster_.WriteTitle("film", 'b');
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(PublishWith(client, second, {.name = "B"}));
  client = OpenClient();
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(client.RemoveTitle());
}

TEST_F(PublicationOrderTest, AChangeWhoseReplyWasLostDoesNotTakeEffectTwice) {
  PublicationClient client = OpenClient();
  client.RemoveTitle().value();
  PublishTitle(cluster_.access, first_.directory, {.name = "Right"}).value();
  EXPECT_FALSE(client.RemoveTitle());

  client = OpenClient();
  client.ChangeLabel({.name = "Wrong"}).value();
  OpenClient().ChangeLabel({.name = "Right", .description = "Corrected"}).value();
  EXPECT_FALSE(client.ChangeLabel({.name = "Wrong"}));
  EXPECT_EQ(cluster_.registry().FindById("film")->name(), "Right");
}

TEST_F(PublicationOrderTest, ADelayedRestoreUndoesNoLaterRemoval) {
  const HttpRequest request{
      .method = "POST",
      .target = "/v1/catalog/restore?" + FenceEarlierRequests(controllers_).value(),
      .body = ReadBackup(store_)->SerializeAsString()};
  FenceEarlierRequests(controllers_).value();
  RemoveTitle(cluster_.access, "film").value();
  EXPECT_EQ(controllers_.FetchBody(request).error().code, ErrorCode::kConflict);
  EXPECT_EQ(store_.ReadRecord("film")->current_version(), 0);
}

TEST_F(PublicationOrderTest, AFutureRevisionOfALostStoreDoesNotHideLaterChanges) {
  const auto get_logged_record = [&] {
    return PublicationLog(cluster_.config.origins[0].data_directory)
        .FindNewerRecord([] {
          pb::TitleRecord empty;
          empty.set_title_id("film");
          return empty;
        }())
        .value();
  };
  constexpr uint64_t kFutureRevision = uint64_t{1} << 60;
  store_.UpdateRecord("film", [](auto& record) { record.set_revision(kFutureRevision); }).value();
  ASSERT_TRUE(WaitUntil([&] { return get_logged_record().revision() == kFutureRevision; }));
  LoseStore(cluster_);
  cluster_.StartOrigin(0);
  const TestTitle second = cluster_.AddTitle("film", 'b');
  EXPECT_TRUE(WaitUntil([&] { return get_logged_record().current_version() == second.version; }));
}

}  // namespace
}  // namespace wavelength
