// Shows known exceptions of docs/promises.md on shared links. Each test is expected to fail.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/capacity/model_backbone.h"

namespace wavelength {
namespace {

// Returns the lowest limit, in Gb/s, of a healthy link of 10 Gb/s whose pauses take a quarter from
// `probe_count` consecutive long probes. `masks` are the silent intervals of each origin.
double ComputeMinLimitAfterPauses(const std::vector<uint32_t>& masks, int probe_count) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 7500_Mbps;
  backbone.silent_interval_masks = masks;
  for (int step = 0; step < 100 && !backbone.estimator->IsInconclusive(); ++step) {
    backbone.RunFor(10ms);
  }
  backbone.RunFor(340ms * probe_count);
  backbone.capacity = 10_Gbps;
  backbone.silent_interval_masks.assign(4, 0);
  double min_limit = backbone.GetLimit(0);
  for (int step = 0; step < 200; ++step) {
    backbone.RunFor(10ms);
    min_limit = std::min(min_limit, backbone.GetLimit(0));
  }
  return min_limit;
}

TEST(PathExceptionTest, PausesInTwoLongProbesLowerNoLimit) {
  const std::vector<uint32_t> masks(4, 0b1110);
  EXPECT_EQ(ComputeMinLimitAfterPauses(masks, /*probe_count=*/1), 10);
  const double min_limit = ComputeMinLimitAfterPauses(masks, /*probe_count=*/2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_limit, 10), "min_limit");
}

TEST(PathExceptionTest, APauseOfThreeOfFourOriginsLowersNoLimit) {
  const double min_limit = ComputeMinLimitAfterPauses({0b11110, 0b11110, 0b11110, 0}, 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(min_limit, 10), "min_limit");
}

TEST(PathExceptionTest, OneLowProbeKeepsAnUnconfirmedLimit) {
  const Instant start_time{1h};
  SharedLinkEstimator link(3_Gbps, /*has_configured_rate=*/false, /*byte_scale=*/1);
  link.SetDemand(1_Gbps);
  link.HandleSaturation(1_Gbps, start_time);
  const auto get_limit_mbps = [&] { return link.estimate().limit.value() / 1_Mbps; };
  ASSERT_NEAR(get_limit_mbps(), 965, 1);
  link.HandleObservation(
      {.carried = 920_Mbps, .is_long = true, .start_time = start_time, .is_queued = true},
      start_time + 300ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(get_limit_mbps(), 965, 1), "get_limit_mbps");
}

// Returns the limit of the uplink of two origins of 100 Mb/s, which has no bottleneck. Each origin
// has a queue on its own egress, and its probe of that egress takes 18% of the rate.
std::optional<Rate> ProbeUplinkOfQueuedOrigins(bool reports_full_egress) {
  BackboneEstimator estimator(NetworkLayout{.origins = {{"a", 100_Mbps}, {"b", 100_Mbps}},
                                            .regions = {{"x", 0, 1_Gbps, 2}}});
  estimator.AddLink({{0, 1}, {0}}, std::nullopt).SetDemand(190_Mbps);
  const NodeLimits limits{{100_Mbps, 100_Mbps}, {1_Gbps}};
  Instant now{1h};
  for (int probe_index = 0; probe_index < 6; ++probe_index) {
    PathProbeReports reports;
    for (const pb::PathProbeOrder& order : estimator.PlanProbe(limits, now)) {
      pb::PathProbeReport report;
      report.set_is_long(order.is_long());
      report.set_is_egress_full(reports.empty() || reports_full_egress);
      pb::RegionDelivery& delivery = *report.add_regions();
      delivery.set_region("x");
      delivery.set_offered_bps(order.padding(0).offered_bps());
      delivery.set_carried_bps((82_Mbps).count());
      delivery.set_proven_bps(delivery.carried_bps());
      delivery.set_media_bps(delivery.carried_bps());
      delivery.set_backlog_fraction(1);
      delivery.set_min_queueing_delay_us(30'000);
      reports.emplace_back(std::move(report));
    }
    now += 300ms;
    estimator.HandleReports(reports, limits, now);
  }
  return estimator.GetLink(0).estimate().limit;
}

TEST(PathExceptionTest, AQueuedOriginThatReportsNoFullEgressGivesTheUplinkNoLimit) {
  EXPECT_FALSE(ProbeUplinkOfQueuedOrigins(/*reports_full_egress=*/true).has_value());
  const std::optional<Rate> limit = ProbeUplinkOfQueuedOrigins(/*reports_full_egress=*/false);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(limit.has_value()), "limit");
}

}  // namespace
}  // namespace wavelength
