#include <gtest/gtest-spi.h>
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

TEST_F(SharedLinkTest, LatePathsToAllRelaysLimitTheirOriginUntilTheyRecover) {
  shard_.RunFor(4s);
  ReportLatePaths(3, 1s);
  EXPECT_NEAR(GetLoggedLimit("origin-0"), 30 * kUsableGoodputFraction, 0.1);
  EXPECT_EQ(GetLoggedLimit("origin-1"), 10'000);
  EXPECT_GT(GetLoggedLimit("backbone-0"), 1900);
  shard_.RunFor(70s);
  EXPECT_EQ(GetLoggedLimit("origin-0"), 10'000);
}

TEST_F(SharedLinkTest, ALowDeliveryLimitOfAKnownLinkRisesByATwentiethOfItsRate) {
  shard_.RunFor(4s);
  ReportLatePaths(3, 1s, /*origin_count=*/2);
  EXPECT_NEAR(GetLoggedLimit("backbone-0"), 60 * kUsableGoodputFraction, 0.1);
  shard_.RunFor(11s);
  EXPECT_NEAR(GetLoggedLimit("backbone-0"), 160 * kUsableGoodputFraction, 0.1);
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

TEST_F(SharedLinkTest, ADeliveryLimitNearZeroSoonAdmitsAStream) {
  shard_.RunFor(4s);
  delivered_rate_ = 20_kbps;
  ReportLatePaths(3, 1s);
  ASSERT_LT(GetLoggedLimit("origin-0"), 0.1);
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

TEST_F(SharedLinkTest, AnOriginWhoseMediaWaitsForItsLinkExplainsItsOnlyLatePath) {
  shard_.GetNode("origin-0").amend_acknowledgement = [](auto&, pb::NodeMessage& message) {
    pb::LinkCapacity& egress = *message.mutable_capacity()->mutable_egress();
    egress.set_used_bps((8_Gbps).count());
    egress.set_is_media_waiting(true);
  };
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  EXPECT_EQ(GetLoggedLimit("origin-0->relay-0"), 0);
}

// `is_media_waiting` is read at each report.
void ReportBusyEgress(ScriptedNode& origin, const bool& is_media_waiting) {
  origin.amend_acknowledgement = [&](auto&, pb::NodeMessage& message) {
    pb::LinkCapacity& egress = *message.mutable_capacity()->mutable_egress();
    egress.set_used_bps((8_Gbps).count());
    egress.set_is_media_waiting(is_media_waiting);
  };
}

TEST_F(SharedLinkTest, MediaThatWaitsBrieflyDoesNotPostponeAnInferredLink) {
  bool is_media_waiting = true;
  ReportBusyEgress(shard_.GetNode("origin-0"), is_media_waiting);
  shard_.RunFor(4s);
  ReportLatePaths(1, 2s);
  is_media_waiting = false;
  ReportLatePaths(1, 3s, /*origin_count=*/1, /*min_duration=*/2100ms);
  EXPECT_GT(GetLoggedLimit("origin-0->relay-0"), 0);
}

// A known exception of docs/promises.md.
TEST_F(SharedLinkTest, ExpectedFailureAnOriginWhoseMediaHasJustWaitedExplainsItsLatePath) {
  bool is_media_waiting = true;
  ReportBusyEgress(shard_.GetNode("origin-0"), is_media_waiting);
  shard_.RunFor(4s);
  ReportLatePaths(1, 3s);
  is_media_waiting = false;
  // A limit or a closure of the path would refuse the play, which needs both origins.
  ReportLatePaths(1, 3600ms, /*origin_count=*/1, /*min_duration=*/3100ms);
  const bool is_refused = GetReason(shard_.ExecuteCall(MakePlayCall(1))).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_refused), "is_refused");
}

void EnablePathProbes(ScriptedShard& shard, Duration round_trip, const auto& report_probe) {
  for (size_t node = 0; node < shard.nodes.size(); ++node) {
    shard.nodes[node].round_trip = round_trip;
    shard.nodes[node].amend_acknowledgement = report_probe;
    pb::NodeMessage message;
    *message.mutable_hello() = shard.nodes[node].hello;
    message.mutable_hello()->set_probes_paths(true);
    message.mutable_hello()->set_configured_egress_bps((10_Gbps).count());
    shard.controllers[0].core->HandleNodeMessage(node + 1, message, shard.now);
  }
}

// Returns a handler with which a node answers each probe with the current value of `delivery`.
auto MakeProbeReporter(const pb::RegionDelivery& delivery) {
  return [&delivery](const pb::NodeCommand& command, pb::NodeMessage& message) {
    if (!command.has_path_probe()) return;
    message.mutable_path_probe()->set_id(command.path_probe().id());
    (*message.mutable_path_probe()->add_regions() = delivery).set_region("region-0");
  };
}

// Returns the delivery limit of origin-0, 400 ms after its own probes have fallen to 2 Mb/s.
Rate FailProbesOfOrigin(Duration own_queueing_delay, Duration other_queueing_delay) {
  ControllerOptions options = MakeOptions();
  options.layout.is_measured = options.layout.links[0].is_distinct = true;
  options.admission.max_cache_fraction = 0;
  ScriptedShard shard(3, 1_Gbps, options);
  pb::RegionDelivery delivery;
  delivery.set_proven_bps((500_Mbps).count());
  delivery.set_carried_bps((500_Mbps).count());
  delivery.set_min_queueing_delay_us(other_queueing_delay.count());
  EnablePathProbes(shard, 2ms, MakeProbeReporter(delivery));
  shard.RunFor(2s);
  for (StreamId id = 1; id <= 10; ++id) EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(id)).problem);

  pb::RegionDelivery own_delivery = delivery;
  own_delivery.set_min_queueing_delay_us(own_queueing_delay.count());
  shard.GetNode("origin-0").amend_acknowledgement = [&](const pb::NodeCommand& command,
                                                        pb::NodeMessage& message) {
    MakeProbeReporter(own_delivery)(command, message);
    message.mutable_capacity()->mutable_egress()->set_measured_bps((2_Mbps).count());
  };
  shard.RunFor(400ms);
  Rate limit;
  for (const pb::LogRecord& record : shard.controllers[0].records) {
    limit = std::max(limit, Rate(record.node().egress_delivery_limit_bps()));
  }
  return limit;
}

TEST(PathProbeTest, FailedProbesLimitAnOriginOnlyIfItsMediaHasAQueueOfItsOwn) {
  EXPECT_EQ(FailProbesOfOrigin(150ms, 0ms), 2_Mbps);
  EXPECT_EQ(FailProbesOfOrigin(40ms, 0ms), Rate());
  EXPECT_EQ(FailProbesOfOrigin(150ms, 140ms), Rate());
}

TEST(PathProbeTest, APlayAwaitsNoProbeWhileFullRelaysKeepProbesFromProvingMore) {
  for (const bool are_relays_full : {false, true}) {
    ControllerOptions options = MakeOptions();
    options.layout.is_measured = options.layout.links[0].is_distinct = true;
    options.layout.links[0].rate.reset();
    ScriptedShard shard(3, 1_Gbps, options);
    pb::RegionDelivery delivery;
    delivery.set_proven_bps((10_kbps).count());
    delivery.set_carried_bps((are_relays_full ? 1500_Mbps : 500_Mbps).count());
    EnablePathProbes(shard, 2ms, MakeProbeReporter(delivery));
    shard.RunFor(2s);
    const Instant start_time = shard.now;
    EXPECT_EQ(shard.ExecuteCall(MakePlayCall(1)).problem.value().resource, "backbone-0");
    StreamCall play = MakePlayCall(2);
    play.max_wait = 30s;
    EXPECT_EQ(shard.ExecuteCall(play).state, pb::STREAM_QUEUED);
    EXPECT_EQ(shard.now - start_time < 50ms, are_relays_full);
  }
}

// Each path has 50 Mb/s, and a queue that drains adds half to what the windows of one probe carry.
TEST(PathProbeTest, ADrainingQueueDoesNotRaiseTheMeasuredRate) {
  ControllerOptions options = MakeOptions();
  options.layout.is_measured = options.layout.links[0].is_distinct = true;
  ScriptedShard shard(3, 1_Gbps, options);
  pb::RegionDelivery delivery;
  delivery.set_carried_bps((50_Mbps).count());
  delivery.set_proven_bps(delivery.carried_bps());
  int inflated_report_count = 0;
  const auto report_probe = [&](const pb::NodeCommand& command, pb::NodeMessage& message) {
    MakeProbeReporter(delivery)(command, message);
    if (!command.has_path_probe() || inflated_report_count == 0) return;
    --inflated_report_count;
    message.mutable_path_probe()->mutable_regions(0)->set_carried_bps((75_Mbps).count());
  };
  EnablePathProbes(shard, 2ms, report_probe);
  shard.RunFor(2s);
  inflated_report_count = 2;
  shard.RunFor(700ms);
  int64_t measured_bps = 0;
  for (const pb::LogRecord& record : shard.controllers[0].records) {
    if (record.has_shared_link()) measured_bps = record.shared_link().capacity().measured_bps();
  }
  EXPECT_NEAR(Rate(measured_bps) / 1_Mbps, 97, 1);
}

TEST(PathProbeTest, AProbeDuringWhichARelayFailsShowsNoDrop) {
  for (const bool relay_fails : {false, true}) {
    ControllerOptions options = MakeOptions();
    options.layout.is_measured = options.layout.links[0].is_distinct = true;
    ScriptedShard shard(3, 1_Gbps, options);
    ScriptedController& leader = shard.controllers[0];
    int short_report_count = 0;
    const auto report_probe = [&](const pb::NodeCommand& command, pb::NodeMessage& message) {
      if (!command.has_path_probe()) return;
      const bool is_short = short_report_count > 0;
      short_report_count -= is_short ? 1 : 0;
      if (is_short && relay_fails) leader.core->HandleDisconnect(3, shard.now);
      message.mutable_path_probe()->set_id(command.path_probe().id());
      pb::RegionDelivery& delivery = *message.mutable_path_probe()->add_regions();
      delivery.set_region("region-0");
      delivery.set_offered_bps((500_Mbps).count());
      delivery.set_carried_bps((is_short ? 1_Mbps : 500_Mbps).count());
      delivery.set_proven_bps(delivery.carried_bps());
      delivery.set_backlog_fraction(is_short ? 1 : 0);
    };
    EnablePathProbes(shard, 50ms, report_probe);
    shard.RunFor(2s);
    ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
    shard.RunFor(1s);
    leader.records.clear();
    short_report_count = 2;
    shard.RunFor(2s);
    const auto shows_drop = [](const pb::LogRecord& record) {
      return record.has_shared_link() &&
             Rate(record.shared_link().capacity().measured_bps()) < 10_Mbps;
    };
    EXPECT_EQ(std::ranges::any_of(leader.records, shows_drop), !relay_fails);
  }
}

TEST(PathProbeTest, AResumeCannotTakeTheUnprovenRateThatAStopHasJustReleased) {
  ControllerOptions options = MakeOptions();
  options.layout.is_measured = options.layout.links[0].is_distinct = true;
  options.admission.max_cache_fraction = 0;
  ScriptedShard shard(3, 1_Gbps, options);
  ScriptedController& leader = shard.controllers[0];
  Rate proven_rate = 500_Mbps;
  const auto report_probe = [&](const pb::NodeCommand& command, pb::NodeMessage& message) {
    if (!command.has_path_probe()) return;
    message.mutable_path_probe()->set_id(command.path_probe().id());
    pb::RegionDelivery& delivery = *message.mutable_path_probe()->add_regions();
    delivery.set_region("region-0");
    delivery.set_carried_bps((500_Mbps).count());
    delivery.set_proven_bps(proven_rate.count());
  };
  EnablePathProbes(shard, 2ms, report_probe);
  shard.RunFor(2s);
  constexpr StreamId kStreamCount = 6;
  for (StreamId id = 1; id <= kStreamCount; ++id) {
    ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(id)).problem);
  }
  ASSERT_FALSE(shard.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1}).problem);
  proven_rate = Rate();
  shard.RunFor(2s);

  for (StreamId id = 2; id <= kStreamCount; ++id) {
    shard.StartCall({.kind = StreamCallKind::kStop, .stream_id = id});
  }
  shard.RunFor(8ms);
  shard.StartCall({.kind = StreamCallKind::kResume, .stream_id = 1});
  shard.RunFor(200ms);
  EXPECT_EQ(leader.CountChanges(pb::CAUSE_STOP), kStreamCount - 1);
  EXPECT_EQ(leader.CountChanges(pb::CAUSE_RESUME), 0);
}

}  // namespace
}  // namespace wavelength
