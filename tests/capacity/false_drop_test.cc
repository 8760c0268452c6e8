#include <gtest/gtest.h>

#include "tests/capacity/model_backbone.h"

namespace wavelength {
namespace {

TEST(FalseDropTest, APauseOfAllPathsInOneLongProbeLowersNoLimit) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 7500_Mbps;
  backbone.silent_interval_masks.assign(4, 0b110);
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  backbone.RunFor(340ms);
  backbone.capacity = 10_Gbps;
  backbone.silent_interval_masks.assign(4, 0);
  for (int step = 0; step < 200; ++step) {
    ASSERT_GT(backbone.GetLimit(0), 9.5);
    backbone.RunFor(10ms);
  }
}

TEST(FalseDropTest, ALinkThatPausesInEveryProbeHasDropped) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 6_Gbps;
  backbone.silent_interval_masks.assign(4, 0b110);
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(0), 5.8, 0.05);
}

TEST(FalseDropTest, PathsThatAreSilentInTurnNeedNoSecondProbe) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 6_Gbps;
  backbone.silent_interval_masks = {0b1110, 0b1101, 0b1011, 0b0111};
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  backbone.RunFor(340ms);
  EXPECT_NEAR(backbone.GetLimit(0), 5.8, 0.05);
}

TEST(FalseDropTest, TwoLongProbesThatScatterAroundAQueuedLinksRateLowerItsLimit) {
  ModelBackbone backbone(kAllPaths, 10_Gbps);
  backbone.has_standing_queue = true;
  backbone.SetLoad(9500_Mbps, 9_Gbps);
  backbone.RunFor(2s);
  backbone.capacity = 9_Gbps;
  while (!backbone.estimator->IsInconclusive()) backbone.RunFor(10ms);
  backbone.RunFor(330ms);
  ASSERT_EQ(backbone.GetLimit(0), 10);
  backbone.capacity = 7800_Mbps;
  backbone.RunFor(330ms);
  EXPECT_LT(backbone.GetLimit(0), 8.5);
  backbone.RunFor(330ms);
  EXPECT_NEAR(backbone.GetLimit(0), 7.53, 0.05);
}

TEST(FalseDropTest, RelaysThatOtherRelaysPaddingFillsAreNoSharedBottleneck) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.capacity = 30_Gbps;
  backbone.limits.received_rates = {{0, 19500_Mbps}, {1, 19500_Mbps}};
  backbone.SetLoad(32_Gbps, 27_Gbps);
  for (int step = 0; step < 300; ++step) {
    backbone.RunFor(10ms);
    ASSERT_EQ(backbone.GetLimit(0), 0);
  }
  backbone.limits.received_rates = {{0, 17_Gbps}, {1, 17_Gbps}};
  backbone.RunFor(1500ms);
  EXPECT_NEAR(backbone.GetLimit(0), 29, 0.1);
}

TEST(FalseDropTest, APathsShareOfAQueuedBackboneIsNoNewLink) {
  for (const bool has_own_queue : {false, true}) {
    ModelBackbone backbone({{0}, {1}}, 10_Gbps);
    backbone.common_queueing_delay = 20ms;
    backbone.has_standing_queue = has_own_queue;
    backbone.SetLoad(8_Gbps, 7_Gbps);
    backbone.RunFor(2s);
    backbone.capacity = 700_Mbps;
    backbone.RunFor(3s);
    EXPECT_EQ(backbone.estimator->link_count(), has_own_queue ? 4 : 3);
  }
}

TEST(FalseDropTest, ADropOfTheRelaysIsNotBlamedOnTheBackbone) {
  ModelBackbone backbone(kAllPaths, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.capacity = 40_Gbps;
  backbone.SetLoad(32_Gbps, 30_Gbps);
  backbone.RunFor(2s);
  // Padding between the relays takes the rest of their links.
  backbone.capacity = 24_Gbps;
  backbone.RunFor(900ms);
  backbone.limits.regions.assign(2, 13_Gbps);
  backbone.RunFor(2s);
  EXPECT_EQ(backbone.GetLimit(0), 0);
}

TEST(FalseDropTest, ADropOfTheBackboneOutlastsAFailureOrASmallDropOfTheRelays) {
  for (const bool is_failure : {false, true}) {
    ModelBackbone backbone(kAllPaths, std::nullopt);
    backbone.has_standing_queue = true;
    backbone.capacity = 40_Gbps;
    backbone.limits.relay_count = 8;
    backbone.SetLoad(32_Gbps, 30_Gbps);
    backbone.RunFor(2s);
    backbone.capacity = 24_Gbps;
    backbone.RunFor(900ms);
    backbone.limits.regions.assign(2, is_failure ? 13_Gbps : 15_Gbps);
    if (is_failure) backbone.limits.relay_count = 5;
    for (int step = 0; step < 200; ++step) {
      backbone.RunFor(10ms);
      ASSERT_NEAR(backbone.GetLimit(0), 23.16, 0.05) << is_failure;
    }
  }
}

TEST(FalseDropTest, ADropOfTheOriginsIsNotBlamedOnADownlink) {
  for (const Duration detection_time : {0ms, 1000ms}) {
    ModelBackbone backbone(kFirstDownlink, std::nullopt);
    backbone.SetLoad(16_Gbps, 15_Gbps);
    backbone.RunFor(2s);
    // The busy region gets only a part of what the origins have left, until their backlog ends.
    backbone.capacity = 4_Gbps;
    backbone.RunFor(detection_time);
    ASSERT_EQ(backbone.GetLimit(1) > 0, detection_time > 0s);
    backbone.limits.origins.assign(4, 3500_Mbps);
    backbone.RunFor(1200ms);
    EXPECT_EQ(backbone.GetLimit(1), 0);
    // A bottleneck that remains is the downlink's.
    backbone.RunFor(2s);
    EXPECT_NEAR(backbone.GetLimit(1), 3.86, 0.05);
  }
}

TEST(FalseDropTest, OriginsFarBelowTheirNewLimitsDoNotHideTheDropOfASharedLink) {
  ModelBackbone backbone(kAllPaths, 30_Gbps);
  backbone.capacity = 30_Gbps;
  backbone.SetLoad(16_Gbps, 15_Gbps);
  backbone.RunFor(2s);
  backbone.limits.origins.assign(4, 5_Gbps);
  backbone.RunFor(500ms);
  backbone.capacity = 10_Gbps;
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(0), 9.65, 0.05);
}

TEST(FalseDropTest, ADropOfTheOriginsDoesNotHideTheQueueOfOneDownlink) {
  ModelBackbone backbone(kFirstDownlink, std::nullopt);
  backbone.has_standing_queue = true;
  backbone.SetLoad(16_Gbps, 15_Gbps);
  backbone.RunFor(2s);
  backbone.limits.origins.assign(4, 3500_Mbps);
  backbone.RunFor(500ms);
  backbone.capacity = 4_Gbps;
  backbone.RunFor(1s);
  EXPECT_NEAR(backbone.GetLimit(1), 3.86, 0.05);
}

}  // namespace
}  // namespace wavelength
