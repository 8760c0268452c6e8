#include <gtest/gtest.h>

#include "replication/replica_client.h"
#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

// The delay stands for the read of a large replica whose owner has changed.
TEST(SlowVerificationTest, AnUploadWaitsForAnOriginThatAnswersOtherRequests) {
  TestReplicationCluster cluster(1);
  const TestTitle title = cluster.AddTitle("film");
  cluster.controllers.clear();
  cluster.origins.clear();
  cluster.StartOrigin(0, /*read_delay=*/6s);
  ReplicaClient client(cluster.access.operator_token, nullptr);
  const Status status =
      client.UploadVersion(cluster.config.GetPublicUrl(cluster.config.origins[0]), "",
                           BuildTitleManifest(title.directory).value(), title.directory);
  EXPECT_TRUE(status) << status.error().message;
}

TEST(SlowVerificationTest, ATitleIsDurableOnceItsOriginHasVerifiedIt) {
  TestReplicationCluster cluster(1);
  cluster.AddTitle("film");
  cluster.origins.clear();
  cluster.StartOrigin(0, /*read_delay=*/6s);
  EXPECT_TRUE(PublicationClient::Open(cluster.access, "film")->VerifyPublication().value());
}

TEST(SlowVerificationTest, AnUnfinishedVerificationIsAnErrorButAStoppedOriginHasNoReplica) {
  TestReplicationCluster cluster(1);
  const pb::TitleManifest manifest = BuildTitleManifest(cluster.AddTitle("film").directory).value();
  const pb::OriginAddress origin = MakeOriginAddress(cluster.config, cluster.config.origins[0]);
  ReplicaClient client(cluster.access.operator_token, nullptr);
  cluster.controllers.clear();
  cluster.origins.clear();
  EXPECT_FALSE(client.VerifyReplica(origin, manifest, 20s).value());
  cluster.StartOrigin(0, /*read_delay=*/3s);
  EXPECT_FALSE(client.VerifyReplica(origin, manifest, 100ms).has_value());
}

}  // namespace
}  // namespace wavelength
