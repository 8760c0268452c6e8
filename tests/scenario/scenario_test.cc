#include "scenario/scenario.h"

#include <gmock/gmock.h>

#include "base/unit_text.h"
#include "scenario/scenario_cluster.h"

namespace wavelength {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr std::string_view kScenarioText = R"(
duration_s = 120
byte_scale = 0.0625
requests = "requests.csv"
[catalog]
mean_rate = ["1.2 Mb/s", "2.4 Mb/s"]
traces = ["a.csv"]
[topology]
relay_count = 6
region_count = 3
shard_count = 2
relay_egress = "1.6 Gb/s"
relay_buffer = "4 GiB"
[[fault]]
at_s = 70
action = "restart"
target = "controller-leader:region-1"
disk = "old"
[[fault]]
at_s = 60.5
action = "set_capacity"
target = "origin-1/egress"
capacity = "6 Gb/s"
)";

TEST(ScenarioTest, ResolvesPathsSortsFaultsAndDefaultsTheWindow) {
  const Scenario scenario = ParseScenario(kScenarioText, "/base").value();
  EXPECT_EQ(scenario.requests_file, "/base/requests.csv");
  EXPECT_THAT(scenario.catalog.traces, ElementsAre("/base/a.csv"));
  EXPECT_EQ(scenario.catalog.mean_rate.high, 2400_kbps);
  EXPECT_EQ(scenario.measurement_window.low, 60s);
  EXPECT_EQ(scenario.measurement_window.high, 120s);
  ASSERT_EQ(scenario.faults.size(), 2);
  EXPECT_EQ(scenario.faults[0].capacity, 6_Gbps);
  EXPECT_EQ(scenario.faults[1].disk, RestartDisk::kOld);
}

TEST(ScenarioTest, DescribesAScaledClusterWithConsecutiveRelaysInEachRegion) {
  const ClusterConfig cluster = DescribeScenarioCluster(ParseScenario(kScenarioText, {}).value());
  std::vector<std::string> regions;
  regions.reserve(cluster.relays.size());
  for (const RelayConfig& relay : cluster.relays) regions.push_back(relay.region);
  EXPECT_THAT(regions,
              ElementsAre("region-0", "region-0", "region-1", "region-1", "region-2", "region-2"));
  EXPECT_EQ(cluster.relays[0].egress, 100_Mbps);
  EXPECT_EQ(cluster.relays[0].buffer_size, 256_MiB);
  EXPECT_THAT(ParseFaultTarget(cluster, "controller-leader:region-1").value().nodes,
              ElementsAre("controller-2", "controller-3"));
}

TEST(ScenarioTest, ErrorsNameTheKeyAndValue) {
  const std::vector<std::pair<std::string_view, std::string_view>> cases = {
      {"byte_scale = 0", "byte_scale = 0"},
      {"duration = 5", "unknown key duration"},
      {"measurement_window_s = [10, 99]", "measurement_window_s = [10, 99]: must be at most 60"},
      {"catalog.duration_s = [9, 3]", "catalog.duration_s = [9, 3]"},
      {"catalog.ladder = [0.5, 1]", "catalog.ladder = [0.5, 1]"},
      {"topology.relay_count = -3", "topology.relay_count = -3"},
      {"topology.region_count = 4", "topology.region_count = 4: must be at most relay_count"},
      {"topology.origin_link = 'fast'", "topology.origin_link = \"fast\""},
      {"requests = 'a.csv'\n[load]", "cannot be combined"},
      {"load.region_weights = [1, 2]", "load.region_weights has 2 values"},
      {"fault = [{at_s = 1, action = 'kill', target = 'relay-7'}]", "no node \"relay-7\""},
      {"fault = [{at_s = 99, action = 'kill', target = 'relay-0'}]", "fault[0].at_s = 99"},
      {"fault = [{at_s = 1, action = 'kill', target = 'relay-0/egress'}]", "needs a node"},
      {"fault = [{at_s = 1, action = 'kill', target = 'all', disk = 'old'}]",
       "only to action restart"},
      {"fault = [{at_s = 1, action = 'set_capacity', target = 'relay-0/egress'}]",
       "capacity is required"},
      {"fault = [{at_s = 1, action = 'isolate', target = 'relay-0', peers = ['x']}]",
       "no node \"x\""},
  };
  for (const auto& [text, expected] : cases) {
    EXPECT_THAT(ParseScenario(text, {}).error().message, HasSubstr(expected));
  }
}

}  // namespace
}  // namespace wavelength
