#include "controller/core/share_exchange.h"

#include "capacity/link_rates.h"
#include "controller/core/links/share_division.h"

namespace wavelength {
namespace {

constexpr Duration kNoticeInterval = 150ms;
// While a play waits for the others' spare. It can need that of several links in turn.
constexpr Duration kSpareRequestInterval = 30ms;
// The notices of shared links pass through this many origins, so that one may fail.
constexpr int kSharedLinkCarrierCount = 2;
// A shard that the configuration lacks counts as removed once it has been silent for this long,
// which is several takeovers. Until then it may be one that a newer configuration has added.
constexpr Duration kRemovedShardTimeout = 10s;
// Times byte_scale. With less than this, which is a few streams, a shard could not use its spare.
constexpr Rate kBaseSpare = 20_Mbps;

int64_t GetLimit(const pb::NodeRecord& record) {
  return ComputeSendingCapacity(record.capacity()).limit_bps();
}

int64_t GetMeasuredRate(const pb::NodeRecord& record) {
  return ComputeSendingCapacity(record.capacity()).measured_bps();
}

int64_t GetMeasuredRate(const pb::SharedLinkRecord& record) {
  return record.has_capacity() ? record.capacity().measured_bps() : INT64_MAX;
}

std::vector<NetworkLayout::Region> ReadRegions(const pb::ShareNotice& notice) {
  std::vector<NetworkLayout::Region> regions;
  for (const pb::RegionLayout& region : notice.region_layouts()) {
    regions.push_back({region.name(), notice.shard(), Rate(region.ingress_bps()),
                       static_cast<int>(region.relay_count())});
  }
  return regions;
}

// The highest shard with which a record or a notice shows a transfer, plus 1.
size_t CountTransferShards(const auto& record) {
  return std::max(record.given_ppm_size(), record.received_ppm_size());
}

}  // namespace

auto ShareExchange::VisitRecord(ResourceId link, const auto& function) const {
  if (!link.is_shared_link()) return function(context_.nodes[link.node].record);
  return function(context_.state.shared_links()[link.shared_link].record);
}

void ShareExchange::PutRecord(pb::NodeRecord record, LogWriter::Callback on_durable) {
  record.set_share_ppm(ComputeShare(context_.options.shard, record));
  sessions_.PutNodeRecord(std::move(record), std::move(on_durable));
}

void ShareExchange::PutRecord(pb::SharedLinkRecord record, LogWriter::Callback on_durable) {
  // A donation leaves the shard what it requires.
  if (on_durable) record.set_share_ppm(ComputeShare(context_.options.shard, record));
  link_writer_.UpdateShare(record);
  link_writer_.PutRecord(record);
  if (on_durable) link_writer_.AwaitDurability(std::move(on_durable));
}

ShareExchange::ShareExchange(LeaderContext& context, NodeSessions& sessions,
                             SharedLinkWriter& link_writer)
    : context_(context),
      sessions_(sessions),
      link_writer_(link_writer),
      is_active_(context.options.shard_count > 1) {
  for (NodeIndex node = 0; node < context.nodes.size(); ++node) {
    is_active_ |= !context.nodes[node].record.given_ppm().empty();
  }
  if (!is_active_) return;
  const auto inherit_link = [&](ResourceId link, const pb::LinkCapacity& capacity) {
    Exchange& exchange = GetExchange(link);
    exchange.inherited_capacity = Rate(std::max(capacity.measured_bps(), capacity.nominal_bps()));
    UpdateOtherShardsLoad(link, exchange);
  };
  for (NodeIndex node = 0; node < context.nodes.size(); ++node) {
    if (context.nodes[node].is_relay()) continue;
    inherit_link({node, ResourceKind::kEgress}, context.nodes[node].record.capacity().egress());
  }
  const SharedLinkTable& links = context.state.shared_links();
  for (SharedLinkIndex index = 0; index < links.size(); ++index) {
    const ResourceId link = ResourceId::ForSharedLink(index);
    if (TakesPart(link)) inherit_link(link, links[index].record.capacity());
  }
}

ShareExchange::Exchange& ShareExchange::GetExchange(ResourceId link) {
  Exchange& exchange = exchanges_[link];
  // A new shared link can take the index of a removed one.
  if (link.is_shared_link() && exchange.link_name != GetSharedLink(link).name()) {
    exchange = {.link_name = GetSharedLink(link).name()};
  }
  return exchange;
}

const SharedLinkEntry& ShareExchange::GetSharedLink(ResourceId link) const {
  return context_.state.shared_links()[link.shared_link];
}

void ShareExchange::RunTimers() {
  if (!is_active_) return;
  // Every shard chooses the same carriers, as far as it reaches them.
  std::vector<NodeIndex> carriers;
  for (const NetworkLayout::Origin& origin : link_writer_.layout().origins) {
    const std::optional<NodeIndex> node = context_.nodes.FindNode(origin.name);
    if (node && sessions_.IsUp(*node)) carriers.push_back(*node);
    if (carriers.size() == kSharedLinkCarrierCount) break;
  }
  const Duration interval = HasSpareRequest() ? kSpareRequestInterval : kNoticeInterval;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (context_.nodes[node].is_relay() || !sessions_.IsUp(node)) continue;
    const ResourceId link{node, ResourceKind::kEgress};
    Exchange& exchange = GetExchange(link);
    UpdateOtherShardsLoad(link, exchange);
    if (exchange.is_debit_pending || context_.now < exchange.last_notice_time + interval) continue;
    exchange.last_notice_time = context_.now;
    pb::NodeCommand& command = sessions_.GetNextCommand(node);
    *command.mutable_share_notice() = MakeNotice(link);
    if (std::ranges::count(carriers, node) > 0) AddSharedLinkNotices(command);
  }
}

bool ShareExchange::HasSpareRequest() const {
  return std::ranges::any_of(exchanges_, [&](const auto& entry) {
    return context_.planner.RequestsSpare(entry.first, context_.ledger_time()) ||
           std::ranges::any_of(entry.second.notices, [&](const auto& other) {
             return other.second.requests_spare() && !HasReturningViewers(other.second) &&
                    context_.now - entry.second.notice_times.at(other.first) <= kNoticeInterval;
           });
  });
}

void ShareExchange::AddSharedLinkNotices(pb::NodeCommand& command) {
  for (const NetworkLayout::Region& region : link_writer_.layout().regions) {
    if (region.shard != context_.options.shard) continue;
    pb::RegionLayout& entry = *command.mutable_share_notice()->add_region_layouts();
    entry.set_name(region.name);
    entry.set_ingress_bps(region.ingress.count());
    entry.set_relay_count(region.relay_count);
  }
  for (SharedLinkIndex index = 0; index < context_.state.shared_links().size(); ++index) {
    const ResourceId link = ResourceId::ForSharedLink(index);
    if (TakesPart(link) && !GetExchange(link).is_debit_pending) {
      UpdateShareWait(link, *command.add_shared_link_notices() = MakeNotice(link));
    }
  }
}

void ShareExchange::UpdateShareWait(ResourceId link, const pb::ShareNotice& notice) {
  const SharedLinkEntry& entry = GetSharedLink(link);
  const bool is_covered =
      notice.peak_load_bps() == 0 || notice.required_ppm() <= notice.share_ppm();
  const bool awaits_share = !entry.GetLimit() || (entry.record.awaits_share() && !is_covered);
  if (awaits_share == entry.record.awaits_share()) return;
  pb::SharedLinkRecord record = entry.record;
  record.set_awaits_share(awaits_share);
  link_writer_.PutRecord(record);
}

bool ShareExchange::IsDivided(ResourceId link) const {
  return !link.is_shared_link() || link_writer_.IsDivided(GetSharedLink(link).record);
}

bool ShareExchange::TakesPart(ResourceId link) const {
  if (!link.is_shared_link()) return true;
  const SharedLinkEntry& entry = GetSharedLink(link);
  const std::set<uint32_t> shards = link_writer_.layout().ListShards(entry.record.regions());
  // The others need only the demand on a link of one shard, for their probes.
  if (shards.size() <= 1) return entry.GetLimit() && shards.contains(context_.options.shard);
  return shards.contains(context_.options.shard) || context_.options.shard == 0 ||
         entry.record.share_ppm() > 0;
}

void ShareExchange::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  if (exchanges_.contains({node, ResourceKind::kEgress})) {
    if (message.acknowledged_sequence() != 0) {
      exchanges_.at({node, ResourceKind::kEgress})
          .recent_proofs.AddProof(Rate(message.capacity().egress().measured_bps()),
                                  sessions_.GetAcknowledgedCommandTime(node) -
                                      context_.ledger_origin + kProofGraceTime);
    }
    for (const pb::ShareNotice& notice : message.share_notices()) {
      if (Duration(notice.age_us()) > kMaxShareNoticeAge) continue;
      if (!notice.region_layouts().empty()) {
        link_writer_.SetOtherRegions(notice.shard(), ReadRegions(notice));
        region_notice_times_[notice.shard()] = context_.now;
      }
    }
    for (const auto& [shard, time] : region_notice_times_) {
      if (IsRemovedShard(shard, time)) link_writer_.SetOtherRegions(shard, {});
    }
    HandleNotices({node, ResourceKind::kEgress},
                  std::vector(message.share_notices().begin(), message.share_notices().end()));
  }
  std::map<SharedLinkIndex, std::vector<pb::ShareNotice>> notices_by_link;
  for (const pb::ShareNotice& notice : message.shared_link_notices()) {
    const auto index = context_.state.shared_links().FindLink(notice.shared_link());
    if (index) notices_by_link[*index].push_back(notice);
  }
  for (const auto& [index, notices] : notices_by_link) {
    HandleNotices(ResourceId::ForSharedLink(index), notices);
  }
}

bool ShareExchange::IsRemovedShard(uint32_t shard, Instant notice_time) const {
  return shard >= context_.options.shard_count && context_.now - notice_time > kRemovedShardTimeout;
}

void ShareExchange::HandleNotices(ResourceId link, std::span<const pb::ShareNotice> notices) {
  Exchange& exchange = GetExchange(link);
  const bool is_divided = IsDivided(link);
  for (const pb::ShareNotice& notice : notices) {
    const Instant time = context_.now - Duration(notice.age_us());
    if (is_divided && !IsRemovedShard(notice.shard(), time)) ApplyTransfers(link, notice);
    // Two origins can deliver a shared link's notices out of order.
    Instant& newest_time = exchange.notice_times.try_emplace(notice.shard(), time).first->second;
    if (link.is_shared_link() && time < newest_time) continue;
    newest_time = time;
    exchange.notices[notice.shard()] = notice;
  }
  std::erase_if(exchange.notices, [&](const auto& entry) {
    return IsRemovedShard(entry.first, exchange.notice_times[entry.first]);
  });
  if (!TakesPart(link)) return;
  UpdateOtherShardsLoad(link, exchange);
  if (is_divided && !exchange.is_debit_pending) {
    ReclaimRemovedShares(link, exchange);
    if (!notices.empty()) DonateSurplus(link, exchange);
  }

  if (!notices.empty()) UpdateOtherShardsDemand(link, exchange);

  // A link whose capacity fell admits no stream until every shard fits its share again.
  const Rate limit = GetWholeLimit(link);
  const auto is_overcommitted = [&](const auto& entry) {
    const pb::ShareNotice& notice = entry.second;
    // A shard that awaits its share may keep what the other shards' streams leave.
    if (notice.awaits_share() && link.is_shared_link()) {
      const Rate own_load = context_.planner.GetPeakLoad(link, context_.ledger_time());
      return own_load + SumOtherPeakLoads(link) > limit;
    }
    return notice.peak_load_bps() >
           MultiplyDivideCeil(limit.count(), notice.share_ppm(), kWholeSharePpm);
  };
  if (IsEnforced(link) && std::ranges::any_of(exchange.notices, is_overcommitted)) {
    context_.planner.CloseLink(link, context_.ledger_time(), ClosureReason::kShareExchange);
  }
}

Rate ShareExchange::GetBaseSpare() const {
  return kBaseSpare.ScaleBy(link_writer_.layout().byte_scale);
}

Rate ShareExchange::GetWholeLimit(ResourceId link) const {
  if (link.is_shared_link()) return GetSharedLink(link).GetLimit().value_or(Rate());
  const NodeEntry& origin = context_.nodes[link.node];
  const Rate limit(GetLimit(origin.record));
  return std::min(limit, origin.settings.egress_cap.value_or(limit));
}

void ShareExchange::UpdateOtherShardsDemand(ResourceId link, const Exchange& exchange) {
  const LedgerTime now = context_.ledger_time();
  LedgerTime arrival_time = LedgerTime::max();
  int64_t share_ppm = 0;
  int64_t spare_ppm = 0;
  int64_t transient_ppm = 0;
  uint32_t notice_count = 0;
  bool has_returning_viewers = false;
  for (const auto& [shard, notice] : exchange.notices) {
    const Duration age = context_.now - exchange.notice_times.at(shard);
    if (age > kMaxShareNoticeAge) continue;
    ++notice_count;
    share_ppm += notice.share_ppm();
    if (!notice.has_waiting_streams() && notice.queue_wait_us() == 0) {
      spare_ppm += notice.share_ppm() - std::min(notice.required_ppm(), notice.share_ppm());
      transient_ppm += notice.transient_ppm();
    }
    if (notice.has_waiting_streams()) {
      context_.planner.CloseLink(link, now, ClosureReason::kShareExchange);
    }
    has_returning_viewers |= HasReturningViewers(notice);
    if (const Duration wait(notice.queue_wait_us()); wait > kQueueOrderTolerance) {
      arrival_time = std::min(arrival_time, now - age - wait + kQueueOrderTolerance);
    }
  }
  const auto compute_rate = [&](Rate whole_rate) {
    return Rate(MultiplyDivideFloor(whole_rate.count(), share_ppm, kWholeSharePpm));
  };
  const auto compute_fraction = [&](int64_t part_ppm) {
    return static_cast<double>(part_ppm) / static_cast<double>(std::max<int64_t>(share_ppm, 1));
  };
  const Rate measured(VisitRecord(link, [](auto& record) { return GetMeasuredRate(record); }));
  const int64_t own_ppm = VisitRecord(link, [](auto& record) { return record.share_ppm(); });
  // Without every shard's notice, the remainder can be the share of one that has no leader.
  const int64_t in_transit_ppm = notice_count + 1 < context_.options.shard_count
                                     ? 0
                                     : std::max<int64_t>(kWholeSharePpm - own_ppm - share_ppm, 0);
  context_.planner.SetOtherShards(
      link,
      {.measured = compute_rate(std::min(measured, GetWholeLimit(link))),
       .limit = compute_rate(GetWholeLimit(link)),
       .limit_in_transit =
           Rate(MultiplyDivideFloor(GetWholeLimit(link).count(), in_transit_ppm, kWholeSharePpm)),
       .spare_fraction = compute_fraction(spare_ppm),
       .transient_fraction = compute_fraction(transient_ppm),
       .first_arrival_time = arrival_time,
       .has_returning_viewers = has_returning_viewers},
      now + kMaxShareNoticeAge);
}

// A notice stays valid however old it is, because a shard without a leader releases nothing.
void ShareExchange::UpdateOtherShardsLoad(ResourceId link, Exchange& exchange) {
  Rate load;
  int64_t unannounced_ppm =
      kWholeSharePpm - VisitRecord(link, [](auto& record) { return record.share_ppm(); });
  for (const auto& [shard, notice] : exchange.notices) {
    load += Rate(notice.max_load_bps() != 0 ? notice.max_load_bps() : notice.peak_load_bps());
    unannounced_ppm -= notice.share_ppm();
  }
  // A new leader has no notice of a shard without a leader if the origin has restarted.
  if (unannounced_ppm > 0 && exchange.notices.size() + 1 < context_.options.shard_count) {
    load += Rate(
        MultiplyDivideCeil(exchange.inherited_capacity.count(), unannounced_ppm, kWholeSharePpm));
  }
  if (link.is_shared_link()) {
    context_.state.shared_links().SetOtherShardsLoad(
        link.shared_link, load, SumOtherPeakLoads(link), context_.ledger_time());
  } else {
    const LedgerTime now = context_.ledger_time();
    load =
        DiscountUnusedLoad(load, SumOtherPeakLoads(link), exchange.recent_proofs.FindMaxRate(now),
                           context_.nodes[link.node].record.capacity().egress());
    context_.nodes.SetOtherShardsLoad(link.node, load, now);
  }
}

Rate ShareExchange::SumNotices(ResourceId link, int64_t (pb::ShareNotice::*get_bps)() const) const {
  const auto exchange = exchanges_.find(link);
  Rate sum;
  if (exchange == exchanges_.end() ||
      (link.is_shared_link() && exchange->second.link_name != GetSharedLink(link).name())) {
    return sum;
  }
  for (const auto& [shard, notice] : exchange->second.notices) sum += Rate((notice.*get_bps)());
  return sum;
}

Rate ShareExchange::SumOtherDemands(ResourceId link) const {
  return SumNotices(link, &pb::ShareNotice::demand_bps);
}

Rate ShareExchange::SumOtherPeakLoads(ResourceId link) const {
  return SumNotices(link, &pb::ShareNotice::peak_load_bps);
}

bool ShareExchange::IsEnforced(ResourceId link) const {
  return !link.is_shared_link() || GetSharedLink(link).is_enforced;
}

pb::ShareNotice ShareExchange::MakeNotice(ResourceId link) {
  const LedgerTime now = context_.ledger_time();
  pb::ShareNotice notice;
  notice.set_shard(context_.options.shard);
  VisitRecord(link, [&](const auto& record) {
    notice.set_share_ppm(record.share_ppm());
    *notice.mutable_given_ppm() = record.given_ppm();
    *notice.mutable_received_ppm() = record.received_ppm();
  });
  notice.set_peak_load_bps(context_.planner.GetPeakLoad(link, now).count());
  notice.set_max_load_bps(context_.planner.GetMaxLoggedLoad(link, now).count());
  notice.set_has_waiting_streams(context_.planner.HasWaitingStreams(link, now));
  notice.set_queue_wait_us(context_.planner.GetQueueWait(link, now).count());
  notice.set_requests_spare(notice.has_waiting_streams()
                                ? context_.planner.HasReturningViewers(link, now)
                                : context_.planner.RequestsSpare(link, now));
  notice.set_demand_bps(context_.planner.GetDemand(link, now).count());
  if (link.is_shared_link()) {
    DescribeSharedLink(link, notice);
  } else {
    notice.set_limit_bps(GetLimit(context_.nodes[link.node].record));
  }
  notice.set_required_ppm(
      std::min<double>(std::ceil(ComputeRequiredShare(link, notice)), kWholeSharePpm));
  if (IsEnforced(link)) {
    notice.set_transient_ppm(notice.share_ppm() *
                             std::min(context_.planner.GetTransientFraction(link, now), 1.0));
  }
  return notice;
}

void ShareExchange::DescribeSharedLink(ResourceId link, pb::ShareNotice& notice) const {
  const SharedLinkEntry& entry = GetSharedLink(link);
  notice.set_shared_link(entry.name());
  if (!IsDivided(link)) return;
  notice.set_awaits_share(entry.record.awaits_share());
  if (!entry.is_enforced) notice.set_max_load_bps(notice.peak_load_bps());
  if (!entry.GetLimit()) return;
  notice.set_limit_bps(entry.GetLimit()->count());
  *notice.mutable_origins() = entry.record.origins();
  *notice.mutable_regions() = entry.record.regions();
  if (entry.is_enforced && entry.record.awaits_share()) {
    const LinkBudget budget = *entry.ComputeBudget();
    const Rate load = context_.planner.GetLoggedPeakLoad(link, context_.ledger_time());
    const Rate own_rate = budget.measured.ScaleBy(static_cast<double>(notice.share_ppm()) /
                                                  std::max(entry.ComputeUsableShare(), 1U));
    notice.set_max_load_bps(std::max(load, own_rate).count());
  }
}

double ShareExchange::ComputeRequiredShare(ResourceId link, const pb::ShareNotice& notice) {
  if (IsEnforced(link)) {
    const uint32_t share_ppm =
        link.is_shared_link() ? GetSharedLink(link).ComputeUsableShare() : notice.share_ppm();
    // A pause of a node lowers `measured` until the next proof, which covers this rate. Against the
    // lower one, any shard would require the whole link, and the others would give up their shares.
    const Rate next_proof = std::min(Rate(notice.demand_bps()) + SumOtherDemands(link) +
                                         GetBaseSpare() * context_.options.shard_count,
                                     GetWholeLimit(link));
    const Rate min_measured(MultiplyDivideFloor(next_proof.count(), share_ppm, kWholeSharePpm));
    return share_ppm *
           context_.planner.GetRequiredFraction(link, min_measured, context_.ledger_time());
  }
  // Nothing limits this shard's streams, so the others must leave room for them.
  int64_t limit_bps = notice.limit_bps();
  for (const auto& [shard, other] : GetExchange(link).notices) {
    limit_bps = std::max(limit_bps, other.limit_bps());
  }
  if (limit_bps == 0) return notice.share_ppm();
  return kWholeSharePpm * (Rate(notice.peak_load_bps()) / Rate(limit_bps));
}

void ShareExchange::ApplyTransfers(ResourceId link, const pb::ShareNotice& notice) {
  VisitRecord(link, [&](const auto& current) {
    if (!HasNewTransfers(context_.options.shard, notice, current)) return;
    auto record = current;
    MergeTransfers(context_.options.shard, notice, record);
    PutRecord(std::move(record), nullptr);
  });
}

std::vector<pb::ShareNotice> ShareExchange::ListCurrentNotices(ResourceId link,
                                                               Exchange& exchange) {
  std::vector<pb::ShareNotice> notices;
  for (const auto& [shard, notice] : exchange.notices) {
    if (context_.now - exchange.notice_times[shard] <= kMaxShareNoticeAge) {
      notices.push_back(notice);
    }
  }
  notices.push_back(MakeNotice(link));
  return notices;
}

// Shard 0 records what no remaining shard holds as a donation of the highest removed one. If that
// shard returns, it debits the donation. If a lower one returns, its share has been counted twice,
// so shard 0 gives the excess back.
void ShareExchange::ReclaimRemovedShares(ResourceId link, Exchange& exchange) {
  const uint32_t shard_count = context_.options.shard_count;
  if (context_.options.shard != 0 ||
      exchange.notices.lower_bound(shard_count) != exchange.notices.end()) {
    return;
  }
  size_t former_count = VisitRecord(link, [](auto& record) { return CountTransferShards(record); });
  for (const auto& [shard, notice] : exchange.notices) {
    former_count = std::max(former_count, CountTransferShards(notice));
  }
  if (former_count <= shard_count) return;
  const std::vector<pb::ShareNotice> notices = ListCurrentNotices(link, exchange);
  std::set<uint32_t> silent_shards;
  if (link.is_shared_link()) {
    silent_shards = link_writer_.layout().ListShards(GetSharedLink(link).record.regions());
  } else {
    for (uint32_t shard = 0; shard < shard_count; ++shard) silent_shards.insert(shard);
  }
  for (const pb::ShareNotice& notice : notices) silent_shards.erase(notice.shard());
  const int64_t amount = ComputeUnclaimedShare(notices);
  const bool may_reclaim =
      silent_shards.empty() && IsRemovedShard(shard_count, context_.start_time);
  if (amount == 0 || (amount > 0 && !may_reclaim)) return;
  VisitRecord(link, [&](auto record) {
    AddToTotal(amount > 0 ? *record.mutable_received_ppm() : *record.mutable_given_ppm(),
               former_count - 1, std::abs(amount));
    PutRecord(std::move(record), nullptr);
  });
}

void ShareExchange::DonateSurplus(ResourceId link, Exchange& exchange) {
  const std::vector<pb::ShareNotice> notices = ListCurrentNotices(link, exchange);
  const Rate base_spare = GetBaseSpare();
  const std::vector<int64_t> donations = ComputeDonations(
      notices, kWholeSharePpm * (base_spare / std::max(GetWholeLimit(link), base_spare)));
  if (donations.empty()) return;

  exchange.is_debit_pending = true;
  VisitRecord(link, [&](auto record) {
    for (size_t index = 0; index < donations.size(); ++index) {
      AddToTotal(*record.mutable_given_ppm(), notices[index].shard(), donations[index]);
    }
    PutRecord(std::move(record), [&exchange] {
      exchange.is_debit_pending = false;
      exchange.last_notice_time = Instant::min();
    });
  });
}

}  // namespace wavelength
