#include "capacity/paths/path_probe.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

// One region, whose path delivers padding at once.
class PathProbeTest : public testing::Test, public PathProbeEffects {
 protected:
  PathSample TakePathSample() override {
    return {.time = now_, .regions = {{"region", region_}}, .egress_rate = 10_Gbps};
  }

  void OrderPadding(const std::string& /*region*/, const PaddingOrder& order) override {
    region_.padding_delivered += order.size;
    ++order_count_;
  }

  void SendProbeReport(const pb::PathProbeReport& report) override { reports_.push_back(report); }

  void StartProbe(uint32_t shard, bool is_long) {
    pb::PathProbeOrder order;
    order.set_is_long(is_long);
    order.set_round_trip_us(20'000);
    pb::PathProbeOrder::Padding& padding = *order.add_padding();
    padding.set_region("region");
    padding.set_rate_bps((100_Mbps).count());
    padding.set_offered_bps((100_Mbps).count());
    padding.set_replaces_media(is_long);
    probe_.StartProbe(shard, order, now_);
  }

  void RunFor(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) now_ = std::min(probe_.Flush(now_), end);
  }

  Instant now_{1h};
  RegionSample region_{.padding = {.state = PaddingState::kDraining}};
  int order_count_ = 0;
  std::vector<pb::PathProbeReport> reports_;
  PathProbe probe_{*this};
};

TEST_F(PathProbeTest, SendsNoPaddingWhileMediaWaitsForAFullLink) {
  region_.has_unsent_media = true;
  region_.queueing_delay = 50ms;
  for (const bool is_long : {false, true}) {
    reports_.clear();
    StartProbe(0, is_long);
    RunFor(1s);
    ASSERT_EQ(reports_.size(), 1);
    EXPECT_EQ(order_count_, 0);
    EXPECT_EQ(reports_[0].regions(0).backlog_fraction(), 1);
    EXPECT_EQ(reports_[0].regions(0).min_queueing_delay_us(), 50'000);
  }
}

TEST_F(PathProbeTest, ALongProbeKeepsItsRateDuringABurstOfMedia) {
  StartProbe(0, /*is_long=*/true);
  RunFor(30ms);
  region_.has_unsent_media = true;
  region_.queueing_delay = 50ms;
  RunFor(1s);
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_GT(Rate(reports_[0].regions(0).carried_bps()), 85_Mbps);
}

TEST_F(PathProbeTest, BytesThatWereSentBeforeAProbeProveNothing) {
  region_.padding.round_trip = 20ms;
  region_.in_flight = 1_MiB;
  StartProbe(0, /*is_long=*/false);
  RunFor(50ms);
  region_.media_delivered += std::exchange(region_.in_flight, 0_B);
  RunFor(1s);
  ASSERT_EQ(reports_.size(), 1);
  EXPECT_GT(Rate(reports_[0].regions(0).carried_bps()), 150_Mbps);
  EXPECT_GT(Rate(reports_[0].regions(0).proven_bps()), 50_Mbps);
  EXPECT_LE(Rate(reports_[0].regions(0).proven_bps()), 100_Mbps);
}

TEST_F(PathProbeTest, AlternatingOrdersOfTwoShardsProduceReports) {
  for (uint32_t index = 0; index < 4; ++index) {
    StartProbe(index % 2, /*is_long=*/true);
    RunFor(200ms);
  }
  EXPECT_EQ(reports_.size(), 2);
}

}  // namespace
}  // namespace wavelength
