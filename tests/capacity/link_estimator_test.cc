#include "capacity/link_estimator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <numbers>

#include "base/random.h"
#include "capacity/link_rates.h"

namespace wavelength {
namespace {

const Rate kFullRate = ConvertWireRateToGoodput(10_Gbps);
constexpr Duration kMaxAcknowledgementDelay = 50ms;

// An estimator on a fluid link that media and padding share in proportion to their backlogs.
class ModelLink {
 public:
  ModelLink(double demand_fraction, double media_fraction, Rate wire_rate = 10_Gbps)
      : full_rate_(ConvertWireRateToGoodput(wire_rate)), estimator_(wire_rate, 1) {
    SetLoad(demand_fraction, media_fraction);
    RunFor(2s);
  }

  // The fractions are of the usable part of the configured rate.
  void SetLoad(double demand_fraction, double media_fraction) {
    estimator_.SetDemand(full_rate_.ScaleBy(demand_fraction * kUsableGoodputFraction));
    media_rate_ = full_rate_.ScaleBy(media_fraction * kUsableGoodputFraction);
  }

  void RunFor(Duration duration, bool takes_samples = true) {
    for (const Instant end = sample_.time + duration; sample_.time < end; sample_.time += 1ms) {
      history_.push_front(sample_);
      history_.resize(kMaxAcknowledgementDelay / 1ms + 1, sample_);
      if (takes_samples && sample_.time >= estimator_.GetNextSampleTime()) {
        const double former_limit = GetLimit();
        LinkSample observed = sample_;
        const LinkSample& acknowledged = history_.at(acknowledgement_delay / 1ms);
        observed.media_delivered = acknowledged.media_delivered;
        observed.padding_delivered = acknowledged.padding_delivered;
        observed.has_opposite_drop = has_opposite_drop;
        observed.has_opposite_deep_drop = has_opposite_deep_drop;
        observed.is_media_backlogged &= reports_media_backlog;
        observed.media_delivered -= max_counter_lag.ScaleBy(random_.DrawUniform());
        const Bytes total = sample_.media_delivered + sample_.padding_delivered;
        observed.media_delivered -= Bytes(total.count() % packet_size.count());
        if (is_padding_stalled) observed.padding.state = PaddingState::kStalled;
        sample_.padding.outstanding += estimator_.HandleSample(observed).size;
        limit_change_count += GetLimit() != former_limit;
      }
      TransferFor(1ms);
    }
  }

  double GetLimit() const { return ToFraction(estimator_.GetCapacity().limit_bps()); }
  double GetMeasured() const { return ToFraction(estimator_.GetCapacity().measured_bps()); }
  double GetPacingRate() const { return estimator_.GetPacingRate() / full_rate_; }
  Bytes media_delivered() const { return sample_.media_delivered; }
  Bytes padding_delivered() const { return sample_.padding_delivered; }

  double capacity = 1;
  double peer_capacity = 100;         // The peers report that they limit the padding to this.
  bool is_padding_stalled = false;    // As the estimator observes it.
  bool reports_media_backlog = true;  // An ingress link does not.
  Duration acknowledgement_delay{};
  bool has_opposite_drop = false;
  bool has_opposite_deep_drop = false;
  Bytes max_counter_lag;
  Bytes packet_size = 1_B;  // The counters advance in steps of this size.
  int limit_change_count = 0;
  Bytes media_backlog;

 private:
  double ToFraction(int64_t bps) const {
    return Rate(bps) / full_rate_.ScaleBy(kUsableGoodputFraction);
  }

  void TransferFor(Duration step) {
    PaddingStatus& padding = sample_.padding;
    const Bytes submitted = std::min(media_rate_, estimator_.GetPacingRate()) * step;
    media_backlog += submitted;
    sample_.media_submitted += submitted;
    const Bytes budget = full_rate_.ScaleBy(capacity) * step;
    const Bytes peer_budget = full_rate_.ScaleBy(peer_capacity) * step;
    const double share = budget / std::max(media_backlog + padding.outstanding, budget);
    const Bytes padding_size = std::min(padding.outstanding.ScaleBy(share), peer_budget);
    const Bytes media_size = std::min(media_backlog, budget - padding_size);
    media_backlog -= media_size;
    padding.outstanding -= padding_size;
    sample_.media_delivered += media_size;
    sample_.padding_delivered += padding_size;
    sample_.is_media_backlogged = media_backlog > media_rate_ * 20ms;
    const bool is_backlogged = padding.outstanding > 0_B && padding_size < peer_budget;
    padding.state = is_backlogged ? PaddingState::kBacklogged : PaddingState::kDraining;
    if (peer_capacity == 0) padding = {PaddingState::kStalled};
  }

  const Rate full_rate_;
  LinkEstimator estimator_;
  LinkSample sample_{.time = Instant(1h)};
  std::deque<LinkSample> history_;  // One for each millisecond, newest first.
  Rate media_rate_;
  Random random_{1};
};

TEST(LinkEstimatorTest, MeasuresTheDemandWithHeadroomAndFollowsABurst) {
  EXPECT_EQ(LinkEstimator(10_Gbps, 1).GetCapacity().measured_bps(), 0);
  ModelLink link(0, 0);
  EXPECT_NEAR(link.GetMeasured(), 0.2, 0.001);
  link.SetLoad(0.05, 0);
  link.RunFor(8s);
  EXPECT_NEAR(link.GetMeasured(), 0.2, 0.001);
  EXPECT_LT(link.padding_delivered() / 10s / kFullRate, 0.02);
  link.SetLoad(0.7, 0);
  link.RunFor(100ms);
  EXPECT_NEAR(link.GetMeasured(), 0.9, 0.001);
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
        link.has_opposite_drop = time > 500ms;
        const double fraction =
            std::pow(std::sin(std::numbers::pi * ToSeconds(time) / ToSeconds(period)), 2);
        link.acknowledgement_delay =
            std::chrono::round<Duration>(kMaxAcknowledgementDelay * fraction);
        link.RunFor(1ms);
      }
      SCOPED_TRACE(testing::Message() << period.count() << " " << phase.count());
      ASSERT_LE(link.GetLimit() * kUsableGoodputFraction, 0.6);
      ASSERT_GE(link.GetLimit(), 0.6 * 0.7);
    }
  }
}

TEST(LinkEstimatorTest, ADropOfTheOppositeDirectionReplacesTheSecondProbe) {
  for (const double capacity : {0.9, 1.0}) {
    ModelLink link(1, 0.7);
    link.capacity = capacity;
    link.has_opposite_drop = true;
    link.RunFor(500ms);
    EXPECT_NEAR(link.GetLimit(), capacity, 0.01);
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

TEST(LinkEstimatorTest, ADeepDropOfTheOppositeDirectionLowersOnlyTheMeasuredRate) {
  ModelLink link(0.6, 0.05);
  link.has_opposite_deep_drop = true;
  RunWithAcknowledgementLoss(link, 1400ms);
  EXPECT_LT(link.GetMeasured(), 0.3);
  EXPECT_EQ(link.limit_change_count, 0);
}

TEST(LinkEstimatorTest, ADeepDropOfTheOppositeDirectionRevokesARecentImpreciseDrop) {
  ModelLink link(0.6, 0.05);
  RunWithAcknowledgementLoss(link, 1s);
  ASSERT_LT(link.GetLimit(), 0.3);
  link.has_opposite_deep_drop = true;
  RunWithAcknowledgementLoss(link, 200ms);
  EXPECT_NEAR(link.GetLimit(), 1, 0.001);
}

TEST(LinkEstimatorTest, DetectsADeepDropOfBothDirections) {
  for (const Bytes max_counter_lag : {0_B, 8_MiB}) {
    ModelLink link(1, 0.9);
    link.has_opposite_deep_drop = true;
    link.max_counter_lag = max_counter_lag;
    link.capacity = 0.2;
    link.RunFor(max_counter_lag == 0_B ? 350ms : 3s);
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
  EXPECT_NEAR(link.GetMeasured(), 0.2, 0.01);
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
