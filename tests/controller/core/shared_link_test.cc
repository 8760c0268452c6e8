#include <gtest/gtest.h>

#include "capacity/link_rates.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.layout.origins = {{"origin-0", 10_Gbps}, {"origin-1", 10_Gbps}};
  options.layout.regions = {{"region-0", 0, 3_Gbps, 3}};
  options.layout.links = {{"backbone-0", {{0, 1}, {0}}, 2_Gbps}};
  return options;
}

class SharedLinkTest : public testing::Test {
 protected:
  // Each of the first `relay_count` relays gets only 10 Mb/s from origin-0 for `max_duration`.
  void ReportLatePaths(int relay_count, Duration max_duration) {
    for (Duration duration = 300ms; duration <= max_duration; duration += 100ms) {
      pb::NodeMessage message;
      pb::LatePath& path = *message.add_late_paths();
      path.set_origin("origin-0");
      path.set_duration_us(duration.count());
      path.set_delivered_bps((10_Mbps).count());
      for (int relay = 0; relay < relay_count; ++relay) {
        shard_.controllers[0].core->HandleNodeMessage(3 + relay, message, shard_.now);
      }
      shard_.RunFor(100ms);
    }
  }

  // The newest logged limit of an origin's egress or a shared link, in Mb/s. 0 if it has none.
  double GetLoggedLimit(const std::string& name) const {
    int64_t limit_bps = 0;
    for (const auto& [sequence, batch] : shard_.log) {
      for (const pb::LogRecord& record : batch->records()) {
        if (record.node().hello().name() == name) {
          limit_bps = record.node().capacity().egress().limit_bps();
        } else if (record.shared_link().name() == name) {
          limit_bps = record.shared_link().capacity().limit_bps();
        }
      }
    }
    return Rate(limit_bps) / 1_Mbps;
  }

  ScriptedShard shard_{3, 1_Gbps, MakeOptions()};
};

TEST_F(SharedLinkTest, ACapOfADeclaredLinkSurvivesATakeover) {
  shard_.RunFor(1s);
  EXPECT_NEAR(GetLoggedLimit("backbone-0"), 2000 * kUsableGoodputFraction, 1);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1))), std::nullopt);
  pb::OperatorRecord cap;
  cap.set_kind(pb::OperatorRecord::CAP_LINK);
  cap.set_target("backbone-0");
  cap.set_is_enabled(true);
  cap.set_rate_bps((100_kbps).count());
  shard_.controllers[0].core->HandleOperatorCommand(1000, cap, shard_.now);
  EXPECT_EQ(GetReason(shard_.WaitForReply(1000)), std::nullopt);

  shard_.RunFor(5s);
  shard_.controllers[0].core.reset();
  shard_.RunFor(2s);
  EXPECT_EQ(shard_.ExecuteCall(MakePlayCall(2), 1).problem.value().resource, "backbone-0");
}

TEST_F(SharedLinkTest, LatePathsToAllRelaysLimitTheirOriginUntilTheyRecover) {
  shard_.RunFor(4s);
  ReportLatePaths(3, 1s);
  EXPECT_NEAR(GetLoggedLimit("origin-0"), 30 * kUsableGoodputFraction, 0.1);
  EXPECT_EQ(GetLoggedLimit("origin-1"), 10'000);
  EXPECT_GT(GetLoggedLimit("backbone-0"), 1900);
  shard_.RunFor(70s);
  EXPECT_EQ(GetLoggedLimit("origin-0"), 10'000);
}

TEST_F(SharedLinkTest, ADeepDropThatProbesHaveMeasuredExplainsLatePaths) {
  ScriptedNode& relay = shard_.GetNode("relay-0");
  relay.link_rate = 100_Mbps;
  relay.amend_acknowledgement = [](const pb::NodeCommand&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_ingress()->set_nominal_bps((1_Gbps).count());
  };
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
}

TEST_F(SharedLinkTest, OneLatePathLimitsOnlyAnInferredLink) {
  shard_.RunFor(4s);
  ReportLatePaths(1, 2s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
  ReportLatePaths(1, 3s);
  EXPECT_NEAR(GetLoggedLimit("origin-0->relay-0"), 10 * kUsableGoodputFraction, 0.1);
  EXPECT_EQ(GetLoggedLimit("origin-0"), 10'000);
  shard_.RunFor(90s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
}

}  // namespace
}  // namespace wavelength
