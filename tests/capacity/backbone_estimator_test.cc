#include "capacity/paths/backbone_estimator.h"

#include <gtest/gtest.h>

#include "tests/capacity/model_backbone.h"

namespace wavelength {
namespace {

TEST(BackboneEstimatorTest, DetectsADropWithinOneSecondAtAnyPhaseWhateverTheMedia) {
  for (const std::optional<Rate> declared_rate : {std::optional(10_Gbps), std::optional<Rate>()}) {
    for (const Rate media : {4_Gbps, 9_Gbps}) {
      for (Duration phase{}; phase < 300ms; phase += 10ms) {
        ModelBackbone backbone(kAllPaths, declared_rate);
        backbone.SetLoad(9500_Mbps, media);
        backbone.RunFor(2s + phase);
        ASSERT_GE(backbone.GetMeasured(0), 9.5);
        backbone.capacity = 6_Gbps;
        backbone.RunFor(1s);
        ASSERT_NEAR(backbone.GetLimit(0), 5.8, 0.05) << phase.count();
        ASSERT_EQ(backbone.GetLimit(1), 0);
        ASSERT_EQ(backbone.GetLimit(2), 0);
      }
    }
  }
}

TEST(BackboneEstimatorTest, FullRelaysOfAnotherRegionDoNotWidenTheDropOfADownlink) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.limits.regions[1] = 5_Gbps;
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 2_Gbps;
  backbone.are_paths_always_late = true;
  backbone.RunFor(1s);
  EXPECT_EQ(backbone.GetLimit(0), 0);
  EXPECT_NEAR(backbone.GetLimit(1), 1.93, 0.05);
}

TEST(BackboneEstimatorTest, FullOriginsDoNotExplainTheQueueOfOneDownlink) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 2_Gbps;
  backbone.are_origin_links_full = backbone.has_standing_queue = true;
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(1), 1.93, 0.05);
}

TEST(BackboneEstimatorTest, TheQueueOfAWiderLinkDoesNotCapTheLinksWithinIt) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.SetLoad(9_Gbps, 7_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 2_Gbps;
  backbone.has_standing_queue = true;
  backbone.RunFor(300ms);
  EXPECT_LE(backbone.GetMeasured(0), 2);
  EXPECT_GE(backbone.GetMeasured(1), 4.5);
}

TEST(BackboneEstimatorTest, ANewLeaderUsesOnlyItsOwnMeasurements) {
  for (const std::optional<Rate> declared_rate : {std::optional(10_Gbps), std::optional<Rate>()}) {
    for (const Rate capacity : {6_Gbps, 10_Gbps}) {
      ModelBackbone backbone(kAllPaths, declared_rate);
      backbone.SetLoad(9_Gbps, 7_Gbps);
      backbone.RunFor(2s);
      backbone.capacity = capacity;
      backbone.ReplaceLeader(declared_rate);
      for (Duration time{}; time < 250ms; time += 10ms) {
        ASSERT_LE(backbone.GetMeasured(0), capacity / 1_Gbps) << time.count();
        backbone.RunFor(10ms);
      }
      EXPECT_GE(backbone.GetMeasured(0), 0.9 * (capacity / 1_Gbps));
    }
  }
}

TEST(BackboneEstimatorTest, ABurstNeverMeasuresMoreThanAnUnknownLinkCarries) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.capacity = 7_Gbps;
  backbone.RunFor(1s);
  backbone.SetLoad(30_Gbps, Rate());
  for (int step = 0; step < 200; ++step) {
    backbone.RunFor(10ms);
    ASSERT_LE(backbone.GetMeasured(0), 7);
  }
  EXPECT_GE(backbone.GetMeasured(0), 6.7);
}

TEST(BackboneEstimatorTest, NeverMeasuresMoreThanALinkThatIsNearlyAsFastAsItsNodes) {
  for (const Rate capacity : {32_Gbps, 34_Gbps, 36_Gbps}) {
    ModelBackbone backbone(kAllPaths, std::nullopt);
    backbone.capacity = capacity;
    backbone.SetLoad(38_Gbps, 10_Gbps);
    for (int step = 0; step < 500; ++step) {
      backbone.RunFor(10ms);
      ASSERT_LE(backbone.GetMeasured(0), capacity / 1_Gbps);
    }
  }
}

TEST(BackboneEstimatorTest, MeasuresADemandThatNearlyFillsTheNodesLinks) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.capacity = 100_Gbps;
  backbone.SetLoad(38_Gbps, 10_Gbps);
  backbone.RunFor(2s);
  EXPECT_GE(backbone.GetMeasured(0), 38);
}

TEST(BackboneEstimatorTest, ALongProbeProvesWhatQueuesHideFromShortOnesAndDelaysNoDetection) {
  for (Duration phase{}; phase < 2s; phase += 50ms) {
    ModelBackbone backbone(kAllPaths, std::nullopt);
    backbone.capacity = 100_Gbps;
    backbone.short_proof_fraction = 0.8;
    backbone.SetLoad(38_Gbps, 30_Gbps);
    // A proof lasts for under a second, and long probes are 2 s apart.
    Duration proven_time{};
    for (Duration time{}; time < 4s + phase; time += 10ms) {
      backbone.RunFor(10ms);
      if (backbone.GetMeasured(0) >= 38) proven_time += 10ms;
    }
    ASSERT_GE(proven_time, 1s) << phase.count();
    backbone.capacity = 20_Gbps;
    backbone.RunFor(1s);
    ASSERT_NEAR(backbone.GetLimit(0), 19.3, 0.1) << phase.count();
  }
}

TEST(BackboneEstimatorTest, AQueueWithoutAShortfallCapsNoEarlierMeasurement) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.SetLoad(6_Gbps, 5_Gbps);
  backbone.RunFor(3s);
  while (backbone.estimator->GetNextProbeTime() != backbone.now()) backbone.RunFor(10ms);
  const double measured = backbone.GetMeasured(0);
  backbone.capacity = (1_Gbps).ScaleBy(0.97 * measured);
  backbone.RunFor(150ms);
  ASSERT_TRUE(backbone.estimator->IsInconclusive());
  EXPECT_EQ(backbone.GetMeasured(0), measured);
  backbone.RunFor(350ms);
  EXPECT_LE(backbone.GetMeasured(0), 0.97 * measured);
}

TEST(BackboneEstimatorTest, FullLinksOfTheRelaysAreNoSharedBottleneck) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.limits.origins.assign(4, 20_Gbps);
  backbone.capacity = 36500_Mbps;
  backbone.SetLoad(39_Gbps, 30_Gbps);
  for (int step = 0; step < 300; ++step) {
    backbone.RunFor(10ms);
    ASSERT_EQ(backbone.GetLimit(0), 0);
  }
}

TEST(BackboneEstimatorTest, NearlyFullRelaysExplainABacklogUnlessTheLinkMayBeOvercommitted) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.capacity = 32_Gbps;
  backbone.reserved_fraction = 0.7;
  backbone.SetLoad(39_Gbps, 25_Gbps);
  backbone.RunFor(3s);
  EXPECT_EQ(backbone.GetLimit(0), 0);
  EXPECT_NEAR(backbone.GetMeasured(0), 31.5, 0.5);
  backbone.reserved_fraction = 0.8;
  backbone.capacity = 30_Gbps;
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(0), 29, 0.1);
}

TEST(BackboneEstimatorTest, ADropOfOneDownlinkLimitsNoOtherLink) {
  ModelBackbone backbone(kSecondDownlink, 30_Gbps);
  backbone.SetLoad(16_Gbps, 15_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 5_Gbps;
  backbone.RunFor(1s);
  EXPECT_EQ(backbone.GetLimit(0), 30);
  EXPECT_EQ(backbone.GetLimit(1), 0);
  EXPECT_NEAR(backbone.GetLimit(2), 4.8, 0.05);
}

TEST(BackboneEstimatorTest, AFullBackboneDoesNotHideTheDropOfADownlink) {
  ModelBackbone backbone(kFirstDownlink, 16500_Mbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(16_Gbps, 16_Gbps);
  backbone.capacity = 20_Gbps;
  backbone.RunFor(2s);
  backbone.capacity = 7750_Mbps;
  backbone.RunFor(1s);
  EXPECT_EQ(backbone.GetLimit(0), 16.5);
  EXPECT_NEAR(backbone.GetLimit(1), 7.48, 0.05);
}

TEST(BackboneEstimatorTest, InfersALinkForABottleneckThatMatchesNone) {
  const PathSet paths{{1, 2}, {0}};
  ModelBackbone backbone(paths, std::nullopt);
  backbone.SetLoad(16_Gbps, 15_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 2_Gbps;
  backbone.RunFor(1s);
  ASSERT_EQ(backbone.estimator->link_count(), 4);
  EXPECT_EQ(backbone.estimator->GetPaths(3), paths);
  EXPECT_NEAR(backbone.GetLimit(3), 1.93, 0.02);
  EXPECT_EQ(backbone.GetLimit(0), 0);
}

TEST(BackboneEstimatorTest, DelaysWithoutAShortfallAreNotADrop) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.capacity = 100_Gbps;
  backbone.are_paths_always_late = true;
  for (int second = 0; second < 60; ++second) {
    backbone.SetLoad(9_Gbps, second % 2 == 0 ? 8_Gbps : 4_Gbps);
    backbone.RunFor(1s);
    ASSERT_EQ(backbone.GetLimit(0), 0);
  }
  EXPECT_EQ(backbone.estimator->link_count(), 3);
}

TEST(BackboneEstimatorTest, NearTheRelaysLimitsOnlyASteadyRateOrLostMediaLowersALimit) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.SetLoad(28_Gbps, 15_Gbps);
  for (int step = 0; step < 100; ++step) {
    backbone.capacity = 18_Gbps + 2_Gbps * (step % 4);
    backbone.RunFor(330ms);
    ASSERT_EQ(backbone.GetLimit(0), 0);
  }
  backbone.capacity = 20_Gbps;
  backbone.RunFor(3s);
  EXPECT_NEAR(backbone.GetLimit(0), 19.3, 0.1);

  ModelBackbone full_backbone(kAllPaths, 30_Gbps);
  full_backbone.capacity = 30_Gbps;
  full_backbone.SetLoad(29_Gbps, 27_Gbps);
  full_backbone.RunFor(2s);
  full_backbone.capacity = 18_Gbps;
  full_backbone.RunFor(1s);
  EXPECT_NEAR(full_backbone.GetLimit(0), 17.4, 0.1);
}

TEST(BackboneEstimatorTest, NearTheRelaysLimitsAStandingQueueShowsADropWithinOneSecond) {
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    ModelBackbone backbone(kAllPaths, 30_Gbps);
    backbone.has_standing_queue = true;
    backbone.capacity = 30_Gbps;
    backbone.SetLoad(28_Gbps, 15_Gbps);
    backbone.RunFor(2s + phase);
    backbone.capacity = 20_Gbps;
    backbone.RunFor(1s);
    ASSERT_NEAR(backbone.GetLimit(0), 19.3, 0.1) << phase.count();
  }
}

TEST(BackboneEstimatorTest, ALowShortProbeNeitherDelaysNorLowersALimit) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.short_probe_factor = 0.7;
  backbone.SetLoad(7_Gbps, 4_Gbps);
  backbone.capacity = 20_Gbps;
  backbone.RunFor(2s);
  backbone.capacity = 6_Gbps;
  backbone.RunFor(700ms);
  EXPECT_NEAR(backbone.GetLimit(0), 5.8, 0.05);
}

TEST(BackboneEstimatorTest, ALongProbeFromBeforeADropDoesNotSetTheLimit) {
  for (Duration phase{}; phase < 400ms; phase += 10ms) {
    ModelBackbone backbone(kAllPaths, 10_Gbps);
    backbone.SetLoad(9500_Mbps, 8_Gbps);
    backbone.RunFor(2s);
    backbone.capacity = 9_Gbps;
    backbone.RunFor(250ms + phase);
    backbone.capacity = 6_Gbps;
    for (Duration time{}; time < 1s && backbone.GetLimit(0) == 10; time += 10ms) {
      backbone.RunFor(10ms);
    }
    ASSERT_NEAR(backbone.GetLimit(0), 5.8, 0.05) << phase.count();
  }
}

TEST(BackboneEstimatorTest, AnInflatedShortProbeDoesNotDelayTheLimitOfAQueuedLink) {
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    ModelBackbone backbone(kAllPaths, 10_Gbps);
    backbone.has_standing_queue = true;
    backbone.short_probe_factor = 1.3;
    backbone.SetLoad(9500_Mbps, 8_Gbps);
    backbone.capacity = 11_Gbps;
    backbone.RunFor(2s + phase);
    backbone.capacity = 6_Gbps;
    backbone.RunFor(620ms);
    ASSERT_NEAR(backbone.GetLimit(0), 5.8, 0.05) << phase.count();
  }
}

TEST(BackboneEstimatorTest, ALongProbeForASuspectDoesNotPostponeTheNextProbeOfAllLinks) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.SetLoad(8_Gbps, 6_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 3_Gbps;
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  const Instant suspicion_time = backbone.now();
  while (backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  EXPECT_LE(backbone.estimator->GetNextProbeTime(), suspicion_time + 140ms);
}

TEST(BackboneEstimatorTest, FullOriginLinksDoNotExplainAQueueThatLastsForALongProbe) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(9500_Mbps, 8_Gbps);
  backbone.capacity = 11_Gbps;
  backbone.RunFor(2s);
  backbone.capacity = 6_Gbps;
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  backbone.are_origin_links_full = true;
  backbone.RunFor(400ms);
  EXPECT_NEAR(backbone.GetLimit(0), 5.8, 0.05);
}

TEST(BackboneEstimatorTest, ARateThatFallsBetweenLongProbesMustBeRepeated) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(9500_Mbps, 8_Gbps);
  backbone.capacity = 11_Gbps;
  backbone.RunFor(2s);
  backbone.capacity = 9_Gbps;
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  backbone.RunFor(330ms);
  backbone.capacity = 3_Gbps;
  backbone.RunFor(330ms);
  backbone.capacity = 11_Gbps;
  backbone.RunFor(1s);
  EXPECT_EQ(backbone.GetLimit(0), 10);
}

TEST(BackboneEstimatorTest, RecoversAfterTheHoldDown) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.SetLoad(9_Gbps, 5_Gbps);
  backbone.capacity = 6_Gbps;
  backbone.RunFor(30s);
  backbone.capacity = 10_Gbps;
  backbone.RunFor(3s);
  EXPECT_LT(backbone.GetLimit(0), 6);
  backbone.RunFor(9s);
  EXPECT_EQ(backbone.GetLimit(0), 10);
}

TEST(BackboneEstimatorTest, ASecondDropHasALongerHoldDownUnlessItIsDeep) {
  for (const Rate capacity : {6_Gbps, 1_Gbps}) {
    ModelBackbone backbone(kAllPaths, 10_Gbps);
    backbone.SetLoad(9_Gbps, 500_Mbps);
    for (const Rate dropped_capacity : {6_Gbps, capacity}) {
      ASSERT_EQ(backbone.GetLimit(0), 10);
      backbone.capacity = dropped_capacity;
      backbone.RunFor(3s);
      ASSERT_LT(backbone.GetLimit(0), dropped_capacity / 1_Gbps);
      backbone.capacity = 10_Gbps;
      backbone.RunFor(10s);
    }
    EXPECT_EQ(backbone.GetLimit(0) == 10, capacity == 1_Gbps);
  }
}

TEST(BackboneEstimatorTest, KeepsALimitWhileARelayIsOnlyUnreachable) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.SetLoad(16_Gbps, 8_Gbps);
  backbone.capacity = 6_Gbps;
  backbone.RunFor(2s);
  backbone.limits.regions[0] = 6_Gbps;
  backbone.limits.unreachable_since = backbone.now();
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(1), 5.8, 0.05);
}

TEST(BackboneEstimatorTest, ForgetsALimitThatWasMeasuredAfterARelayFellSilent) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.SetLoad(16_Gbps, 8_Gbps);
  const Instant last_answer_time = backbone.now();
  backbone.capacity = 6_Gbps;
  backbone.RunFor(2s);
  ASSERT_GT(backbone.GetLimit(1), 0);
  backbone.limits.regions[0] = 6_Gbps;
  backbone.limits.unreachable_since = last_answer_time;
  backbone.RunFor(400ms);
  EXPECT_EQ(backbone.GetLimit(1), 0);
}

TEST(BackboneEstimatorTest, InterruptedProbesRenewTheMeasuredRateAndLowerNoLimit) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.SetLoad(7_Gbps, 5_Gbps);
  backbone.RunFor(2s);
  const double limit = backbone.GetLimit(0);
  backbone.are_probes_interrupted = true;
  backbone.capacity = 6_Gbps;
  backbone.RunFor(2s);
  EXPECT_NEAR(backbone.GetMeasured(0), 6, 0.01);
  EXPECT_EQ(backbone.GetLimit(0), limit);
}

TEST(BackboneEstimatorTest, TheMediaOfAnUnreachableOriginCountsAsCarriedButNotAsProven) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.SetLoad(9_Gbps, 8_Gbps);
  backbone.RunFor(2s);
  backbone.limits.unreachable_origins = {0};
  backbone.RunFor(2s);
  EXPECT_GE(backbone.estimator->GetLink(0).estimate().carried, 9900_Mbps);
  EXPECT_NEAR(backbone.GetMeasured(0), 8, 0.2);
}

TEST(BackboneEstimatorTest, ForgetsALimitThatTheNodesOwnLimitsExplain) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.SetLoad(16_Gbps, 8_Gbps);
  backbone.capacity = 6_Gbps;
  backbone.RunFor(2s);
  EXPECT_NEAR(backbone.GetLimit(1), 5.8, 0.05);
  backbone.limits.regions[0] = 6_Gbps;
  backbone.RunFor(2s);
  EXPECT_EQ(backbone.GetLimit(1), 0);
}

}  // namespace
}  // namespace wavelength
