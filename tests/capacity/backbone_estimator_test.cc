#include "capacity/paths/backbone_estimator.h"

#include <gtest/gtest.h>

#include <array>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

const PathSet kAllPaths{{0, 1, 2, 3}, {0, 1}};
const PathSet kFirstDownlink{{0, 1, 2, 3}, {0}};
const PathSet kSecondDownlink{{0, 1, 2, 3}, {1}};

// Four origins and two regions of 40 Gb/s, and one bottleneck that all traffic shares
// proportionally. The links are those of all paths, and of each region.
class ModelBackbone {
 public:
  ModelBackbone(PathSet bottleneck, std::optional<Rate> declared_rate)
      : bottleneck_(std::move(bottleneck)) {
    for (const char* name : {"a", "b", "c", "d"}) layout_.origins.push_back({name, 10_Gbps});
    for (const char* name : {"x", "y"}) layout_.regions.push_back({name, 0, 20_Gbps, 4});
    estimator.emplace(layout_);
    estimator->AddLink(kAllPaths, declared_rate);
    estimator->AddLink(kFirstDownlink, std::nullopt);
    estimator->AddLink(kSecondDownlink, std::nullopt);
  }

  // Spreads both evenly over all paths.
  void SetLoad(Rate demand, Rate media) {
    demand_ = demand;
    media_ = media;
  }

  void RunFor(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 10ms) {
      for (size_t index = 0; index < estimator->link_count(); ++index) {
        const Rate demand = demand_ * estimator->GetPaths(index).size() / kAllPaths.size();
        estimator->GetLink(index).SetDemand(demand.ScaleBy(kUsableGoodputFraction));
        estimator->GetLink(index).ExpireMeasurements(now_);
      }
      if (orders_.empty() && now_ >= estimator->GetNextProbeTime()) {
        orders_ = estimator->PlanProbe(limits, now_);
        probe_end_ = now_ + (orders_.front().is_long() ? 320ms : 100ms);
      } else if (!orders_.empty() && now_ >= probe_end_) {
        estimator->HandleReports(ExecuteOrders(), limits, now_);
        orders_.clear();
      }
    }
  }

  // Replaces the estimator by that of a new leader, which has only the durable estimates.
  void ReplaceLeader(std::optional<Rate> declared_rate) {
    const std::array estimates{GetEstimate(0), GetEstimate(1), GetEstimate(2)};
    estimator.emplace(layout_);
    estimator->AddLink(kAllPaths, declared_rate).RestoreEstimate(estimates[0], now_);
    estimator->AddLink(kFirstDownlink, std::nullopt).RestoreEstimate(estimates[1], now_);
    estimator->AddLink(kSecondDownlink, std::nullopt).RestoreEstimate(estimates[2], now_);
    orders_.clear();
  }

  // In Gb/s. The limit is 0 if it is unknown.
  double GetLimit(size_t index) { return GetEstimate(index).limit.value_or(Rate()) / 1_Gbps; }
  double GetMeasured(size_t index) { return GetEstimate(index).measured / 1_Gbps; }

  Rate capacity = 10_Gbps;
  bool are_paths_always_late = false;
  NodeLimits limits{std::vector(4, 10_Gbps), std::vector(2, 20_Gbps)};
  std::optional<BackboneEstimator> estimator;

 private:
  SharedLinkEstimate GetEstimate(size_t index) { return estimator->GetLink(index).estimate(); }

  PathProbeReports ExecuteOrders() const {
    PathGrid<Rate> offered(4, 2);
    kAllPaths.VisitPaths([&](PathIndex path) {
      const auto& order = orders_[path.origin].padding(static_cast<int>(path.destination));
      offered[path] = std::max(media_ / kAllPaths.size() + Rate(order.rate_bps()),
                               Rate(order.replaces_media() ? order.offered_bps() : 0));
    });
    const double fraction = capacity / std::max(offered.SumValues(bottleneck_), capacity);
    PathProbeReports reports(4, pb::PathProbeReport());
    kAllPaths.VisitPaths([&](PathIndex path) {
      const auto& order = orders_[path.origin].padding(static_cast<int>(path.destination));
      const double path_fraction = bottleneck_.ContainsPath(path) ? fraction : 1;
      const Rate carried = offered[path].ScaleBy(path_fraction);
      reports[path.origin]->set_is_long(orders_[path.origin].is_long());
      pb::RegionDelivery& delivery = *reports[path.origin]->add_regions();
      delivery.set_region(order.region());
      delivery.set_offered_bps(order.offered_bps());
      delivery.set_carried_bps(carried.count());
      delivery.set_media_bps(std::min(media_ / kAllPaths.size(), carried).count());
      delivery.set_backlog_fraction(path_fraction < 1 || are_paths_always_late ? 1 : 0);
    });
    return reports;
  }

  NetworkLayout layout_;
  PathSet bottleneck_;
  Rate demand_;
  Rate media_;
  Instant now_{1h};
  std::vector<pb::PathProbeOrder> orders_;
  Instant probe_end_;
};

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
