#include "store/etcd_maintainer.h"

#include <gtest/gtest.h>

#include "net/http_server.h"
#include "tests/base/wait_until.h"

namespace wavelength {
namespace {

TEST(EtcdMaintainerTest, RequestsNoCompactionWhileOneRuns) {
  std::atomic<int> request_count = 0;
  std::atomic<bool> is_compacting = true;
  HttpRouter router;
  router.AddRoute("POST", "/v3/kv/compaction",
                  MakeBlockingHandler([&](const ServerRequest& request) {
                    ++request_count;
                    const bool waits = request.body.find("\"physical\":true") != std::string::npos;
                    if (waits) {
                      EXPECT_TRUE(WaitUntil([&] { return !is_compacting; }, 1min));
                    }
                    return MakeJsonResponse(boost::json::object());
                  }));
  const auto member = StartHttpServer({}, std::move(router)).value();
  EtcdMaintainer maintainer(EtcdGateway({{"http://" + member->address()}}), 1_GiB);
  EtcdStatus status{.is_leader = true};
  Instant now = ReadClock();
  const auto run_step = [&] {
    ++status.revision;
    EXPECT_TRUE(maintainer.RunMaintenance(status, now += 500ms));
  };

  for (int step = 0; step < 200; ++step) run_step();
  EXPECT_TRUE(WaitUntil([&] { return request_count > 0; }));
  EXPECT_EQ(request_count, 1);
  is_compacting = false;
  EXPECT_TRUE(WaitUntil([&] {
    run_step();
    return request_count > 1;
  }));
}

TEST(EtcdMaintainerTest, MembersDefragmentOneAtATime) {
  const EtcdStatus status{.revision = 1, .database_size = 1_GiB};
  Instant now = ReadClock();
  std::optional<EtcdMaintainer> first;
  std::optional<EtcdMaintainer> second;
  std::atomic<int> defragmentation_count = 0;
  HttpRouter router;
  router.AddRoute("POST", "/v3/kv/compaction", MakeBlockingHandler([](const ServerRequest&) {
                    return MakeJsonResponse(boost::json::object());
                  }));
  router.AddRoute("POST", "/v3/maintenance/defragment",
                  MakeBlockingHandler([&](const ServerRequest&) {
                    if (++defragmentation_count == 1) {
                      EXPECT_TRUE(second->RunMaintenance(status, now));
                    }
                    return MakeJsonResponse(boost::json::object());
                  }));
  const auto member = StartHttpServer({}, std::move(router)).value();
  const EtcdEndpoints endpoints{{"http://" + member->address()}};
  first.emplace(EtcdGateway(endpoints), 1_GiB, [&] { return second->is_defragmenting(); });
  second.emplace(EtcdGateway(endpoints), 1_GiB, [&] { return first->is_defragmenting(); });

  EXPECT_TRUE(first->RunMaintenance(status, now));
  EXPECT_EQ(defragmentation_count, 1);
  EXPECT_TRUE(second->RunMaintenance(status, now + 2s));
  EXPECT_EQ(defragmentation_count, 2);
}

}  // namespace
}  // namespace wavelength
