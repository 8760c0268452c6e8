#include "capacity/media/capacity_estimator.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

constexpr Rate kLinkRate = 1000_Mbps;
constexpr Rate kUsableRate = 970_Mbps;

// A node that sends its media in paced batches through a link with a queue of 50 ms.
class CapacityEstimatorTest : public testing::Test {
 protected:
  void RunSlot() {
    if (slot_count_++ % kSlotsPerCycle == 0) {
      estimator_.StartCycle(now_);
      waiting_media_ += media_rate_ * kBatchCycle;
    }
    estimator_.SetDemand(demand_, now_);
    const Bytes paced_size = std::min(estimator_.GetPacingRate(now_), sender_rate_) * kSlotTime;
    const Bytes media = std::min(waiting_media_, paced_size);
    const Bytes offered_size = estimator_.GetOffer(now_).value_or(LinkOffer()).rate * kSlotTime;
    const Bytes min_padding = estimator_.GetMinPaddingRate() * kSlotTime;
    const Bytes submitted = std::clamp(offered_size, media, paced_size) + min_padding;
    waiting_media_ -= media;
    padding_ += submitted - media;
    const Bytes deliverable =
        std::min(backlog_ + submitted, media_path_rate_ * kSlotTime + min_padding);
    const bool is_shaper_late = late_slot_interval_ > 0 && slot_count_ % late_slot_interval_ == 0;
    tokens_ = std::min(tokens_, capacity_ * bucket_time_) + capacity_ * kSlotTime;
    const Bytes delivered = is_shaper_late ? 0_B : std::min(deliverable, tokens_);
    tokens_ -= delivered;
    backlog_ += submitted - delivered;
    now_ += kSlotTime;
    reverse_queue_slot_count_ += has_reverse_queue_;
    const Duration delay = std::min(backlog_ / capacity_, max_queue_delay_) + added_delay_;
    estimator_.AddSlot(
        {.end_time = now_,
         .duration = kSlotTime,
         .delivered = CountAcknowledgements(delivered),
         .submitted = submitted,
         .queue_delay = lacks_timestamps_ || is_path_down_ ? std::nullopt : std::optional(delay),
         .timestamp_count = estimator_.is_measuring_drop() ? 4 : 1,
         .withheld_time = withheld_time_,
         .stolen_fraction = stolen_fraction_,
         .late_fraction = ToSeconds(withheld_time_) / ToSeconds(kSlotTime),
         .reverse_delay = GetReverseDelay(),
         .has_loss = max_queue_delay_ == 0us && backlog_ > 0_B,
         .lacks_timestamps = lacks_timestamps_});
  }

  // The queue of the opposite direction grows to 60 ms and drains again in every 300 ms.
  Duration GetReverseDelay() const {
    return FromSeconds(0.06 *
                       std::pow(std::sin(std::numbers::pi * reverse_queue_slot_count_ / 15), 2));
  }

  Bytes CountAcknowledgements(Bytes delivered) {
    if (!has_queued_acknowledgements_) return delivered;
    unacknowledged_ += delivered;
    const Bytes size = std::max(unacknowledged_ - capacity_ * GetReverseDelay(), 0_B);
    unacknowledged_ -= size;
    return size;
  }

  void RunFor(Duration duration) {
    for (const Instant end_time = now_ + duration; now_ < end_time;) RunSlot();
  }

  // Returns the time until the limit changes, or `timeout`.
  Duration RunUntilLimitChanges(Duration timeout) {
    const Instant start_time = now_;
    const Rate limit = estimator_.limit();
    while (now_ < start_time + timeout && estimator_.limit() == limit) RunSlot();
    return now_ - start_time;
  }

  void StartLoad(Rate demand, Rate media_rate) {
    demand_ = demand;
    media_rate_ = media_rate;
    RunFor(10 * kBatchCycle);
    padding_ = 0_B;
  }

  CapacityEstimator estimator_{LinkKind::kNode, kLinkRate, /*byte_scale=*/1};
  Rate capacity_ = kLinkRate;
  Rate sender_rate_ = 100_Gbps;      // What the node's CPU time permits.
  Rate media_path_rate_ = 100_Gbps;  // Of a policer that padding does not cross.
  Duration max_queue_delay_ = 50ms;  // 0 for a policer.
  int late_slot_interval_ = 0;  // Unless it is 0, the link is stopped in one of this many slots.
  bool lacks_timestamps_ = false;
  bool has_reverse_queue_ = false;
  int reverse_queue_slot_count_ = 0;
  bool is_path_down_ = false;
  bool has_queued_acknowledgements_ = false;
  Bytes unacknowledged_;
  Duration withheld_time_{};  // In each slot.
  double stolen_fraction_ = 0;
  Rate demand_;
  Rate media_rate_;
  Duration added_delay_{};
  Instant now_{100s};
  int slot_count_ = 0;
  Bytes waiting_media_;
  Duration bucket_time_{};
  Bytes tokens_;
  Bytes backlog_;
  Bytes padding_;
};

// The parameter is the slot of the cycle in which the link drops.
class DropPhaseTest : public CapacityEstimatorTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(AllSlots, DropPhaseTest, testing::Range(0, 2 * kSlotsPerCycle));

TEST_F(CapacityEstimatorTest, ALinkHasNoMeasuredRateBeforeItsFirstProof) {
  EXPECT_EQ(estimator_.GetCapacity().measured_bps(), 0);
  EXPECT_EQ(Rate(estimator_.GetCapacity().limit_bps()), kUsableRate);
}

TEST_F(CapacityEstimatorTest, MediaAloneProvesALoadedLink) {
  StartLoad(kUsableRate, 700_Mbps);
  for (int count = 0; count < 500; ++count) {
    RunSlot();
    ASSERT_EQ(estimator_.measured(), kUsableRate);
  }
  EXPECT_EQ(padding_, 0_B);
}

TEST_F(CapacityEstimatorTest, MediaLeavesBelowTheLimitUnlessItNeedsTheWholeLink) {
  const auto measure_pacing_fraction = [&] {
    double sum = 0;
    for (int count = 0; count < 10 * kSlotsPerCycle; ++count) {
      RunSlot();
      sum += estimator_.GetPacingRate(now_) / kLinkRate;
    }
    return sum / (10 * kSlotsPerCycle);
  };
  StartLoad(kUsableRate, 700_Mbps);
  EXPECT_LT(measure_pacing_fraction(), 0.93);
  StartLoad(kUsableRate, kUsableRate);
  EXPECT_GT(measure_pacing_fraction(), 0.99);
}

TEST_F(CapacityEstimatorTest, PaddingTakesUnderFourPercentOfAnIdleLink) {
  StartLoad(Rate(), Rate());
  RunFor(10s);
  EXPECT_GE(estimator_.measured(), 200_Mbps * 2 / 3);
  EXPECT_LT(padding_, (kLinkRate * 10s).ScaleBy(0.04));
}

TEST_F(CapacityEstimatorTest, TheMeasuredRateLeadsAGrowingDemandWithoutMedia) {
  StartLoad(Rate(), Rate());
  for (; demand_ < kUsableRate; demand_ += 400_Mbps / (1s / kSlotTime)) {
    ASSERT_GE(estimator_.measured(), demand_);
    RunSlot();
  }
}

TEST_P(DropPhaseTest, ADropUnderLoadIsMeasuredWithin600Ms) {
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 600ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
  EXPECT_LE(estimator_.measured(), capacity_);
}

TEST_P(DropPhaseTest, ADropThatOnlyTheReservationsExceedIsMeasuredWithin900Ms) {
  StartLoad(700_Mbps, Rate());
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 900ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, ABurstOfDemandOnADroppedIdleLinkIsNeverProven) {
  capacity_ = 600_Mbps;
  StartLoad(Rate(), Rate());
  demand_ = kUsableRate;
  for (int count = 0; count < 500; ++count) {
    RunSlot();
    ASSERT_LE(estimator_.measured(), capacity_);
  }
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, AShortfallWithoutAQueueLowersOnlyTheMeasuredRate) {
  StartLoad(kUsableRate, 700_Mbps);
  sender_rate_ = 300_Mbps;
  RunFor(1s);
  EXPECT_LE(estimator_.measured(), sender_rate_);
  RunFor(10s);
  EXPECT_EQ(estimator_.limit(), kLinkRate);
}

TEST_F(CapacityEstimatorTest, ALongerRouteIsNoDrop) {
  StartLoad(400_Mbps, 200_Mbps);
  added_delay_ = 15ms;
  EXPECT_EQ(RunUntilLimitChanges(10s), 10s);
}

TEST_F(CapacityEstimatorTest, AShaperThatIsSometimesLateIsNoDrop) {
  StartLoad(kUsableRate, 900_Mbps);
  late_slot_interval_ = 5;
  EXPECT_EQ(RunUntilLimitChanges(10s), 10s);
}

TEST_F(CapacityEstimatorTest, ASlowSenderOnAHostThatDelaysItsTimestampsIsNoDrop) {
  StartLoad(kUsableRate, 700_Mbps);
  sender_rate_ = 300_Mbps;
  added_delay_ = 15ms;
  EXPECT_EQ(RunUntilLimitChanges(10s), 10s);
}

TEST_F(CapacityEstimatorTest, AQueueThatNeverDrainsIsADropDespiteWithheldCpuTime) {
  StartLoad(kUsableRate, 700_Mbps);
  withheld_time_ = kSlotTime / 5;
  capacity_ = 780_Mbps;
  media_rate_ = 900_Mbps;
  max_queue_delay_ = 60ms;
  backlog_ = capacity_ * 100ms;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, OnlyAShortfallBeyondTheWithheldCpuTimeIsADrop) {
  max_queue_delay_ = 30ms;
  StartLoad(kUsableRate, 700_Mbps);
  withheld_time_ = kSlotTime * 2 / 5;
  capacity_ = 600_Mbps;
  EXPECT_EQ(RunUntilLimitChanges(10s), 10s);
  EXPECT_LE(estimator_.measured(), capacity_);
  capacity_ = 300_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, ASeverelyStarvedHostLowersOnlyTheMeasuredRate) {
  StartLoad(kUsableRate, 200_Mbps);
  stolen_fraction_ = 0.6;
  for (int count = 0; count < 200; ++count) {
    capacity_ = count % 2 == 0 ? 400_Mbps : 20_Mbps;
    ASSERT_EQ(RunUntilLimitChanges(140ms), 140ms);
  }
  EXPECT_LE(estimator_.measured(), 400_Mbps);
}

TEST_F(CapacityEstimatorTest, AnEvenRateOnASeverelyStarvedHostIsADropOnceItHasLasted) {
  StartLoad(kUsableRate, 700_Mbps);
  stolen_fraction_ = 0.6;
  capacity_ = 250_Mbps;
  EXPECT_EQ(RunUntilLimitChanges(2500ms), 2500ms);
  EXPECT_LT(RunUntilLimitChanges(2s), 2s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, AThreadThatWaitsForACpuStillMeasuresAnEvenDropWithinASecond) {
  StartLoad(kUsableRate, 900_Mbps);
  withheld_time_ = kSlotTime * 3 / 5;
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, ADropOnAMildlyStarvedHostIsMeasuredWithin700Ms) {
  stolen_fraction_ = 0.15;
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 700ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, AShortfallThatMildStarvationExplainsMustLastForSeconds) {
  StartLoad(kUsableRate, 700_Mbps);
  stolen_fraction_ = 0.3;
  capacity_ = 750_Mbps;
  EXPECT_EQ(RunUntilLimitChanges(2s), 2s);
  capacity_ = kLinkRate;
  EXPECT_EQ(RunUntilLimitChanges(2s), 2s);
  capacity_ = 750_Mbps;
  const Duration detection_time = RunUntilLimitChanges(10s);
  EXPECT_GT(detection_time, 2500ms);
  EXPECT_LT(detection_time, 4s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, ALimitThatStarvationMayHaveCausedEndsWithoutAHoldDown) {
  StartLoad(kUsableRate, 300_Mbps);
  stolen_fraction_ = 0.2;
  capacity_ = 600_Mbps;
  ASSERT_LT(RunUntilLimitChanges(2s), 1s);
  capacity_ = kLinkRate;
  EXPECT_LE(RunUntilLimitChanges(10s), 2s);
  EXPECT_EQ(estimator_.limit(), kLinkRate);
}

TEST_P(DropPhaseTest, ALimitThatIsFourPercentTooHighIsCorrectedBeforeTwoSeconds) {
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 624_Mbps;
  const Duration detection_time = RunUntilLimitChanges(2s);
  capacity_ = 600_Mbps;
  media_rate_ = 500_Mbps;
  EXPECT_LE(detection_time + RunUntilLimitChanges(3s), 2s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
  EXPECT_EQ(RunUntilLimitChanges(20s), 20s);
}

TEST_P(DropPhaseTest, TheStartOfASecondDropCorrectsNoLimit) {
  StartLoad(kUsableRate, 700_Mbps);
  capacity_ = 600_Mbps;
  RunUntilLimitChanges(2s);
  media_rate_ = 590_Mbps;
  RunFor(400ms + kSlotTime * GetParam());
  capacity_ = 360_Mbps;
  RunUntilLimitChanges(2s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, APolicerIsMeasuredWithin600Ms) {
  max_queue_delay_ = 0us;
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 600ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_F(CapacityEstimatorTest, LossesBeyondTheLinkAreNoDrop) {
  max_queue_delay_ = 0us;
  StartLoad(kUsableRate, 700_Mbps);
  media_path_rate_ = 600_Mbps;
  EXPECT_EQ(RunUntilLimitChanges(10s), 10s);
}

TEST_P(DropPhaseTest, WithoutTimestampsADropIsMeasuredWithin900Ms) {
  lacks_timestamps_ = true;
  StartLoad(kUsableRate, 700_Mbps);
  EXPECT_EQ(RunUntilLimitChanges(5s + kSlotTime * GetParam()), 5s + kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 900ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, AShortOutageIsNoDrop) {
  StartLoad(kUsableRate, 900_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 1_kbps;
  is_path_down_ = true;
  RunFor(260ms);
  capacity_ = kLinkRate;
  is_path_down_ = false;
  RunFor(1s);
  EXPECT_EQ(estimator_.limit(), kLinkRate);
}

TEST_P(DropPhaseTest, ADropJustBelowASteadyDemandIsMeasuredWithinASecond) {
  StartLoad(700_Mbps, 500_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 680_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

// A queue of the opposite direction holds back acknowledgements for a varying time.
TEST_P(DropPhaseTest, ADropIsMeasuredWithinASecondWhileAcknowledgementsAreQueued) {
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  has_reverse_queue_ = has_queued_acknowledgements_ = true;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.03);
}

TEST_P(DropPhaseTest, AReverseQueueThatAcknowledgementsPassChangesNoEstimate) {
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  has_reverse_queue_ = true;
  EXPECT_LE(RunUntilLimitChanges(2s), 1s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, ADropBehindAShortQueueIsMeasuredWithin600Ms) {
  max_queue_delay_ = 4ms;
  StartLoad(kUsableRate, 700_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 600_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 600ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, ADeepDropIsMeasuredWithin600Ms) {
  StartLoad(kUsableRate, 900_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 200_Mbps;
  EXPECT_LE(RunUntilLimitChanges(2s), 600ms);
  EXPECT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
}

TEST_P(DropPhaseTest, ADropJustBelowALowSteadyDemandIsMeasuredWithinASecond) {
  StartLoad(400_Mbps, 200_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 380_Mbps;
  RunFor(1s);
  EXPECT_NEAR(estimator_.limit() / kLinkRate, 0.38, 0.01);
}

TEST_P(DropPhaseTest, ADeepDropOfBothDirectionsIsMeasuredWithinASecond) {
  StartLoad(kUsableRate, 900_Mbps);
  RunFor(kSlotTime * GetParam());
  capacity_ = 200_Mbps;
  has_reverse_queue_ = has_queued_acknowledgements_ = true;
  RunFor(1s);
  EXPECT_NEAR(estimator_.limit() / kLinkRate, 0.2, 0.04);
}

TEST_F(CapacityEstimatorTest, ASecondDropHasALongerHoldDownUnlessItIsDeep) {
  StartLoad(900_Mbps, 50_Mbps);
  for (const Rate second_capacity : {600_Mbps, 100_Mbps}) {
    RunFor(30s);
    for (const Rate capacity : {600_Mbps, second_capacity}) {
      ASSERT_EQ(estimator_.limit(), kLinkRate);
      capacity_ = capacity;
      RunFor(3s);
      ASSERT_NEAR(estimator_.limit() / capacity, 1, 0.01);
      capacity_ = kLinkRate;
      RunFor(10s);
    }
    EXPECT_EQ(estimator_.limit() == kLinkRate, second_capacity == 100_Mbps);
  }
}

TEST_F(CapacityEstimatorTest, AFlappingLinkKeepsItsLowerLimit) {
  StartLoad(kUsableRate, 500_Mbps);
  for (const Duration half_period : {1s, 2s, 3s, 7s}) {
    int change_count = 0;
    for (Duration time{}; time < 120s; time += kSlotTime) {
      capacity_ = time / half_period % 2 == 0 ? 600_Mbps : kLinkRate;
      const Rate limit = estimator_.limit();
      RunSlot();
      change_count += estimator_.limit() != limit;
    }
    EXPECT_LE(change_count, 3) << ToSeconds(half_period);
    capacity_ = kLinkRate;
    RunFor(15s);
    EXPECT_EQ(estimator_.limit(), kLinkRate);
  }
}

TEST_F(CapacityEstimatorTest, TheLimitRisesInOneStepAfterTheHoldDown) {
  StartLoad(kUsableRate, 700_Mbps);
  capacity_ = 200_Mbps;
  RunUntilLimitChanges(2s);
  media_rate_ = 100_Mbps;
  EXPECT_EQ(RunUntilLimitChanges(20s), 20s);
  capacity_ = kLinkRate;
  const Duration recovery_time = RunUntilLimitChanges(20s);
  EXPECT_GE(recovery_time, 4s);
  EXPECT_LE(recovery_time, 6s);
  EXPECT_EQ(estimator_.limit(), kLinkRate);
}

// A relay's queue holds back 50 ms of a saturated shared link, and releases them in one slot.
TEST(SharedLinkProofTest, ReleasedBytesDoNotRaiseTheProofOfALinkWithAQueue) {
  constexpr Rate kCapacity = 200_Mbps;
  CapacityEstimator estimator(LinkKind::kDeclared, kLinkRate, /*byte_scale=*/1);
  Instant now{100s};
  estimator.SetDemand(kLinkRate / 2, now);
  const auto add_slot = [&](Duration delivered_time, Duration queue_delay) {
    estimator.AddSlot({.end_time = now += kSlotTime,
                       .duration = kSlotTime,
                       .delivered = kCapacity * delivered_time,
                       .queue_delay = queue_delay});
    EXPECT_LE(estimator.measured(), kCapacity);
  };
  add_slot(kSlotTime, 30ms);
  for (int count = 0; count < 5; ++count) add_slot(kSlotTime / 2, 0ms);
  add_slot(kSlotTime + 50ms, 0ms);
  for (int count = 0; count < kSlotsPerCycle; ++count) add_slot(kSlotTime, 0ms);
  EXPECT_GT(estimator.measured(), kCapacity.ScaleBy(0.8));
}

// The parameter is the time that the link's token bucket holds, in milliseconds.
class TokenBucketTest : public CapacityEstimatorTest, public testing::WithParamInterface<int> {
 protected:
  void DropLink() {
    StartLoad(kUsableRate, 900_Mbps);
    capacity_ = 600_Mbps;
    bucket_time_ = 1ms * GetParam();
    RunUntilLimitChanges(5s);
    ASSERT_NEAR(estimator_.limit() / capacity_, 1, 0.01);
    media_rate_ = 400_Mbps;
  }
};
INSTANTIATE_TEST_SUITE_P(Sizes, TokenBucketTest, testing::Values(10, 50, 200, 1000));

TEST_P(TokenBucketTest, TheBurstsOfAShaperRaiseNoLimit) {
  DropLink();
  EXPECT_EQ(RunUntilLimitChanges(120s), 120s);
}

TEST_P(TokenBucketTest, TheBurstsOfAPolicerRaiseNoLimit) {
  max_queue_delay_ = 0us;
  DropLink();
  EXPECT_EQ(RunUntilLimitChanges(120s), 120s);
}

TEST_P(TokenBucketTest, TheLimitEndsOnceTheLinkHasRecovered) {
  DropLink();
  RunFor(20s);
  capacity_ = kLinkRate;
  EXPECT_LT(RunUntilLimitChanges(30s), 15s);
  EXPECT_EQ(estimator_.limit(), kLinkRate);
}

TEST_F(CapacityEstimatorTest, APartialRecoveryRaisesTheLimitToTheSustainedRate) {
  StartLoad(kUsableRate, 900_Mbps);
  capacity_ = 600_Mbps;
  bucket_time_ = 100ms;
  RunUntilLimitChanges(5s);
  media_rate_ = 400_Mbps;
  capacity_ = 750_Mbps;
  RunUntilLimitChanges(30s);
  EXPECT_NEAR(estimator_.limit() / capacity_, 0.985, 0.015);
}

TEST_F(CapacityEstimatorTest, ALinkWhoseOffersKeepFailingGetsNoneInADrainCycle) {
  StartLoad(kUsableRate, 200_Mbps);
  const auto has_offer_in_drain_cycle = [&] {
    CapacityEstimator estimator = estimator_;
    estimator.SetDemand(demand_, now_);
    estimator.StartCycle(now_, /*is_drain_cycle=*/true);
    return estimator.GetOffer(now_).has_value();
  };
  sender_rate_ = 300_Mbps;
  RunFor(3 * kBatchCycle);
  EXPECT_TRUE(has_offer_in_drain_cycle());
  RunFor(6 * kBatchCycle);
  EXPECT_FALSE(has_offer_in_drain_cycle());
}

TEST_F(CapacityEstimatorTest, ProofsExpireWithinASecondWithoutSlots) {
  StartLoad(kUsableRate, 700_Mbps);
  estimator_.ExpireProofs(now_ + 800ms);
  EXPECT_EQ(estimator_.measured(), Rate());
}

}  // namespace
}  // namespace wavelength
