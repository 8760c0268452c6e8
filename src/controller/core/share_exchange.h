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
class ShareExchange {
 public:
  ShareExchange(LeaderContext& context, NodeSessions& sessions, SharedLinkWriter& link_writer);

  // After NodeSessions has handled the message.
  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  void RunTimers();

  // The demand that the other shards have last announced for a shared link.
  Rate SumOtherDemands(ResourceId link) const;
  Rate SumOtherPeakLoads(ResourceId link) const;

 private:
  struct Exchange {
    std::map<uint32_t, pb::ShareNotice> notices;  // Of the other shards.
    std::map<uint32_t, Instant> notice_times;     // When the origin got each.
    // The most that the link can have measured under former leaders, as far as the log shows.
    Rate inherited_capacity;
    bool is_debit_pending = false;
    Instant next_notice_time;
  };

  // Returns function(record) for the link's NodeRecord or SharedLinkRecord.
  auto VisitRecord(ResourceId link, const auto& function) const;
  void PutRecord(pb::NodeRecord record, LogWriter::Callback on_durable);
  void PutRecord(const pb::SharedLinkRecord& record, LogWriter::Callback on_durable);

  void AddSharedLinkNotices(pb::NodeCommand& command);
  bool TakesPart(ResourceId link) const;
  Rate SumNotices(ResourceId link, int64_t (pb::ShareNotice::*get_bps)() const) const;
  pb::ShareNotice MakeNotice(ResourceId link);
  void HandleNotices(ResourceId link, std::span<const pb::ShareNotice> notices);
  void UpdateOtherShardsLoad(ResourceId link, const Exchange& exchange);
  void CreditTransfer(ResourceId link, const pb::ShareNotice& notice);
  void DonateSurplus(ResourceId link, Exchange& exchange);

  LeaderContext& context_;
  NodeSessions& sessions_;
  SharedLinkWriter& link_writer_;
  std::map<ResourceId, Exchange> exchanges_;
};

}  // namespace wavelength
