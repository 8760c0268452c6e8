// Two shards share the only origin, whose link recovers from a deep drop.
#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace wavelength {
namespace {

constexpr std::string_view kScenario = R"(
    seed = 7
    duration_s = 70
    byte_scale = 0.25
    catalog = {title_count = 30, duration_s = [900, 1200]}
    admission = {max_cache_fraction = 0}
    [topology]
    origin_count = 1
    relay_count = 4
    region_count = 2
    shard_count = 2
    origin_link = "400 Mb/s"
    [load]
    initial_viewer_count = 30
    ramp_s = 4
    region_weights = [1, 4]
    bookmark_fraction = 0
    early_stop_fraction = 0
    pauses_per_hour = 0
    seeks_per_hour = 0)";

OperatorAction MakeCapAction(Duration time, Rate rate) {
  OperatorAction action{time};
  action.command.set_kind(pb::OperatorRecord::CAP_LINK);
  action.command.set_target("origin-0/egress");
  action.command.set_is_enabled(rate > Rate());
  action.command.set_rate_bps(rate.count());
  return action;
}

// The floors of the 30 viewers sum to about 4.2 Mb/s.
HistoryReport SimulateRecovery(Rate recovered_rate) {
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.operator_actions = {MakeCapAction(10s, 40_kbps), MakeCapAction(25s, recovered_rate),
                           MakeCapAction(plan.scenario.duration, Rate())};
  return RunSimulation(plan).value().report;
}

TEST(ShardRecoveryTest, EveryViewerResumesIfTheLinkCarriesAllFloors) {
  const HistoryReport report = SimulateRecovery(5_Mbps);
  EXPECT_GE(report.suspended_count, 30);
  EXPECT_EQ(report.lasting_suspension_count, 0);
}

TEST(ShardRecoveryTest, BothShardsWaitForUpgradesWithoutBlockingEachOther) {
  const HistoryReport report = SimulateRecovery(12_Mbps);
  EXPECT_EQ(report.lasting_suspension_count, 0);
  EXPECT_GT(report.upgrade_count, 0);
}

TEST(ShardRecoveryTest, ViewersResumeInTheirRenditionsAfterAFullRecovery) {
  const HistoryReport report = SimulateRecovery(100_Mbps);
  EXPECT_EQ(report.lasting_suspension_count, 0);
  EXPECT_EQ(report.upgrade_count, 0);
}

}  // namespace
}  // namespace wavelength
