#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "protocol/stream_api.h"
#include "protocol/viewer_routes.h"
#include "relay/core/play_throttle.h"

namespace wavelength {

// Chosen by the driver in ascending order, and never reused.
using ForwardedCallId = uint64_t;

// No method may call the CallForwarder.
class CallForwarderEffects {
 public:
  virtual void SendCall(size_t controller_index, ForwardedCallId id) = 0;
  // The relay no longer waits for this controller's reply.
  virtual void CancelCall(size_t controller_index, ForwardedCallId id) = 0;
  // Ends the call with kOverloaded, kNoCpuTime or kNotLeader.
  virtual void RefuseCall(ForwardedCallId id, const Problem& problem) = 0;

 protected:
  ~CallForwarderEffects() = default;
};

// Decides when, and to which controller of its shard, a relay passes each viewer call. Each class
// of calls has a window of calls in flight, and a queue with a deadline. The window of plays
// shrinks while the leader sheds them, so that relays refuse the excess at no cost to the leader.
// Every call is idempotent, and is sent again after a takeover. Pure and single-threaded.
class CallForwarder {
 public:
  // Less than a client's attempt timeout by the time that the leader may take.
  static constexpr Duration kMaxQueueTime = 1s;
  // Replaces kMaxQueueTime for plays for that long after each play that times out in the queue. In
  // a lasting overload the wait adds no throughput, and makes the client hedge on a new connection.
  static constexpr Duration kMaxOverloadedPlayQueueTime = 100ms;

  // `effects` must outlive it.
  CallForwarder(size_t controller_count, CallForwarderEffects& effects);

  void AddCall(ForwardedCallId id, CallClass call_class, Instant now);
  // For a call whose viewer has left. Does nothing if the call has ended.
  void RemoveCall(ForwardedCallId id, Instant now);
  // Ends the call. `reason` is that of a refusal, and may be absent unless the status is 503.
  // Returns false if the reply is obsolete and must be discarded.
  bool HandleReply(size_t controller_index, ForwardedCallId id, std::optional<ProblemReason> reason,
                   Instant now);

  // About the connection for calls.
  void HandleConnect(size_t controller_index);
  void HandleDisconnect(size_t controller_index, Instant now);
  // The relay has accepted a command of this controller, which therefore leads. `is_unreachable`
  // is the command's is_receiver_unreachable.
  void HandleLeaderCommand(size_t controller_index, Instant now, bool is_unreachable = false);

  // Refuses the calls that have timed out in their queue. AddCall and HandleReply do that too.
  // Also sends the calls at a silent leader to another controller.
  void ExpireCalls(Instant now);

 private:
  struct Call {
    CallClass call_class;
    Instant time;                            // Of its arrival while it is queued, then of sending.
    std::optional<size_t> controller_index;  // Absent while it is queued.
  };
  struct ClassState {
    double window_size = 0;
    Instant decrease_time = Instant::min();  // Of window_size.
    Instant timeout_time = Instant::min();   // When a call last timed out in `queue`.
    size_t sent_count = 0;                   // In flight.
    std::deque<ForwardedCallId> queue;       // Includes the IDs of removed calls.
  };
  using CallMap = std::map<ForwardedCallId, Call>;

  ClassState& GetState(CallClass call_class) { return classes_[static_cast<size_t>(call_class)]; }
  std::optional<size_t> ChooseController(Instant now) const;
  void ServeQueue(CallClass call_class, Instant now);
  // Refuses the call if no controller is connected.
  void SendCall(CallMap::iterator call, Instant now);
  void EraseCall(CallMap::iterator call);
  void AdjustWindow(const Call& call, bool is_overloaded, Instant now);
  // Sends the calls in flight to the controllers for which `is_obsolete` holds again.
  void RepeatCalls(const auto& is_obsolete, Instant now);

  CallForwarderEffects& effects_;
  std::vector<bool> connected_controllers_;
  std::optional<size_t> leader_index_;
  bool has_calls_at_leader_ = false;  // It stays true after their replies.
  Instant leader_activity_time_;      // Of the last evidence that the leader hears this relay.
  CallMap calls_;
  PlayThrottle play_throttle_;
  std::array<ClassState, 4> classes_;  // By CallClass.
};

}  // namespace wavelength
