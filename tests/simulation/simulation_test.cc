#include "simulation/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "simulation/random_plan.h"

namespace wavelength {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(SimulationTest, AFaultFreeRunKeepsEveryPromise) {
  const SimulationResult result = RunSimulation(DrawSimulationPlan(1, FaultProfile::kNone)).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.admitted_count, 5);
}

TEST(SimulationTest, OneSeedGivesOneHistory) {
  const auto compute_hash = [](uint64_t seed) {
    return RunSimulation(DrawSimulationPlan(seed, FaultProfile::kOverlapping)).value().history_hash;
  };
  const uint64_t hash = compute_hash(1);
  EXPECT_NE(compute_hash(2), hash);
  EXPECT_EQ(compute_hash(1), hash);
}

TEST(SimulationTest, HlsPlayersKeepEveryPromiseThroughADropAndTwoRelayCrashes) {
  constexpr std::string_view kScenario = R"(
      duration_s = 75
      catalog = {title_count = 8, duration_s = [300, 400], mean_rate = ["1.2 Mb/s", "2.4 Mb/s"]}
      topology = {relay_egress = "50 Mb/s"}
      network = {backbone_rtt_ms = 10, access_rtt_ms = 20}
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 50, hls_fraction = 1, seeks_per_hour = 60, pauses_per_hour = 60}
      fault = [{at_s = 20, action = "set_capacity", target = "relay-1/egress", capacity = "30 Mb/s"},
               {at_s = 28, action = "set_capacity", target = "relay-1/egress", capacity = "50 Mb/s"},
               {at_s = 43, action = "kill", target = "relay-0"},
               {at_s = 46, action = "restart", target = "relay-0"},
               {at_s = 65, action = "kill", target = "relay-2"}])";
  const SimulationResult result = RunSimulation({ParseScenario(kScenario, {}).value()}).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.report.failover_count, 15);
  EXPECT_EQ(result.report.failover_stall_count, 0);
}

TEST(SimulationTest, RestartedOriginsProveNoSharedLinkWithTheirEarlierBytes) {
  constexpr std::string_view kScenario = R"(
      duration_s = 25
      catalog = {title_count = 6, duration_s = [300, 400], mean_rate = ["1.2 Mb/s", "2.4 Mb/s"]}
      link = [{name = "backbone", rate = "80 Mb/s", declared = true}]
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 20, plays_per_second = 2}
      fault = [{at_s = 10, action = "kill", target = "origins"},
               {at_s = 10, action = "set_capacity", target = "backbone", capacity = "20 Mb/s"},
               {at_s = 13, action = "restart", target = "origins"}])";
  const SimulationResult result = RunSimulation({ParseScenario(kScenario, {}).value()}).value();
  EXPECT_EQ(result.report.violations.GetCount(ViolationKind::kOverbooking), 0);
  EXPECT_GT(result.admitted_count, 15);
}

TEST(SimulationTest, PausedViewersKeepTheirStreamsWhileTheyReachNoController) {
  SimulationPlan plan = DrawSimulationPlan(1, FaultProfile::kNone);
  LoadModel& load = plan.scenario.load.value();
  load.slow_fraction = 0;
  load.mass_events = {{.time = 8s, .action = MassAction::kPause, .pause_duration = 14s}};
  plan.scenario.faults = {
      {.time = 7s, .action = FaultAction::kIsolate, .target = "controllers", .peers = {"viewers"}},
      {20s, FaultAction::kHeal, "controllers"}};
  EXPECT_THAT(RunSimulation(plan).value().violations, Not(Contains(HasSubstr("lost_admission"))));
}

TEST(SimulationTest, ViewersKeepTheirStreamsWhileTheirHostsLackCpuTime) {
  SimulationPlan plan = DrawSimulationPlan(1, FaultProfile::kNone);
  LoadModel& load = plan.scenario.load.value();
  load.slow_fraction = 0;
  load.mass_events = {{.time = 7s, .action = MassAction::kPause, .pause_duration = 3s}};
  plan.starvations = {{.group = "viewers", .period = {8s, 20s}, .stop_time = 12s}};
  plan.has_overlapping_faults = true;
  plan.checks_targets = false;
  EXPECT_THAT(RunSimulation(plan).value().violations, testing::IsEmpty());
}

// Each seed is a test, so that the shards divide them.
using StarvationTest = testing::TestWithParam<int>;
TEST_P(StarvationTest, NoStreamIsLostWhileRolesLackCpuTime) {
  const SimulationPlan plan = DrawSimulationPlan(GetParam(), FaultProfile::kStarvation);
  EXPECT_THAT(RunSimulation(plan).value().violations, testing::IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, StarvationTest, testing::Range(1, 11));

using GroupFailureTest = testing::TestWithParam<int>;
TEST_P(GroupFailureTest, NobodyStalls) {
  const SimulationPlan plan = DrawSimulationPlan(GetParam(), FaultProfile::kCorrelated);
  EXPECT_THAT(RunSimulation(plan).value().violations, testing::IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, GroupFailureTest, testing::Range(1, 13));

using OverlappingGroupFailureTest = testing::TestWithParam<int>;
TEST_P(OverlappingGroupFailureTest, NobodyStallsBesideSurvivingCapacity) {
  const SimulationPlan plan = DrawSimulationPlan(GetParam(), FaultProfile::kOverlappingGroups);
  EXPECT_THAT(RunSimulation(plan).value().violations, testing::IsEmpty());
}
INSTANTIATE_TEST_SUITE_P(Seeds, OverlappingGroupFailureTest, testing::Range(2, 13, 2));

TEST(SimulationTest, AFullSharedLinkDoesNotHideAnOriginWithoutCpuTime) {
  constexpr std::string_view kScenario = R"(
      seed = 4
      duration_s = 24
      byte_scale = 0.25
      catalog = {title_count = 24, duration_s = [900, 1500], mean_rate = ["1.2 Mb/s", "2.4 Mb/s"]}
      topology = {origin_link = "300 Mb/s", relay_ingress = "600 Mb/s", relay_egress = "600 Mb/s"}
      link = [{name = "backbone-0", rate = "700 Mb/s"}]
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 420, ramp_s = 6}
      fault = [{at_s = 15, action = "set_capacity", target = "origin-0/egress", capacity = "110 Mb/s"}])";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.model.are_origin_drops_cpu_limits = true;
  const HistoryReport report = RunSimulation(plan).value().report;
  EXPECT_GT(report.max_overcommit, 0s);
  EXPECT_LT(report.max_overcommit, 3s);
}

TEST(SimulationTest, AnUndeclaredLinkBehindATokenBucketKeepsItsLimit) {
  constexpr std::string_view kScenario = R"(
      duration_s = 40
      byte_scale = 0.25
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "2 Mb/s"}
      link = [{name = "backbone", rate = "300 Mb/s", declared = false}]
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 120, ramp_s = 4}
      fault = [{at_s = 8, action = "set_capacity", target = "backbone", capacity = "180 Mb/s"}])";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.model.shaper_bucket_size = 100ms;
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.report.max_overcommit, 0s);
  EXPECT_LE(result.report.max_schedule_change_count, 2);
}

TEST(SimulationTest, FindsTheDropOfEachKindOfLink) {
  constexpr std::string_view kScenario = R"(
      duration_s = 12
      byte_scale = 0.25
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "2 Mb/s"}
      topology = {origin_count = 2, relay_count = 4, region_count = 2, site_count = 2}
      link = [{name = "backbone-0", rate = "2 Gb/s", declared = false}]
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 120, ramp_s = 4})";
  for (const auto& [link, capacity] : {std::pair{"origin-0/egress", 80_Mbps},
                                       {"relay-0/ingress", 45_Mbps},
                                       {"relay-0/egress", 45_Mbps},
                                       {"backbone-0", 190_Mbps}}) {
    SimulationPlan plan{ParseScenario(kScenario, {}).value()};
    plan.scenario.faults = {
        {.time = 8s, .action = FaultAction::kSetCapacity, .target = link, .capacity = capacity}};
    const HistoryReport report = RunSimulation(plan).value().report;
    EXPECT_GT(report.max_drop_detection, 0s) << link;
    EXPECT_LT(report.max_drop_detection, 1s) << link;
    EXPECT_LT(report.max_overcommit, 2s) << link;
  }
}

// The shared links are faster than their nodes, so any limit on one of them is false.
TEST(SimulationTest, AFaultOfNodesLimitsNoSharedLink) {
  constexpr std::string_view kScenario = R"(
      duration_s = 11
      byte_scale = 0.25
      network = {backbone_rtt_ms = 10, access_rtt_ms = 20}
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "2 Mb/s"}
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 100, ramp_s = 3}
      [topology]
      origin_count = 2
      relay_count = 4
      region_count = 2
      site_count = 2
      origin_link = "300 Mb/s"
      relay_ingress = "150 Mb/s")";
  const auto make_drops = [](std::initializer_list<const char*> links, Rate capacity) {
    std::vector<Fault> faults;
    for (const char* link : links) {
      faults.push_back(
          {.time = 7s, .action = FaultAction::kSetCapacity, .target = link, .capacity = capacity});
    }
    return faults;
  };
  for (const std::vector<Fault>& faults :
       {make_drops({"relay-0/ingress", "relay-1/ingress", "relay-2/ingress", "relay-3/ingress"},
                   60_Mbps),
        make_drops({"origin-0/egress", "origin-1/egress"}, 120_Mbps),
        std::vector<Fault>{{7s, FaultAction::kPowerLoss, "relay-0"}},
        std::vector<Fault>{{7s, FaultAction::kPause, "relay-0"},
                           {8s, FaultAction::kResume, "relay-0"}}}) {
    SimulationPlan plan{ParseScenario(kScenario, {}).value()};
    plan.scenario.faults = faults;
    EXPECT_THAT(RunSimulation(plan).value().limited_shared_links, testing::IsEmpty())
        << faults.front().target;
  }
}

TEST(SimulationTest, TheLimitOfASharedLinkRisesAfterItsRecovery) {
  constexpr std::string_view kScenario = R"(
      duration_s = 17
      byte_scale = 0.25
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "2 Mb/s"}
      topology = {origin_count = 2, relay_count = 2}
      link = [{name = "backbone-0", rate = "200 Mb/s", declared = true}]
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 60, ramp_s = 3}
      fault = [{at_s = 7, action = "set_capacity", target = "backbone-0", capacity = "90 Mb/s"},
               {at_s = 9, action = "set_capacity", target = "backbone-0", capacity = "200 Mb/s"}])";
  const HistoryReport report = RunSimulation({ParseScenario(kScenario, {}).value()}).value().report;
  const auto get_limit = [&](Duration time) {
    const std::vector<LinkRateSample>& samples = report.link_rates.at("backbone-0");
    return std::prev(std::ranges::upper_bound(samples, time, {}, &LinkRateSample::time))
        ->reported_limit;
  };
  EXPECT_NEAR(get_limit(8s) / get_limit(6s), 0.45, 0.03);
  EXPECT_EQ(get_limit(12s), get_limit(8s)) << "the hold-down";
  EXPECT_EQ(get_limit(16s), get_limit(6s));
}

TEST(SimulationTest, FiveShardsQueueNoPlayOnLinksWithRoomWhileHostsLoseCpuTime) {
  constexpr std::string_view kScenario = R"(
      duration_s = 6
      byte_scale = 0.0625
      network = {backbone_rtt_ms = 10, access_rtt_ms = 20}
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "1.3 Mb/s"}
      admission = {max_cache_fraction = 0}
      load = {plays_per_second = 150}
      [topology]
      origin_count = 4
      relay_count = 10
      region_count = 5
      site_count = 2
      shard_count = 5
      origin_link = "10 Gb/s"
      relay_ingress = "2 Gb/s"
      relay_egress = "2.5 Gb/s")";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.steal.max_fraction = 0.5;
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.admitted_count, 750);
  EXPECT_EQ(result.report.queued_count, 0);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
}

TEST(SimulationTest, HostsThatLoseMostOfTheirCpuTimeForSecondsShedFewStreams) {
  constexpr std::string_view kScenario = R"(
      duration_s = 60
      byte_scale = 0.0625
      network = {backbone_rtt_ms = 10, access_rtt_ms = 20}
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "1.3 Mb/s"}
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 150, ramp_s = 5}
      [topology]
      origin_count = 4
      relay_count = 6
      site_count = 2
      origin_link = "200 Mb/s"
      relay_ingress = "120 Mb/s"
      relay_egress = "120 Mb/s")";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.steal = {
      .max_fraction = 0.15, .burst_fraction = 0.7, .nodes_per_machine = 2, .stops_links = true};
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GE(result.admitted_count, 150);
  // The first half second of a burst can cause a limit. Without the steal time, 39 to 141 change.
  std::map<std::string, int64_t> change_counts = result.report.change_counts;
  EXPECT_LT(change_counts["capacity_drop"], 20);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
}

class FillingOriginsTest : public testing::TestWithParam<uint64_t> {};

TEST_P(FillingOriginsTest, FiveShardsQueueNoPlayOnOriginsThatFillWithinSeconds) {
  constexpr std::string_view kScenario = R"(
      duration_s = 6
      byte_scale = 0.0625
      network = {backbone_rtt_ms = 10, access_rtt_ms = 20}
      catalog = {title_count = 12, duration_s = [300, 600], mean_rate = "1.3 Mb/s"}
      topology = {origin_count = 4, relay_count = 10, region_count = 5, site_count = 2, shard_count = 5}
      admission = {max_cache_fraction = 0}
      load = {plays_per_second = 150})";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.steal.max_fraction = 0.5;
  plan.scenario.seed = GetParam();
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.admitted_count, 750);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
  EXPECT_EQ(result.report.queued_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, FillingOriginsTest, testing::Range<uint64_t>(1, 21));

TEST(SimulationTest, ASilentRelayExcusesOnlyTheHlsStallsThatItExplains) {
  constexpr std::string_view kScenario = R"(
      duration_s = 50
      byte_scale = 0.25
      catalog = {title_count = 4, duration_s = [300, 400], mean_rate = "1.2 Mb/s"}
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 9, ramp_s = 2, hls_fraction = 1}
      fault = [{at_s = 4, action = "pause", target = "relay-0"},
               {at_s = 12, action = "resume", target = "relay-0"}])";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  EXPECT_THAT(RunSimulation(plan).value().violations, testing::IsEmpty());
  plan.scenario.faults.push_back({20s, FaultAction::kKill, "relays"});
  EXPECT_THAT(RunSimulation(plan).value().violations, Contains(HasSubstr("stall")));
}

TEST(SimulationTest, HlsPlayersDoNotStallWhenBothRelaysOfTheirPlaylistCrash) {
  constexpr std::string_view kScenario = R"(
      duration_s = 24
      byte_scale = 0.25
      catalog = {title_count = 4, duration_s = [300, 400], mean_rate = "1.2 Mb/s"}
      topology = {relay_count = 5}
      admission = {max_cache_fraction = 0}
      load = {initial_viewer_count = 20, ramp_s = 2, hls_fraction = 1}
      fault = [{at_s = 4, action = "kill", target = "relay-0"},
               {at_s = 4, action = "kill", target = "relay-1"}])";
  const HistoryReport report = RunSimulation({ParseScenario(kScenario, {}).value()}).value().report;
  EXPECT_EQ(report.violations.GetCount(ViolationKind::kStall), 0);
}

TEST(SimulationTest, ReportsStallsWhenEveryRelayDies) {
  SimulationPlan plan = DrawSimulationPlan(1, FaultProfile::kNone);
  plan.scenario.faults = {{8s, FaultAction::kKill, "relays"}};
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, Contains(HasSubstr("stall")));
  EXPECT_THAT(result.violations, Not(Contains(HasSubstr("no recovery"))));
}

}  // namespace
}  // namespace wavelength
