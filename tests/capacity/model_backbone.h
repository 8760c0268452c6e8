#pragma once

#include <gtest/gtest.h>

#include <array>

#include "capacity/link_rates.h"
#include "capacity/paths/backbone_estimator.h"

namespace wavelength {

inline const PathSet kAllPaths{{0, 1, 2, 3}, {0, 1}};
inline const PathSet kFirstDownlink{{0, 1, 2, 3}, {0}};
inline const PathSet kSecondDownlink{{0, 1, 2, 3}, {1}};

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
        estimator->GetLink(index).SetReservedRate(
            demand.ScaleBy(kUsableGoodputFraction * reserved_fraction));
        estimator->GetLink(index).ExpireMeasurements(now_);
      }
      if (orders_.empty() && now_ >= estimator->GetNextProbeTime()) {
        orders_ = estimator->PlanProbe(limits, now_);
        probe_end_ = now_ + (orders_.front().is_long() ? 320ms : 100ms);
      } else if (!orders_.empty() && now_ >= probe_end_) {
        if (are_probes_interrupted) {
          estimator->HandleInterruptedProbe(ExecuteOrders(), limits, now_);
        } else {
          estimator->HandleReports(ExecuteOrders(), limits, now_);
        }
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
  Instant now() const { return now_; }

  Rate capacity = 10_Gbps;
  bool are_origin_links_full = false;  // Of the padding of their own probes.
  bool are_paths_always_late = false;
  bool are_probes_interrupted = false;
  bool has_standing_queue = false;   // While the bottleneck is saturated.
  Duration common_queueing_delay{};  // Of all paths, at all times.
  double short_probe_factor = 1;     // The error of the rate that a saturated short probe reports.
  double short_proof_fraction = 1;   // Of the rate that a short probe carries.
  double reserved_fraction = 1;      // Of the demand.
  std::vector<uint32_t> silent_interval_masks = std::vector(4, 0U);  // Of each origin's paths.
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
      const bool is_exact = orders_[path.origin].is_long() || path_fraction == 1;
      const Rate carried =
          offered[path].ScaleBy(path_fraction * (is_exact ? 1 : short_probe_factor));
      reports[path.origin]->set_is_long(orders_[path.origin].is_long());
      reports[path.origin]->set_is_egress_full(are_origin_links_full);
      pb::RegionDelivery& delivery = *reports[path.origin]->add_regions();
      delivery.set_region(order.region());
      delivery.set_offered_bps(order.offered_bps());
      delivery.set_carried_bps(carried.count());
      delivery.set_proven_bps(
          offered[path]
              .ScaleBy(path_fraction * (orders_[path.origin].is_long() ? 1 : short_proof_fraction))
              .count());
      delivery.set_media_bps(std::min(media_ / kAllPaths.size(), carried).count());
      delivery.set_silent_interval_mask(silent_interval_masks[path.origin]);
      delivery.set_backlog_fraction(path_fraction < 1 || are_paths_always_late ? 1 : 0);
      delivery.set_min_queueing_delay_us(common_queueing_delay.count() +
                                         (has_standing_queue && path_fraction < 1 ? 50'000 : 0));
    });
    for (const size_t origin : limits.unreachable_origins) reports[origin].reset();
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

}  // namespace wavelength
