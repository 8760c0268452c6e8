#include <gmock/gmock.h>

#include <future>

#include "tests/replication/test_replication_cluster.h"

namespace wavelength {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(PublisherTest, ConcurrentTitlesArePlayableOnReturn) {
  const TestReplicationCluster cluster(4);
  std::map<std::string, std::future<TestTitle>> titles;
  for (const std::string id : {"news", "film.1", "film.2", "Film_3"}) {
    titles[id] = std::async(std::launch::async, [&cluster, id] { return cluster.AddTitle(id); });
  }
  for (auto& [id, future] : titles) {
    const TestTitle title = future.get();
    EXPECT_EQ(cluster.CountReplicas(title), 3);
    ASSERT_TRUE(cluster.registry().FindById(id));
    EXPECT_EQ(cluster.registry().FindById(id)->origins.size(), 3);
    EXPECT_EQ(cluster.controllers.at(1).titles->ReadTitleFile(title.version, "en.vtt").value(),
              "WEBVTT");
    EXPECT_FALSE(exists(cluster.GetFilePath(cluster.config.controllers[1], title, "0.ts")));
  }
}

TEST(PublisherTest, NeedsTwoReplicasAndOriginsAddTheThird) {
  TestReplicationCluster cluster(3);
  const TestTitle title = cluster.WriteTitle("film");
  cluster.origins.erase(1);
  cluster.origins.erase(2);
  EXPECT_THAT(PublishTitle(cluster.access, title.directory).error().message,
              HasSubstr("only 1 of 3 origins"));
  EXPECT_EQ(RemoveTitle(cluster.access, "film").error().code, ErrorCode::kNotFound);

  cluster.StartOrigin(1);
  ASSERT_TRUE(PublishTitle(cluster.access, title.directory));
  EXPECT_THAT(cluster.registry().FindById("film")->origins, ElementsAre("origin-0", "origin-1"));
  cluster.StartOrigin(2);
  EXPECT_TRUE(WaitUntil([&] { return cluster.registry().FindById("film")->origins.size() == 3; }));
  EXPECT_EQ(cluster.CountReplicas(title), 3);
}

TEST(PublisherTest, RetiredVersionsRemainUntilTheRetentionEnds) {
  const TestReplicationCluster cluster(2);
  const TestTitle first = cluster.AddTitle("film", 'a');
  const TestTitle second = cluster.AddTitle("film", 'b');
  EXPECT_EQ(cluster.registry().FindById("film")->title->version(), second.version);
  EXPECT_TRUE(cluster.registry().FindByVersion(first.version));
  EXPECT_EQ(cluster.CountReplicas(first), 2);

  ASSERT_TRUE(RemoveTitle(cluster.access, "film"));
  EXPECT_FALSE(cluster.registry().FindById("film"));
  EXPECT_TRUE(cluster.registry().FindByVersion(second.version));

  ASSERT_TRUE(PublishTitle(cluster.access, first.directory));
  EXPECT_TRUE(WaitUntil([&] { return !cluster.registry().FindByVersion(second.version); }));
  EXPECT_FALSE(exists(cluster.GetMediaPath(0, second)));
  EXPECT_EQ(cluster.CountReplicas(first), 2);
}

TEST(PublisherTest, RefusesBadRequests) {
  TestReplicationCluster cluster(1);
  const auto upload = [&](const std::string& name, const char* token) {
    ClusterClient origin({{cluster.config.GetPublicUrl(cluster.config.origins[0])}, token});
    const std::string target =
        "/v1/replicas/0000000000000001/" + name + "?checksum=0000000000000002";
    return CheckHttpStatus(origin.Send({.method = "PUT", .target = target, .body = "x"}).value())
        .error();
  };
  EXPECT_EQ(upload("0.ts", "another token").code, ErrorCode::kPermissionDenied);
  EXPECT_THAT(upload("0.ts", TestStore::kSecret).message, HasSubstr("instead of 0000000000000002"));
  EXPECT_THAT(upload("video%2F0.ts", TestStore::kSecret).message, HasSubstr("file name"));
  cluster.access.operator_token = "another token";
  EXPECT_EQ(RemoveTitle(cluster.access, "film").error().code, ErrorCode::kPermissionDenied);
}

}  // namespace
}  // namespace wavelength
