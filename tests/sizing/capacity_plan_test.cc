#include "sizing/capacity_plan.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "catalog/generated_catalog.h"
#include "scenario/scenario_catalog.h"
#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

Scenario MakeScenario() {
  return {.duration = 600s,
          .measurement_window = {300s, 600s},
          .load = LoadModel{.plays_per_second = 2},
          .catalog = {.title_count = 8, .duration = {300s, 600s}},
          .topology = {.origin_link = 10_Gbps, .relay_ingress = 10_Gbps, .relay_egress = 200_Mbps}};
}

CapacityReport RunPlan(const Scenario& scenario, const ClusterConfig& cluster) {
  static const TitleList titles = GenerateTitles(MakeCatalogSpec(MakeScenario()).value()).value();
  return PlanCapacity(scenario, cluster, titles).value();
}

CapacityReport RunPlan(const Scenario& scenario) {
  return RunPlan(scenario, DescribeScenarioCluster(scenario));
}

TEST(CapacityPlanTest, FillsASharedLinkOfAnOperatorsCluster) {
  Scenario scenario = MakeScenario();
  ClusterConfig cluster = DescribeScenarioCluster(scenario);
  cluster.regions = {{"north"}};
  for (RelayConfig& relay : cluster.relays) relay.region = "north";
  cluster.relays[0].egress = 1_Gbps;
  cluster.admission.max_cache_fraction = 0;
  cluster.declared_links = {{.name = "backbone", .rate = 200_Mbps}};
  const CapacityReport report = RunPlan(scenario, cluster);
  EXPECT_EQ(report.first_bottleneck->resource, "backbone");
  EXPECT_EQ(report.resource_classes.back().name, "backbone");
  EXPECT_THAT(*report.resource_classes.back().played_fraction,
              testing::AllOf(testing::Gt(0.8), testing::Lt(1)));
}

TEST(CapacityPlanTest, ComparesRegionWeightsOnlyWithTheCluster) {
  const std::filesystem::path path = testing::TempDir() + fmt::format("weights-{}.toml", getpid());
  std::ofstream(path) << "load.region_weights = [1, 2]";
  Scenario network = MakeScenario();
  EXPECT_THAT(LoadScenarioForCluster(path, DescribeScenarioCluster(network)).error().message,
              testing::HasSubstr("load.region_weights has 2 values"));
  network.topology.region_count = 2;
  EXPECT_EQ(
      LoadScenarioForCluster(path, DescribeScenarioCluster(network)).value().topology.region_count,
      2);
  std::filesystem::remove(path);
}

TEST(CapacityPlanTest, AdmitsEveryPlayOnAnAmpleNetwork) {
  Scenario scenario = MakeScenario();
  scenario.topology.relay_egress = 10_Gbps;
  const CapacityReport report = RunPlan(scenario);
  EXPECT_NEAR(report.decisions.request_count, 1200, 150);
  EXPECT_EQ(report.decisions.admitted_count, report.decisions.request_count);
  EXPECT_LT(report.decisions.redirected_count, report.decisions.request_count / 50);
  EXPECT_THAT(FormatCapacityText(report), testing::HasSubstr("First bottleneck: none"));
  EXPECT_TRUE(FormatCapacityJson(report).at("first_bottleneck").is_null());
}

TEST(CapacityPlanTest, NamesTheFirstBottleneck) {
  Scenario scenario = MakeScenario();
  EXPECT_THAT(RunPlan(scenario).first_bottleneck->resource,
              testing::MatchesRegex("relay-./egress"));
  scenario.topology.origin_link = 50_Mbps;
  EXPECT_THAT(RunPlan(scenario).first_bottleneck->resource,
              testing::MatchesRegex("origin-./egress"));
}

TEST(CapacityPlanTest, ProfileFillsWhatTheBackupsLeaveAndBeatsPeak) {
  Scenario scenario = MakeScenario();
  const CapacityReport profile = RunPlan(scenario);
  scenario.admission.policy = AdmissionPolicy::kPeak;
  EXPECT_GT(profile.min_playing_count, RunPlan(scenario).min_playing_count);

  // One of the three relays' capacity is spare.
  EXPECT_THAT(*profile.resource_classes.back().played_fraction,
              testing::AllOf(testing::Gt(0.55), testing::Lt(2.0 / 3)));
  EXPECT_GT(profile.decisions.redirected_count, 0);
  EXPECT_LT(profile.queue_timeout_count, profile.decisions.queued_count / 20);
}

}  // namespace
}  // namespace wavelength
