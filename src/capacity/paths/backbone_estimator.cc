#include "capacity/paths/backbone_estimator.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "capacity/backlog_detector.h"
#include "capacity/link_rates.h"
#include "capacity/paths/padding_plan.h"
#include "capacity/paths/path_probe.h"

namespace wavelength {
namespace {

// From the end of one probe to the start of the next. With a short probe and two long ones, the
// first fits the second in which a drop must be detected.
constexpr Duration kLoadedProbeInterval = 140ms;
constexpr Duration kIdleProbeInterval = 600ms;
constexpr Duration kLongProofInterval = 2s;
constexpr size_t kInitialProbeCount = 2;  // One without padding, and one with it.
// Keeps a suspected link saturated throughout the long probe that measures it.
// A short probe can find far less than the link carries.
constexpr double kMinSuspectOfferedRatio = 1.3;
constexpr double kMaxSuspectOfferedRatio = 2;

// Only the demand makes padding fill more of a node's link, whose queue would hide a shared link's
// and delay the media. Padding between relays, which no origin counts, can fill the rest of theirs.
constexpr double kMaxPaddedEgressFraction = 0.87;
constexpr double kMaxPaddedIngressFraction = 0.78;
constexpr double kMinFullEgressFraction = 0.8;
// From this load of the relays' links on, a probe can congest them itself. Only a standing queue, a
// loss of media, or a rate that several probes repeat, then shows a shared bottleneck.
constexpr double kMinAmbiguousIngressFraction = 0.4;
// From here on, padding between relays can fill the rest of their links for a whole probe.
constexpr double kMinPossiblyFullIngressFraction = 0.7;
constexpr double kMinFullIngressFraction = 0.85;   // From here on, their links explain any queue.
constexpr double kMinFullReceivedFraction = 0.93;  // Likewise, with the padding between relays.
constexpr double kMaxMediaLossFraction = 0.8;      // Of the media before the probe.
constexpr double kMaxAmbiguousCarriedFraction = 0.87;  // Of the offered rate.
constexpr double kMaxRepeatedRateChange = 0.04;
constexpr int kAmbiguousProbeCount = 3;
// A rate this far below the previous probe's may have dropped within the window.
constexpr double kMaxDecreaseAfterShortProbe = 0.2;
constexpr double kMaxDecreaseAfterLongProbe = 0.1;
constexpr double kMinImmediateDrop = 0.15;  // A smaller drop is measured twice.
// For this long before and after an origin's limit falls, its drop explains its paths' backlog.
constexpr Duration kOriginDropTime = 1500ms;

Rate SumNodeLimits(const NodeLimits& limits, const PathSet& paths) {
  Rate egress;
  Rate ingress;
  for (const size_t index : paths.origins) egress += limits.origins[index];
  for (const size_t index : paths.destinations) ingress += limits.regions[index];
  return std::min(egress, ingress);
}

bool IsProperSubset(const PathSet& inner, const PathSet& outer) {
  return inner.size() < outer.size() && std::ranges::includes(outer.origins, inner.origins) &&
         std::ranges::includes(outer.destinations, inner.destinations);
}

bool IsKnownLinkQueued(const Bottleneck& bottleneck, const ProbeEvidence& evidence) {
  return bottleneck.resource_index && evidence.HasStandingQueue(bottleneck.paths);
}

bool IsMeasurement(const PathSet& paths, const ProbeEvidence& evidence) {
  return evidence.is_long && evidence.HasShortfall(paths);
}

// Whether the probe itself may have caused the backlog, in the relays' links.
bool MayBeCongestedRelays(const Bottleneck& bottleneck, const ProbeEvidence& evidence, Rate carried,
                          Rate former_media) {
  return evidence.ComputeIngressLoad(bottleneck.paths) >= kMinAmbiguousIngressFraction &&
         !IsKnownLinkQueued(bottleneck, evidence) &&
         carried >= former_media.ScaleBy(kMaxMediaLossFraction);
}

}  // namespace

BackboneEstimator::BackboneEstimator(NetworkLayout layout)
    : layout_(std::move(layout)),
      media_(layout_.origins.size(), layout_.regions.size()),
      origin_limits_(layout_.origins.size()),
      origin_drop_times_(layout_.origins.size(), Instant::min()) {}

SharedLinkEstimator& BackboneEstimator::AddLink(const PathSet& paths,
                                                std::optional<Rate> configured_rate) {
  link_paths_.push_back(paths);
  return links_.emplace_back(configured_rate.value_or(layout_.ComputeMaxRate(paths)),
                             configured_rate.has_value(), layout_.byte_scale);
}

Rate BackboneEstimator::SumRegionDemands(const PathSet& paths) const {
  Rate demand;
  for (const size_t region : paths.destinations) {
    const auto downlink = std::ranges::find(link_paths_, media_.SelectDestination(region));
    if (downlink != link_paths_.end()) demand += links_[downlink - link_paths_.begin()].demand();
  }
  return demand;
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

void BackboneEstimator::AddNodeGoals(const NodeLimits& limits, Instant now,
                                     std::vector<PaddingGoal>& goals) const {
  const auto add_goals = [&](const std::vector<Rate>& node_limits, double default_fraction,
                             std::vector<size_t> PathSet::* members) {
    std::vector<double> fractions(node_limits.size(), default_fraction);
    for (size_t link = 0; link < links_.size(); ++link) {
      Rate sum = 1_kbps;
      for (const size_t node : link_paths_[link].*members) sum += node_limits[node];
      const double fraction = std::min(links_[link].ComputeRequiredOffer(now) / sum, 1.0);
      for (const size_t node : link_paths_[link].*members) {
        fractions[node] = std::max(fractions[node], fraction);
      }
    }
    for (size_t node = 0; node < node_limits.size(); ++node) {
      PathSet paths = media_.all_paths();
      paths.*members = {node};
      goals.push_back({std::move(paths), Rate(), node_limits[node].ScaleBy(fractions[node])});
    }
  };
  add_goals(limits.origins, kMaxPaddedEgressFraction, &PathSet::origins);
  add_goals(limits.regions, kMaxPaddedIngressFraction, &PathSet::destinations);
  for (const size_t origin : limits.unreachable_origins) {
    goals.push_back({.paths = media_.SelectOrigin(origin), .max_rate = Rate()});
  }
}

std::vector<pb::PathProbeOrder> BackboneEstimator::PlanProbe(const NodeLimits& limits,
                                                             Instant now) {
  order_time_ = now;
  // Overlapping links are remeasured together, or each limit would keep the other from rising.
  const bool is_remeasurement = suspects_.empty() && now >= GetRemeasurementTime();
  is_long_proof_ =
      suspects_.empty() && now >= next_long_proof_time_ &&
      std::ranges::any_of(links_, [&](const auto& link) { return link.NeedsLongProof(now); });
  if (is_long_proof_) next_long_proof_time_ = now + kLongProofInterval;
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
  // The first suspect has the strongest evidence, so it gets the nodes' room first.
  for (const Suspect& suspect : std::views::reverse(suspects_)) {
    goals.insert(goals.begin(), {suspect.paths, suspect.next_offered, suspect.next_offered});
  }
  AddNodeGoals(limits, now, goals);
  // The first probe only finds the media rates, which the padding complements.
  if (finished_probe_count_ == 0) goals.clear();
  const PathGrid<Rate> padding = PlanPadding(media_, goals);

  PathGrid<int> measured_paths(layout_.origins.size(), layout_.regions.size());
  for (const Suspect& suspect : suspects_) measured_paths.FillPaths(suspect.paths, 1);
  for (size_t index = 0; index < links_.size() && is_remeasurement; ++index) {
    if (now >= links_[index].GetRemeasurementTime())
      measured_paths.FillPaths(link_paths_[index], 1);
  }
  // Requests must not wait for another probe because of a window with little media.
  for (size_t index = 0; index < links_.size() && suspects_.empty(); ++index) {
    if (links_[index].DelaysRequests(now)) measured_paths.FillPaths(link_paths_[index], 1);
  }
  pb::PathProbeOrder common_order;
  common_order.set_is_long(!suspects_.empty() || is_remeasurement || is_long_proof_);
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

ProbeEvidence BackboneEstimator::CollectEvidence(const PathProbeReports& reports,
                                                 const NodeLimits& limits, Instant now,
                                                 Duration max_report_age) {
  const size_t origin_count = layout_.origins.size();
  ProbeEvidence evidence(media_, origin_count, limits.regions);
  const auto add_full_resource = [&](const PathSet& paths) {
    paths.VisitPaths([&](PathIndex path) { ++evidence.full_resource_counts[path]; });
  };
  round_trip_ = {};
  RecordOriginDrops(limits, now);
  for (size_t origin = 0; origin < origin_count; ++origin) {
    const PathSet paths = media_.SelectOrigin(origin);
    if (limits.origins[origin] == Rate() || reports[origin]) media_.FillPaths(paths, Rate());
    if (!reports[origin]) {
      add_full_resource(paths);
      paths.VisitPaths([&](PathIndex path) { evidence.unreported_media[path] = media_[path]; });
      continue;
    }
    evidence.is_long = reports[origin]->is_long();
    round_trip_ = std::max(round_trip_, Duration(reports[origin]->round_trip_us()));
    for (const pb::RegionDelivery& delivery : reports[origin]->regions()) {
      const std::optional<size_t> region = layout_.FindRegion(delivery.region());
      if (!region) continue;
      media_[{origin, *region}] = Rate(delivery.media_bps());
      evidence.AddDelivery({origin, *region}, delivery);
    }
    const bool carries_limit =
        evidence.carried.SumValues(paths) >= limits.origins[origin].ScaleBy(kMinFullEgressFraction);
    // Its link is not always full while TCP recovers from a drop.
    if (!reports[origin]->is_egress_full() && !(carries_limit && HasJustDropped(origin, now)))
      continue;
    const PathSet explained_paths = evidence.SelectLeastDelayedPaths(origin);
    evidence.full_egress_counts.FillPaths(explained_paths, 1);
    // An origin that its own probe has filled can be behind a shared bottleneck too.
    if (carries_limit) add_full_resource(explained_paths);
  }
  for (size_t index = 0; index < links_.size(); ++index) {
    const PathSet& paths = link_paths_[index];
    if (links_[index].IsFull(evidence.carried.SumValues(paths))) add_full_resource(paths);
  }
  evidence.start_time =
      std::min(std::exchange(order_time_, std::nullopt).value_or(now),
               now - max_report_age - round_trip_ - GetPathProbeDuration(evidence.is_long));
  return evidence;
}

bool BackboneEstimator::HasOuterQueue(const PathSet& paths, const ProbeEvidence& evidence) const {
  const auto shares_queue = [&](const PathSet& outer) {
    return IsProperSubset(paths, outer) && evidence.SharesQueue(paths, outer);
  };
  // No link has all paths of the only origin.
  return shares_queue(media_.all_paths()) || std::ranges::any_of(link_paths_, shares_queue);
}

LinkObservation BackboneEstimator::ObserveLink(size_t index, const ProbeEvidence& evidence) const {
  const PathSet& paths = link_paths_[index];
  LinkObservation observation{
      .carried = evidence.carried.SumValues(paths),
      .proven = evidence.proven.SumValues(paths),
      .is_long = evidence.is_long,
      .start_time = evidence.start_time,
      .is_within_full_link = evidence.ComputeIngressLoad(paths) >= kMinFullIngressFraction,
      .unreported_media = evidence.unreported_media.SumValues(paths)};
  const int own_count = links_[index].IsFull(observation.carried) ? 1 : 0;
  for (size_t other = 0; other < links_.size(); ++other) {
    const PathSet& outer = link_paths_[other];
    observation.is_within_full_link |=
        IsProperSubset(paths, outer) && links_[other].IsFull(evidence.carried.SumValues(outer));
  }
  // What the link carried is then only its share of the wider bottleneck.
  if (HasOuterQueue(paths, evidence)) return observation;
  bool has_open_path = false;
  paths.VisitPaths([&](PathIndex path) {
    has_open_path |=
        evidence.full_resource_counts[path] == own_count && evidence.full_egress_counts[path] == 0;
  });
  observation.is_queued = has_open_path && evidence.HasStandingQueue(paths);
  observation.has_pause = evidence.HasPause(paths);
  if (has_open_path && evidence.HasShortfall(paths)) {
    observation.has_standing_queue = observation.is_queued;
    observation.is_backlogged = ArePathsLate(evidence.states, paths);
  }
  return observation;
}

void BackboneEstimator::RecordOriginDrops(const NodeLimits& limits, Instant now) {
  for (size_t origin = 0; origin < origin_limits_.size(); ++origin) {
    const Rate limit = limits.origins[origin];
    const Rate former_limit = std::exchange(origin_limits_[origin], limit);
    if (limit > Rate() && limit < former_limit.ScaleBy(1 - kMinImmediateDrop)) {
      origin_drop_times_[origin] = now;
    }
  }
}

bool BackboneEstimator::HasJustDropped(size_t origin, Instant now) const {
  return origin_drop_times_[origin] > now - kOriginDropTime;
}

bool BackboneEstimator::IsExplainedByRelayDrop(size_t index, const NodeLimits& limits) const {
  const std::optional<Rate> limit = links_[index].estimate().limit;
  // The links of a relay that has just failed were there while the limit was measured.
  if (!limit || !former_limits_ || limits.relay_count != former_limits_->relay_count) return false;
  Rate ingress;
  Rate former_ingress;
  for (const size_t region : link_paths_[index].destinations) {
    ingress += limits.regions[region];
    former_ingress += former_limits_->regions[region];
  }
  return ingress < former_ingress && AddSlack(*limit) >= ingress.ScaleBy(kMinFullIngressFraction);
}

void BackboneEstimator::ApplyNodeLimits(const NodeLimits& limits, Instant now) {
  for (size_t index = 0; index < links_.size(); ++index) {
    const std::vector<size_t>& origins = link_paths_[index].origins;
    const bool have_origins_dropped =
        std::ranges::all_of(origins, [&](size_t i) { return HasJustDropped(i, now); }) &&
        std::ranges::any_of(origins, [&](size_t i) { return origin_drop_times_[i] == now; });
    if (have_origins_dropped || IsExplainedByRelayDrop(index, limits)) {
      links_[index].ForgetLimitSince(now - kOriginDropTime, now);
    }
    links_[index].HandleNodeLimits(SumNodeLimits(limits, link_paths_[index]),
                                   limits.unreachable_since, now);
  }
  former_limits_ = limits;
}

void BackboneEstimator::HandleInterruptedProbe(const PathProbeReports& reports,
                                               const NodeLimits& limits, Instant now,
                                               Duration max_report_age) {
  const ProbeEvidence evidence = CollectEvidence(reports, limits, now, max_report_age);
  ApplyNodeLimits(limits, now);
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].AddMeasurement(ObserveLink(index, evidence), now);
  }
  // The failovers need a probe of all links, which also finds any real backlog again.
  suspects_.clear();
}

void BackboneEstimator::HandleReports(const PathProbeReports& reports, const NodeLimits& limits,
                                      Instant now, Duration max_report_age) {
  ProbeEvidence evidence = CollectEvidence(reports, limits, now, max_report_age);
  // A long probe can miss a drop in its second half, so no interval follows it.
  if (!std::exchange(is_long_proof_, false) && suspects_.empty()) last_probe_end_ = now;
  ++finished_probe_count_;
  queued_origin_ = evidence.FindQueuedOrigin();
  ApplyNodeLimits(limits, now);
  for (size_t index = 0; index < links_.size(); ++index) {
    links_[index].HandleObservation(ObserveLink(index, evidence), now);
  }
  IgnoreExplainedPaths(limits, evidence);
  const std::vector<Suspect> former_suspects = std::exchange(suspects_, {});
  // Busy origins may have had no room for a suspect's padding. Its queue then kept it saturated.
  for (const Suspect& suspect : former_suspects) {
    if (evidence.HasIsolatedQueue(suspect.paths)) {
      evidence.RaiseOffer(suspect.paths, suspect.next_offered);
    }
  }
  for (const Bottleneck& bottleneck :
       FindBottlenecks(evidence.states, link_paths_, &evidence.queueing_delays)) {
    const PathSet& paths = bottleneck.paths;
    const auto entry = std::ranges::find(former_suspects, paths, &Suspect::paths);
    const Suspect former =
        entry != former_suspects.end()
            ? *entry
            : Suspect{.paths = paths, .media = evidence.former_media.SumValues(paths)};
    if (IsSuspect(bottleneck, evidence, former.is_new())) {
      HandleBottleneck(bottleneck, evidence, former, now);
    }
  }
}

void BackboneEstimator::IgnoreExplainedPaths(const NodeLimits& limits,
                                             ProbeEvidence& evidence) const {
  PathGrid<int> counts = evidence.full_resource_counts;
  // A link's own queue delays all of its paths. Otherwise a standing queue is that of another link.
  for (size_t index = 0; index < links_.size(); ++index) {
    const PathSet& paths = link_paths_[index];
    if (!links_[index].IsFull(evidence.carried.SumValues(paths)) ||
        ArePathsLate(evidence.states, paths)) {
      continue;
    }
    paths.VisitPaths([&](PathIndex path) {
      counts[path] -= evidence.states[path] != PathState::kLate ||
                      evidence.queue_states[path] == PathState::kLate;
    });
  }
  for (size_t region = 0; region < layout_.regions.size(); ++region) {
    const PathSet paths = counts.SelectDestination(region);
    if (evidence.ComputeIngressLoad(paths) >= kMinFullIngressFraction) counts.FillPaths(paths, 1);
  }
  // The relays' reports can be older than a short probe, and so than a drop.
  for (const auto& [region, rate] : limits.received_rates) {
    if (evidence.is_long && rate > limits.regions[region].ScaleBy(kMinFullReceivedFraction)) {
      counts.FillPaths(counts.SelectDestination(region), 1);
    }
  }
  counts.all_paths().VisitPaths([&](PathIndex path) {
    if (counts[path] > 0) evidence.states[path] = PathState::kIgnored;
  });
}

bool BackboneEstimator::IsSuspect(const Bottleneck& bottleneck, const ProbeEvidence& evidence,
                                  bool is_new) const {
  const PathSet& paths = bottleneck.paths;
  const bool is_queued = IsKnownLinkQueued(bottleneck, evidence);
  // The origins' own probes are too short to keep a queue for a whole long probe.
  if (evidence.IsDelayedByOrigins(paths) && (is_new || !is_queued || paths.origins.size() == 1)) {
    return false;
  }
  // A path that delivers nothing has an outage, which is a matter of failover.
  if (evidence.carried.SumValues(paths) == Rate()) return false;
  // A long probe that was meant for other paths may have offered these no more than they carry.
  if (evidence.is_long && !evidence.HasShortfall(paths) && !(is_new && is_queued)) return false;
  // The shortfall can be their share of a wider bottleneck. That of a known link which may be
  // overcommitted is still measured, unless the queue can be that of its only origin.
  const bool may_be_overcommitted =
      bottleneck.resource_index &&
      !links_[*bottleneck.resource_index].CoversReservations(evidence.carried.SumValues(paths));
  if (evidence.is_long && (!may_be_overcommitted || layout_.origins.size() == 1) &&
      HasOuterQueue(paths, evidence)) {
    return false;
  }
  const bool covers_reservations =
      bottleneck.resource_index &&
      links_[*bottleneck.resource_index].CoversReservations(evidence.proven.SumValues(paths));
  if (evidence.ComputeIngressLoad(paths) >=
      (covers_reservations ? kMinPossiblyFullIngressFraction : kMinFullIngressFraction)) {
    return false;
  }
  return bottleneck.resource_index || inferred_link_count_ < kMaxInferredLinkCount;
}

BackboneEstimator::Suspect BackboneEstimator::AdvanceSuspect(const Suspect& former,
                                                             const ProbeEvidence& evidence) {
  const PathSet& paths = former.paths;
  Suspect suspect = former;
  // An origin that does not report may still send.
  suspect.carried = evidence.carried.SumValues(paths) + evidence.unreported_media.SumValues(paths);
  suspect.next_offered = std::clamp(evidence.offered.SumValues(paths),
                                    suspect.carried.ScaleBy(kMinSuspectOfferedRatio),
                                    suspect.carried.ScaleBy(kMaxSuspectOfferedRatio));
  const double max_decrease =
      former.long_probe_count > 0 ? kMaxDecreaseAfterLongProbe : kMaxDecreaseAfterShortProbe;
  suspect.may_be_falling =
      former.is_new() || former.carried > suspect.carried.ScaleBy(1 + max_decrease);
  // Long probes from before a drop do not measure it.
  if (suspect.may_be_falling) suspect.long_probe_count = 0;
  // A link that pauses in one probe after another has lost that part of its rate.
  suspect.was_paused = evidence.is_long && !former.was_paused && evidence.HasPause(paths);
  if (IsMeasurement(paths, evidence) && !suspect.was_paused) ++suspect.long_probe_count;
  return suspect;
}

void BackboneEstimator::HandleBottleneck(const Bottleneck& bottleneck,
                                         const ProbeEvidence& evidence, const Suspect& former,
                                         Instant now) {
  const PathSet& paths = bottleneck.paths;
  const Rate reported_rate = evidence.carried.SumValues(paths);
  const Rate offered = evidence.offered.SumValues(paths);
  spdlog::debug(
      "{} backlogged paths: is_long {} offered_bps {} carried_bps {} media_bps {} "
      "has_standing_queue {} has_pause {}",
      paths.size(), evidence.is_long, offered.count(), reported_rate.count(),
      media_.SumValues(paths).count(), evidence.HasStandingQueue(paths), evidence.HasPause(paths));
  const Suspect suspect = AdvanceSuspect(former, evidence);
  const bool has_similar_probe =
      former.long_probe_count > 0 &&
      former.carried <= suspect.carried.ScaleBy(1 + kMaxDecreaseAfterShortProbe);
  int required_count = kAmbiguousProbeCount;
  if (MayBeCongestedRelays(bottleneck, evidence, suspect.carried, suspect.media)) {
    // A saturated link carries the same rate in every probe.
    const bool has_changed =
        former.long_probe_count > 0 &&
        std::abs(former.carried / suspect.carried - 1) > kMaxRepeatedRateChange;
    if (has_changed || reported_rate > offered.ScaleBy(kMaxAmbiguousCarriedFraction)) return;
  } else {
    // A short probe often reads too high, and long ones scatter. With a standing queue, this one is
    // an upper bound.
    const bool corrects_former_probe = !former.is_new() &&
                                       (former.long_probe_count == 0 || has_similar_probe) &&
                                       IsKnownLinkQueued(bottleneck, evidence);
    const bool is_unsettled = suspect.may_be_falling && !corrects_former_probe;
    required_count = is_unsettled || NeedsSecondProbe(bottleneck, suspect.carried) ? 2 : 1;
    if (bottleneck.resource_index && evidence.HasShortfall(paths)) {
      links_[*bottleneck.resource_index].HandleSuspicion(suspect.carried, now);
    }
  }
  if (!IsMeasurement(paths, evidence) || suspect.was_paused ||
      suspect.long_probe_count < required_count) {
    return suspects_.push_back(suspect);
  }
  // Heavy losses can inflate one long probe, and a timeout can deflate one.
  const auto [min_rate, max_rate] =
      std::minmax({suspect.carried, has_similar_probe ? former.carried : suspect.carried});
  LowerLimit(bottleneck, std::max(min_rate, max_rate.ScaleBy(1 - kMaxRepeatedRateChange)), now);
  if (suspect.may_be_falling) suspects_.push_back(suspect);
}

void BackboneEstimator::LowerLimit(const Bottleneck& bottleneck, Rate carried, Instant now) {
  if (bottleneck.resource_index) {
    return links_[*bottleneck.resource_index].HandleSaturation(carried, now);
  }
  ++inferred_link_count_;
  SharedLinkEstimator& link = AddLink(bottleneck.paths, std::nullopt);
  link.SetDemand(media_.SumValues(bottleneck.paths));
  link.HandleObservation({.carried = carried,
                          .is_backlogged = true,
                          .is_long = true,
                          .start_time = now - round_trip_ - GetPathProbeDuration(/*is_long=*/true)},
                         now);
  link.HandleSaturation(carried, now);
}

bool BackboneEstimator::NeedsSecondProbe(const Bottleneck& bottleneck, Rate carried) const {
  // A node's own probes get the time to claim the bottleneck.
  if (!bottleneck.resource_index) return layout_.MatchesNodeLink(bottleneck.paths);
  const SharedLinkEstimator& link = links_[*bottleneck.resource_index];
  const std::optional<Rate> limit = link.estimate().limit;
  // Without an overcommitment there is no deadline, and a wrong limit would last for the hold-down.
  return carried > link.demand() || (limit && carried > limit->ScaleBy(1 - kMinImmediateDrop));
}

}  // namespace wavelength
