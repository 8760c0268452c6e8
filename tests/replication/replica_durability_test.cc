#include <gmock/gmock.h>

#include "replication/placement.h"
#include "replication/replica_client.h"
#include "replication/title_record.h"
#include "replication/title_store.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

int GetOriginIndex(const std::string& name) { return name.back() - '0'; }

std::vector<std::string> ListOrigins(const TestReplicationCluster& cluster) {
  return cluster.registry().FindById("film")->origins;
}

Result<bool> VerifyFilm(const TestReplicationCluster& cluster) {
  return PublicationClient::Open(cluster.access, "film")->VerifyPublication();
}

TEST(ReplicaDurabilityTest, ATitleWhoseOriginsAreLostIsPublishedToOthers) {
  TestReplicationCluster cluster(4, /*replica_count=*/2);
  const TestTitle title = cluster.AddTitle("film");
  EXPECT_TRUE(VerifyFilm(cluster).value());
  const std::vector<std::string> lost_origins = ListOrigins(cluster);
  for (const std::string& name : lost_origins) cluster.origins.erase(GetOriginIndex(name));
  EXPECT_FALSE(VerifyFilm(cluster).value());

  PublishTitle(cluster.access, title.directory).value();
  EXPECT_TRUE(VerifyFilm(cluster).value());
  EXPECT_THAT(ListOrigins(cluster), testing::Each(testing::Not(testing::AnyOfArray(lost_origins))));
  cluster.origins.erase(cluster.origins.begin());
  EXPECT_THAT(VerifyFilm(cluster).error().message, HasSubstr("only 1 answer"));
}

TEST(ReplicaDurabilityTest, AVerificationNoticesADeletedFileAtOnce) {
  const TestReplicationCluster cluster(1);
  remove(cluster.GetMediaPath(0, cluster.AddTitle("film")));
  EXPECT_FALSE(VerifyFilm(cluster).value());
}

TEST(ReplicaDurabilityTest, AFailedUploadIsReplacedWithinItsSite) {
  TestReplicationCluster cluster(0, /*replica_count=*/2);
  for (int index = 0; index < 6; ++index) {
    cluster.ConfigureOrigin();
    cluster.config.origins.back().site = index < 4 ? "east" : "west";
  }
  cluster.controllers.clear();
  for (const int index : {0, 1}) cluster.StartController(index);
  for (int index = 0; index < 5; ++index) cluster.StartOrigin(index);
  for (int index = 0; index < 12; ++index) {
    const TestTitle title = cluster.AddTitle(fmt::format("film-{}", index));
    EXPECT_TRUE(exists(cluster.GetMediaPath(4, title))) << index;
  }
}

TEST(ReplicaDurabilityTest, TheLastCopyIsCopiedWhileItsPeerIsSilent) {
  TestReplicationCluster cluster(4, /*replica_count=*/2);
  const TestTitle title = cluster.AddTitle("film");
  const std::vector<std::string> assigned_origins = ListOrigins(cluster);
  cluster.origins.erase(GetOriginIndex(assigned_origins[0]));
  ASSERT_TRUE(WaitUntil([&] { return ListOrigins(cluster).size() == 3; }, 60s));
  EXPECT_EQ(cluster.CountReplicas(title), 2);

  cluster.StartOrigin(GetOriginIndex(assigned_origins[0]));
  EXPECT_TRUE(WaitUntil([&] {
    return ListOrigins(cluster) == assigned_origins && cluster.CountReplicas(title) == 2;
  }));
}

TEST(ReplicaDurabilityTest, AnUploadToAnOriginThatWasDrainedMeanwhileDoesNotCount) {
  TestReplicationCluster cluster(2, /*replica_count=*/1);
  const TestTitle title = cluster.WriteTitle("film");
  PublicationClient client = PublicationClient::Open(cluster.access, "film").value();
  const pb::UploadPlan plan = client.FetchUploadPlan().value();
  const pb::OriginAddress& origin = plan.origins(0);
  pb::VersionRecord version;
  *version.mutable_manifest() = BuildTitleManifest(title.directory).value();
  version.add_origins(origin.name());
  ReplicaClient(plan.upload_token(), nullptr)
      .UploadVersion(origin.public_url(), plan.write_tokens_by_origin().at(origin.name()),
                     version.manifest(), title.directory)
      .value();
  cluster.controllers.at(0).titles->SetDrainedNodes(std::vector{origin.name()}).value();
  EXPECT_THAT(client.RecordVersion(version, {}, {}).error().message, HasSubstr("drained"));
}

TEST(ReplicaDurabilityTest, ADrainDoesNotLowerTheNumberOfCopies) {
  TestReplicationCluster cluster(2);
  cluster.controllers.at(0).titles->SetDrainedNodes(std::vector<std::string>{"origin-0"}).value();
  EXPECT_EQ(cluster.CountReplicas(cluster.AddTitle("film")), 2);
  cluster.origins.erase(0);
  EXPECT_THAT(PublishTitle(cluster.access, cluster.WriteTitle("news").directory).error().message,
              HasSubstr("only 1 of 2 origins"));
}

TEST(ReplicaDurabilityTest, TwoOriginsCannotShareADataDirectory) {
  TestReplicationCluster cluster(1);
  cluster.ConfigureOrigin();
  OriginConfig& origin = cluster.config.origins[1];
  origin.data_directory = cluster.config.origins[0].data_directory;
  EXPECT_THAT(OriginTitles::Start(cluster.config, origin).error().message,
              HasSubstr("data_directory of its own"));
}

TEST(ReplicaDurabilityTest, APublicationFailsUntilTheLeaderHasLoadedIt) {
  TestReplicationCluster cluster(1);
  // The origin refuses the downloads of a controller that has another secret.
  ClusterConfig config = cluster.config;
  config.secret_file = cluster.directory.path() / "other_secret";
  WriteFileAtomically(config.secret_file, KeyTree::Generate().Format()).value();
  cluster.controllers.erase(1);
  cluster.controllers.try_emplace(1, config, config.controllers[1]);
  const TestTitle title = cluster.WriteTitle("film");
  const Status status = PublishTitle(cluster.access, title.directory);
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("controller-1: it has not loaded version"));
  cluster.controllers.erase(1);
  cluster.StartController(1);
  EXPECT_TRUE(VerifyFilm(cluster).value());
  EXPECT_TRUE(cluster.registry().FindById("film"));
}

TEST(ReplicaDurabilityTest, ALeaderWhoseDiskRefusesATitleLoadsItIntoMemory) {
  const TestReplicationCluster cluster(1);
  const std::filesystem::path incoming = cluster.config.controllers[1].data_directory / "incoming";
  RemoveRecursively(incoming).value();
  WriteFileAtomically(incoming, "not a directory").value();
  cluster.AddTitle("film");
  EXPECT_TRUE(cluster.registry().FindById("film"));
}

TEST(ReplicaDurabilityTest, AnyFlippedBitOfAManifestIsRepairedFromTheLocalFiles) {
  TestReplicationCluster cluster(1);
  cluster.media_size = 100;
  const TestTitle title = cluster.AddTitle("film");
  const pb::VersionRecord version =
      TitleStore(EtcdClient(cluster.GetEndpoints())).ReadRecord("film")->versions(0);
  cluster.origins.clear();
  const auto path = cluster.GetFilePath(cluster.config.origins[0], title, ".manifest");
  const std::string manifest = ReadFile(path).value();
  ReplicaClient client(std::string(TestStore::kSecret), nullptr);
  for (size_t bit = 0; bit < 8 * manifest.size(); ++bit) {
    std::string damaged = manifest;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    WriteFileAtomically(path, damaged, {.sync = false}).value();
    ReplicaDirectory directory(cluster.config.origins[0].data_directory, /*is_durable=*/false);
    directory.LoadVersions().value();
    ASSERT_TRUE(client.DownloadVersion(version, {}, directory)) << bit;
    ASSERT_EQ(directory.GetState(version.manifest()), ReplicaState::kIntact) << bit;
    ASSERT_EQ(directory.FindReplica(title.version)->title_id, "film") << bit;
  }
}

}  // namespace
}  // namespace wavelength
