#include <gtest/gtest.h>

#include "capacity/backlog_detector.h"
#include "capacity/link_estimator.h"
#include "capacity/paths/path_probe.h"

namespace wavelength {
namespace {

TEST(UnsentMediaDetectorTest, MediaWaitsOnlyIfHalfOfItsConnectionsAreBehindForMostOfTheTime) {
  const auto is_waiting = [](const std::vector<int>& unsent_counts) {
    UnsentMediaDetector detector;
    for (int round = 0; round < 10; ++round) {
      for (const int count : unsent_counts) detector.AddSample(count, /*active_count=*/4);
    }
    return detector.IsMediaWaiting();
  };
  EXPECT_TRUE(is_waiting({2}));
  EXPECT_TRUE(is_waiting({4, 3, 2, 4, 0}));
  EXPECT_FALSE(is_waiting({1}));
  EXPECT_FALSE(is_waiting({0, 0, 0, 4, 4, 4}));
}

// One region, whose path delivers padding at once unless `is_paused_`.
class PathPaddingTest : public testing::Test, public PathProbeEffects {
 protected:
  PathSample TakePathSample() override {
    return {.time = now_, .regions = {{"region", region_}}, .egress_rate = 10_Gbps};
  }

  void OrderPadding(const std::string& /*region*/, const PaddingOrder& order) override {
    ordered_size_ += order.size;
    if (!is_paused_) region_.padding_delivered += order.size;
  }

  void SendProbeReport(const pb::PathProbeReport& report) override {
    delivery_ = report.regions(0);
  }

  void StartProbe(bool is_long, Rate padding_rate = 50_Mbps) {
    pb::PathProbeOrder order;
    order.set_is_long(is_long);
    pb::PathProbeOrder::Padding& padding = *order.add_padding();
    padding.set_region("region");
    padding.set_rate_bps(padding_rate.count());
    padding.set_offered_bps((100_Mbps).count());
    padding.set_replaces_media(true);
    probe_.StartProbe(0, order, now_);
  }

  void RunFor(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) now_ = std::min(probe_.Flush(now_), end);
  }

  Instant now_{1h};
  RegionSample region_{.padding = {.state = PaddingState::kDraining}};
  bool is_paused_ = false;
  Bytes ordered_size_;
  pb::RegionDelivery delivery_;
  PathProbe probe_{*this};
};

TEST_F(PathPaddingTest, AShortProbeDoesNotReplaceMediaThatWaitsForItsConnections) {
  StartProbe(/*is_long=*/false);
  RunFor(1s);
  EXPECT_GT(Rate(delivery_.carried_bps()), 90_Mbps);
  region_.is_media_waiting = true;
  StartProbe(/*is_long=*/false);
  RunFor(1s);
  EXPECT_NEAR(Rate(delivery_.carried_bps()) / 10_Mbps, 1, 0.1);
}

TEST_F(PathPaddingTest, PaddingDoesNotReplaceMediaThatALongQueueDelays) {
  for (const bool is_long : {false, true}) {
    for (const Duration delay : {20ms, 75ms}) {
      region_.queueing_delay = delay;
      ordered_size_ = 0_B;
      StartProbe(is_long, /*padding_rate=*/10_Mbps);
      RunFor(1s);
      const Rate rate = ordered_size_ / GetPathProbeDuration(is_long);
      EXPECT_TRUE(delay == 20ms ? rate > 70_Mbps : rate < 15_Mbps) << rate.count();
    }
  }
}

TEST_F(PathPaddingTest, ReportsTheIntervalsInWhichThePathOrTheOriginPaused) {
  StartProbe(/*is_long=*/true);
  RunFor(1s);
  EXPECT_EQ(delivery_.silent_interval_mask(), 0);

  StartProbe(/*is_long=*/true);
  RunFor(100ms);  // The window begins after 60 ms.
  is_paused_ = true;
  RunFor(50ms);
  is_paused_ = false;
  RunFor(51ms);
  now_ += 59ms;
  RunFor(1s);
  EXPECT_EQ(delivery_.silent_interval_mask(), 0b11'1000'1100);
}

TEST(PaddingPriorityTest, AnOriginOffersNoPaddingInPlaceOfMediaThatWaitsForItsConnections) {
  const auto compute_first_order = [](bool is_media_waiting) {
    LinkEstimator estimator(100_Mbps, /*byte_scale=*/1);
    estimator.SetDemand(90_Mbps);
    return estimator.HandleSample({.time = Instant(1h),
                                   .is_media_waiting = is_media_waiting,
                                   .padding = {.state = PaddingState::kDraining}});
  };
  EXPECT_GT(compute_first_order(false).size, 0_B);
  EXPECT_EQ(compute_first_order(true).size, 0_B);
}

// An origin pads a relay's ingress by a fifth, except while that has a queue of 10 ms.
TEST(PaddingPriorityTest, MediaThatFillsAnIngressKeepsItsRateBesideAnOriginsPadding) {
  constexpr Rate kLimit = 100_Mbps;
  PacingPolicy policy(kLimit);
  LinkSample sample{.time = Instant(1h), .is_counted_on_arrival = true};
  for (Duration time{}; time < 10s; time += 5ms) {
    policy.AddSample(sample);
    sample.time += 5ms;
    const Bytes padding = policy.GetQueueDelay() < 10ms ? kLimit / 5 * 5ms : 0_B;
    sample.padding_delivered += padding;
    sample.media_submitted += policy.GetRate() * 5ms;
    sample.media_delivered =
        std::min(sample.media_submitted, sample.media_delivered + kLimit * 5ms - padding);
    ASSERT_LT(policy.GetQueueDelay(), 25ms);
  }
  EXPECT_GT(sample.media_delivered / 10s, 96_Mbps);
  EXPECT_NEAR(policy.GetCarriedRate() / kLimit, 1, 0.01);
}

}  // namespace
}  // namespace wavelength
