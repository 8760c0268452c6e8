#include "capacity/paths/backbone_estimator.h"

#include "capacity/paths/padding_plan.h"

namespace wavelength {
namespace {

// From the end of one probe to the start of the next.
constexpr Duration kLoadedProbeInterval = 200ms;
constexpr Duration kIdleProbeInterval = 600ms;
constexpr size_t kInitialProbeCount = 2;  // One without padding, and one with it.
// Keeps a suspected link saturated throughout the long probe that measures it.
constexpr double kSuspectOfferedRatio = 1.3;

constexpr double kMinLateFraction = 0.75;  // Of the measurement window.
constexpr double kMaxOnTimeFraction = 0.4;
// Padding must not fill a node's link, whose queue would hide a shared link's and delay the media.
struct NodeLoadFractions {
  double max_padded;    // Padding fills the link up to this fraction of its limit.
  double min_roomless;  // Above this, the link takes little more padding.
};
constexpr NodeLoadFractions kOriginFractions{0.87, 0.8};
// Padding between relays, which no origin counts, and uneven bursts can fill the rest of their
// links.
constexpr NodeLoadFractions kRegionFractions{0.78, 0.7};
// From this load of the relays' links on, a probe can congest them itself. Only a loss of media, or
// a rate that several probes repeat, then shows a shared bottleneck.
constexpr double kMinAmbiguousIngressFraction = 0.4;
constexpr double kMaxMediaLossFraction = 0.8;          // Of the media before the probe.
constexpr double kMaxAmbiguousCarriedFraction = 0.87;  // Of the offered rate.
constexpr double kMaxRepeatedRateChange = 0.04;
constexpr int kAmbiguousProbeCount = 3;
// Of the offered rate. In a short probe, no padding replaces the media that does not come.
constexpr double kMaxLongShortfallFraction = 0.93;
constexpr double kMaxShortShortfallFraction = 0.75;
constexpr double kMaxRateChange = 0.2;
constexpr double kMinImmediateDrop = 0.15;  // A smaller drop is measured twice.

PathState ClassifyPath(const pb::RegionDelivery& delivery) {
  if (!delivery.has_backlog_fraction()) return PathState::kIgnored;
  if (delivery.backlog_fraction() >= kMinLateFraction) return PathState::kLate;
  return delivery.backlog_fraction() <= kMaxOnTimeFraction ? PathState::kOnTime
                                                           : PathState::kUncertain;
}

Rate SumNodeLimits(const NodeLimits& limits, const PathSet& paths) {
  Rate egress;
  Rate ingress;
  for (const size_t index : paths.origins) egress += limits.origins[index];
  for (const size_t index : paths.destinations) ingress += limits.regions[index];
  return std::min(egress, ingress);
}

}  // namespace

bool BackboneEstimator::Evidence::HasShortfall(const PathSet& paths) const {
  return carried.SumValues(paths) <
         offered.SumValues(paths).ScaleBy(is_long ? kMaxLongShortfallFraction
                                                  : kMaxShortShortfallFraction);
}

BackboneEstimator::BackboneEstimator(const NetworkLayout& layout)
    : layout_(layout), media_(layout.origins.size(), layout.regions.size()) {}

SharedLinkEstimator& BackboneEstimator::AddLink(const PathSet& paths,
                                                std::optional<Rate> configured_rate) {
  link_paths_.push_back(paths);
  return links_.emplace_back(configured_rate.value_or(layout_.ComputeMaxRate(paths)),
                             configured_rate.has_value(), layout_.byte_scale);
}

Instant BackboneEstimator::GetNextProbeTime() const {
  if (links_.empty()) return Instant::max();
  if (IsInconclusive() || std::ranges::any_of(links_, &SharedLinkEstimator::NeedsRaise)) {
    return Instant::min();
  }
  return last_probe_end_ + (HasDemand() ? kLoadedProbeInterval : kIdleProbeInterval);
}

bool BackboneEstimator::IsInconclusive() const {
  return !links_.empty() && (finished_probe_count_ < kInitialProbeCount || !suspects_.empty());
}

bool BackboneEstimator::HasDemand() const {
  return std::ranges::any_of(links_, [](const auto& link) { return link.demand() > Rate(); });
}

Instant BackboneEstimator::GetRemeasurementTime() const {
  Instant time = Instant::max();
  for (const SharedLinkEstimator& link : links_) time = std::min(time, link.GetRemeasurementTime());
  return time;
}

std::vector<pb::PathProbeOrder> BackboneEstimator::PlanProbe(const NodeLimits& limits,
                                                             Instant now) {
  // Overlapping links are remeasured together, or each limit would keep the other from rising.
  const bool is_remeasurement = suspects_.empty() && now >= GetRemeasurementTime();
  std::vector<PaddingGoal> goals;
  goals.reserve(links_.size() + suspects_.size() + limits.origins.size() + limits.regions.size());
  for (size_t index = 0; index < links_.size(); ++index) {
    goals.push_back({link_paths_[index], links_[index].ComputeOfferedRate(now),
                     links_[index].ComputeMaxOfferedRate(is_remeasurement, now)});
  }
  // If the nodes' links have room for the padding of only some links, those take turns.
  std::ranges::rotate(goals,
                      goals.begin() + static_cast<ptrdiff_t>(finished_probe_count_ % goals.size()));
  // Other padding could saturate other resources, and so hide the suspected ones.
  if (!suspects_.empty()) {
    for (PaddingGoal& goal : goals) goal.target_rate = Rate();
  }
  for (const Suspect& suspect : suspects_) {
    const Rate rate = suspect.carried.ScaleBy(kSuspectOfferedRatio);
    goals.insert(goals.begin(), {suspect.paths, rate, rate});
  }
  for (const size_t index : media_.all_paths().origins) {
    goals.push_back({media_.SelectOrigin(index), Rate(),
                     limits.origins[index].ScaleBy(kOriginFractions.max_padded)});
  }
  for (const size_t index : media_.all_paths().destinations) {
    goals.push_back({media_.SelectDestination(index), Rate(),
                     limits.regions[index].ScaleBy(kRegionFractions.max_padded)});
  }
  // The first probe only finds the media rates, which the padding complements.
  if (finished_probe_count_ == 0) goals.clear();
  const PathGrid<Rate> padding = PlanPadding(media_, goals);

  PathGrid<int> measured_paths(layout_.origins.size(), layout_.regions.size());
  for (const Suspect& suspect : suspects_) measured_paths.FillPaths(suspect.paths, 1);
  for (size_t index = 0; index < links_.size() && is_remeasurement; ++index) {
    if (now >= links_[index].GetRemeasurementTime())
      measured_paths.FillPaths(link_paths_[index], 1);
  }
  // A new leader has no earlier probes that cover a window with little media.
  for (size_t index = 0; index < links_.size() && suspects_.empty(); ++index) {
    if (links_[index].estimate().measured < links_[index].GetRestoredRate(now))
      measured_paths.FillPaths(link_paths_[index], 1);
  }
  pb::PathProbeOrder common_order;
  common_order.set_is_long(!suspects_.empty() || is_remeasurement);
  common_order.set_round_trip_us(round_trip_.count());
  std::vector<pb::PathProbeOrder> orders(layout_.origins.size(), common_order);
  padding.all_paths().VisitPaths([&](PathIndex path) {
    pb::PathProbeOrder::Padding& entry = *orders[path.origin].add_padding();
    entry.set_region(layout_.regions[path.destination].name);
    entry.set_rate_bps(padding[path].count());
    entry.set_offered_bps((media_[path] + padding[path]).count());
    entry.set_replaces_media(measured_paths[path] != 0);
  });
  return orders;
}

BackboneEstimator::Evidence BackboneEstimator::CollectEvidence(const PathProbeReports& reports,
                                                               const NodeLimits& limits) {
  const size_t origin_count = layout_.origins.size();
  const size_t region_count = layout_.regions.size();
  Evidence evidence{.carried = {origin_count, region_count},
                    .offered = {origin_count, region_count},
                    .former_media = media_,
                    .states = {origin_count, region_count, PathState::kIgnored},
                    .full_resource_counts = {origin_count, region_count},
                    .roomless_node_counts = {origin_count, region_count},
                    .unreported_media = {origin_count, region_count}};
  const auto add_full_resource = [&](const PathSet& paths) {
    paths.VisitPaths([&](PathIndex path) { ++evidence.full_resource_counts[path]; });
  };
  round_trip_ = {};
  for (size_t origin = 0; origin < origin_count; ++origin) {
    const PathSet paths = media_.SelectOrigin(origin);
    if (limits.origins[origin] == Rate() || reports[origin]) media_.FillPaths(paths, Rate());
    if (!reports[origin] || reports[origin]->is_egress_full()) add_full_resource(paths);
    if (!reports[origin]) {
      paths.VisitPaths([&](PathIndex path) { evidence.unreported_media[path] = media_[path]; });
      continue;
    }
    evidence.is_long = reports[origin]->is_long();
    round_trip_ = std::max(round_trip_, Duration(reports[origin]->round_trip_us()));
    for (const pb::RegionDelivery& delivery : reports[origin]->regions()) {
      const std::optional<size_t> region = layout_.FindRegion(delivery.region());
      if (!region) continue;
      media_[{origin, *region}] = Rate(delivery.media_bps());
      evidence.carried[{origin, *region}] = Rate(delivery.carried_bps());
      evidence.offered[{origin, *region}] = Rate(delivery.offered_bps());
      evidence.states[{origin, *region}] = ClassifyPath(delivery);
    }
  }
  const auto check_room = [&](const PathSet& paths, Rate limit, NodeLoadFractions fractions) {
    if (evidence.carried.SumValues(paths) < limit.ScaleBy(fractions.min_roomless)) return;
    evidence.roomless_node_counts.FillPaths(paths, 1);
  };
  for (size_t origin = 0; origin < origin_count; ++origin) {
    check_room(media_.SelectOrigin(origin), limits.origins[origin], kOriginFractions);
  }
  for (size_t region = 0; region < region_count; ++region) {
    check_room(media_.SelectDestination(region), limits.regions[region], kRegionFractions);
  }
  for (size_t index = 0; index < links_.size(); ++index) {
    const PathSet& paths = link_paths_[index];
    if (links_[index].IsFull(evidence.carried.SumValues(paths))) add_full_resource(paths);
  }
  return evidence;
}

LinkObservation BackboneEstimator::ObserveLink(size_t index, const Evidence& evidence) const {
  const PathSet& paths = link_paths_[index];
  LinkObservation observation{.carried = evidence.carried.SumValues(paths),
                              .is_long = evidence.is_long};
  const int own_count = links_[index].IsFull(observation.carried) ? 1 : 0;
  bool has_open_path = false;
  bool has_room = false;
  paths.VisitPaths([&](PathIndex path) {
    const bool is_open = evidence.full_resource_counts[path] == own_count;
    has_open_path |= is_open;
    has_room |= is_open && evidence.roomless_node_counts[path] == 0;
  });
  if (has_open_path && ArePathsLate(evidence.states, paths) &&
      (evidence.HasShortfall(paths) || (has_room && !evidence.is_long))) {
    observation.kind = LinkObservation::Kind::kBacklogged;
  } else if (!has_room) {
    observation.kind = LinkObservation::Kind::kLimitedElsewhere;
  }
  return observation;
}

void BackboneEstimator::HandleReports(const PathProbeReports& reports, const NodeLimits& limits,
                                      Instant now) {
  Evidence evidence = CollectEvidence(reports, limits);
  last_probe_end_ = now;
  ++finished_probe_count_;
  for (size_t index = 0; index < links_.size(); ++index) {
    const LinkObservation observation = ObserveLink(index, evidence);
    links_[index].HandleNodeLimits(SumNodeLimits(limits, link_paths_[index]), now);
    links_[index].HandleObservation(observation, now);
  }
  evidence.states.all_paths().VisitPaths([&](PathIndex path) {
    if (evidence.full_resource_counts[path] > 0) evidence.states[path] = PathState::kIgnored;
  });
  const std::vector<Suspect> former_suspects = std::exchange(suspects_, {});
  for (const Bottleneck& bottleneck : FindBottlenecks(evidence.states, link_paths_)) {
    HandleBottleneck(bottleneck, evidence, limits, former_suspects, now);
  }
}

void BackboneEstimator::HandleBottleneck(const Bottleneck& bottleneck, const Evidence& evidence,
                                         const NodeLimits& limits,
                                         std::span<const Suspect> former_suspects, Instant now) {
  const PathSet& paths = bottleneck.paths;
  const Rate reported_rate = evidence.carried.SumValues(paths);
  const bool has_shortfall = evidence.HasShortfall(paths);
  // A path that delivers nothing has an outage, which is a matter of failover.
  if (reported_rate == Rate() || (evidence.is_long && !has_shortfall)) return;
  if (!bottleneck.resource_index && inferred_link_count_ == kMaxInferredLinkCount) return;
  // An origin that does not report may still send.
  const Rate carried = reported_rate + evidence.unreported_media.SumValues(paths);
  const auto entry = std::ranges::find(former_suspects, paths, &Suspect::paths);
  const Suspect former = entry != former_suspects.end()
                             ? *entry
                             : Suspect{.media = evidence.former_media.SumValues(paths)};
  const Suspect suspect{paths, carried, former.media,
                        former.long_probe_count + (evidence.is_long ? 1 : 0)};
  // A saturated link carries the same rate in every probe.
  const double rate_change = std::abs(former.carried / carried - 1);

  const double ingress_load = ComputeIngressLoad(paths, evidence, limits);
  int required_count =
      rate_change > kMaxRateChange || NeedsSecondProbe(bottleneck, carried) ? 2 : 1;
  if (ingress_load >= kMinAmbiguousIngressFraction &&
      carried >= suspect.media.ScaleBy(kMaxMediaLossFraction)) {
    if (reported_rate > evidence.offered.SumValues(paths).ScaleBy(kMaxAmbiguousCarriedFraction) ||
        (former.long_probe_count > 0 && rate_change > kMaxRepeatedRateChange)) {
      return;
    }
    required_count = kAmbiguousProbeCount;
  } else if (bottleneck.resource_index && has_shortfall) {
    links_[*bottleneck.resource_index].HandleSuspicion(carried, now);
  }
  if (!evidence.is_long || suspect.long_probe_count < required_count) {
    return suspects_.push_back(suspect);
  }
  // Heavy losses can inflate one probe, so a lower previous rate counts too. A first limit that is
  // far too low sheds nothing, and is soon measured again.
  const bool is_first_limit =
      !bottleneck.resource_index || !links_[*bottleneck.resource_index].estimate().limit;
  Rate rate = former.long_probe_count > 0 ? std::max(carried, former.carried) : carried;
  if (former.carried > Rate()) {
    const Rate min_rate = is_first_limit ? Rate() : rate.ScaleBy(1 - kMaxRepeatedRateChange);
    rate = std::clamp(former.carried.ScaleBy(is_first_limit ? 1 + kMaxRepeatedRateChange : 1),
                      min_rate, rate);
  }
  LowerLimit(bottleneck, rate, now);
}

double BackboneEstimator::ComputeIngressLoad(const PathSet& paths, const Evidence& evidence,
                                             const NodeLimits& limits) const {
  double load = 1;
  for (const size_t region : paths.destinations) {
    const Rate carried = evidence.carried.SumValues(media_.SelectDestination(region));
    load = std::min(load, carried / std::max(limits.regions[region], 1_kbps));
  }
  return load;
}

void BackboneEstimator::LowerLimit(const Bottleneck& bottleneck, Rate carried, Instant now) {
  if (bottleneck.resource_index) {
    return links_[*bottleneck.resource_index].HandleSaturation(carried, now);
  }
  ++inferred_link_count_;
  SharedLinkEstimator& link = AddLink(bottleneck.paths, std::nullopt);
  link.SetDemand(media_.SumValues(bottleneck.paths));
  link.HandleSaturation(carried, now);
}

bool BackboneEstimator::NeedsSecondProbe(const Bottleneck& bottleneck, Rate carried) const {
  // A node's own probes get the time to claim the bottleneck.
  if (!bottleneck.resource_index) return layout_.MatchesNodeLink(bottleneck.paths);
  const std::optional<Rate> limit = links_[*bottleneck.resource_index].estimate().limit;
  return limit && carried > limit->ScaleBy(1 - kMinImmediateDrop);
}

}  // namespace wavelength
