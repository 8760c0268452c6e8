#include "controller/core/links/late_delivery_monitor.h"

#include <spdlog/spdlog.h>

#include "base/unit_text.h"
#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"
#include "node/core/delivery_meter.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kCheckInterval = DeliveryMeter::kSampleInterval / 2;
constexpr Duration kReportLifetime = DeliveryMeter::kSampleInterval * 5 / 2;
// A link's drop has been measured by then, and a node without CPU time has lost its proofs.
constexpr Duration kMinLateDuration = 800ms;
// One connection can be slow for several retransmission timeouts, although its path is not. A host
// that withholds CPU time gets as long, which the viewers' buffers cover.
constexpr Duration kMinConnectionLateDuration = 2500ms;
// The reads of a starved host are late without falling further behind. Only a backlog of half of
// the viewers' buffers shows that it cannot carry its load.
constexpr Duration kMinStarvedBacklogTime = kAmpleBufferTime / 2;
// P3 clears a drop within 2 s, and its backlog then drains.
constexpr Duration kDropBacklogTime = 3s;
// Of a link's limit. It exceeds what a path delivers of a limit that has risen one step too far.
constexpr double kMinFullFraction = 0.85;
// A proof falls short of a healthy link's demand by at most the unevenness of its window.
constexpr double kMinProvenFraction = 0.9;
// An origin that has been stopped proves its rate again within one window and a report. A proof's
// lifetime and this time leave the rest of P3's second to the log.
constexpr Duration kMinShortfallDuration = 5 * kSlotTime;
// Of an origin's reservations. A lower proof is that of an origin which has just been stopped or
// started, or else its paths are late within a second.
constexpr double kMinShortfallFraction = 0.5;
// Times byte_scale. A step that admits no further stream tests nothing.
constexpr Rate kMinLimitStep = 2_Mbps;
// Each link adds a resource to the ledger of its streams.
constexpr size_t kMaxLinkCount = 64;

const pb::LinkCapacity& SelectLink(const pb::NodeCapacity& capacity, ResourceKind kind) {
  return kind == ResourceKind::kEgress ? capacity.egress() : capacity.ingress();
}

}  // namespace

LateDeliveryMonitor::LateDeliveryMonitor(LeaderContext& context, NodeSessions& sessions,
                                         SharedLinkWriter& writer, const ShareExchange& shares)
    : context_(context),
      sessions_(sessions),
      writer_(writer),
      shares_(shares),
      table_(context.state.shared_links()) {
  for (SharedLinkIndex index = 0; index < table_.size(); ++index) {
    const pb::SharedLinkRecord& record = table_[index].record;
    if (!record.relays().empty())
      limits_[index].LowerTo(Rate(record.delivery_limit_bps()), context.now);
  }
}

void LateDeliveryMonitor::HandleMessage(NodeIndex relay, const pb::NodeMessage& message) {
  for (const pb::LatePath& report : message.late_paths()) {
    const std::optional<NodeIndex> origin = context_.nodes.FindNode(report.origin());
    if (!origin) continue;
    // This leader does not know whether a link has explained the earlier part of the backlog.
    LatePath& path =
        late_paths_.try_emplace({*origin, relay}, context_.now - kMinLateDuration).first->second;
    path = {std::max(path.start_time, context_.now - Duration(report.duration_us())),
            context_.now + kReportLifetime, Rate(report.delivered_bps()),
            Duration(report.backlog_us())};
  }
}

void LateDeliveryMonitor::RunTimers() {
  if (context_.now < next_check_time_) return;
  next_check_time_ = context_.now + kCheckInterval;
  std::erase_if(late_paths_, [&](const auto& entry) { return entry.second.expiry < context_.now; });
  // A change of the layout can remove a link, and another can take its index.
  std::erase_if(limits_, [&](auto& entry) { return table_[entry.first].record.relays().empty(); });
  std::erase_if(unproven_links_, [&](auto& entry) { return !limits_.contains(entry.second); });
  if (!late_paths_.empty()) ExplainLatePaths();
  const size_t link_count = limits_.size();
  for (const auto& [node, paths] : GroupUnexplainedPaths()) {
    // A new link enters thousands of streams in the ledger, and the log must not wait for several.
    if (limits_.size() == link_count) LimitPaths(node, paths);
  }
  LimitUnprovenOrigins();
  RaiseLimits();
}

bool LateDeliveryMonitor::LacksProof(ResourceId link) const {
  const pb::NodeRecord& record = context_.nodes[link.node].record;
  const pb::LinkCapacity& capacity = SelectLink(record.capacity(), link.kind);
  const int64_t demand_bps =
      MultiplyDivideCeil(context_.planner.GetDemand(link, context_.ledger_time()).count(),
                         kWholeSharePpm, std::max(record.share_ppm(), 1U));
  return Rate(capacity.measured_bps()) <
         Rate(std::min(demand_bps, capacity.limit_bps())).ScaleBy(kMinProvenFraction);
}

double LateDeliveryMonitor::GetWithheldFraction(NodeIndex node) const {
  return sessions_.GetReportedCapacity(node).egress().withheld_cpu_percent() / 100.0;
}

StarvationLevel LateDeliveryMonitor::GetStarvation(NodeIndex node) const {
  return ClassifyStarvation(GetWithheldFraction(node));
}

bool LateDeliveryMonitor::IsNodeCongested(NodeIndex node) const {
  const NodeEntry& entry = context_.nodes[node];
  if (entry.large_drop_time > context_.ledger_time() - kDropBacklogTime) return true;
  const pb::NodeCapacity capacity = sessions_.GetReportedCapacity(node);
  // Reads wait for the disk, or it is being tested after a slow read.
  if (const pb::LinkCapacity& disk = capacity.disk();
      disk.measured_bps() < disk.limit_bps() ||
      (IsLimitedByDisk(capacity) && Duration(disk.queue_delay_us()) > kBatchCycle / 2)) {
    return true;
  }
  // A relay's requests and acknowledgements wait in the queue of its egress.
  for (const pb::LinkCapacity* link : {&capacity.egress(), &capacity.ingress()}) {
    if (Duration(link->queue_delay_us()) > kBatchCycle / 2 ||
        IsDeepDrop(Rate(link->limit_bps()), Rate(link->nominal_bps()))) {
      return true;
    }
  }
  const ResourceKind kind = entry.is_relay() ? ResourceKind::kIngress : ResourceKind::kEgress;
  const pb::LinkCapacity& link = SelectLink(capacity, kind);
  return Rate(link.used_bps()) > Rate(link.limit_bps()).ScaleBy(kMinFullFraction) ||
         (entry.is_relay() &&
          (LacksProof({node, kind}) || GetStarvation(node) == StarvationLevel::kSevere));
}

bool LateDeliveryMonitor::IsSharedLinkCongested(SharedLinkIndex index) const {
  const SharedLinkEntry& link = table_[index];
  if (!link.record.has_capacity()) return false;
  if (link.record.is_suspected() || link.drop_time > context_.ledger_time() - kDropBacklogTime)
    return true;
  Rate late_rate;
  for (const auto& [nodes, path] : late_paths_) {
    if (link.CarriesPath(nodes.first, nodes.second)) late_rate += path.delivered;
  }
  return std::max(link.used, late_rate) >
         Rate(link.record.capacity().limit_bps()).ScaleBy(kMinFullFraction);
}

void LateDeliveryMonitor::ExplainLatePaths() {
  std::vector<SharedLinkIndex> congested_links;
  for (SharedLinkIndex index = 0; index < table_.size(); ++index) {
    if (IsSharedLinkCongested(index)) congested_links.push_back(index);
  }
  std::map<NodeIndex, bool> congestion_by_node;
  std::map<NodeIndex, bool> slowness_by_origin;
  for (auto& [nodes, path] : late_paths_) {
    const auto [origin, relay] = nodes;
    bool is_explained = false;
    for (const NodeIndex node : {origin, relay}) {
      if (!congestion_by_node.contains(node)) congestion_by_node[node] = IsNodeCongested(node);
      is_explained |= congestion_by_node[node];
    }
    if (!slowness_by_origin.contains(origin))
      slowness_by_origin[origin] = LacksProof({origin, ResourceKind::kEgress});
    for (const SharedLinkIndex index : congested_links) {
      if (!table_[index].CarriesPath(origin, relay)) continue;
      const auto limit = limits_.find(index);
      if (limit != limits_.end()) limit->second.PostponeIncrease(context_.now);
      // An origin's proof needs no shared link, so a full one must not hide a slow origin.
      is_explained |= limit != limits_.end() || !slowness_by_origin[origin];
    }
    if (is_explained) path.start_time = context_.now;
  }
}

auto LateDeliveryMonitor::GroupUnexplainedPaths() const
    -> std::map<NodeIndex, std::vector<NodePair>> {
  std::map<NodeIndex, int> path_counts;
  for (const auto& [nodes, path] : late_paths_) {
    ++path_counts[nodes.first];
    ++path_counts[nodes.second];
  }
  std::map<NodeIndex, std::vector<NodePair>> groups;
  for (const auto& [nodes, path] : late_paths_) {
    const auto [origin, relay] = nodes;
    // A path that delivers nothing has an outage, which is a matter of failover.
    if (path.start_time < context_.now && path.delivered > Rate())
      groups[path_counts[relay] > path_counts[origin] ? relay : origin].push_back(nodes);
  }
  return groups;
}

void LateDeliveryMonitor::LimitPaths(NodeIndex node, const std::vector<NodePair>& paths) {
  const bool is_relay = context_.nodes[node].is_relay();
  Rate rate;
  Duration duration{};
  size_t endangered_count = 0;
  std::vector<NodeIndex> peers;
  for (const NodePair& nodes : paths) {
    rate += late_paths_.at(nodes).delivered;
    duration = std::max(duration, context_.now - late_paths_.at(nodes).start_time);
    endangered_count += late_paths_.at(nodes).backlog_time >= kMinStarvedBacklogTime;
    peers.push_back(is_relay ? nodes.first : nodes.second);
  }
  if (duration < kMinLateDuration) return;
  context_.planner.CloseLink({node, is_relay ? ResourceKind::kIngress : ResourceKind::kEgress},
                             context_.ledger_time(), ClosureReason::kLateDelivery);
  const std::vector<NodeIndex> all_peers = ListPeers(node);
  // The node's other paths would get the load that these shed, and share their bottleneck.
  const bool is_whole_node = peers.size() > 1 && 2 * peers.size() > all_peers.size();
  const bool is_starved = GetStarvation(node) != StarvationLevel::kNone;
  if ((!is_whole_node || is_starved) && duration < kMinConnectionLateDuration) return;
  if (GetStarvation(node) == StarvationLevel::kSevere && 2 * endangered_count <= paths.size())
    return;
  // Under a hypervisor's steal, the rate varies too much for a limit. The streams that run out of
  // video fail over by themselves.
  const uint32_t stolen_percent = sessions_.GetReportedCapacity(node).egress().stolen_cpu_percent();
  if (ClassifyStarvation(stolen_percent / 100.0) == StarvationLevel::kSevere) return;
  if (is_whole_node && peers.size() < all_peers.size()) {
    rate = rate * std::ssize(all_peers) / std::ssize(peers);
    peers = all_peers;
  }
  // The late paths of a starved origin can be far slower than its others.
  if (is_whole_node && is_starved && !is_relay)
    rate = std::max(rate, Rate(sessions_.GetReportedCapacity(node).egress().used_bps()));
  AddLink(node, peers, rate.ScaleBy(kUsableGoodputFraction));
  unproven_links_.erase(node);
}

double LateDeliveryMonitor::ComputeProvenFraction(NodeIndex origin) const {
  const ResourceId link{origin, ResourceKind::kEgress};
  const Rate load =
      context_.planner.GetPeakLoad(link, context_.ledger_time()) + shares_.SumOtherPeakLoads(link);
  return Rate(context_.nodes[origin].record.capacity().egress().measured_bps()) /
         std::max(load, 1_kbps);
}

bool LateDeliveryMonitor::HasProofShortfall(NodeIndex origin) const {
  const pb::LinkCapacity egress = sessions_.GetReportedCapacity(origin).egress();
  const Rate measured(egress.measured_bps());
  if (measured >= Rate(egress.limit_bps()).ScaleBy(kMinFullFraction) || egress.used_bps() == 0 ||
      Duration(egress.queue_delay_us()) >= kMinQueueDelay ||
      !sessions_.HasCurrentCapacity(origin)) {
    return false;
  }
  const double fraction = ComputeProvenFraction(origin);
  const StarvationLevel starvation = GetStarvation(origin);
  const double explained_fraction =
      starvation == StarvationLevel::kNone ? 0 : GetWithheldFraction(origin);
  return starvation != StarvationLevel::kSevere && fraction >= kMinShortfallFraction &&
         fraction < 1 - explained_fraction;
}

void LateDeliveryMonitor::LimitUnprovenOrigins() {
  std::vector<NodeIndex> origins;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (!context_.nodes[node].is_relay() && sessions_.IsUp(node)) origins.push_back(node);
  }
  // The only origin pads the paths to its relays, so its proof can fail because of them.
  std::erase_if(origins, [&, count = origins.size()](NodeIndex origin) {
    return count < 2 || !HasProofShortfall(origin);
  });
  std::erase_if(shortfall_times_,
                [&](auto& entry) { return !std::ranges::binary_search(origins, entry.first); });
  for (const NodeIndex origin : origins) {
    const Instant start_time = shortfall_times_.try_emplace(origin, context_.now).first->second;
    const Duration min_duration = GetStarvation(origin) == StarvationLevel::kNone
                                      ? kMinShortfallDuration
                                      : kMinConnectionLateDuration;
    if (context_.now - start_time < min_duration || unproven_links_.contains(origin)) continue;
    const Rate load =
        context_.planner.GetPeakLoad({origin, ResourceKind::kEgress}, context_.ledger_time());
    const Rate limit = load.ScaleBy(ComputeProvenFraction(origin) * kUsableGoodputFraction);
    if (const auto index = AddLink(origin, ListPeers(origin), limit)) {
      unproven_links_[origin] = *index;
      break;  // See RunTimers.
    }
  }
  for (const auto& [origin, index] : unproven_links_) {
    if (table_[index].drop_time < context_.ledger_time() - kDropBacklogTime &&
        ComputeProvenFraction(origin) * kMinProvenFraction > 1) {
      limits_.erase(PutLimit(table_[index].record, Rate()));
    }
  }
}

std::vector<NodeIndex> LateDeliveryMonitor::ListPeers(NodeIndex node) const {
  std::vector<NodeIndex> peers;
  for (NodeIndex peer = 0; peer < context_.nodes.size(); ++peer) {
    if (context_.nodes[peer].is_relay() != context_.nodes[node].is_relay() &&
        context_.nodes[peer].reachability != NodeAvailability::kDown) {
      peers.push_back(peer);
    }
  }
  return peers;
}

std::optional<SharedLinkIndex> LateDeliveryMonitor::AddLink(NodeIndex node,
                                                            std::vector<NodeIndex> peers,
                                                            Rate limit) {
  if (peers.empty() || limit == Rate() || limits_.size() >= kMaxLinkCount) return std::nullopt;
  pb::SharedLinkRecord record;
  record.set_kind(pb::SharedLinkRecord::INFERRED);
  record.set_share_ppm(kWholeSharePpm);
  peers.push_back(node);
  for (const NodeIndex member : peers) {
    const NodeEntry& entry = context_.nodes[member];
    *(entry.is_relay() ? record.add_relays() : record.add_origins()) = entry.name();
  }
  record.set_name(FormatInferredLinkName(record));
  spdlog::debug("Late or unproven delivery limits {} to {}", record.name(), FormatRate(limit));
  const SharedLinkIndex index = PutLimit(record, limit);
  limits_[index].LowerTo(limit, context_.now);
  return index;
}

void LateDeliveryMonitor::RaiseLimits() {
  for (auto& [index, limit] : limits_) {
    Rate egress;
    Rate ingress;
    for (const NodeIndex node : table_[index].origins)
      egress += Rate(context_.nodes[node].record.capacity().egress().limit_bps());
    for (const NodeIndex node : table_[index].relays)
      ingress += Rate(context_.nodes[node].record.capacity().ingress().limit_bps());
    const Rate former_rate = limit.rate();
    limit.Advance(kMinLimitStep.ScaleBy(writer_.layout().byte_scale), std::min(egress, ingress),
                  context_.now);
    if (limit.rate() != former_rate) PutLimit(table_[index].record, limit.rate());
  }
}

SharedLinkIndex LateDeliveryMonitor::PutLimit(pb::SharedLinkRecord record, Rate limit) {
  if (limit == Rate()) return writer_.RemoveLink(record.name());
  record.set_delivery_limit_bps(limit.count());
  record.mutable_capacity()->set_measured_bps(limit.count());
  record.mutable_capacity()->set_limit_bps(limit.count());
  return writer_.PutRecord(record);
}

}  // namespace wavelength
