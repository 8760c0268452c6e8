#include "capacity/paths/shared_link_estimator.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// An undeclared link between nodes of 100 Mb/s, with more demand than that.
class SharedLinkEstimatorTest : public ::testing::Test {
 protected:
  SharedLinkEstimatorTest() { link_.SetDemand(200_Mbps); }

  // Returns the measured rate after a probe of 100 ms.
  Rate RunProbe(LinkObservation observation) {
    observation.start_time = std::exchange(now_, now_ + 100ms);
    link_.HandleObservation(observation, now_);
    return link_.estimate().measured;
  }

  SharedLinkEstimator link_{100_Mbps, /*has_configured_rate=*/false, /*byte_scale=*/1};
  Instant now_{1h};
};

TEST_F(SharedLinkEstimatorTest, MeasuresOnlyTheProvenRate) {
  for (const bool is_long : {false, true, false}) {
    EXPECT_EQ(RunProbe({.carried = 80_Mbps, .proven = 40_Mbps, .is_long = is_long}), 40_Mbps);
  }
  EXPECT_EQ(link_.estimate().carried, 80_Mbps);
}

TEST_F(SharedLinkEstimatorTest, ARisingDemandIsProvenBeforeItReachesTheMeasuredRate) {
  const LinkObservation observation{.carried = 60_Mbps, .proven = 60_Mbps};
  link_.SetDemand(30_Mbps);
  RunProbe(observation);
  link_.SetDemand(50_Mbps);
  EXPECT_TRUE(link_.DelaysRequests(now_));
  EXPECT_GT(link_.ComputeRequiredOffer(now_), 80_Mbps);
  for (int count = 0; count < 10; ++count) RunProbe(observation);
  EXPECT_FALSE(link_.DelaysRequests(now_));
  EXPECT_LT(link_.ComputeRequiredOffer(now_), 60_Mbps);
}

TEST_F(SharedLinkEstimatorTest, ALinkBelowItsBestProofIsNotFullyProbed) {
  for (int count = 0; count < 2; ++count) {
    RunProbe({.carried = 90_Mbps, .proven = 80_Mbps, .is_within_full_link = true});
  }
  EXPECT_TRUE(link_.estimate().is_fully_probed);
  RunProbe({.carried = 60_Mbps, .has_standing_queue = true});
  EXPECT_FALSE(link_.estimate().is_fully_probed);
}

TEST_F(SharedLinkEstimatorTest, AStandingQueueCapsEarlierMeasurements) {
  RunProbe({.carried = 80_Mbps, .proven = 80_Mbps});
  EXPECT_EQ(RunProbe({.carried = 60_Mbps, .proven = 50_Mbps}), 80_Mbps);
  EXPECT_EQ(RunProbe({.carried = 60_Mbps, .has_standing_queue = true}), 60_Mbps);
}

TEST_F(SharedLinkEstimatorTest, AnInflatedWindowKeepsNoFormerProofOfAFullLink) {
  link_.HandleSaturation(62_Mbps, now_);
  EXPECT_EQ(RunProbe({.carried = 60_Mbps, .proven = 59_Mbps}), 59_Mbps);
  for (int count = 0; count < 9; ++count) RunProbe({.carried = 60_Mbps, .proven = 53_Mbps});
  EXPECT_EQ(link_.estimate().measured, 53_Mbps);
  EXPECT_FALSE(link_.NeedsLongProof(now_));
}

TEST_F(SharedLinkEstimatorTest, AnInflatedWindowKeepsNoFormerProofOfALinkWithinAFullOne) {
  RunProbe({.carried = 50_Mbps, .proven = 50_Mbps});
  for (int count = 0; count < 9; ++count) {
    RunProbe({.carried = 60_Mbps, .proven = 45_Mbps, .is_within_full_link = true});
  }
  EXPECT_EQ(link_.estimate().measured, 45_Mbps);
}

TEST_F(SharedLinkEstimatorTest, QueuedProbesCountAsCarriedOnlyUpToTheirMeanAndNewestRates) {
  const auto run_queued_probe = [&](Rate carried) {
    return RunProbe(
        {.carried = carried, .proven = 15_Mbps, .is_within_full_link = true, .is_queued = true});
  };
  for (int count = 0; count < 2; ++count) RunProbe({.carried = 60_Mbps, .proven = 60_Mbps});
  for (int count = 1; count <= 21; ++count) run_queued_probe(count % 3 == 0 ? 56_Mbps : 47_Mbps);
  EXPECT_EQ(link_.estimate().measured, 15_Mbps);
  EXPECT_NEAR(link_.estimate().carried / 50_Mbps, 1, 0.02);
  run_queued_probe(45_Mbps);
  EXPECT_EQ(link_.estimate().carried, 45_Mbps);
}

TEST_F(SharedLinkEstimatorTest, NoProofFromBeforeADropIsRenewed) {
  RunProbe({.carried = 90_Mbps, .proven = 90_Mbps});
  link_.HandleSaturation(62_Mbps, now_);
  for (int count = 0; count < 10; ++count) RunProbe({.carried = 60_Mbps, .proven = 53_Mbps});
  EXPECT_EQ(link_.estimate().measured, 53_Mbps);
}

TEST_F(SharedLinkEstimatorTest, ASilentOriginAddsNothingToTheMeasuredRate) {
  RunProbe({.carried = 30_Mbps, .proven = 30_Mbps});
  link_.HandleSaturation(55_Mbps, now_);  // Includes the last known media of that origin.
  EXPECT_LE(link_.estimate().measured, 30_Mbps);
}

TEST_F(SharedLinkEstimatorTest, AMeasurementExpiresWithinOneSecondOfTheStartOfItsProbe) {
  RunProbe({.carried = 40_Mbps, .proven = 40_Mbps});
  link_.ExpireMeasurements(now_ + 800ms);
  EXPECT_GT(link_.estimate().measured, Rate());
  link_.ExpireMeasurements(now_ + 900ms);
  EXPECT_EQ(link_.estimate().measured, Rate());
}

TEST_F(SharedLinkEstimatorTest, ANewLeaderRaisesARestoredLimitOneSecondAfterTheHoldDown) {
  link_.RestoreEstimate({.limit = 20_Mbps, .nominal = 90_Mbps}, now_);
  const Instant takeover_time = now_;
  while (link_.estimate().limit == 20_Mbps) {
    now_ = link_.GetRemeasurementTime() + 200ms;
    RunProbe({.carried = 30_Mbps, .is_long = true});
  }
  EXPECT_LE(now_ - takeover_time, 5s + 2 * 300ms);
}

TEST_F(SharedLinkEstimatorTest, ALimitThatAdmitsNoStreamIsRemeasuredWithoutDemand) {
  link_.SetDemand(Rate());
  link_.HandleSaturation(3_Mbps, now_);
  RunProbe({});
  EXPECT_LE(link_.GetRemeasurementTime(), now_ + 4s);
}

TEST_F(SharedLinkEstimatorTest, ShortProbesOfAnotherShardRaiseTheLimitAfterTheHoldDown) {
  link_.HandleSaturation(20_Mbps, now_);
  for (int count = 0; count < 39; ++count) RunProbe({.carried = 80_Mbps, .proven = 60_Mbps});
  EXPECT_LT(link_.estimate().limit, 20_Mbps);
  for (int count = 0; count < 3; ++count) RunProbe({.carried = 80_Mbps, .proven = 60_Mbps});
  EXPECT_GT(link_.estimate().limit, 55_Mbps);
  EXPECT_LE(link_.estimate().limit, 60_Mbps);
}

}  // namespace
}  // namespace wavelength
