#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>

#include "capacity/paths/backbone_estimator.h"

namespace wavelength {
namespace {

// One origin whose media to two regions leaves no room for padding. The link to the first region
// has dropped from 191 to 115 Mb/s.
class BusyOriginTest : public testing::Test {
 protected:
  BusyOriginTest() {
    estimator_.AddLink({{0}, {0}}, 191_Mbps).SetDemand(150_Mbps);
    estimator_.AddLink({{0}, {1}}, std::nullopt).SetDemand(150_Mbps);
  }

  // Returns the orders. `delays` are the least queueing delays of the two paths.
  pb::PathProbeOrder RunProbe(std::array<Duration, 2> delays, bool is_egress_full = false) {
    const pb::PathProbeOrder order = estimator_.PlanProbe(limits_, now_).front();
    pb::PathProbeReport report;
    report.set_is_long(order.is_long());
    report.set_is_egress_full(is_egress_full);
    for (int region = 0; region < 2; ++region) {
      pb::RegionDelivery& delivery = *report.add_regions();
      delivery.set_region(order.padding(region).region());
      delivery.set_offered_bps(order.padding(region).offered_bps());
      delivery.set_carried_bps(media_rates_[region].count());
      delivery.set_proven_bps(delivery.carried_bps());
      delivery.set_media_bps(delivery.carried_bps());
      delivery.set_backlog_fraction(delays[region] > 0ms ? max_backlog_fractions_[region] : 0);
      delivery.set_min_queueing_delay_us(delays[region].count());
    }
    now_ += order.is_long() ? 300ms : 100ms;
    estimator_.HandleReports({report}, limits_, now_);
    return order;
  }

  double GetLimitMbps(size_t index) {
    return estimator_.GetLink(index).estimate().limit.value_or(Rate()) / 1_Mbps;
  }

  BackboneEstimator estimator_{NetworkLayout{
      .origins = {{"a", 287_Mbps}}, .regions = {{"x", 0, 765_Mbps, 2}, {"y", 0, 765_Mbps, 2}}}};
  NodeLimits limits_{{287_Mbps}, {765_Mbps, 765_Mbps}};
  std::array<Rate, 2> media_rates_{115_Mbps, 170_Mbps};
  std::array<float, 2> max_backlog_fractions_{1, 1};
  Instant now_{1h};
};

TEST_F(BusyOriginTest, AQueueOfItsOwnMeasuresALinkThatGetsNoPadding) {
  RunProbe({0ms, 0ms});
  RunProbe({60ms, 0ms});
  ASSERT_TRUE(RunProbe({60ms, 0ms}).is_long());
  EXPECT_NEAR(GetLimitMbps(0), 111, 1);
  EXPECT_EQ(GetLimitMbps(1), 0);
}

TEST_F(BusyOriginTest, AQueueThatBothPathsShareMeasuresNeither) {
  for (int count = 0; count < 10; ++count) RunProbe({60ms, 60ms});
  EXPECT_EQ(estimator_.link_count(), 2);
  EXPECT_NEAR(GetLimitMbps(0), 191, 1);
  EXPECT_EQ(GetLimitMbps(1), 0);
}

TEST_F(BusyOriginTest, AShortfallBehindTheOriginsQueueIsNotBlamedOnADownlink) {
  media_rates_ = {115_Mbps, 40_Mbps};
  max_backlog_fractions_[1] = 0.3;
  for (int count = 0; count < 10; ++count) RunProbe({30ms, 30ms});
  EXPECT_NEAR(GetLimitMbps(0), 191, 1);
}

TEST_F(BusyOriginTest, TheSuspectWithTheLongestQueueGetsTheOriginsRoom) {
  media_rates_[1] = 125_Mbps;
  RunProbe({0ms, 0ms});
  RunProbe({60ms, 15ms});
  const pb::PathProbeOrder order = RunProbe({60ms, 15ms});
  EXPECT_GT(order.padding(0).rate_bps(), 0);
  EXPECT_EQ(order.padding(1).rate_bps(), 0);
}

// A known exception of docs/promises.md.
TEST_F(BusyOriginTest, ExpectedFailureTheQueueOfAFullOriginHidesADrop) {
  for (int count = 0; count < 5; ++count) RunProbe({45ms, 40ms}, /*is_egress_full=*/true);
  const double limit_mbps = GetLimitMbps(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(limit_mbps, 115), "limit_mbps");
}

}  // namespace
}  // namespace wavelength
