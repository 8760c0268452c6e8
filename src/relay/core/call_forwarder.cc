#include "relay/core/call_forwarder.h"

#include <fmt/format.h>

#include <algorithm>

namespace wavelength {
namespace {

struct ClassLimits {
  double min_window_size;
  double max_window_size;
  size_t max_queue_length;
};

// By CallClass. Together they hold fewer connections than http.max_connections permits by default.
constexpr std::array<ClassLimits, 4> kLimits{{
    // All viewers of a failed relay can call at once, and none may wait behind another.
    {4096, 4096, 1024},
    // The largest window carries 5,000 plays a second at 50 ms each. The smallest windows of 3,000
    // relays are about what a leader decides before its own queue's deadline.
    {2, 256, 2048},
    // A slot of the window may not become free for minutes, so a queue would not help.
    {4096, 4096, 0},
    // Bounds the bytes that can precede the reply to a failover.
    {16, 16, 1024},
}};

// A leader sends a command every 200 ms, and a standby takes over after 600 ms without a batch.
// A leader that still answers calls is only slow, and calls through its standby would add load.
constexpr Duration kMaxLeaderSilence = 600ms;

const ClassLimits& GetLimits(CallClass call_class) {
  return kLimits[static_cast<size_t>(call_class)];
}

Problem MakeOverloadProblem(size_t sent_count) {
  return {.reason = ProblemReason::kOverloaded,
          .detail = fmt::format("{} calls of this relay already wait for the leader", sent_count),
          .retry_after = 1s};
}

}  // namespace

CallForwarder::CallForwarder(size_t controller_count, CallForwarderEffects& effects)
    : effects_(effects), connected_controllers_(controller_count) {
  for (size_t index = 0; index < classes_.size(); ++index) {
    classes_[index].window_size = kLimits[index].max_window_size;
  }
}

void CallForwarder::AddCall(ForwardedCallId id, CallClass call_class, Instant now) {
  ServeQueue(call_class, now);
  if (call_class == CallClass::kPlay && !play_throttle_.TryForwardPlay(now)) {
    return effects_.RefuseCall(
        id, {.reason = ProblemReason::kNoCpuTime,
             .detail = "the leader has just refused most plays of this relay for max_cpu_load",
             .retry_after = play_throttle_.GetRetryAfter(now)});
  }
  ClassState& state = GetState(call_class);
  const bool is_window_full = static_cast<double>(state.sent_count + 1) > state.window_size;
  if (is_window_full && state.queue.size() >= GetLimits(call_class).max_queue_length) {
    return effects_.RefuseCall(id, MakeOverloadProblem(state.sent_count));
  }
  calls_.emplace_hint(calls_.end(), id, Call{call_class, now});
  state.queue.push_back(id);
  ServeQueue(call_class, now);
}

void CallForwarder::RemoveCall(ForwardedCallId id, Instant now) {
  const auto call = calls_.find(id);
  if (call == calls_.end()) return;
  const CallClass call_class = call->second.call_class;
  if (const auto index = call->second.controller_index) effects_.CancelCall(*index, id);
  EraseCall(call);
  ServeQueue(call_class, now);
}

bool CallForwarder::HandleReply(size_t controller_index, ForwardedCallId id,
                                std::optional<ProblemReason> reason, Instant now) {
  if (controller_index == leader_index_) leader_activity_time_ = now;
  const auto call = calls_.find(id);
  if (call == calls_.end() || call->second.controller_index != controller_index) return false;
  const CallClass call_class = call->second.call_class;
  AdjustWindow(call->second, reason == ProblemReason::kOverloaded, now);
  if (call_class == CallClass::kPlay) {
    play_throttle_.RecordReply(reason == ProblemReason::kNoCpuTime, now);
  }
  EraseCall(call);
  ServeQueue(call_class, now);
  return true;
}

void CallForwarder::HandleConnect(size_t controller_index) {
  connected_controllers_.at(controller_index) = true;
}

void CallForwarder::HandleDisconnect(size_t controller_index, Instant now) {
  connected_controllers_.at(controller_index) = false;
  RepeatCalls([&](size_t index) { return index == controller_index; }, now);
}

void CallForwarder::HandleLeaderCommand(size_t controller_index, Instant now, bool is_unreachable) {
  const bool is_new_leader = std::exchange(leader_index_, controller_index) != controller_index;
  if (is_new_leader || !is_unreachable) leader_activity_time_ = now;
  if (!is_new_leader) return;
  has_calls_at_leader_ = true;
  if (!connected_controllers_.at(controller_index)) return;
  RepeatCalls([&](size_t index) { return index != controller_index; }, now);
}

void CallForwarder::ExpireCalls(Instant now) {
  if (ChooseController(now) != leader_index_ && std::exchange(has_calls_at_leader_, false)) {
    return RepeatCalls([&](size_t index) { return index == leader_index_; }, now);
  }
  for (size_t index = 0; index < classes_.size(); ++index) {
    ServeQueue(static_cast<CallClass>(index), now);
  }
}

// Another controller passes the call to the leader, or holds it until it has taken over.
std::optional<size_t> CallForwarder::ChooseController(Instant now) const {
  const bool is_leader_connected = leader_index_ && connected_controllers_[*leader_index_];
  if (is_leader_connected && now - leader_activity_time_ <= kMaxLeaderSilence) return leader_index_;
  for (size_t index = 0; index < connected_controllers_.size(); ++index) {
    if (connected_controllers_[index] && index != leader_index_) return index;
  }
  return is_leader_connected ? leader_index_ : std::nullopt;
}

void CallForwarder::ServeQueue(CallClass call_class, Instant now) {
  ClassState& state = GetState(call_class);
  for (; !state.queue.empty(); state.queue.pop_front()) {
    const auto call = calls_.find(state.queue.front());
    if (call == calls_.end()) continue;
    const bool is_overloaded =
        call_class == CallClass::kPlay && state.timeout_time > now - kMaxQueueTime;
    if (now - call->second.time >= (is_overloaded ? kMaxOverloadedPlayQueueTime : kMaxQueueTime)) {
      state.timeout_time = now;
      effects_.RefuseCall(call->first, MakeOverloadProblem(state.sent_count));
      EraseCall(call);
    } else if (static_cast<double>(state.sent_count + 1) <= state.window_size) {
      SendCall(call, now);
    } else {
      break;
    }
  }
}

void CallForwarder::SendCall(CallMap::iterator call, Instant now) {
  const std::optional<size_t> controller_index = ChooseController(now);
  if (!controller_index) {
    effects_.RefuseCall(call->first, {.reason = ProblemReason::kNotLeader,
                                      .detail = "this relay is connected to no controller",
                                      .retry_after = 1s});
    return EraseCall(call);
  }
  if (!call->second.controller_index) ++GetState(call->second.call_class).sent_count;
  call->second.controller_index = controller_index;
  call->second.time = now;
  has_calls_at_leader_ = has_calls_at_leader_ || controller_index == leader_index_;
  effects_.SendCall(*controller_index, call->first);
}

void CallForwarder::EraseCall(CallMap::iterator call) {
  if (call->second.controller_index) --GetState(call->second.call_class).sent_count;
  calls_.erase(call);
}

// Additive increase and multiplicative decrease, each once for a window of calls, give the relays
// equal shares of the leader.
void CallForwarder::AdjustWindow(const Call& call, bool is_overloaded, Instant now) {
  ClassState& state = GetState(call.call_class);
  if (!is_overloaded) {
    state.window_size += 1 / state.window_size;
  } else if (call.time >= state.decrease_time) {
    state.window_size = static_cast<double>(state.sent_count) / 2;
    state.decrease_time = now;
  }
  const ClassLimits& limits = GetLimits(call.call_class);
  state.window_size = std::clamp(state.window_size, limits.min_window_size, limits.max_window_size);
}

void CallForwarder::RepeatCalls(const auto& is_obsolete, Instant now) {
  for (auto next = calls_.begin(); next != calls_.end();) {
    const auto call = next++;
    const std::optional<size_t> index = call->second.controller_index;
    if (!index || !is_obsolete(*index)) continue;
    if (connected_controllers_[*index]) effects_.CancelCall(*index, call->first);
    SendCall(call, now);
  }
  ExpireCalls(now);
}

}  // namespace wavelength
