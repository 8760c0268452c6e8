#include "store/etcd_gateway.h"

#include <gtest/gtest.h>

#include <atomic>

#include "net/http_server.h"
#include "store/etcd_maintainer.h"
#include "store/etcd_membership.h"

namespace wavelength {
namespace {

// The replies of a real member that these tests need depend on timing, so a stub gives them.
class EtcdStubTest : public testing::Test {
 protected:
  void AddReply(const std::string& method, const std::string& body) {
    router.AddRoute("POST", "/v3/" + method, MakeSyncHandler([body](ServerRequest&) {
                      return MakeTextResponse("application/json", body);
                    }));
  }

  EtcdGateway StartMember() {
    server_ = StartHttpServer({}, std::exchange(router, {})).value();
    return EtcdGateway({.urls = {"http://" + server_->address()}});
  }

  HttpRouter router;
  std::atomic<int> addition_count = 0;

 private:
  std::unique_ptr<TcpServer> server_;
};

TEST_F(EtcdStubTest, SendsASlowMembershipChangeOnce) {
  AddReply("cluster/member/list", "{}");
  router.AddRoute("POST", "/v3/cluster/member/add", [this](ServerRequest&) -> Task<HttpResponse> {
    if (++addition_count > 1) co_return MakeEmptyResponse(400);
    co_await SleepFor(800ms);
    co_return MakeTextResponse("application/json",
                               R"({"members": [{"ID": "7", "peerURLs": ["http://peer"]}]})");
  });
  const EtcdMember member{"store-0", "http://peer"};
  const auto members = ReplaceEtcdMember(StartMember(), member, {member}, nullptr);
  ASSERT_TRUE(members);
  EXPECT_EQ(members->at(0).name, "store-0");
  EXPECT_EQ(addition_count, 1);
}

TEST_F(EtcdStubTest, DistinguishesASpaceAlarmFromALackOfLeader) {
  AddReply("maintenance/status", R"({"errors": ["etcdserver: no leader"]})");
  EXPECT_FALSE(EtcdMaintainer(StartMember(), 1_GiB).ReadStatus().value().has_space_alarm);
  AddReply("maintenance/status", R"({"errors": ["memberID:7 alarm:NOSPACE "]})");
  EXPECT_TRUE(EtcdMaintainer(StartMember(), 1_GiB).ReadStatus().value().has_space_alarm);
}

}  // namespace
}  // namespace wavelength
