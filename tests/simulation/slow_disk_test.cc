#include <gmock/gmock.h>

#include "simulation/simulation.h"

namespace wavelength {
namespace {

// The viewers need about 450 Mb/s.
SimulationPlan MakePlan(std::string_view disk_key, std::string_view faults) {
  return {ParseScenario(fmt::format(R"(
      duration_s = 30
      byte_scale = 0.25
      catalog = {{title_count = 12, duration_s = [300, 400], mean_rate = ["5 Mb/s", "8 Mb/s"]}}
      topology = {{origin_count = 3 {}}}
      network = {{backbone_rtt_ms = 10, access_rtt_ms = 20, access_loss = 0.001}}
      admission = {{max_cache_fraction = 0}}
      load = {{initial_viewer_count = 70, ramp_s = 14, early_stop_fraction = 0}}
      fault = [{}])",
                                    disk_key, faults),
                        {})
              .value()};
}

TEST(SlowDiskTest, DisksBelowTheDemandCauseRefusalsAndNoStall) {
  const SimulationResult result = RunSimulation(MakePlan(", origin_disk = '105 Mb/s'", "")).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.admitted_count, 20);
  EXPECT_GT(result.report.refusal_counts.at("no_capacity"), 20);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
}

TEST(SlowDiskTest, DisksThatSlowBy40PercentCauseDowngradesAndLimitNoLink) {
  constexpr std::string_view kFaults =
      "{at_s = 15, action = 'set_capacity', target = 'origin-0/disk', capacity = '120 Mb/s'},"
      "{at_s = 15, action = 'set_capacity', target = 'origin-1/disk', capacity = '120 Mb/s'},"
      "{at_s = 15, action = 'set_capacity', target = 'origin-2/disk', capacity = '120 Mb/s'}";
  const SimulationResult result =
      RunSimulation(MakePlan(", origin_disk = '200 Mb/s'", kFaults)).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.report.max_overcommit, 0s);
  EXPECT_GT(result.report.downgrade_count, 0);
  EXPECT_EQ(result.report.suspended_count, 0);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
}

TEST(SlowDiskTest, ADiskWithoutAKnownRateCanDrop) {
  constexpr std::string_view kFault =
      "{at_s = 15, action = 'set_capacity', target = 'origin-0/disk', capacity = '110 Mb/s'}";
  const SimulationResult result = RunSimulation(MakePlan("", kFault)).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.report.max_overcommit, 0s);
  EXPECT_THAT(result.limited_shared_links, testing::IsEmpty());
}

}  // namespace
}  // namespace wavelength
