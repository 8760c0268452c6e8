#pragma once

#include <map>

#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Moves fractions of each origin's link between shards, so that they follow demand.
//
// Shards exchange notices through the origin itself. A donor publishes the total that it has ever
// given to a shard only once the debit is in its own log; the receiver credits the difference from
// its own logged total. So a lost, repeated or stale notice cannot make the shares exceed the link.
class ShareExchange {
 public:
  ShareExchange(LeaderContext& context, NodeSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // After NodeSessions has handled the message.
  void HandleMessage(NodeIndex node, const pb::NodeMessage& message);
  void RunTimers();

 private:
  struct SharedLink {
    std::vector<pb::ShareNotice> notices;  // Of the other shards.
    bool is_debit_pending = false;
    Instant next_notice_time;
  };

  pb::ShareNotice MakeNotice(NodeIndex origin);
  void CreditTransfers(NodeIndex origin, const SharedLink& link);
  void DonateSurplus(NodeIndex origin, SharedLink& link);

  LeaderContext& context_;
  NodeSessions& sessions_;
  std::map<NodeIndex, SharedLink> links_;
};

}  // namespace wavelength
