#include <gtest/gtest.h>

#include "capacity/paths/shared_link_estimator.h"

namespace wavelength {
namespace {

// A declared link whose first long probe after a drop carried 625 Mb/s.
class LimitCorrectionTest : public testing::Test {
 protected:
  LimitCorrectionTest() {
    link_.SetDemand(900_Mbps);
    link_.HandleSaturation(625_Mbps, now_);
  }

  void RunProbe(LinkObservation observation) {
    observation.start_time = std::exchange(now_, now_ + 300ms);
    link_.HandleObservation(observation, now_);
  }

  void RunQueuedProbe(Rate carried) {
    RunProbe({.carried = carried, .is_long = true, .is_queued = true});
  }

  double GetLimitMbps() const { return link_.estimate().limit.value() / 1_Mbps; }

  SharedLinkEstimator link_{956_Mbps, /*has_configured_rate=*/true, /*byte_scale=*/1};
  Instant now_{1h};
};

TEST_F(LimitCorrectionTest, AQueuedLinkThatCarriesLessThanItsUsableRateGetsALowerLimit) {
  ASSERT_NEAR(GetLimitMbps(), 603, 1);
  RunQueuedProbe(582_Mbps);
  EXPECT_NEAR(GetLimitMbps(), 562, 1);
}

TEST_F(LimitCorrectionTest, TwoQueuedProbesBelowTheLimitRestoreItsMargin) {
  RunQueuedProbe(605_Mbps);
  RunProbe({.carried = 700_Mbps, .is_queued = true});
  ASSERT_NEAR(GetLimitMbps(), 603, 1);
  RunQueuedProbe(591_Mbps);
  EXPECT_NEAR(GetLimitMbps(), 577, 1);
}

TEST_F(LimitCorrectionTest, ProbesThatScatterAroundTheEstimateChangeNothing) {
  for (const Rate rate : {600_Mbps, 650_Mbps, 520_Mbps, 640_Mbps, 610_Mbps}) RunQueuedProbe(rate);
  EXPECT_NEAR(GetLimitMbps(), 603, 1);
}

TEST_F(LimitCorrectionTest, AFurtherDropGetsNoIntermediateLimit) {
  for (const Rate rate : {605_Mbps, 400_Mbps, 400_Mbps}) RunQueuedProbe(rate);
  EXPECT_NEAR(GetLimitMbps(), 603, 1);
}

TEST_F(LimitCorrectionTest, OnlyLongProbesWithTheLinksOwnQueueAreEvidence) {
  const LinkObservation observations[] = {
      {.carried = 580_Mbps, .is_queued = true},
      {.carried = 580_Mbps, .is_long = true},
      {.carried = 580_Mbps, .is_long = true, .is_within_full_link = true, .is_queued = true},
      {.carried = 580_Mbps, .is_long = true, .is_queued = true, .has_pause = true}};
  for (const LinkObservation& observation : observations) {
    RunProbe(observation);
    RunProbe(observation);
    EXPECT_NEAR(GetLimitMbps(), 603, 1);
  }
}

TEST_F(LimitCorrectionTest, ForgettingRecentDecreasesKeepsAnOlderLimit) {
  link_.HandleSaturation(400_Mbps, now_ + 10s);
  link_.HandleSaturation(300_Mbps, now_ + 10500ms);
  link_.ForgetLimitSince(now_ + 9500ms, now_ + 11s);
  EXPECT_NEAR(GetLimitMbps(), 603, 1);
  link_.ForgetLimitSince(now_, now_ + 11s);
  EXPECT_NEAR(GetLimitMbps(), 956, 1);
}

}  // namespace
}  // namespace wavelength
