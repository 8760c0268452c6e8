#pragma once

#include <numeric>
#include <span>
#include <vector>

#include "controller/core/nodes/node_table.h"

// The arithmetic of the shards' shares of a link. Shard 0 starts with all of it. Both parties to a
// transfer keep its total, which only grows, so the shares sum to the link once the totals agree.
// A `record` is a pb::NodeRecord or a pb::SharedLinkRecord.
namespace wavelength {

// A shard whose notice is older has no leader, and gets nothing.
inline constexpr Duration kMaxShareNoticeAge = 1s;
// A request yields only to those of other shards that have waited this much longer. Each change of
// turn takes an exchange, so a strict order would admit only a few requests a second.
inline constexpr Duration kQueueOrderTolerance = 1s;

// Whether the sender's admitted streams wait for the link in order to continue. A shard with
// waiting streams gets the spare in any case, so its requests_spare states this instead.
inline bool HasReturningViewers(const pb::ShareNotice& notice) {
  return notice.has_waiting_streams() && notice.requests_spare();
}

using TransferTotals = google::protobuf::RepeatedField<uint64_t>;  // Indexed by shard.

int64_t GetTotal(const TransferTotals& totals, uint32_t shard);
void AddToTotal(TransferTotals& totals, uint32_t shard, int64_t amount);

// What the transfers of `record`, or of a notice, leave `shard`. It is negative while other shards
// hold more than the link, as after estimates that sum to over 1.
int64_t ComputeBalance(uint32_t shard, const auto& record) {
  const auto sum_totals = [](const TransferTotals& totals) {
    return static_cast<int64_t>(std::reduce(totals.begin(), totals.end()));
  };
  return (shard == 0 ? kWholeSharePpm : 0) + sum_totals(record.received_ppm()) -
         sum_totals(record.given_ppm());
}

uint32_t ComputeShare(uint32_t shard, const auto& record) {
  return std::clamp<int64_t>(ComputeBalance(shard, record), 0, kWholeSharePpm);
}

// Whether the sender of `notice` has a higher total than `record` of `shard`, in either direction.
bool HasNewTransfers(uint32_t shard, const pb::ShareNotice& notice, const auto& record) {
  return GetTotal(notice.given_ppm(), shard) > GetTotal(record.received_ppm(), notice.shard()) ||
         GetTotal(notice.received_ppm(), shard) > GetTotal(record.given_ppm(), notice.shard());
}

// Raises the totals of `record` to those of `notice`. That credits a donation. It also debits one
// that `record` lacks, as after the link has left and rejoined the configuration of `shard`.
void MergeTransfers(uint32_t shard, const pb::ShareNotice& notice, auto& record) {
  const auto raise_total = [&](TransferTotals& totals, const TransferTotals& other_totals) {
    const int64_t amount = GetTotal(other_totals, shard) - GetTotal(totals, notice.shard());
    if (amount > 0) AddToTotal(totals, notice.shard(), amount);
  };
  raise_total(*record.mutable_received_ppm(), notice.given_ppm());
  raise_total(*record.mutable_given_ppm(), notice.received_ppm());
}

// The part of the link that no sender of `notices` holds or is about to credit.
int64_t ComputeUnclaimedShare(std::span<const pb::ShareNotice> notices);

// Element i is what the shard of notices.back() should give to that of notices[i]. Each shard's
// target is what it requires, plus a part of the spare that grows with what it requires. Most of
// the spare goes to the shards whose streams wait for capacity, or else to the oldest queue, or
// else to the shards that request it. Otherwise the first `base_spare_ppm` for each shard are
// divided equally.
std::vector<int64_t> ComputeDonations(std::span<const pb::ShareNotice> notices,
                                      double base_spare_ppm);

}  // namespace wavelength
