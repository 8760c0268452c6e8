#include "controller/core/links/delivery_monitor.h"

#include "capacity/link_rates.h"
#include "capacity/paths/bottleneck_finder.h"
#include "node/core/delivery_meter.h"

namespace wavelength {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr Duration kReportLifetime = DeliveryMeter::kSampleInterval * 5 / 2;
// Probes, which are more precise, report a drop first. Meanwhile the other relays report too.
constexpr Duration kMinLateDuration = 800ms;
constexpr Duration kMaxLateDuration = 1500ms;  // While probes are about to measure a drop.
// A few connections can be slow for a while after losses, although no link is.
constexpr Duration kMinInferredLateDuration = 2500ms;
// Paths are expected to be late while the backlog of a drop drains.
constexpr Duration kDropBacklogTime = 3s;
// Of a link's limit. Padding and the draining of its queue can take the rest of a full link.
constexpr double kMinFullFraction = 0.65;
// If most of its media is on time, a link explains its only late path from this fraction on.
constexpr double kMinFullFractionForOnePath = 0.9;
// Of the rate that a probe tests. A higher result is within its error.
constexpr double kMaxFailedProbeFraction = 0.9;
// Of the rate at which a limit ends. A step that is too high admits nobody whom no probe covers.
constexpr double kMinProbedStepFraction = 0.05;
// Times byte_scale. A step that admits no further stream tests nothing.
constexpr Rate kMinLimitStep = 2_Mbps;
constexpr int kMaxInferredLinkCount = 64;

Rate ExtrapolateShare(Rate rate, uint32_t share_ppm) {
  return Rate(MultiplyDivideCeil(rate.count(), kWholeSharePpm, std::max(share_ppm, 1U)));
}

}  // namespace

DeliveryMonitor::DeliveryMonitor(LeaderContext& context, NodeSessions& sessions,
                                 SharedLinkWriter& writer, SharedLinkMonitor& links)
    : context_(context), sessions_(sessions), writer_(writer), links_(links) {
  for (const ResourceId link : ListLinks()) {
    int64_t limit_bps = 0;
    if (link.is_shared_link()) {
      limit_bps = context.state.shared_links()[link.shared_link].record.delivery_limit_bps();
    } else {
      const pb::NodeRecord& record = context.nodes[link.node].record;
      limit_bps = link.kind == ResourceKind::kEgress ? record.egress_delivery_limit_bps()
                                                     : record.ingress_delivery_limit_bps();
    }
    if (limit_bps != 0) limits_[link].LowerTo(Rate(limit_bps), context.now);
  }
}

void DeliveryMonitor::HandleMessage(NodeIndex relay, const pb::NodeMessage& message) {
  for (const pb::LatePath& path : message.late_paths()) {
    const std::optional<NodeIndex> origin = context_.nodes.FindNode(path.origin());
    if (!origin) continue;
    late_paths_[{*origin, relay}] = {context_.now + kReportLifetime, Duration(path.duration_us()),
                                     Rate(path.delivered_bps())};
  }
}

void DeliveryMonitor::RunTimers() {
  if (context_.now < next_check_time_) return;
  next_check_time_ = context_.now + kCheckInterval;
  std::erase_if(late_paths_, [&](const auto& entry) { return entry.second.expiry < context_.now; });
  // A change of the layout can remove a link, and another can take its index.
  std::erase_if(limits_, [&](const auto& entry) {
    return entry.first.is_shared_link() &&
           context_.state.shared_links()[entry.first.shared_link].record.delivery_limit_bps() == 0;
  });
  LimitQueuedOrigin();
  if (late_paths_.empty() && limits_.empty()) return;
  ExplainLatePaths();
  CloseLatePaths();
  UpdateLimits();
  const Duration min_duration =
      links_.AreProbesInconclusive() ? kMaxLateDuration : kMinLateDuration;
  if (std::ranges::any_of(late_paths_, [&](const auto& entry) {
        return !entry.second.is_explained && entry.second.duration >= min_duration;
      })) {
    LimitBottlenecks();
  }
}

std::vector<ResourceId> DeliveryMonitor::ListLinks() const {
  std::vector<ResourceId> links;
  for (const ResourceKind kind : {ResourceKind::kEgress, ResourceKind::kIngress}) {
    for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
      if (context_.nodes[node].is_relay() == (kind == ResourceKind::kIngress)) {
        links.push_back({node, kind});
      }
    }
  }
  const SharedLinkTable& table = context_.state.shared_links();
  for (SharedLinkIndex index = 0; index < table.size(); ++index) {
    if (!table[index].is_removed()) links.push_back(ResourceId::ForSharedLink(index));
  }
  return links;
}

std::vector<ResourceId> DeliveryMonitor::ListLinksOfPath(NodeIndex origin, NodeIndex relay) const {
  std::vector<ResourceId> links{{origin, ResourceKind::kEgress}, {relay, ResourceKind::kIngress}};
  const SharedLinkTable& table = context_.state.shared_links();
  for (SharedLinkIndex index = 0; index < table.size(); ++index) {
    if (table[index].CarriesPath(origin, relay)) links.push_back(ResourceId::ForSharedLink(index));
  }
  return links;
}

DeliveryMonitor::LinkView DeliveryMonitor::ViewLink(ResourceId link) const {
  if (link.is_shared_link()) {
    const SharedLinkEntry& entry = context_.state.shared_links()[link.shared_link];
    return {.limit = Rate(entry.record.capacity().limit_bps()),
            .own_limit = Rate(entry.record.probed_limit_bps()),
            .used = entry.used,
            .share_ppm = entry.record.share_ppm(),
            .drop_time = entry.drop_time,
            .is_path_probed = entry.record.kind() != pb::SharedLinkRecord::INFERRED};
  }
  const auto select_link = [&](const pb::NodeCapacity& capacity) {
    return link.kind == ResourceKind::kEgress ? capacity.egress() : capacity.ingress();
  };
  const NodeEntry& node = context_.nodes[link.node];
  const pb::LinkCapacity reported = select_link(sessions_.GetReportedCapacity(link.node));
  const bool is_reachable = sessions_.HasCurrentCapacity(link.node);
  return {.limit = Rate(select_link(node.record.capacity()).limit_bps()),
          .own_limit = Rate(reported.limit_bps()),
          .used = Rate(is_reachable ? reported.used_bps() : 0),
          .share_ppm = node.record.share_ppm(),
          .drop_time = node.large_drop_time,
          .is_reachable = is_reachable,
          .has_deep_drop = IsDeepDrop(Rate(reported.limit_bps()), Rate(reported.nominal_bps())),
          .is_media_waiting = reported.is_media_waiting()};
}

void DeliveryMonitor::SetLimit(ResourceId link, Rate limit) {
  if (link.is_shared_link()) return links_.SetDeliveryLimit(link.shared_link, limit);
  sessions_.SetDeliveryLimit(link, limit);
}

void DeliveryMonitor::LowerLimit(ResourceId link, Rate limit) {
  limits_[link].LowerTo(limit, context_.now);
  SetLimit(link, limit);
}

bool DeliveryMonitor::FailsOwnProbes(NodeIndex origin) const {
  const pb::LinkCapacity egress = sessions_.GetReportedCapacity(origin).egress();
  const Rate demand = ExtrapolateShare(
      context_.planner.GetDemand({origin, ResourceKind::kEgress}, context_.ledger_time()),
      context_.nodes[origin].record.share_ppm());
  return Rate(egress.measured_bps()) <
         std::min(demand, Rate(egress.limit_bps())).ScaleBy(kMaxFailedProbeFraction);
}

void DeliveryMonitor::LimitQueuedOrigin() {
  const std::optional<size_t> index = links_.queued_origin();
  if (!index) return;
  const auto origin = context_.nodes.FindNode(writer_.layout().origins[*index].name);
  if (!origin || !FailsOwnProbes(*origin)) return;
  const ResourceId link{*origin, ResourceKind::kEgress};
  const Rate measured(sessions_.GetReportedCapacity(*origin).egress().measured_bps());
  if (measured > Rate() && measured < ViewLink(link).limit.ScaleBy(kMaxFailedProbeFraction)) {
    LowerLimit(link, measured);
  }
}

void DeliveryMonitor::ExplainLatePaths() {
  std::map<ResourceId, Rate> late_rates;
  std::map<ResourceId, int> late_path_counts;
  for (const auto& [nodes, path] : late_paths_) {
    for (const ResourceId link : ListLinksOfPath(nodes.first, nodes.second)) {
      late_rates[link] += path.delivered;
      ++late_path_counts[link];
    }
  }
  std::set<ResourceId> full_links;
  // Media that waits for a link makes any path late, and at times only one. It also waits briefly
  // on a link with room, so that does not restart the time after which a link is inferred.
  std::set<ResourceId> waiting_links;
  for (const auto& [link, late_rate] : late_rates) {
    const LinkView view = ViewLink(link);
    const Rate whole_late_rate = ExtrapolateShare(late_rate, view.share_ppm);
    const Rate used = std::max(view.used, whole_late_rate);
    const auto carries_fraction = [&](double fraction) {
      return view.limit > Rate() && used >= view.limit.ScaleBy(fraction);
    };
    const bool is_mostly_on_time = late_path_counts[link] == 1 && whole_late_rate * 3 < used;
    if (carries_fraction(is_mostly_on_time ? kMinFullFractionForOnePath : kMinFullFraction) ||
        view.has_deep_drop || view.drop_time > context_.ledger_time() - kDropBacklogTime) {
      full_links.insert(link);
    } else if (view.is_media_waiting && carries_fraction(kMinFullFraction)) {
      waiting_links.insert(link);
    } else {
      continue;
    }
    const auto limit = limits_.find(link);
    if (limit != limits_.end()) limit->second.PostponeIncrease(context_.now);
  }
  std::erase_if(explanation_times_, [&](const auto& entry) {
    return context_.now - entry.second >= kMinInferredLateDuration;
  });
  for (auto& [nodes, path] : late_paths_) {
    const bool is_origin_slow = FailsOwnProbes(nodes.first);
    path.is_explained = false;
    for (const ResourceId link : ListLinksOfPath(nodes.first, nodes.second)) {
      if (is_origin_slow && link.is_shared_link()) continue;
      path.is_explained |= full_links.contains(link) || waiting_links.contains(link);
      if (full_links.contains(link)) explanation_times_[nodes] = context_.now;
    }
  }
}

void DeliveryMonitor::CloseLatePaths() {
  std::map<NodeIndex, int> late_path_counts;
  for (const auto& [nodes, path] : late_paths_) {
    ++late_path_counts[nodes.first];
    ++late_path_counts[nodes.second];
  }
  for (const auto& [nodes, path] : late_paths_) {
    // One slow read makes an idle path late.
    if (path.is_explained || path.duration < kMinLateDuration || path.delivered == Rate()) continue;
    const auto [origin, relay] = nodes;
    const ResourceId link = late_path_counts[relay] > late_path_counts[origin]
                                ? ResourceId{relay, ResourceKind::kIngress}
                                : ResourceId{origin, ResourceKind::kEgress};
    context_.planner.CloseLink(link, context_.ledger_time(), ClosureReason::kLateDelivery);
  }
}

std::optional<Rate> DeliveryMonitor::SumNodeLimits(ResourceId link) const {
  if (!link.is_shared_link()) return std::nullopt;
  const SharedLinkEntry& entry = context_.state.shared_links()[link.shared_link];
  if (entry.record.relays().empty()) return std::nullopt;
  Rate egress;
  Rate ingress;
  for (const NodeIndex node : entry.origins) {
    egress += Rate(context_.nodes[node].record.capacity().egress().limit_bps());
  }
  for (const NodeIndex node : entry.relays) {
    ingress += Rate(context_.nodes[node].record.capacity().ingress().limit_bps());
  }
  return std::min(egress, ingress);
}

void DeliveryMonitor::UpdateLimits() {
  Rate max_rate;
  for (const NetworkLayout::Origin& origin : writer_.layout().origins) {
    max_rate += origin.egress;
  }
  for (auto entry = limits_.begin(); entry != limits_.end();) {
    auto& [link, limit] = *entry;
    const LinkView view = ViewLink(link);
    const Rate former_rate = limit.rate();
    // No new load tests a higher limit on a node that takes no commands.
    if (view.is_reachable) {
      const Rate end_rate = view.own_limit > Rate() ? view.own_limit : max_rate;
      const Rate min_step =
          std::max(end_rate.ScaleBy(view.is_path_probed ? kMinProbedStepFraction : 0),
                   kMinLimitStep.ScaleBy(writer_.layout().byte_scale));
      limit.Advance(min_step, std::min(end_rate, SumNodeLimits(link).value_or(end_rate)),
                    context_.now);
    }
    if (limit.rate() != former_rate) SetLimit(link, limit.rate());
    entry = limit.rate() == Rate() ? limits_.erase(entry) : std::next(entry);
  }
}

void DeliveryMonitor::LimitBottlenecks() {
  std::vector<NodeIndex> origins;
  std::vector<NodeIndex> relays;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (context_.nodes[node].reachability == NodeAvailability::kDown) continue;
    (context_.nodes[node].is_relay() ? relays : origins).push_back(node);
  }
  const std::vector<ResourceId> links = ListLinks();
  std::vector<PathSet> link_paths;
  link_paths.reserve(links.size());
  for (const ResourceId link : links) {
    PathSet paths{ListIndexes(origins.size()), ListIndexes(relays.size())};
    std::erase_if(paths.origins, [&](size_t i) { return !IsBehindLink(link, origins[i]); });
    std::erase_if(paths.destinations, [&](size_t i) { return !IsBehindLink(link, relays[i]); });
    link_paths.push_back(std::move(paths));
  }
  PathGrid<PathState> states(origins.size(), relays.size(), PathState::kOnTime);
  PathGrid<Rate> rates(origins.size(), relays.size());
  PathGrid<int> lasting_paths(origins.size(), relays.size());
  states.all_paths().VisitPaths([&](PathIndex index) {
    const auto path = late_paths_.find({origins[index.origin], relays[index.destination]});
    if (path == late_paths_.end()) return;
    states[index] = path->second.is_explained ? PathState::kIgnored : PathState::kLate;
    rates[index] = path->second.delivered;
    // The last paths to catch up after another link's drop have been late for long.
    const bool is_lasting = path->second.duration >= kMinInferredLateDuration &&
                            !explanation_times_.contains(path->first);
    lasting_paths[index] = is_lasting ? 1 : 0;
  });

  for (const Bottleneck& bottleneck : FindBottlenecks(states, link_paths)) {
    const Rate rate = rates.SumValues(bottleneck.paths).ScaleBy(kUsableGoodputFraction);
    if (rate == Rate()) continue;  // An outage is a matter of failover.
    if (!bottleneck.resource_index && lasting_paths.SumValues(bottleneck.paths) == 0) continue;
    const std::optional<ResourceId> link = bottleneck.resource_index
                                               ? links[*bottleneck.resource_index]
                                               : AddInferredLink(bottleneck.paths, origins, relays);
    if (link) LowerLimit(*link, ExtrapolateShare(rate, ViewLink(*link).share_ppm));
  }
  late_paths_.clear();
}

bool DeliveryMonitor::IsBehindLink(ResourceId link, NodeIndex node) const {
  const bool is_relay = context_.nodes[node].is_relay();
  if (!link.is_shared_link()) {
    return node == link.node || is_relay != context_.nodes[link.node].is_relay();
  }
  const SharedLinkEntry& entry = context_.state.shared_links()[link.shared_link];
  return std::ranges::binary_search(is_relay ? entry.relays : entry.origins, node);
}

std::optional<ResourceId> DeliveryMonitor::AddInferredLink(const PathSet& paths,
                                                           std::span<const NodeIndex> origins,
                                                           std::span<const NodeIndex> relays) {
  const auto is_shared_link = [](const auto& entry) { return entry.first.is_shared_link(); };
  if (std::ranges::count_if(limits_, is_shared_link) >= kMaxInferredLinkCount) return std::nullopt;
  pb::SharedLinkRecord record;
  record.set_kind(pb::SharedLinkRecord::INFERRED);
  for (const size_t i : paths.origins) record.add_origins(context_.nodes[origins[i]].name());
  for (const size_t i : paths.destinations) record.add_relays(context_.nodes[relays[i]].name());
  record.set_name(FormatInferredLinkName(record));
  record.set_share_ppm(kWholeSharePpm);
  return ResourceId::ForSharedLink(writer_.PutRecord(record));
}

}  // namespace wavelength
