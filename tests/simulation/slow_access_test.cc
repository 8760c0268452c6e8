#include <gmock/gmock.h>

#include "simulation/simulation.h"

namespace wavelength {
namespace {

HistoryReport RunLinkDrop(double hls_fraction) {
  constexpr std::string_view kScenario = R"(
      duration_s = 110
      measurement_window_s = [108, 110]
      byte_scale = 0.25
      catalog = {title_count = 10, duration_s = [300, 400], mean_rate = "6 Mb/s"}
      admission = {max_cache_fraction = 0}
      fault = [
        {at_s = 20, action = "set_capacity", target = "viewers/access", capacity = "3 Mb/s"},
        {at_s = 48, action = "set_capacity", target = "viewers/access", capacity = "50 Mb/s"}]
      [load]
      initial_viewer_count = 10
      ramp_s = 2
      client_buffers = ["16 MiB"]
      bookmark_fraction = 0
      early_stop_fraction = 0
      pauses_per_hour = 0
      seeks_per_hour = 0)";
  SimulationPlan plan{ParseScenario(kScenario, {}).value()};
  plan.scenario.load->hls_fraction = hls_fraction;
  return RunSimulation(plan).value().report;
}

TEST(SlowAccessTest, DowngradesReplaceMostStallsAndUpgradesFollowTheRecovery) {
  for (const double hls_fraction : {0.0, 1.0}) {
    SCOPED_TRACE(hls_fraction);
    const HistoryReport report = RunLinkDrop(hls_fraction);
    // Without the downgrades, the set-top viewers stall 10 times.
    const int64_t stall_count = report.violations.GetCount(ViolationKind::kStall);
    EXPECT_LE(stall_count, 2);
    EXPECT_EQ(report.violations.GetTotalCount(), stall_count);
    EXPECT_GE(report.downgrade_count, 10);
    EXPECT_EQ(report.min_top_rendition_count, 10);
  }
}

}  // namespace
}  // namespace wavelength
