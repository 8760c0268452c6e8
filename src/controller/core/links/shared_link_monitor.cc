#include "controller/core/links/shared_link_monitor.h"

#include "capacity/link_rates.h"
#include "capacity/media/batch_cycle.h"
#include "controller/core/links/share_division.h"

namespace wavelength {
namespace {

// Computing a demand reads the link's whole ledger.
constexpr Duration kDemandInterval = 50ms;
// The limit of a link without a known bottleneck, as a multiple of what its nodes can carry. It
// exceeds 1, so that the nodes' own limits and floors always apply first.
constexpr int kUnknownLimitFactor = 2;
// All links and shards drain in the same cycle, several times in a QueueDelayFilter's window.
constexpr int kDrainCycleInterval = 8;

}  // namespace

SharedLinkMonitor::SharedLinkMonitor(LeaderContext& context, NodeSessions& sessions,
                                     SharedLinkWriter& writer, const ShareExchange& shares)
    : context_(context),
      sessions_(sessions),
      writer_(writer),
      shares_(shares),
      table_(context.state.shared_links()) {
  UpdatePassiveNodes();
  CreateLinks();
}

void SharedLinkMonitor::CreateLinks() {
  links_.emplace(writer_.layout());
  table_indexes_.clear();
  for (const NetworkLayout::Link& link : writer_.layout().links) {
    const SharedLinkIndex index = *table_.FindLink(link.name);
    if (link.is_distinct && IsMeasured(table_[index])) {
      AddLink(link.paths, link.rate, index);
    } else {
      PutUnmeasuredCapacity(index, link.rate);
    }
  }
  configured_count_ = links_->link_count();
  for (SharedLinkIndex index = 0; index < table_.size(); ++index) {
    const pb::SharedLinkRecord& record = table_[index].record;
    if (record.kind() == pb::SharedLinkRecord::INFERRED && record.relays().empty())
      AddInferredLink(index);
  }
  if (writer_.layout().is_measured) AddCandidateLinks();
  next_demand_time_ = context_.now;
  PublishCapacities();
}

bool SharedLinkMonitor::IsMeasured(const SharedLinkEntry& link) const {
  const auto takes_part = [&](NodeIndex node) { return !passive_nodes_.contains(node); };
  return writer_.layout().is_measured && std::ranges::all_of(link.origins, takes_part) &&
         std::ranges::all_of(link.relays, takes_part);
}

bool SharedLinkMonitor::UpdatePassiveNodes() {
  std::set<NodeIndex> nodes;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    const NodeEntry& entry = context_.nodes[node];
    if (!entry.record.hello().probes_paths() && entry.reachability != NodeAvailability::kDown)
      nodes.insert(node);
  }
  return std::exchange(passive_nodes_, nodes) != nodes;
}

void SharedLinkMonitor::AddLink(const PathSet& paths, std::optional<Rate> rate,
                                std::optional<SharedLinkIndex> table_index) {
  CapacityEstimator& estimator = links_->GetEstimator(links_->AddLink(paths, rate));
  table_indexes_.push_back(table_index);
  const Rate logged_limit(table_index ? table_[*table_index].record.probed_limit_bps() : 0);
  if (logged_limit > Rate()) estimator.RestoreLimit(AddSlack(logged_limit), context_.now);
}

void SharedLinkMonitor::AddInferredLink(SharedLinkIndex index) {
  const pb::SharedLinkRecord& record = table_[index].record;
  const PathSet paths =
      writer_.layout().SelectPaths({.origins = {record.origins().begin(), record.origins().end()},
                                    .regions = {record.regions().begin(), record.regions().end()}});
  if (paths.size() == 0 || !IsMeasured(table_[index])) return PutUnmeasuredCapacity(index, {});
  AddLink(paths, std::nullopt, index);
}

void SharedLinkMonitor::AddCandidateLinks() {
  const NetworkLayout& layout = writer_.layout();
  std::map<std::string, std::vector<size_t>> origins_by_site;
  for (size_t origin = 0; origin < layout.origins.size(); ++origin)
    origins_by_site[layout.origins[origin].site].push_back(origin);
  for (const auto& [site, origins] : origins_by_site) {
    for (size_t region = 0; region < layout.regions.size(); ++region) {
      const PathSet paths{origins, {region}};
      if (layout.regions[region].shard == context_.options.shard &&
          std::ranges::count(layout.links, paths, &NetworkLayout::Link::paths) == 0 &&
          !table_.FindLink(MakeInferredRecord(paths).name())) {
        AddLink(paths, std::nullopt, std::nullopt);
      }
    }
  }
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
  AddInferredLink(writer_.PutRecord(record));
}

pb::SharedLinkRecord SharedLinkMonitor::MakeInferredRecord(const PathSet& paths) const {
  pb::SharedLinkRecord record;
  record.set_kind(pb::SharedLinkRecord::INFERRED);
  SetLinkMembers(writer_.layout(), paths, record);
  record.set_name(FormatInferredLinkName(record));
  writer_.UpdateShare(record);
  return record;
}

void SharedLinkMonitor::PutUnmeasuredCapacity(SharedLinkIndex index, std::optional<Rate> rate) {
  table_.SetProvenRate(index, Rate(), Rate(), context_.ledger_time());
  pb::SharedLinkRecord record = table_[index].record;
  record.clear_capacity();
  record.clear_probed_limit_bps();
  record.clear_delivery_limit_bps();
  record.clear_is_suspected();
  if (rate) {
    *record.mutable_capacity() = MakeLinkCapacity(*rate, *rate, *rate);
    record.set_probed_limit_bps(record.capacity().limit_bps());
  }
  writer_.PutRecord(record);
}

void SharedLinkMonitor::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  if (message.has_hello()) writer_.InvalidateLayout();
  const bool has_other_nodes = message.has_hello() && UpdatePassiveNodes();
  if (writer_.UpdateLayout() || has_other_nodes) CreateLinks();
  for (const pb::ShareNotice& notice : message.shared_link_notices()) AdoptLink(notice);
  const auto& ledger_times = message.path_report().ledger_time_us_by_shard();
  const auto ledger_time = ledger_times.find(context_.options.shard);
  if (ledger_time == ledger_times.end()) return;
  // A report can have waited for this process, so its arrival does not date it.
  const Instant end_time = context_.ledger_origin + LedgerTime(ledger_time->second);
  const Duration offset =
      LedgerTime(ledger_time->second) - kSlotTime * (message.path_report().first_slot() + 1);
  // The origins' estimates of the ledger times differ by less.
  if (abs(offset - cycle_offset_) > kSlotTime / 2) cycle_offset_ = offset;
  if (const auto origin = writer_.layout().FindOrigin(context_.nodes[node].name()))
    links_->HandleReport(*origin, message.path_report(), end_time, context_.now);
}

void SharedLinkMonitor::RunTimers() {
  links_->Advance(context_.now);
  if (context_.now >= next_demand_time_) UpdateDemands();
  const int64_t cycle = (context_.ledger_time() - cycle_offset_) / kBatchCycle;
  if (std::exchange(cycle_, cycle) != cycle) {
    if (UpdatePassiveNodes()) CreateLinks();
    const bool is_drain_cycle = cycle % kDrainCycleInterval == 0;
    for (size_t index = 0; index < links_->link_count(); ++index) {
      if (IsActive(index)) links_->GetEstimator(index).StartCycle(context_.now, is_drain_cycle);
    }
    SpreadBatches();
  }
  SendOffers();
  PublishCapacities();
}

void SharedLinkMonitor::UpdateDemands() {
  next_demand_time_ = context_.now + kDemandInterval;
  for (size_t index = 0; index < links_->link_count(); ++index) {
    if (!IsActive(index) || !table_indexes_[index]) continue;
    const SharedLinkIndex table_index = *table_indexes_[index];
    const ResourceId link = ResourceId::ForSharedLink(table_index);
    const Rate demand = context_.planner.GetDemand(link, context_.ledger_time());
    table_.SetDemand(table_index, demand);
    table_.SetUsedRate(table_index, links_->GetMediaRate(links_->GetPaths(index)));
    links_->GetEstimator(index).SetDemand(demand + shares_.SumOtherDemands(link), context_.now);
  }
}

void SharedLinkMonitor::SendOffers() {
  std::vector<std::optional<LinkOffer>> offers;
  Duration duration{};
  bool is_immediate = false;
  for (size_t index = 0; index < links_->link_count(); ++index) {
    const auto& offer = offers.emplace_back(links_->GetEstimator(index).GetOffer(context_.now));
    if (!offer) continue;
    duration = std::max(duration, std::min(offer->end_time - context_.now, kBatchCycle));
    is_immediate |= offer->is_immediate;
  }
  const bool needs_extension = context_.now + kSlotTime >= offer_end_time_ &&
                               context_.now + duration > offer_end_time_ + kSlotTime;
  if (std::exchange(offers_, offers) == offers && !needs_extension) return;
  offer_end_time_ = context_.now + duration;

  const NetworkLayout& layout = writer_.layout();
  std::vector<std::optional<NodeIndex>> nodes;
  std::vector<Rate> limits;
  for (const NetworkLayout::Origin& origin : layout.origins) {
    std::optional<NodeIndex>& node = nodes.emplace_back(context_.nodes.FindNode(origin.name));
    if (node && !sessions_.IsUp(*node)) node.reset();
    limits.emplace_back(node ? context_.nodes[*node].record.capacity().egress().limit_bps() : 0);
  }
  const PathGrid<Rate> rates = links_->DivideOffers(limits, context_.now);
  for (size_t origin = 0; origin < nodes.size(); ++origin) {
    if (!nodes[origin]) continue;
    pb::PathOffer& order = *sessions_.GetNextCommand(*nodes[origin]).mutable_path_offer();
    order.Clear();
    order.set_duration_us(duration.count());
    order.set_is_immediate(is_immediate);
    for (size_t region = 0; region < layout.regions.size(); ++region) {
      if (const Rate rate = rates[{origin, region}]; rate > Rate())
        (*order.mutable_offered_bps_by_region())[layout.regions[region].name] = rate.count();
    }
  }
}

void SharedLinkMonitor::SpreadBatches() {
  const NetworkLayout& layout = writer_.layout();
  std::vector<Duration> spreads(layout.regions.size());
  for (size_t region = 0; region < spreads.size(); ++region)
    spreads[region] = links_->ComputeBatchSpread(region);
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (const auto region = layout.FindRegion(context_.nodes[node].record.hello().region()))
      sessions_.SetBatchTiming(node, cycle_offset_, spreads[*region]);
  }
}

void SharedLinkMonitor::PublishCapacities() {
  // A new link enters thousands of streams in the ledger, and the log must not wait for several.
  bool has_added_link = false;
  for (size_t index = 0; index < links_->link_count(); ++index) {
    std::optional<SharedLinkIndex>& table_index = table_indexes_[index];
    if (!IsActive(index)) {
      if (table_index && table_[*table_index].record.has_capacity())
        PutUnmeasuredCapacity(*table_index, std::nullopt);
      continue;
    }
    if (!table_index && std::exchange(has_added_link, true)) continue;
    if (!table_index) table_index = writer_.PutRecord(MakeInferredRecord(links_->GetPaths(index)));
    const CapacityEstimator& estimator = links_->GetEstimator(index);
    table_.SetProvenRate(*table_index, estimator.GetProvenRate(context_.now), estimator.measured(),
                         context_.ledger_time());
    pb::LinkCapacity capacity = estimator.GetCapacity();
    const bool is_suspected =
        estimator.is_measuring_drop() && Duration(capacity.queue_delay_us()) > kSlotTime;
    capacity.clear_queue_delay_us();  // It would change the record in every slot.
    const int64_t probed_limit_bps = links_->HasLimit(index) ? capacity.limit_bps() : 0;
    if (probed_limit_bps == 0) capacity.set_limit_bps(capacity.limit_bps() * kUnknownLimitFactor);
    if (!links_->IsDeclared(index)) capacity.clear_nominal_bps();
    const pb::SharedLinkRecord& current = table_[*table_index].record;
    if (current.probed_limit_bps() == probed_limit_bps && current.is_suspected() == is_suspected &&
        current.capacity().SerializeAsString() == capacity.SerializeAsString()) {
      continue;
    }
    pb::SharedLinkRecord record = current;
    *record.mutable_capacity() = capacity;
    record.set_probed_limit_bps(probed_limit_bps);
    record.clear_delivery_limit_bps();
    record.set_is_suspected(is_suspected);
    writer_.PutRecord(record);
  }
}

}  // namespace wavelength
