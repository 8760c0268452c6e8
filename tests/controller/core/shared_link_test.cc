#include <gtest/gtest.h>

#include "capacity/link_rates.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr const char* kAllPathsOfOrigin = "origin-0->relay-0,relay-1,relay-2";

ControllerOptions MakeOptions() {
  ControllerOptions options;
  options.layout.is_measured = true;
  options.layout.origins = {{"origin-0", 10_Gbps}, {"origin-1", 10_Gbps}};
  options.layout.regions = {{"region-0", 0, 3_Gbps, 3}};
  options.layout.links = {{"backbone-0", {{0, 1}, {0}}, 2_Gbps}};
  return options;
}

class SharedLinkTest : public testing::Test {
 protected:
  // Each of the first `relay_count` relays gets only delivered_rate_ from each of the first
  // `origin_count` origins, for `max_duration`.
  void ReportLatePaths(int relay_count, Duration max_duration, int origin_count = 1,
                       Duration min_duration = 300ms) {
    for (Duration duration = min_duration; duration <= max_duration; duration += 100ms) {
      pb::NodeMessage message;
      for (int origin = 0; origin < origin_count; ++origin) {
        pb::LatePath& path = *message.add_late_paths();
        path.set_origin("origin-" + std::to_string(origin));
        path.set_duration_us(duration.count());
        path.set_delivered_bps(delivered_rate_.count());
      }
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
  Rate delivered_rate_ = 10_Mbps;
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

TEST_F(SharedLinkTest, LatePathsToAllRelaysAreLimitedUntilTheyRecover) {
  shard_.RunFor(4s);
  ReportLatePaths(3, 1s);
  EXPECT_NEAR(GetLoggedLimit(kAllPathsOfOrigin), 30 * kUsableGoodputFraction, 0.1);
  EXPECT_EQ(GetLoggedLimit("origin-0"), 10'000);
  EXPECT_EQ(GetLoggedLimit("origin-1"), 10'000);
  EXPECT_GT(GetLoggedLimit("backbone-0"), 1900);
  shard_.RunFor(70s);
  EXPECT_EQ(GetLoggedLimit(kAllPathsOfOrigin), 0);
}

TEST_F(SharedLinkTest, MostLatePathsOfAnOriginLimitAllOfThem) {
  shard_.RunFor(4s);
  ReportLatePaths(2, 1s);
  EXPECT_NEAR(GetLoggedLimit(kAllPathsOfOrigin), 30 * kUsableGoodputFraction, 0.1);
}

TEST_F(SharedLinkTest, LatePathsFromAllOriginsLimitThePathsToTheirRelay) {
  shard_.RunFor(4s);
  ReportLatePaths(1, 1s, /*origin_count=*/2);
  EXPECT_NEAR(GetLoggedLimit("origin-0,origin-1->relay-0"), 20 * kUsableGoodputFraction, 0.1);
  EXPECT_GT(GetLoggedLimit("backbone-0"), 1900);
}

TEST_F(SharedLinkTest, ALimitOfLatePathsSurvivesATakeoverAndThenEnds) {
  shard_.RunFor(4s);
  ReportLatePaths(3, 1s);
  shard_.controllers[0].core.reset();
  shard_.RunFor(5s);
  EXPECT_NEAR(GetLoggedLimit(kAllPathsOfOrigin), 30 * kUsableGoodputFraction, 0.1);
  shard_.RunFor(70s);
  EXPECT_EQ(GetLoggedLimit(kAllPathsOfOrigin), 0);
}

TEST_F(SharedLinkTest, ARelayThatCannotProveItsDemandExplainsItsLatePaths) {
  shard_.RunFor(4s);
  for (StreamId id = 1; id <= 6; ++id) ASSERT_FALSE(shard_.ExecuteCall(MakePlayCall(id)).problem);
  for (const char* name : {"relay-0", "relay-1", "relay-2"}) {
    shard_.GetNode(name).amend_acknowledgement = [](auto&, pb::NodeMessage& message) {
      message.mutable_capacity()->mutable_ingress()->set_measured_bps(1000);
    };
  }
  shard_.RunFor(300ms);
  ReportLatePaths(3, 1s);
  EXPECT_EQ(GetLoggedLimit(kAllPathsOfOrigin), 0);
}

TEST_F(SharedLinkTest, AnOriginThatCannotProveItsReservationsIsLimitedUntilItCan) {
  shard_.RunFor(4s);
  for (StreamId id = 1; id <= 6; ++id) ASSERT_FALSE(shard_.ExecuteCall(MakePlayCall(id)).problem);
  shard_.RunFor(2s);
  const Rate demand(shard_.GetNode("origin-0").commands.back().egress_demand_bps());
  Rate measured = demand / 100;
  shard_.GetNode("origin-0").amend_acknowledgement = [&](auto&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_egress()->set_measured_bps(measured.count());
    message.mutable_capacity()->mutable_egress()->set_used_bps(measured.count());
  };
  shard_.RunFor(500ms);
  EXPECT_EQ(GetLoggedLimit(kAllPathsOfOrigin), 0) << "the origin has only been stopped";
  // The demand includes the spare for the other origin's streams.
  while (GetLoggedLimit(kAllPathsOfOrigin) == 0 && measured < demand) {
    measured += demand / 10;
    shard_.RunFor(500ms);
  }
  EXPECT_NEAR(GetLoggedLimit(kAllPathsOfOrigin), kUsableGoodputFraction * (measured / 1_Mbps),
              0.01);
  EXPECT_EQ(GetLoggedLimit("origin-0"), 10'000);
  measured = 1_Gbps;
  shard_.RunFor(4s);
  EXPECT_EQ(GetLoggedLimit(kAllPathsOfOrigin), 0);
}

TEST_F(SharedLinkTest, AQueueOnARelaysEgressExplainsItsLatePaths) {
  shard_.GetNode("relay-0").amend_acknowledgement = [](auto&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_egress()->set_queue_delay_us(300'000);
  };
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
}

TEST_F(SharedLinkTest, ADeepDropExplainsLatePaths) {
  ScriptedNode& relay = shard_.GetNode("relay-0");
  relay.link_rate = 100_Mbps;
  relay.amend_acknowledgement = [](const pb::NodeCommand&, pb::NodeMessage& message) {
    message.mutable_capacity()->mutable_ingress()->set_nominal_bps((1_Gbps).count());
  };
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
}

TEST_F(SharedLinkTest, ADeliveryLimitNearZeroSoonAdmitsAStream) {
  shard_.RunFor(4s);
  delivered_rate_ = 20_kbps;
  ReportLatePaths(3, 1s);
  ASSERT_NEAR(GetLoggedLimit(kAllPathsOfOrigin), 0.06, 0.01);
  shard_.RunFor(20s);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(1))), std::nullopt);
}

TEST_F(SharedLinkTest, APathThatCatchesUpAfterADropIsNoNewLink) {
  shard_.RunFor(4s);
  shard_.GetNode("relay-0").link_rate = 600_Mbps;
  ReportLatePaths(1, 5s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
  ReportLatePaths(1, 6500ms, /*origin_count=*/1, /*min_duration=*/5100ms);
  EXPECT_GT(GetLoggedLimit("origin-0->relay-0"), 0);
}

TEST_F(SharedLinkTest, AnInferredLinkEndsAtTheLimitOfItsNodes) {
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  ASSERT_GT(GetLoggedLimit("origin-0->relay-0"), 0);
  for (int second = 0; second < 90; ++second) {
    shard_.RunFor(1s);
    ASSERT_LT(GetLoggedLimit("origin-0->relay-0"), 1000);
  }
}

TEST_F(SharedLinkTest, ALatePathAdmitsNobodyBeforeItHasALimit) {
  shard_.RunFor(4s);
  ReportLatePaths(1, 700ms);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(3))), std::nullopt);
  ReportLatePaths(1, 1s);
  // Each stream needs both origins, one of them as its backup.
  EXPECT_EQ(shard_.ExecuteCall(MakePlayCall(1)).problem.value().resource, "origin-0/egress");
  shard_.RunFor(2s);
  EXPECT_EQ(GetReason(shard_.ExecuteCall(MakePlayCall(2))), std::nullopt);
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

TEST_F(SharedLinkTest, AnOriginWithRoomDoesNotExplainItsOnlyLatePath) {
  for (const Rate used : {9500_Mbps, 7_Gbps}) {
    shard_.GetNode("origin-0").amend_acknowledgement = [used](auto&, pb::NodeMessage& message) {
      message.mutable_capacity()->mutable_egress()->set_used_bps(used.count());
    };
    shard_.RunFor(4s);
    ReportLatePaths(1, 3s);
    EXPECT_EQ(GetLoggedLimit("origin-0->relay-0") > 0, used == 7_Gbps);
  }
}

TEST(PassiveNodeTest, ADeclaredLinkHasItsConfiguredRateUntilAllItsNodesMeasure) {
  ScriptedShard shard(3, 1_Gbps, MakeOptions());
  shard.RunFor(1s);
  EXPECT_EQ(GetReason(shard.ExecuteCall(MakePlayCall(1))), std::nullopt);
  for (size_t node = 0; node < shard.nodes.size(); ++node) {
    pb::NodeMessage message;
    *message.mutable_hello() = shard.nodes[node].hello;
    message.mutable_hello()->set_probes_paths(true);
    shard.controllers[0].core->HandleNodeMessage(node + 1, message, shard.now);
  }
  shard.RunFor(1s);
  // No origin reports its paths, so the link has proven nothing.
  EXPECT_EQ(shard.ExecuteCall(MakePlayCall(2)).problem.value().resource, "backbone-0");
}

}  // namespace
}  // namespace wavelength
