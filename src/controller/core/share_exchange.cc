#include "controller/core/share_exchange.h"

namespace wavelength {
namespace {

constexpr Duration kNoticeInterval = 150ms;
// A shard whose notice is older has no leader, and gets nothing.
constexpr Duration kMaxNoticeAge = 1s;
// The notices of shared links pass through this many origins, so that one may fail.
constexpr int kSharedLinkCarrierCount = 2;
// A donor acts only if its surplus is this fraction of its fair spare, and at least
// kMinTransferPpm.
constexpr double kMinSurplusFraction = 0.25;
constexpr double kMinTransferPpm = 100;

using TransferTotals = google::protobuf::RepeatedField<uint64_t>;

int64_t GetTotal(const TransferTotals& totals, uint32_t shard) {
  return shard < std::ssize(totals) ? totals[shard] : 0;
}

void AddToTotal(TransferTotals& totals, uint32_t shard, int64_t amount) {
  if (shard >= std::ssize(totals)) totals.Resize(shard + 1, 0);
  totals[shard] += amount;
}

int64_t GetLimit(const pb::NodeRecord& record) { return record.capacity().egress().limit_bps(); }

int64_t GetLimit(const pb::SharedLinkRecord& record) {
  return record.has_capacity() ? record.capacity().limit_bps() : INT64_MAX;
}

// The share of notices[index] once it has credited everything that was given to it.
int64_t ComputeEventualShare(std::span<const pb::ShareNotice> notices, size_t index) {
  const pb::ShareNotice& receiver = notices[index];
  int64_t share = receiver.share_ppm();
  for (const pb::ShareNotice& donor : notices) {
    share += std::max<int64_t>(0, GetTotal(donor.given_ppm(), receiver.shard()) -
                                      GetTotal(receiver.received_ppm(), donor.shard()));
  }
  return share;
}

// Element i is what the shard of notices.back() should give to that of notices[i]. Each shard's
// target is what it requires, plus a part of the spare that grows with what it requires.
std::vector<int64_t> ComputeDonations(std::span<const pb::ShareNotice> notices) {
  std::vector<double> shares;
  double share_sum = 0;
  double required_sum = 0;
  for (size_t index = 0; index < notices.size(); ++index) {
    share_sum += shares.emplace_back(ComputeEventualShare(notices, index));
    required_sum += notices[index].required_ppm();
  }
  const double spare = share_sum - required_sum;
  const double equal_weight = std::max(required_sum, spare) / static_cast<double>(notices.size());
  const double weight_sum = required_sum + equal_weight * static_cast<double>(notices.size());
  const auto compute_fair_spare = [&](size_t index) {
    return spare > 0 ? spare * (notices[index].required_ppm() + equal_weight) / weight_sum : 0;
  };
  const auto compute_deficit = [&](size_t index) {
    return notices[index].required_ppm() + compute_fair_spare(index) - shares[index];
  };

  const size_t donor = notices.size() - 1;
  const double surplus = -compute_deficit(donor);
  if (surplus < std::max(kMinTransferPpm, kMinSurplusFraction * compute_fair_spare(donor)))
    return {};
  double deficit_sum = 0;
  for (size_t index = 0; index < donor; ++index)
    deficit_sum += std::max(0.0, compute_deficit(index));
  std::vector<int64_t> donations(donor);
  for (size_t index = 0; index < donor; ++index) {
    donations[index] =
        static_cast<int64_t>(surplus * std::max(0.0, compute_deficit(index)) / deficit_sum);
  }
  return donations;
}

}  // namespace

auto ShareExchange::VisitRecord(ResourceId link, const auto& function) const {
  if (!link.is_shared_link()) return function(context_.nodes[link.node].record);
  return function(context_.state.shared_links()[link.shared_link].record);
}

void ShareExchange::PutRecord(pb::NodeRecord record, LogWriter::Callback on_durable) {
  sessions_.PutNodeRecord(std::move(record), std::move(on_durable));
}

void ShareExchange::PutRecord(const pb::SharedLinkRecord& record, LogWriter::Callback on_durable) {
  link_writer_.PutRecord(record);
  if (on_durable) link_writer_.AwaitDurability(std::move(on_durable));
}

ShareExchange::ShareExchange(LeaderContext& context, NodeSessions& sessions,
                             SharedLinkWriter& link_writer)
    : context_(context), sessions_(sessions), link_writer_(link_writer) {
  if (context.options.shard_count == 1) return;
  const auto inherit_link = [&](ResourceId link, const pb::LinkCapacity& capacity) {
    Exchange& exchange = exchanges_[link];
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

void ShareExchange::RunTimers() {
  if (context_.options.shard_count == 1) return;
  // Every shard chooses the same carriers, as far as it reaches them.
  std::vector<NodeIndex> carriers;
  for (const NetworkLayout::Origin& origin : context_.options.layout.origins) {
    const std::optional<NodeIndex> node = context_.nodes.FindNode(origin.name);
    if (node && sessions_.IsUp(*node)) carriers.push_back(*node);
    if (carriers.size() == kSharedLinkCarrierCount) break;
  }
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (context_.nodes[node].is_relay() || !sessions_.IsUp(node)) continue;
    const ResourceId link{node, ResourceKind::kEgress};
    Exchange& exchange = exchanges_[link];
    if (exchange.is_debit_pending || context_.now < exchange.next_notice_time) continue;
    exchange.next_notice_time = context_.now + kNoticeInterval;
    pb::NodeCommand& command = sessions_.GetNextCommand(node);
    *command.mutable_share_notice() = MakeNotice(link);
    if (std::ranges::count(carriers, node) > 0) AddSharedLinkNotices(command);
  }
}

void ShareExchange::AddSharedLinkNotices(pb::NodeCommand& command) {
  for (SharedLinkIndex index = 0; index < context_.state.shared_links().size(); ++index) {
    const ResourceId link = ResourceId::ForSharedLink(index);
    if (TakesPart(link) && !exchanges_[link].is_debit_pending) {
      *command.add_shared_link_notices() = MakeNotice(link);
    }
  }
}

bool ShareExchange::TakesPart(ResourceId link) const {
  if (!link.is_shared_link()) return true;
  const SharedLinkEntry& entry = context_.state.shared_links()[link.shared_link];
  return entry.ComputeBudget() && !entry.record.regions().empty() &&
         (entry.record.share_ppm() > 0 || !entry.relays.empty());
}

void ShareExchange::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  if (exchanges_.contains({node, ResourceKind::kEgress})) {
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

void ShareExchange::HandleNotices(ResourceId link, std::span<const pb::ShareNotice> notices) {
  Exchange& exchange = exchanges_[link];
  for (const pb::ShareNotice& notice : notices) {
    CreditTransfer(link, notice);
    // Two origins can deliver a shared link's notices out of order.
    const Instant time = context_.now - Duration(notice.age_us());
    Instant& newest_time = exchange.notice_times.try_emplace(notice.shard(), time).first->second;
    if (link.is_shared_link() && time < newest_time) continue;
    newest_time = time;
    exchange.notices[notice.shard()] = notice;
  }
  if (!TakesPart(link)) return;
  UpdateOtherShardsLoad(link, exchange);
  if (!notices.empty() && !exchange.is_debit_pending) DonateSurplus(link, exchange);

  // A link whose capacity fell admits no stream until every shard fits its share again.
  const int64_t limit_bps = VisitRecord(link, [](auto& record) { return GetLimit(record); });
  const auto is_overcommitted = [&](const auto& entry) {
    return entry.second.peak_load_bps() >
           MultiplyDivideCeil(limit_bps, entry.second.share_ppm(), kWholeSharePpm);
  };
  if (std::ranges::any_of(exchange.notices, is_overcommitted)) {
    context_.planner.CloseLink(link, context_.ledger_time(), ClosureReason::kShareExchange);
  }
}

// A notice stays valid however old it is, because a shard without a leader releases nothing.
void ShareExchange::UpdateOtherShardsLoad(ResourceId link, const Exchange& exchange) {
  Rate load;
  int64_t unannounced_ppm =
      kWholeSharePpm - VisitRecord(link, [](auto& record) { return record.share_ppm(); });
  for (const auto& [shard, notice] : exchange.notices) {
    load += Rate(notice.max_load_bps());
    unannounced_ppm -= notice.share_ppm();
  }
  // A new leader has no notice of a shard without a leader if the origin has restarted.
  if (unannounced_ppm > 0 && exchange.notices.size() + 1 < context_.options.shard_count) {
    load += Rate(
        MultiplyDivideCeil(exchange.inherited_capacity.count(), unannounced_ppm, kWholeSharePpm));
  }
  if (link.is_shared_link()) {
    context_.state.shared_links().SetOtherShardsLoad(link.shared_link, load,
                                                     context_.ledger_time());
  } else {
    context_.nodes.SetOtherShardsLoad(link.node, load, context_.ledger_time());
  }
}

Rate ShareExchange::SumNotices(ResourceId link, int64_t (pb::ShareNotice::*get_bps)() const) const {
  const auto exchange = exchanges_.find(link);
  Rate sum;
  if (exchange == exchanges_.end()) return sum;
  for (const auto& [shard, notice] : exchange->second.notices) sum += Rate((notice.*get_bps)());
  return sum;
}

Rate ShareExchange::SumOtherDemands(ResourceId link) const {
  return SumNotices(link, &pb::ShareNotice::demand_bps);
}

Rate ShareExchange::SumOtherPeakLoads(ResourceId link) const {
  return SumNotices(link, &pb::ShareNotice::peak_load_bps);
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
  const double required_ppm = notice.share_ppm() * context_.planner.GetRequiredFraction(link, now);
  notice.set_required_ppm(std::min<double>(std::ceil(required_ppm), kWholeSharePpm));
  notice.set_peak_load_bps(context_.planner.GetPeakLoad(link, now).count());
  notice.set_max_load_bps(context_.planner.GetMaxLoggedLoad(link, now).count());
  if (link.is_shared_link()) {
    notice.set_shared_link(context_.state.shared_links()[link.shared_link].name());
    notice.set_demand_bps(context_.planner.GetDemand(link, now).count());
  }
  return notice;
}

void ShareExchange::CreditTransfer(ResourceId link, const pb::ShareNotice& notice) {
  VisitRecord(link, [&](const auto& current) {
    const int64_t amount = GetTotal(notice.given_ppm(), context_.options.shard) -
                           GetTotal(current.received_ppm(), notice.shard());
    if (amount <= 0) return;
    auto record = current;
    AddToTotal(*record.mutable_received_ppm(), notice.shard(), amount);
    record.set_share_ppm(record.share_ppm() + amount);
    PutRecord(std::move(record), nullptr);
  });
}

void ShareExchange::DonateSurplus(ResourceId link, Exchange& exchange) {
  std::vector<pb::ShareNotice> notices;
  for (const auto& [shard, notice] : exchange.notices) {
    if (context_.now - exchange.notice_times[shard] <= kMaxNoticeAge) notices.push_back(notice);
  }
  notices.push_back(MakeNotice(link));
  const std::vector<int64_t> donations = ComputeDonations(notices);
  if (donations.empty()) return;

  exchange.is_debit_pending = true;
  VisitRecord(link, [&](auto record) {
    for (size_t index = 0; index < donations.size(); ++index) {
      AddToTotal(*record.mutable_given_ppm(), notices[index].shard(), donations[index]);
      record.set_share_ppm(record.share_ppm() - donations[index]);
    }
    PutRecord(std::move(record), [this, &exchange] {
      exchange.is_debit_pending = false;
      exchange.next_notice_time = context_.now;
    });
  });
}

}  // namespace wavelength
