#include "controller/core/nodes/node_barrier.h"

#include "controller/core/calls/problems.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// A node that has just stopped is down before then.
constexpr Duration kBarrierTimeout = kPeerActivityWindow + kNodeDownTimeout + 1s;

}  // namespace

void NodeBarrier::RunTimers() {
  std::erase_if(waiting_calls_, [this](const WaitingCall& call) { return TryReply(call); });
}

bool NodeBarrier::TryReply(const WaitingCall& call) {
  std::vector<std::string_view> names;
  for (NodeIndex index = 0; index < context_.nodes.size(); ++index) {
    const NodeEntry& node = context_.nodes[index];
    if (node.record.hello().role() == call.role && !node.settings.is_revoked &&
        node.reachability != NodeAvailability::kDown &&
        sessions_.GetAcknowledgedCommandTime(index) <= call.start_time) {
      names.push_back(node.name());
    }
  }
  if (names.empty()) {
    calls_.SendReply(call.id, {});
    return true;
  }
  if (context_.now - call.start_time < kBarrierTimeout) return false;
  calls_.FailCall(call.id,
                  MakeTransientProblem(ProblemReason::kNodeUnavailable,
                                       fmt::format("these nodes run, but do not answer the leader "
                                                   "and may not apply the setting: {}",
                                                   fmt::join(names, ", "))));
  return true;
}

}  // namespace wavelength
