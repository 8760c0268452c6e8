#include "capacity/link_estimator.h"

#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

TEST(LinkEstimatorTest, MeasuresTheDemandWithHeadroomAndFollowsABurst) {
  EXPECT_EQ(LinkEstimator(10_Gbps, 1).GetCapacity().measured_bps(), 0);
  ModelLink link(0, 0);
  EXPECT_NEAR(link.GetMeasured(), 200_Mbps / kFullRate, 0.001);
  link.SetLoad(0.005, 0);
  link.RunFor(8s);
  EXPECT_NEAR(link.GetMeasured(), 200_Mbps / kFullRate, 0.001);
  EXPECT_LT(link.padding_delivered() / 10s / kFullRate, 0.002);
  link.SetLoad(0.7, 0);
  link.RunFor(100ms);
  EXPECT_NEAR(link.GetMeasured(), 0.7 + 2_Gbps / kFullRate, 0.001);
  link.RunFor(10s);
  EXPECT_NEAR(link.GetMeasured(), 0.7 + 300_Mbps / kFullRate, 100_Mbps / kFullRate);
}

TEST(LinkEstimatorTest, TheMeasuredRateStaysAheadOfARamp) {
  ModelLink link(0, 0);
  for (int step = 1; step <= 900; ++step) {
    const double demand = step / 1000.0;
    ASSERT_GE(link.GetMeasured(), demand);
    link.SetLoad(demand, demand);
    link.RunFor(10ms);
  }
}

TEST(LinkEstimatorTest, DetectsADropJustBelowASteadyDemandWithinOneSecond) {
  for (const double demand : {0.4, 0.7}) {
    for (Duration phase{}; phase < 500ms; phase += 20ms) {
      ModelLink link(demand, demand / 2);
      link.RunFor(10s + phase);
      link.capacity = demand * 0.95;
      link.RunFor(1s);
      ASSERT_NEAR(link.GetLimit(), link.capacity, 0.01) << demand << " " << phase.count();
    }
  }
}

TEST(LinkEstimatorTest, DetectsADropWithinOneSecondAtAnyPhase) {
  for (const double capacity : {0.9, 0.6, 0.1}) {
    for (const double media_fraction : {0.0, 0.5, 1.0}) {
      for (Duration phase{}; phase < 300ms; phase += 10ms) {
        ModelLink link(1, media_fraction);
        link.RunFor(phase);
        link.capacity = capacity;
        link.RunFor(1s);
        ASSERT_NEAR(link.GetLimit(), capacity, 0.01) << media_fraction << " " << phase.count();
        ASSERT_LE(link.GetMeasured(), link.GetLimit());
      }
    }
  }
}

TEST(LinkEstimatorTest, DetectsADeepDropWithin350MillisecondsAtAnyPhase) {
  for (Duration phase{}; phase < 300ms; phase += 5ms) {
    ModelLink link(1, 0.9);
    link.RunFor(phase);
    link.capacity = 0.2;
    link.RunFor(350ms);
    ASSERT_NEAR(link.GetLimit(), 0.2, 0.2 * 0.03) << phase.count();
  }
}

TEST(LinkEstimatorTest, AShortOutageIsNotADrop) {
  for (Duration phase{}; phase < 300ms; phase += 5ms) {
    ModelLink link(1, 0.9);
    link.RunFor(phase);
    link.capacity = 0;
    link.RunFor(250ms);
    link.capacity = 1;
    link.RunFor(1s);
    ASSERT_EQ(link.limit_change_count, 0) << phase.count();
  }
}

TEST(LinkEstimatorTest, DetectsADropWhileTheOppositeDirectionQueuesAcknowledgements) {
  for (const Duration period : {250ms, 300ms, 400ms}) {
    for (Duration phase{}; phase < 300ms; phase += 10ms) {
      ModelLink link(1, 0.7, 130_Mbps);
      link.RunFor(phase);
      link.capacity = 0.6;
      for (Duration time{}; time < 1s; time += 1ms) {
        const double fraction =
            std::pow(std::sin(std::numbers::pi * ToSeconds(time) / ToSeconds(period)), 2);
        link.acknowledgement_delay = std::chrono::round<Duration>(kMaxQueueDelay * fraction);
        link.queue_delays = {kMaxQueueDelay, link.acknowledgement_delay};
        link.RunFor(1ms);
      }
      SCOPED_TRACE(testing::Message() << period.count() << " " << phase.count());
      ASSERT_LE(link.GetLimit() * kUsableGoodputFraction, 0.6);
      ASSERT_GE(link.GetLimit(), 0.6 * 0.7);
    }
  }
}

TEST(LinkEstimatorTest, ADrainingQueueOfTheOppositeDirectionDoesNotInflateTheLimit) {
  constexpr Duration kInitialDelay = 80ms;
  for (const bool are_acknowledgements_queued : {true, false}) {
    for (Duration phase{}; phase < 300ms; phase += 10ms) {
      ModelLink link(1, 0.9, 130_Mbps);
      link.RunFor(phase);
      link.capacity = 0.6;
      for (Duration time{}; time < 1s; time += 1ms) {
        // The queue drains in four steps.
        const Duration delay = std::max<Duration>(kInitialDelay - 20ms * (time / 130ms), 0us);
        link.acknowledgement_delay = are_acknowledgements_queued ? delay : 0us;
        link.queue_delays = {kMaxQueueDelay, delay};
        link.RunFor(1ms);
      }
      SCOPED_TRACE(testing::Message() << are_acknowledgements_queued << " " << phase.count());
      ASSERT_LE(link.GetLimit() * kUsableGoodputFraction, 0.6);
      ASSERT_GE(link.GetLimit(), 0.6 * 0.95);
    }
  }
}

TEST(LinkEstimatorTest, OneProbeConfirmsASmallDrop) {
  for (const double capacity : {0.95, 0.9, 1.0}) {
    for (Duration phase{}; phase < 300ms; phase += 10ms) {
      ModelLink link(1, 0.7);
      link.RunFor(phase);
      link.capacity = capacity;
      link.RunFor(800ms);
      ASSERT_NEAR(link.GetLimit(), capacity, 0.01) << phase.count();
    }
  }
}

TEST(LinkEstimatorTest, DetectsADropAlthoughPaddingIsAcknowledgedSoonerThanMedia) {
  for (const double capacity : {0.9, 0.8, 0.6}) {
    for (Duration phase{}; phase < 400ms; phase += 10ms) {
      ModelLink link(1, 0.75);
      link.media_round_trip = 60ms;
      link.RunFor(1s + phase);
      link.capacity = capacity;
      link.RunFor(900ms);
      ASSERT_NEAR(link.GetLimit(), capacity, 0.01) << phase.count();
    }
  }
}

TEST(LinkEstimatorTest, JumpsInTheCountersDoNotHideADropOfASlowLink) {
  for (Duration phase{}; phase < 500ms; phase += 5ms) {
    ModelLink link(1, 0.75, 37_Mbps);
    link.max_counter_lag = 64_KiB;
    link.RunFor(1s + phase);
    link.capacity = 0.8;
    link.RunFor(900ms);
    ASSERT_NEAR(link.GetLimit(), 0.8, 0.05) << phase.count();
  }
}

// Lost acknowledgements let TCP send only in bursts, at a tenth of the link's rate in total.
void RunWithAcknowledgementLoss(ModelLink& link, Duration duration) {
  for (Duration time{}; time < duration; time += 100ms) {
    link.capacity = 0.01;
    link.RunFor(80ms);
    link.capacity = 0.46;
    link.RunFor(20ms);
  }
}

TEST(LinkEstimatorTest, AQueueOfTheOppositeDirectionLowersOnlyTheMeasuredRate) {
  ModelLink link(0.6, 0.05);
  link.queue_delays.reverse = kMaxQueueDelay;
  RunWithAcknowledgementLoss(link, 10s);
  EXPECT_LT(link.GetMeasured(), 0.3);
  EXPECT_EQ(link.limit_change_count, 0);
}

TEST(LinkEstimatorTest, ADeepDropOfTheOppositeDirectionRevokesARecentImpreciseDrop) {
  ModelLink link(0.6, 0.05);
  RunWithAcknowledgementLoss(link, 1s);
  ASSERT_LT(link.GetLimit(), 0.3);
  link.queue_delays.reverse = kMaxQueueDelay;
  RunWithAcknowledgementLoss(link, 200ms);
  EXPECT_NEAR(link.GetLimit(), 1, 0.001);
}

TEST(LinkEstimatorTest, ADropThatHadAQueueOfItsOwnIsNotRevoked) {
  ModelLink link(0.6, 0.05);
  link.queue_delays.forward = kMaxQueueDelay;
  RunWithAcknowledgementLoss(link, 1s);
  link.queue_delays = {.reverse = kMaxQueueDelay};
  RunWithAcknowledgementLoss(link, 1s);
  EXPECT_LT(link.GetLimit(), 0.3);
}

TEST(LinkEstimatorTest, AQueueThatSparesOtherRelaysLowersOnlyTheMeasuredRate) {
  for (const Duration local_delay : {Duration(2ms), kMaxQueueDelay}) {
    ModelLink link(0.6, 0.25);
    link.reports_media_backlog = false;
    link.queue_delays = {.forward = kMaxQueueDelay, .local_forward = local_delay};
    link.capacity = 0.3;
    link.RunFor(3s);
    EXPECT_LT(link.GetMeasured(), 0.32);
    EXPECT_NEAR(link.GetLimit(), local_delay == kMaxQueueDelay ? 0.3 : 1, 0.02);
  }
}

TEST(LinkEstimatorTest, DetectsADeepDropOfBothDirections) {
  for (const Bytes max_counter_lag : {0_B, 8_MiB}) {
    ModelLink link(1, 0.9);
    link.queue_delays = {kMaxQueueDelay, kMaxQueueDelay};
    link.max_counter_lag = max_counter_lag;
    link.capacity = 0.2;
    link.RunFor(max_counter_lag == 0_B ? 350ms : 1s);
    EXPECT_NEAR(link.GetLimit(), 0.2, 0.04) << max_counter_lag.count();
  }
}

TEST(LinkEstimatorTest, DetectsADropWhoseFullQueueDropsAllPadding) {
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    ModelLink link(1, 0.9);
    link.reports_media_backlog = false;
    link.RunFor(phase);
    link.capacity = 0.2;
    link.is_padding_stalled = true;
    link.RunFor(1s);
    ASSERT_NEAR(link.GetLimit(), 0.2, 0.01) << phase.count();
  }
}

TEST(LinkEstimatorTest, ProbesOfAFullLinkLeaveNoStandingQueue) {
  ModelLink link(0.6, 0.6);
  link.capacity = 0.6;
  link.RunFor(15s);
  Duration queueing_time{};
  for (Duration time{}; time < 30s; time += 10ms) {
    link.RunFor(10ms);
    const bool is_queued = link.media_backlog > kFullRate.ScaleBy(0.6) * 10ms;
    queueing_time = is_queued ? queueing_time + 10ms : 0ms;
    ASSERT_LT(queueing_time, 500ms) << ToSeconds(time);
  }
}

TEST(LinkEstimatorTest, ALinkThatQueuesMediaAtItsLimitGetsAlmostNoPadding) {
  ModelLink link(0.6, 0.6, 60_Mbps);
  link.capacity = 0.6;
  link.RunFor(2s);
  link.queue_delays.forward = kMaxQueueDelay;
  const Bytes former_size = link.padding_delivered();
  link.RunFor(30s);
  EXPECT_LT((link.padding_delivered() - former_size) / link.media_delivered(), 0.015);
}

TEST(LinkEstimatorTest, OnlyABacklogWithoutPaddingSlowsMediaAfterADrop) {
  for (const Rate padding_rate : {0_Mbps, 12_Mbps}) {
    PacingPolicy policy(100_Mbps);
    LinkSample sample{.time = Instant(1h), .is_media_backlogged = true};
    policy.AddSample(sample);
    policy.SetLimit(60_Mbps);
    for (int index = 0; index < 40; ++index) {
      sample.time += 50ms;
      sample.media_submitted = sample.media_delivered += (60_Mbps - padding_rate) * 50ms;
      sample.padding_delivered += padding_rate * 50ms;
      policy.AddSample(sample);
    }
    EXPECT_NEAR(policy.GetRate() / 60_Mbps, padding_rate == Rate() ? 0.9 : 0.97, 0.001);
  }
}

TEST(LinkEstimatorTest, ABurstDiscoversADropOfAnIdleLink) {
  ModelLink link(0, 0);
  link.capacity = 0.6;
  link.SetLoad(1, 0);
  for (int step = 0; step < 100; ++step) {
    link.RunFor(10ms);
    ASSERT_LE(link.GetMeasured(), 0.601);
  }
  EXPECT_NEAR(link.GetMeasured(), 0.6, 0.01);
}

TEST(LinkEstimatorTest, AnIdleLinkOffersNoMoreThanADropLeaves) {
  for (const Rate wire_rate : {20_Mbps, 600_Mbps, 10_Gbps}) {
    EXPECT_LE(ModelLink(0, 0, wire_rate).GetMeasured(), 0.251);
  }
}

TEST(LinkEstimatorTest, LargePacketsOnASlowLinkDoNotRaiseTheLimitAboveTheCapacity) {
  for (Duration phase{}; phase < 400ms; phase += 3ms) {
    ModelLink link(1, 0.9, 25_Mbps);
    link.packet_size = 64_KiB;
    link.RunFor(phase);
    link.capacity = 0.6;
    link.RunFor(1s);
    ASSERT_LE(link.GetLimit() * kUsableGoodputFraction, 0.6) << phase.count();
    ASSERT_GE(link.GetLimit(), 0.6 * 0.95) << phase.count();
  }
}

TEST(LinkEstimatorTest, PaddingThatStallsInALongQueueDoesNotDelayTheDetection) {
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    ModelLink link(1, 0);
    link.RunFor(phase);
    link.capacity = 0.2;
    for (int index = 0; index < 5; ++index) {
      link.RunFor(120ms);
      link.is_padding_stalled = true;
      link.RunFor(80ms);
      link.is_padding_stalled = false;
    }
    ASSERT_NEAR(link.GetLimit(), 0.2, 0.01) << phase.count();
  }
}

TEST(LinkEstimatorTest, SlowsMediaAndAdmissionsBeforeADropIsCertain) {
  ModelLink link(1, 1);
  link.capacity = 0.6;
  while (link.GetPacingRate() == 1) link.RunFor(1ms);
  const Bytes media_size = link.media_delivered();
  link.RunFor(150ms);
  EXPECT_EQ(link.limit_change_count, 0);
  EXPECT_NEAR(link.GetPacingRate(), 0.6, 0.01);
  EXPECT_NEAR(link.GetMeasured(), 0.6, 0.01);
  EXPECT_GT((link.media_delivered() - media_size) / 150ms / kFullRate, 0.6 * 0.8);

  link.capacity = 1;
  link.RunFor(1s);
  EXPECT_EQ(link.limit_change_count, 0);
  EXPECT_EQ(link.GetPacingRate(), 1);
  EXPECT_EQ(link.GetMeasured(), 1);
}

TEST(LinkEstimatorTest, DrainsTheBacklogOfADropAlthoughMediaExceedsTheLimit) {
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    ModelLink link(1, 1);
    link.RunFor(phase);
    link.capacity = 0.6;
    link.RunFor(2s);
    ASSERT_LT(link.media_backlog / kFullRate, 20ms) << phase.count();
    link.RunFor(4s);
    ASSERT_NEAR(link.GetPacingRate(), 0.6, 0.01);
  }
}

TEST(LinkEstimatorTest, ProbesAndAHighEstimateBuildNoBacklogAfterADrop) {
  ModelLink link(1, 1);
  link.capacity = 0.6;
  link.RunFor(2s);
  link.capacity = 0.6 / 1.02;
  for (int second = 2; second < 14; ++second) {
    link.RunFor(1s);
    ASSERT_LT(link.media_backlog / kFullRate, 50ms) << second;
  }
}

TEST(LinkEstimatorTest, StopsDrainingOnceTheLinkIsIdle) {
  ModelLink link(1, 1);
  link.capacity = 0.6;
  while (link.limit_change_count == 0) link.RunFor(1ms);
  EXPECT_LT(link.GetPacingRate(), 0.55);
  link.media_backlog = 0_B;
  link.RunFor(600ms);
  EXPECT_NEAR(link.GetPacingRate(), 0.6 * kUsableGoodputFraction, 0.01);
}

TEST(LinkEstimatorTest, DetectsADropDuringAMassPause) {
  ModelLink link(1, 1);
  link.SetLoad(0.2, 0.1);
  link.RunFor(3s);
  link.capacity = 0.6;
  link.RunFor(1s);
  EXPECT_NEAR(link.GetLimit(), 0.6, 0.01);
  link.SetLoad(0, 0);
  link.RunFor(11s);
  EXPECT_NEAR(link.GetMeasured(), 200_Mbps / kFullRate, 0.001);
}

TEST(LinkEstimatorTest, LargePacketsDoNotRaiseTheLimitOfASlowFlappingLink) {
  ModelLink link(0.6, 0.5, 37_Mbps);
  link.packet_size = 64_KiB;
  for (Duration time{}; time < 300s; time += 3s) {
    link.capacity = link.capacity == 1 ? 0.6 : 1;
    link.RunFor(3s);
    ASSERT_NEAR(link.GetLimit(), 0.6, 0.03) << ToSeconds(time);
  }
}

TEST(LinkEstimatorTest, SlowOrDeadPeersLowerOnlyTheMeasuredCapacity) {
  for (const double peer_capacity : {0.0, 0.1}) {
    ModelLink link(1, 0.5);
    link.peer_capacity = peer_capacity;
    link.RunFor(10s);
    EXPECT_NEAR(link.GetMeasured(), 0.5 + peer_capacity, 0.03);
    link.peer_capacity = 100;
    link.RunFor(1s);
    EXPECT_NEAR(link.GetMeasured(), 1, 0.001);
    EXPECT_EQ(link.limit_change_count, 0);
  }
}

TEST(LinkEstimatorTest, BackloggedMediaRevealsADropWithoutPeers) {
  ModelLink link(1, 1);
  link.peer_capacity = 0;
  link.capacity = 0.6;
  link.RunFor(1s);
  EXPECT_NEAR(link.GetLimit(), 0.6, 0.01);
}

TEST(LinkEstimatorTest, APausedMachineIsNotADrop) {
  ModelLink link(1, 0.5);
  for (Duration phase{}; phase < 300ms; phase += 10ms) {
    link.RunFor(1s + phase);
    link.capacity = 0;
    link.RunFor(1100ms, /*takes_samples=*/false);
    link.capacity = 1;
    link.RunFor(1ms);
    ASSERT_LT(link.GetMeasured(), 0.1);
    link.RunFor(2s);
  }
  EXPECT_EQ(link.limit_change_count, 0);
}

TEST(LinkEstimatorTest, RecoversAfterTheHoldDownWithoutDelayingMedia) {
  for (const double capacity : {0.65, 0.8, 1.0}) {
    ModelLink link(0.6, 0.6);
    link.capacity = 0.6;
    link.RunFor(65s);
    EXPECT_LT(link.media_backlog / kFullRate, 50ms);
    link.capacity = capacity;
    link.RunFor(3s);
    EXPECT_NEAR(link.GetLimit(), 0.6, 0.01);
    link.RunFor(capacity > 0.7 ? 4s : 20s);
    EXPECT_NEAR(link.GetLimit(), capacity, 0.01);
  }
}

TEST(LinkEstimatorTest, ASlowLinkRecoversFromADeepDropInOneStep) {
  ModelLink link(0.5, 0, 24_Mbps);
  link.capacity = 0.07;
  link.RunFor(1s);
  EXPECT_NEAR(link.GetLimit(), 0.07, 0.01);
  link.capacity = 1;
  link.RunFor(7s);
  EXPECT_EQ(link.GetLimit(), 1);
}

TEST(LinkEstimatorTest, JumpsInTheCountersDoNotChangeTheLimit) {
  ModelLink link(0.6, 0.5);
  link.capacity = 0.6;
  link.RunFor(1s);
  link.max_counter_lag = kFullRate * 5ms;
  link.RunFor(600s);
  EXPECT_EQ(link.limit_change_count, 1);
}

TEST(LinkEstimatorTest, ADropDuringAProbeIsNotOverestimatedByMoreThanTheSlack) {
  for (Duration delay{}; delay < 600ms; delay += 10ms) {
    ModelLink link(0.9, 0.5);
    link.capacity = 0.8;
    link.RunFor(delay);
    if (link.limit_change_count > 0) break;
    link.capacity = 0.6;
    link.RunFor(1500ms);
    EXPECT_LE(link.GetLimit() * kUsableGoodputFraction, 0.6) << ToSeconds(delay);
  }
}

TEST(LinkEstimatorTest, OneLowRecoveryProbeDoesNotRestartALongHoldDown) {
  ModelLink link(0.6, 0.5);
  for (const auto& [capacity, duration] :
       {std::pair(0.6, 2000ms), {1, 7s}, {0.6, 2s}, {1, 9s}, {0.6, 250ms}}) {
    link.capacity = capacity;
    link.RunFor(duration);
  }
  EXPECT_LT(link.GetLimit(), 0.7);
  link.capacity = 1;
  link.RunFor(6s);
  EXPECT_EQ(link.GetLimit(), 1);
}

TEST(LinkEstimatorTest, AFlappingLinkKeepsItsLowerLimit) {
  for (const Duration half_period : {1s, 2s, 3s, 7s}) {
    ModelLink link(0.6, 0.5);
    for (Duration time{}; time < 120s; time += half_period) {
      link.capacity = link.capacity == 1 ? 0.6 : 1;
      link.RunFor(half_period);
    }
    EXPECT_LE(link.limit_change_count, 3) << ToSeconds(half_period);
    link.capacity = 1;
    link.RunFor(15s);
    EXPECT_EQ(link.GetLimit(), 1);
  }
}

}  // namespace
}  // namespace wavelength
