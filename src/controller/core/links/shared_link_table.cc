#include "controller/core/links/shared_link_table.h"

namespace wavelength {
namespace {

// Leads get this fraction of a link's unreserved rate, and at least the second fraction of all.
constexpr double kIdleLeadFraction = 0.5;
constexpr double kMinLeadFraction = 0.1;
// Likewise for the padding with which relays test their ingress.
constexpr double kIdlePaddingFraction = 0.4;
constexpr double kMinPaddingFraction = 0.02;

bool ContainsName(const auto& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

bool HaveSameMembers(const pb::SharedLinkRecord& left, const pb::SharedLinkRecord& right) {
  return std::ranges::equal(left.origins(), right.origins()) &&
         std::ranges::equal(left.regions(), right.regions()) &&
         std::ranges::equal(left.relays(), right.relays());
}

}  // namespace

bool SharedLinkEntry::CarriesPath(NodeIndex origin, NodeIndex relay) const {
  return std::ranges::binary_search(origins, origin) && std::ranges::binary_search(relays, relay);
}

std::optional<Rate> SharedLinkEntry::GetLimit() const {
  if (is_removed()) return std::nullopt;
  if (!record.has_capacity()) return cap;
  const Rate limit(record.capacity().limit_bps());
  return std::min(limit, cap.value_or(limit));
}

uint32_t SharedLinkEntry::ComputeUsableShare() const {
  const Rate limit = GetLimit().value_or(Rate());
  if (!record.awaits_share() || relays.empty() || limit <= other_shards_peak_load) {
    return record.share_ppm();
  }
  return std::max<uint32_t>(
      record.share_ppm(),
      MultiplyDivideFloor(kWholeSharePpm, (limit - other_shards_peak_load).count(), limit.count()));
}

std::optional<LinkBudget> SharedLinkEntry::ComputeBudget() const {
  if (!GetLimit()) return std::nullopt;
  pb::LinkCapacity capacity = record.capacity();
  if (!record.has_capacity()) {
    capacity.set_measured_bps(cap->count());
    capacity.set_limit_bps(cap->count());
  }
  // Each shard chooses its own measured rate below the same proof, which only their sum must fit.
  const Rate other_load = std::clamp(
      other_shards_load - proof_margin, Rate(),
      DiscountUnusedLoad(other_shards_load, other_shards_peak_load, recent_rate, capacity));
  const auto compute_budget = [&](uint32_t share_ppm) {
    return ComputeLinkBudget(capacity, cap, share_ppm, other_load, /*max_queue_delay=*/0us);
  };
  // Only the shard's own share takes new load.
  const LinkBudget own_budget = compute_budget(record.share_ppm());
  LinkBudget budget = compute_budget(ComputeUsableShare());
  budget.withheld = own_budget.withheld + (budget.measured - own_budget.measured);
  budget.is_saturated = record.is_suspected();
  return budget;
}

SharedLinkTable::SharedLinkTable(Planner& planner, const NodeTable& nodes)
    : planner_(planner), nodes_(nodes) {}

SharedLinkIndex SharedLinkTable::PutRecord(const pb::SharedLinkRecord& record, LedgerTime now) {
  auto link = std::ranges::find(links_, record.name(), &SharedLinkEntry::name);
  if (link == links_.end()) {
    link = std::ranges::find_if(links_, &SharedLinkEntry::is_removed);
    if (link == links_.end()) link = links_.emplace(link);
    *link = {};
    if (const auto cap = caps_.find(record.name()); cap != caps_.end()) link->cap = cap->second;
  }
  const bool has_same_members = HaveSameMembers(link->record, record);
  if (record.has_capacity() &&
      (!link->record.has_capacity()
           ? record.kind() == pb::SharedLinkRecord::INFERRED
           : record.capacity().limit_bps() < link->record.capacity().limit_bps())) {
    link->drop_time = now;
  }
  link->record = record;
  if (!has_same_members) ResolveMembers(*link);
  const auto index = static_cast<SharedLinkIndex>(link - links_.begin());
  UpdatePlanner(index, now);
  return index;
}

void SharedLinkTable::UpdateMembers(LedgerTime now) {
  for (SharedLinkIndex index = 0; index < size(); ++index) {
    if (ResolveMembers(links_[index])) UpdatePlanner(index, now);
  }
}

void SharedLinkTable::SetCap(const std::string& name, std::optional<Rate> cap, LedgerTime now) {
  caps_[name] = cap;
  const auto link = std::ranges::find(links_, name, &SharedLinkEntry::name);
  if (link == links_.end()) return;
  link->cap = cap;
  UpdatePlanner(link - links_.begin(), now);
}

void SharedLinkTable::SetOtherShardsLoad(SharedLinkIndex index, Rate load, Rate peak_load,
                                         LedgerTime now) {
  SharedLinkEntry& link = links_[index];
  const std::pair former(std::exchange(link.other_shards_load, load),
                         std::exchange(link.other_shards_peak_load, peak_load));
  if (former != std::pair(load, peak_load) || link.record.awaits_share()) {
    UpdatePlanner(index, now);
  }
}

void SharedLinkTable::SetProvenRate(SharedLinkIndex index, Rate rate, Rate measured,
                                    LedgerTime now) {
  SharedLinkEntry& link = links_[index];
  link.recent_proofs.AddProof(rate, now + kProofGraceTime);
  const std::pair former(std::exchange(link.proof_margin, rate - measured),
                         std::exchange(link.recent_rate, link.recent_proofs.FindMaxRate(now)));
  if (former != std::pair(link.proof_margin, link.recent_rate) && link.other_shards_load > Rate())
    UpdatePlanner(index, now);
}

std::optional<SharedLinkIndex> SharedLinkTable::FindLink(std::string_view name) const {
  const auto link = std::ranges::find(links_, name, &SharedLinkEntry::name);
  if (link == links_.end() || link->is_removed()) return std::nullopt;
  return link - links_.begin();
}

UnreservedRates SharedLinkTable::ComputeUnreservedRates(NodeIndex relay) const {
  UnreservedRates rates;
  for (const SharedLinkEntry& link : links_) {
    if (!link.record.has_capacity() || !std::ranges::binary_search(link.relays, relay)) continue;
    const LinkBudget budget = *link.ComputeBudget();
    // Beyond what has been measured, an unknown limit may lie anywhere.
    const bool has_limit =
        link.record.probed_limit_bps() != 0 || link.record.delivery_limit_bps() != 0;
    const Rate capacity = has_limit ? budget.limit : budget.measured;
    const Rate total = std::max((capacity - link.demand).ScaleBy(has_limit ? kIdleLeadFraction : 1),
                                capacity.ScaleBy(kMinLeadFraction));
    const auto lower_rate = [&](Rate& rate, Rate link_rate) {
      const Rate part = link_rate / link.relays.size();
      if (part > Rate()) rate = rate > Rate() ? std::min(rate, part) : part;
    };
    lower_rate(rates.lead, total);
    if (!has_limit) continue;
    lower_rate(rates.padding, std::max((capacity - link.demand).ScaleBy(kIdlePaddingFraction),
                                       capacity.ScaleBy(kMinPaddingFraction)));
  }
  return rates;
}

bool SharedLinkTable::ResolveMembers(SharedLinkEntry& link) const {
  std::vector<NodeIndex> origins;
  std::vector<NodeIndex> relays;
  for (const std::string& name : link.record.origins()) {
    if (const auto node = nodes_.FindNode(name)) origins.push_back(*node);
  }
  std::ranges::sort(origins);
  for (NodeIndex node = 0; node < nodes_.size(); ++node) {
    const pb::NodeHello& hello = nodes_[node].record.hello();
    if (nodes_[node].is_relay() && (ContainsName(link.record.regions(), hello.region()) ||
                                    ContainsName(link.record.relays(), hello.name()))) {
      relays.push_back(node);
    }
  }
  const bool has_changed = origins != link.origins || relays != link.relays;
  link.origins = std::move(origins);
  link.relays = std::move(relays);
  return has_changed;
}

void SharedLinkTable::UpdatePlanner(SharedLinkIndex index, LedgerTime now) {
  SharedLinkEntry& link = links_[index];
  std::optional<LinkBudget> budget = link.ComputeBudget();
  // A shard leaves a link unconstrained if its ledger cannot hold its share.
  if (link.relays.empty() || (budget && budget->measured > planner_.GetMaxLinkRate()))
    budget.reset();
  link.is_enforced = budget.has_value();
  planner_.SetSharedLink(index, {link.name(), link.origins, link.relays, budget}, now);
}

}  // namespace wavelength
