#include "controller/core/links/shared_link_monitor.h"

#include "capacity/link_rates.h"
#include "controller/core/links/share_division.h"

namespace wavelength {
namespace {

// Computing a demand reads the link's whole ledger.
constexpr Duration kUpdateInterval = 50ms;
// The limit of a link without a known bottleneck, as a multiple of what its nodes can carry. It
// exceeds 1, so that the nodes' own limits and floors always apply first.
constexpr int kUnknownLimitFactor = 2;
// About this much of a new inferred link is divided equally, so that an idle region has a share.
constexpr double kEqualShareFraction = 0.2;

PathSet SelectPaths(const NetworkLayout& layout, const pb::SharedLinkRecord& record) {
  if (record.regions().empty()) return {};
  return layout.SelectPaths({.origins = {record.origins().begin(), record.origins().end()},
                             .regions = {record.regions().begin(), record.regions().end()}});
}

}  // namespace

SharedLinkMonitor::SharedLinkMonitor(LeaderContext& context, NodeSessions& sessions,
                                     SharedLinkWriter& writer, const ShareExchange& shares)
    : context_(context),
      writer_(writer),
      shares_(shares),
      table_(context.state.shared_links()),
      estimator_(writer.layout()),
      coordinator_(context, sessions, writer.layout(), estimator_) {
  AddLinks();
}

void SharedLinkMonitor::UpdateLayout() {
  if (!writer_.UpdateLayout()) return;
  coordinator_.AbandonProbe();
  estimator_ = BackboneEstimator(writer_.layout());
  table_indexes_.clear();
  unproven_links_.clear();
  next_update_time_ = context_.now;
  AddLinks();
}

void SharedLinkMonitor::AddLinks() {
  // The estimator prefers earlier links, and every shard must blame the same one.
  for (const NetworkLayout::Link& link : writer_.layout().links) {
    if (link.is_distinct) AddLink(*table_.FindLink(link.name));
  }
  for (SharedLinkIndex index = 0; index < table_.size(); ++index) {
    if (table_[index].record.kind() == pb::SharedLinkRecord::INFERRED) AddLink(index);
  }
  PublishCapacities();
}

void SharedLinkMonitor::AddLink(SharedLinkIndex index) {
  const pb::SharedLinkRecord& record = table_[index].record;
  const PathSet paths = SelectPaths(writer_.layout(), record);
  if (!writer_.layout().is_measured || paths.size() == 0) return;
  SharedLinkEstimate estimate{.measured = AddSlack(Rate(record.capacity().measured_bps())),
                              .nominal = AddSlack(Rate(record.capacity().nominal_bps()))};
  if (record.probed_limit_bps() != 0) estimate.limit = AddSlack(Rate(record.probed_limit_bps()));
  estimator_.AddLink(paths, FindConfiguredRate(record.name()))
      .RestoreEstimate(estimate, context_.now);
  table_indexes_.push_back(index);
}

void SharedLinkMonitor::AdoptLink(const pb::ShareNotice& notice) {
  if (notice.limit_bps() == 0 || Duration(notice.age_us()) > kMaxShareNoticeAge ||
      table_.FindLink(notice.shared_link())) {
    return;
  }
  pb::SharedLinkRecord record;
  record.set_name(notice.shared_link());
  record.set_kind(pb::SharedLinkRecord::INFERRED);
  *record.mutable_origins() = notice.origins();
  *record.mutable_regions() = notice.regions();
  if (!writer_.IsDivided(record)) return;
  MergeTransfers(context_.options.shard, notice, record);
  writer_.UpdateShare(record);
  AddLink(writer_.PutRecord(record));
}

// Each shard infers the link from the same reports, and cannot wait for an exchange to shed load.
// So it records a transfer from shard 0 of each shard's fraction of the demand. If the shards'
// estimates differ, MergeTransfers keeps the higher one.
void SharedLinkMonitor::AddInferredLink(size_t estimator_index) {
  const NetworkLayout& layout = writer_.layout();
  const PathSet& paths = estimator_.GetPaths(estimator_index);
  const Rate base_weight =
      estimator_.SumRegionDemands(paths).ScaleBy(kEqualShareFraction) / paths.size() + 1_kbps;
  const auto compute_weight = [&](const PathSet& set) {
    return (estimator_.SumRegionDemands(set) + base_weight * set.size()).count();
  };
  pb::SharedLinkRecord record;
  record.set_kind(pb::SharedLinkRecord::INFERRED);
  SetLinkMembers(layout, paths, record);
  record.set_name(FormatInferredLinkName(record));
  const uint32_t own_shard = context_.options.shard;
  for (const uint32_t shard : layout.ListShards(record.regions())) {
    if (shard == 0 || (own_shard != 0 && shard != own_shard)) continue;
    PathSet shard_paths = paths;
    std::erase_if(shard_paths.destinations,
                  [&](size_t region) { return layout.regions[region].shard != shard; });
    const int64_t share_ppm =
        MultiplyDivideFloor(kWholeSharePpm, compute_weight(shard_paths), compute_weight(paths));
    if (own_shard == 0) {
      AddToTotal(*record.mutable_given_ppm(), shard, share_ppm);
    } else {
      AddToTotal(*record.mutable_received_ppm(), 0, share_ppm);
    }
  }
  writer_.UpdateShare(record);
  table_indexes_.push_back(writer_.PutRecord(record));
}

void SharedLinkMonitor::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  if (message.has_hello()) {
    next_update_time_ = context_.now;
    writer_.InvalidateLayout();
  }
  UpdateLayout();
  for (const pb::ShareNotice& notice : message.shared_link_notices()) AdoptLink(notice);
  if (!message.has_path_probe() || !coordinator_.HandleReport(node, message.path_probe())) return;
  PublishCapacities();
  coordinator_.RunTimers();
}

void SharedLinkMonitor::RunTimers() {
  const bool is_update_due = context_.now >= next_update_time_;
  if (is_update_due) {
    next_update_time_ = context_.now + kUpdateInterval;
    for (size_t index = 0; index < table_indexes_.size(); ++index) {
      const ResourceId link = ResourceId::ForSharedLink(table_indexes_[index]);
      const Rate demand = context_.planner.GetDemand(link, context_.ledger_time());
      table_.SetDemand(table_indexes_[index], demand);
      estimator_.GetLink(index).SetDemand(demand + shares_.SumOtherDemands(link));
      estimator_.GetLink(index).SetReservedRate(
          context_.planner.GetPeakLoad(link, context_.ledger_time()) +
          shares_.SumOtherPeakLoads(link));
      estimator_.GetLink(index).ExpireMeasurements(context_.now);
    }
  }
  if (coordinator_.RunTimers() || is_update_due) PublishCapacities();
}

void SharedLinkMonitor::UpdateUnprovenRates() {
  for (const SharedLinkIndex index : std::exchange(unproven_links_, {})) {
    PublishCapacity(index, Rate(table_[index].record.delivery_limit_bps()));
  }
}

void SharedLinkMonitor::SetDeliveryLimit(SharedLinkIndex index, Rate limit) {
  if (limit > Rate() || table_[index].record.relays().empty()) return PublishCapacity(index, limit);
  pb::SharedLinkRecord removal;
  removal.set_name(table_[index].name());
  removal.set_kind(pb::SharedLinkRecord::REMOVED);
  writer_.PutRecord(removal);
}

std::optional<Rate> SharedLinkMonitor::FindConfiguredRate(const std::string& name) const {
  const std::vector<NetworkLayout::Link>& links = writer_.layout().links;
  const auto link = std::ranges::find(links, name, &NetworkLayout::Link::name);
  return link == links.end() ? std::nullopt : link->rate;
}

bool SharedLinkMonitor::IsProbed(const SharedLinkEntry& link) const {
  const auto takes_part = [&](NodeIndex node) {
    return context_.nodes[node].record.hello().probes_paths() ||
           context_.nodes[node].reachability == NodeAvailability::kDown;
  };
  return std::ranges::all_of(link.origins, takes_part) &&
         std::ranges::all_of(link.relays, takes_part);
}

void SharedLinkMonitor::CoverReservations(ResourceId link, Rate carried,
                                          pb::LinkCapacity& capacity) {
  const Rate measured(capacity.measured_bps());
  const LedgerTime now = context_.ledger_time();
  const Rate other_load = shares_.SumOtherPeakLoads(link);
  if (carried <= measured || context_.planner.GetPeakLoad(link, now) + other_load <= measured) {
    return;
  }
  const Rate load = context_.planner.GetLoggedPeakLoad(link, now) + other_load;
  if (load <= measured) return;
  capacity.set_measured_bps(std::min(load, carried).count());
  unproven_links_.insert(link.shared_link);
}

std::optional<SharedLinkEstimate> SharedLinkMonitor::GetEstimate(SharedLinkIndex index) {
  const auto entry = std::ranges::find(table_indexes_, index);
  if (entry != table_indexes_.end() && IsProbed(table_[index])) {
    const size_t estimator_index = entry - table_indexes_.begin();
    table_.SetUsedRate(index, estimator_.GetMediaRate(estimator_.GetPaths(estimator_index)));
    const SharedLinkEstimate& estimate = estimator_.GetLink(estimator_index).estimate();
    table_.SetFullyProbed(index, estimate.is_fully_probed);
    // An inferred link constrains nothing once its bottleneck is gone.
    if (estimate.limit || table_[index].record.kind() != pb::SharedLinkRecord::INFERRED) {
      return estimate;
    }
  }
  const std::optional<Rate> rate = FindConfiguredRate(table_[index].name());
  if (!rate) return std::nullopt;
  return SharedLinkEstimate{*rate, rate, *rate};
}

void SharedLinkMonitor::PublishCapacity(SharedLinkIndex index, Rate delivery_limit) {
  const NetworkLayout& layout = writer_.layout();
  pb::SharedLinkRecord record = table_[index].record;
  record.set_delivery_limit_bps(delivery_limit.count());
  record.clear_probed_limit_bps();
  record.clear_capacity();
  record.clear_is_suspected();
  if (const std::optional<SharedLinkEstimate> estimate = GetEstimate(index)) {
    const Rate limit =
        estimate->limit ? *estimate->limit
                        : layout.ComputeMaxRate(SelectPaths(layout, record)) * kUnknownLimitFactor;
    *record.mutable_capacity() = MakeLinkCapacity(estimate->measured, limit, estimate->nominal);
    const Rate carried = std::min(estimate->carried, limit).ScaleBy(kUsableGoodputFraction);
    CoverReservations(ResourceId::ForSharedLink(index), carried, *record.mutable_capacity());
    record.set_is_suspected(estimate->is_suspected);
    if (estimate->limit) record.set_probed_limit_bps(record.capacity().limit_bps());
    ApplyDeliveryLimit(delivery_limit, *record.mutable_capacity());
  } else if (delivery_limit > Rate()) {
    record.mutable_capacity()->set_measured_bps(delivery_limit.count());
    record.mutable_capacity()->set_limit_bps(delivery_limit.count());
  }
  writer_.PutRecord(record);
}

void SharedLinkMonitor::PublishCapacities() {
  while (table_indexes_.size() < estimator_.link_count()) AddInferredLink(table_indexes_.size());
  for (SharedLinkIndex index = 0; index < table_.size(); ++index) {
    if (table_[index].is_removed()) continue;
    PublishCapacity(index, Rate(table_[index].record.delivery_limit_bps()));
  }
}

}  // namespace wavelength
