#include "client/core/client_timeouts.h"

#include <algorithm>

#include "protocol/guard_margin.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// What a controller may take beside the round trips. A failover has 0.5 s, which must hold a hedge
// delay, a durable decision and a first frame.
constexpr Duration kMaxLocateTime = 150ms;
constexpr Duration kMaxCallTime = 300ms;
// What a busy relay may take to accept a connection.
constexpr Duration kMaxAcceptTime = 250ms;
// A queue in each direction. A longer delay of a response can be the retransmission of its request.
constexpr Duration kMaxResponseDelay = 2 * kMaxQueueDelay;
static_assert(kMaxResponseDelay < std::min(kMinRetransmissionDelay, kMaxClientClockLead));
// A second full silence timeout would exceed the failover bound.
constexpr Duration kMaxReturnDelay = 400ms;
// On a path without delay, a write is overdue this long before the silence timeout.
constexpr Duration kOverdueLead = 400ms;
static_assert(kAmpleBufferSilenceTimeout - kOverdueLead > kAmpleBufferWriteInterval);

// A call and a media request on new connections, the plan, and slow start up to a keyframe.
// Retransmissions can take as long again.
constexpr int kReconnectRoundTripCount = 2 * (2 * (kHandshakeRoundTripCount + 1) + 1 + 3);

}  // namespace

void ClientTimeouts::AddResponseSample(Duration response_time) {
  estimator_.AddSample(response_time);
  has_response_sample_ = true;
}

// Calls alone can show only that the path is faster than assumed.
Duration ClientTimeouts::GetRoundTrip() const {
  const Duration round_trip = estimator_.min_round_trip();
  return has_response_sample_ ? round_trip : std::min(round_trip, kSlowestAccessPath.round_trip);
}

Duration ClientTimeouts::GetCallHedgeDelay(StreamCallKind kind, bool is_at_relay) const {
  // A stream's call to a relay usually needs a new connection. So does a play, but its round trip
  // is that of the slowest path, and kMaxCallTime holds the handshakes there.
  const bool adds_handshakes = is_at_relay && kind != StreamCallKind::kPlay;
  return (kind == StreamCallKind::kLocate ? kMaxLocateTime : kMaxCallTime) +
         (2 + (adds_handshakes ? kHandshakeRoundTripCount : 0)) * GetRoundTrip();
}

// One response with a lost packet inflates the round trip, and P5 covers no slower path.
Duration ClientTimeouts::GetFailoverHedgeDelay() const {
  return kMaxLocateTime +
         (2 + kHandshakeRoundTripCount) * std::min(GetRoundTrip(), kSlowestAccessPath.round_trip);
}

Duration ClientTimeouts::GetConnectHedgeDelay() const {
  return std::max(kMaxAcceptTime, (kHandshakeRoundTripCount + 1) * GetRoundTrip());
}

Duration ClientTimeouts::GetRedirectDelay() const {
  return kHandshakeRoundTripCount * GetRoundTrip() + kMaxQueueDelay;
}

Duration ClientTimeouts::GetReturnTimeout() const {
  return kMaxReturnDelay + kHandshakeRoundTripCount * GetRoundTrip();
}

Duration ClientTimeouts::GetMaxResponseTime() const { return kMaxResponseDelay + GetRoundTrip(); }

Duration ClientTimeouts::GetStartLead() const { return ComputeMaxArrivalGap(GetRoundTrip()); }

Duration ClientTimeouts::GetSilenceTimeout(bool has_ample_buffer) const {
  const Duration max_delay = PathTiming{GetRoundTrip()}.GetReplyTimeout(1) + kMaxQueueDelay;
  return has_ample_buffer
             ? std::max(kAmpleBufferSilenceTimeout, kAmpleBufferWriteInterval + max_delay)
             : std::max(kRelaySilenceTimeout, kMaxWriteInterval + max_delay);
}

Duration ClientTimeouts::GetOverdueTime(bool has_ample_buffer) const {
  const Duration timeout = has_ample_buffer ? kAmpleBufferSilenceTimeout : kRelaySilenceTimeout;
  return timeout - kOverdueLead + GetRoundTrip();
}

bool ClientTimeouts::CanSilenceQueryBeLate() const {
  const Duration query_time = (kHandshakeRoundTripCount + 1) * (GetRoundTrip() + kMaxQueueDelay);
  return query_time > kOverdueLead - GetRoundTrip();
}

Duration ClientTimeouts::GetReconnectTime() const {
  return std::min(kReconnectRoundTripCount * GetRoundTrip(), kRelaySilenceTimeout);
}

}  // namespace wavelength
