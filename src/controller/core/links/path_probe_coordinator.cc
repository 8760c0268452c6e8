#include "controller/core/links/path_probe_coordinator.h"

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// Exceeds the longest probe. After it, no origin has executed the order.
constexpr Duration kProbeTimeout = 600ms;
// A report that follows the first by more does not describe the same time.
constexpr Duration kMaxReportSpread = 80ms;
// A lower shard that orders no probe for this long has no leader.
constexpr Duration kIdleCoordinatorTimeout = 900ms;
constexpr Duration kLoadedCoordinatorTimeout = 600ms;
// A lower shard that has raised a limit without this one no longer measures it again.
constexpr Duration kMaxRemeasurementDelay = 2s;

}  // namespace

PathProbeCoordinator::PathProbeCoordinator(LeaderContext& context, NodeSessions& sessions,
                                           const NetworkLayout& layout,
                                           BackboneEstimator& estimator)
    : context_(context),
      sessions_(sessions),
      layout_(layout),
      estimator_(estimator),
      last_id_(context.epoch << 32),
      lower_shard_report_time_(context.options.shard == 0 ? Instant::min() : context.now) {}

std::optional<NodeIndex> PathProbeCoordinator::FindProbingOrigin(size_t index) const {
  const auto node = context_.nodes.FindNode(layout_.origins[index].name);
  const bool can_probe =
      node && sessions_.IsUp(*node) && context_.nodes[*node].record.hello().probes_paths();
  return can_probe ? node : std::nullopt;
}

bool PathProbeCoordinator::HandleReport(NodeIndex origin, const pb::PathProbeReport& report) {
  const std::optional<size_t> index = layout_.FindOrigin(context_.nodes[origin].name());
  if (!index || finished_probe_ == std::pair(report.shard(), report.id())) return false;
  if (report.shard() < context_.options.shard) lower_shard_report_time_ = context_.now;
  if (!probe_ || probe_->shard != report.shard() || probe_->id != report.id()) {
    // An origin executes the order that arrives last, so one of another shard replaces this one's.
    if (report.shard() == context_.options.shard ||
        (probe_ && probe_->shard == report.shard() && probe_->id > report.id())) {
      return false;
    }
    probe_ = {report.shard(), report.id(), Instant::max(), PathProbeReports(layout_.origins.size()),
              context_.ledger_time() - kProbeTimeout};
  }
  probe_->reports[*index] = report;
  if (report.shard() != context_.options.shard) {
    probe_->min_report_time =
        std::min(probe_->min_report_time, sessions_.GetAcknowledgedCommandTime(origin));
  }
  probe_->deadline = std::min(probe_->deadline, context_.now + kMaxReportSpread);
  for (size_t other = 0; other < probe_->reports.size(); ++other) {
    if (!probe_->reports[other] && FindProbingOrigin(other)) return false;
  }
  FinishProbe();
  return true;
}

void PathProbeCoordinator::AbandonProbe() {
  if (probe_) finished_probe_ = {probe_->shard, probe_->id};
  probe_.reset();
}

bool PathProbeCoordinator::RunTimers() {
  const bool has_ended = probe_ && context_.now >= probe_->deadline;
  if (has_ended) FinishProbe();
  if (ShouldOrderProbe()) OrderProbe();
  return has_ended;
}

bool PathProbeCoordinator::ShouldOrderProbe() const {
  if (probe_ || context_.now < estimator_.GetNextProbeTime()) return false;
  const Duration timeout =
      estimator_.HasDemand() ? kLoadedCoordinatorTimeout : kIdleCoordinatorTimeout;
  return lower_shard_report_time_ <= context_.now - timeout ||
         estimator_.GetRemeasurementTime() <= context_.now - kMaxRemeasurementDelay;
}

void PathProbeCoordinator::OrderProbe() {
  const std::vector<size_t> indexes = ListIndexes(layout_.origins.size());
  if (std::ranges::none_of(indexes, [&](size_t i) { return FindProbingOrigin(i).has_value(); })) {
    return;
  }
  std::vector<pb::PathProbeOrder> orders = estimator_.PlanProbe(CollectNodeLimits(), context_.now);
  probe_ = {context_.options.shard, ++last_id_, context_.now + kProbeTimeout,
            PathProbeReports(orders.size()), context_.ledger_time()};
  for (const size_t index : indexes) {
    const std::optional<NodeIndex> origin = FindProbingOrigin(index);
    if (!origin) continue;
    orders[index].set_id(last_id_);
    *sessions_.GetNextCommand(*origin).mutable_path_probe() = std::move(orders[index]);
  }
}

void PathProbeCoordinator::FinishProbe() {
  const PendingProbe probe = *std::exchange(probe_, std::nullopt);
  finished_probe_ = {probe.shard, probe.id};
  if (std::ranges::none_of(probe.reports, [](auto& report) { return report.has_value(); })) return;
  const Duration report_age = context_.now - std::min(probe.min_report_time, context_.now);
  if (HasRelayFailedSince(probe.start_time)) {
    estimator_.HandleInterruptedProbe(probe.reports, CollectNodeLimits(), context_.now, report_age);
  } else {
    estimator_.HandleReports(probe.reports, CollectNodeLimits(), context_.now, report_age);
  }
}

bool PathProbeCoordinator::HasRelayFailedSince(LedgerTime time) const {
  for (NodeIndex index = 0; index < context_.nodes.size(); ++index) {
    const NodeEntry& node = context_.nodes[index];
    if (node.is_relay() && node.outage_time >= time) return true;
  }
  return false;
}

// The relays of other shards are assumed to have their configured rates.
NodeLimits PathProbeCoordinator::CollectNodeLimits() const {
  NodeLimits limits{std::vector<Rate>(layout_.origins.size())};
  for (const NetworkLayout::Region& region : layout_.regions) {
    limits.regions.push_back(region.shard == context_.options.shard ? Rate() : region.ingress);
  }
  // If most relays are unreachable, the cause is this leader's path to them, and not their failure.
  int up_majority = 0;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (!context_.nodes[node].is_relay()) continue;
    up_majority += sessions_.IsUp(node) ? 1 : 0;
    up_majority -= context_.nodes[node].reachability == NodeAvailability::kUnreachable ? 1 : 0;
  }
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    const pb::NodeRecord& record = context_.nodes[node].record;
    if (context_.nodes[node].reachability == NodeAvailability::kDown) continue;
    if (context_.nodes[node].is_relay()) {
      // Padding for a failed relay would fill the links of the others while its viewers fail over.
      if (!sessions_.IsUp(node) && up_majority >= 0) {
        limits.unreachable_since =
            std::max(limits.unreachable_since, {sessions_.GetAcknowledgedCommandTime(node)});
        continue;
      }
      const std::optional<size_t> region = layout_.FindRegion(record.hello().region());
      if (!region) continue;
      limits.regions[*region] += AddSlack(Rate(record.capacity().ingress().limit_bps()));
      ++limits.relay_count;
      if (sessions_.HasCurrentCapacity(node)) {
        limits.received_rates[*region] +=
            Rate(sessions_.GetReportedCapacity(node).ingress().carried_bps());
      }
    } else if (const std::optional<size_t> origin = layout_.FindOrigin(record.hello().name())) {
      limits.origins[*origin] = AddSlack(Rate(record.capacity().egress().limit_bps()));
      if (!sessions_.IsUp(node)) limits.unreachable_origins.push_back(*origin);
    }
  }
  return limits;
}

}  // namespace wavelength
