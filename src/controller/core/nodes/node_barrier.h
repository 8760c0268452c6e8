#pragma once

#include "controller/core/calls/call_table.h"
#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Answers calls that wait until the nodes have executed the leader's earlier decisions.
class NodeBarrier {
 public:
  NodeBarrier(LeaderContext& context, const NodeSessions& sessions, CallTable& calls)
      : context_(context), sessions_(sessions), calls_(calls) {}

  // Replies once each node of `role` has acknowledged a later command, is down or is revoked. Fails
  // with the names of those that still run and do not answer.
  void AddCall(CallId id, pb::NodeRole role) { waiting_calls_.push_back({id, role, context_.now}); }
  void RunTimers();

 private:
  struct WaitingCall {
    CallId id = 0;
    pb::NodeRole role = pb::ROLE_RELAY;
    Instant start_time;
  };

  // Returns whether the call has its reply.
  bool TryReply(const WaitingCall& call);

  LeaderContext& context_;
  const NodeSessions& sessions_;
  CallTable& calls_;
  std::vector<WaitingCall> waiting_calls_;
};

}  // namespace wavelength
