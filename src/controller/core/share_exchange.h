#pragma once

#include <map>

#include "controller/core/links/shared_link_writer.h"
#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Moves fractions of each origin's link and of each shared link between shards, so that they
// follow demand.
//
// Shards exchange notices through the origins. A donor publishes the total that it has ever
// given to a shard only once the debit is in its own log; the receiver credits the difference from
// its own logged total. So a lost, repeated or stale notice cannot make the shares exceed the link.
// See share_division.h for the arithmetic.
class ShareExchange {
 public:
  ShareExchange(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& link_writer);

  // After NodeSessions has handled the message.
  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  void RunTimers();

  // The demand that the other shards have last announced for a link, and the peak of their
  // reservations on it.
  Rate SumOtherDemands(ResourceId link) const;
  Rate SumOtherPeakLoads(ResourceId link) const;

 private:
  struct Exchange {
    std::string link_name;                        // Of a shared link.
    std::map<uint32_t, pb::ShareNotice> notices;  // Of the other shards.
    std::map<uint32_t, Instant> notice_times;     // When the origin got each.
    // The most that the link can have measured under former leaders, as far as the log shows.
    Rate inherited_capacity;
    RecentProofs recent_proofs;  // Of an origin.
    bool is_debit_pending = false;
    Instant last_notice_time = Instant::min();
  };

  // Returns function(record) for the link's NodeRecord or SharedLinkRecord.
  auto VisitRecord(ResourceId link, const auto& function) const;
  // Both derive the share from the record's transfers. Only a donation has `on_durable`.
  void PutRecord(pb::NodeRecord record, LogWriter::Callback on_durable);
  void PutRecord(pb::SharedLinkRecord record, LogWriter::Callback on_durable);

  Exchange& GetExchange(ResourceId link);
  const SharedLinkEntry& GetSharedLink(ResourceId link) const;
  bool IsDivided(ResourceId link) const;
  bool IsEnforced(ResourceId link) const;
  bool TakesPart(ResourceId link) const;
  bool IsRemovedShard(uint32_t shard, Instant notice_time) const;
  Rate SumNotices(ResourceId link, int64_t (pb::ShareNotice::*get_bps)() const) const;

  bool HasSpareRequest() const;  // On any link.
  void AddSharedLinkNotices(pb::NodeCommand& command);
  pb::ShareNotice MakeNotice(ResourceId link);
  void DescribeSharedLink(ResourceId link, pb::ShareNotice& notice) const;
  double ComputeRequiredShare(ResourceId link, const pb::ShareNotice& notice);
  // Sets pb::SharedLinkRecord::awaits_share from this shard's `notice`.
  void UpdateShareWait(ResourceId link, const pb::ShareNotice& notice);

  void HandleNotices(ResourceId link, std::span<const pb::ShareNotice> notices);
  void UpdateOtherShardsLoad(ResourceId link, Exchange& exchange);
  Rate GetBaseSpare() const;
  Rate GetWholeLimit(ResourceId link) const;  // After the operator's cap.
  // Keeps new requests off the link while admitted streams or older requests of others wait for it,
  // and tells the queue what the others may give.
  void UpdateOtherShardsDemand(ResourceId link, const Exchange& exchange);
  void ApplyTransfers(ResourceId link, const pb::ShareNotice& notice);
  // Those of the shards that have a leader. The last is this shard's.
  std::vector<pb::ShareNotice> ListCurrentNotices(ResourceId link, Exchange& exchange);
  void ReclaimRemovedShares(ResourceId link, Exchange& exchange);
  void DonateSurplus(ResourceId link, Exchange& exchange);

  LeaderContext& context_;
  NodeSessions& sessions_;
  SharedLinkWriter& link_writer_;
  bool is_active_;  // The cluster has several shards, or has had.
  std::map<ResourceId, Exchange> exchanges_;
  std::map<uint32_t, Instant> region_notice_times_;  // Of the last one, by shard.
};

}  // namespace wavelength
