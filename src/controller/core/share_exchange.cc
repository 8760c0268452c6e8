#include "controller/core/share_exchange.h"

namespace wavelength {
namespace {

constexpr Duration kNoticeInterval = 150ms;
// A shard whose notice is older has no leader, and gets nothing.
constexpr Duration kMaxNoticeAge = 1s;
// A donor acts only if its surplus is this fraction of its fair spare, and at least
// kMinTransferPpm.
constexpr double kDonationThreshold = 0.25;
constexpr double kMinTransferPpm = 100;

using TransferTotals = google::protobuf::RepeatedField<uint64_t>;

int64_t GetTotal(const TransferTotals& totals, uint32_t shard) {
  return shard < std::ssize(totals) ? totals[shard] : 0;
}

void AddToTotal(TransferTotals& totals, uint32_t shard, int64_t amount) {
  if (shard >= std::ssize(totals)) totals.Resize(shard + 1, 0);
  totals[shard] += amount;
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
  if (surplus < std::max(kMinTransferPpm, kDonationThreshold * compute_fair_spare(donor)))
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

void ShareExchange::RunTimers() {
  if (context_.options.shard_count == 1) return;
  for (NodeIndex node = 0; node < context_.nodes.size(); ++node) {
    if (context_.nodes[node].is_relay() || !sessions_.IsUp(node)) continue;
    SharedLink& link = links_[node];
    if (link.is_debit_pending || context_.now < link.next_notice_time) continue;
    link.next_notice_time = context_.now + kNoticeInterval;
    *sessions_.GetNextCommand(node).mutable_share_notice() = MakeNotice(node);
  }
}

void ShareExchange::HandleMessage(NodeIndex node, const pb::NodeMessage& message) {
  const auto found = links_.find(node);
  if (found == links_.end()) return;
  SharedLink& link = found->second;
  if (!message.share_notices().empty()) {
    link.notices.assign(message.share_notices().begin(), message.share_notices().end());
    CreditTransfers(node, link);
    if (!link.is_debit_pending) DonateSurplus(node, link);
  }

  // A link whose capacity fell admits no stream until every shard fits its share again.
  const int64_t limit_bps = context_.nodes[node].record.capacity().egress().limit_bps();
  const auto is_overcommitted = [&](const pb::ShareNotice& notice) {
    return notice.peak_load_bps() >
           MultiplyDivideCeil(limit_bps, notice.share_ppm(), kWholeSharePpm);
  };
  if (std::ranges::any_of(link.notices, is_overcommitted)) {
    context_.planner.CloseLink({node, ResourceKind::kEgress}, context_.ledger_time(),
                               ClosureReason::kShareExchange);
  }
}

pb::ShareNotice ShareExchange::MakeNotice(NodeIndex origin) {
  const pb::NodeRecord& record = context_.nodes[origin].record;
  const ResourceId link{origin, ResourceKind::kEgress};
  const double required_ppm =
      record.share_ppm() * context_.planner.GetRequiredFraction(link, context_.ledger_time());
  pb::ShareNotice notice;
  notice.set_shard(context_.options.shard);
  notice.set_share_ppm(record.share_ppm());
  notice.set_required_ppm(std::min<double>(std::ceil(required_ppm), kWholeSharePpm));
  notice.set_peak_load_bps(context_.planner.GetPeakLoad(link, context_.ledger_time()).count());
  *notice.mutable_given_ppm() = record.given_ppm();
  *notice.mutable_received_ppm() = record.received_ppm();
  return notice;
}

void ShareExchange::CreditTransfers(NodeIndex origin, const SharedLink& link) {
  for (const pb::ShareNotice& notice : link.notices) {
    const pb::NodeRecord& current = context_.nodes[origin].record;
    const int64_t amount = GetTotal(notice.given_ppm(), context_.options.shard) -
                           GetTotal(current.received_ppm(), notice.shard());
    if (amount <= 0) continue;
    pb::NodeRecord record = current;
    AddToTotal(*record.mutable_received_ppm(), notice.shard(), amount);
    record.set_share_ppm(record.share_ppm() + amount);
    sessions_.PutNodeRecord(std::move(record));
  }
}

void ShareExchange::DonateSurplus(NodeIndex origin, SharedLink& link) {
  std::vector<pb::ShareNotice> notices;
  std::ranges::copy_if(link.notices, std::back_inserter(notices), [](const auto& notice) {
    return Duration(notice.age_us()) <= kMaxNoticeAge;
  });
  notices.push_back(MakeNotice(origin));
  const std::vector<int64_t> donations = ComputeDonations(notices);
  if (donations.empty()) return;

  pb::NodeRecord record = context_.nodes[origin].record;
  for (size_t index = 0; index < donations.size(); ++index) {
    AddToTotal(*record.mutable_given_ppm(), notices[index].shard(), donations[index]);
    record.set_share_ppm(record.share_ppm() - donations[index]);
  }
  link.is_debit_pending = true;
  sessions_.PutNodeRecord(std::move(record), [this, &link] {
    link.is_debit_pending = false;
    link.next_notice_time = context_.now;
  });
}

}  // namespace wavelength
