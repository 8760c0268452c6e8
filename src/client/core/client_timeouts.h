#pragma once

#include "protocol/path_timing.h"
#include "protocol/stream_api.h"

namespace wavelength {

// The timeouts of one client, from the least round trip that it has measured to any server.
// docs/set-top-protocol.md states the same rules.
class ClientTimeouts {
 public:
  // The time of a call, which may include handshakes and a wait at the leader.
  void AddCallSample(Duration call_time) { estimator_.AddSample(call_time); }
  // The time from a media request to its response.
  void AddResponseSample(Duration response_time);

  // From one attempt of a call until another goes to the next server.
  Duration GetCallHedgeDelay(StreamCallKind kind, bool is_at_relay) const;
  // The same for the locate of a failover at a relay.
  Duration GetFailoverHedgeDelay() const;
  // From one TCP handshake until another races it.
  Duration GetConnectHedgeDelay() const;
  // From a redirect to a relay at which an attempt is pending, until the client follows it. The
  // handshakes of a new connection take as long, and run meanwhile.
  Duration GetRedirectDelay() const;
  // From a redirect to the relay's response, if the redirect returns to a relay that was silent.
  Duration GetReturnTimeout() const;
  // The longest time from a media request to its response with which a clock is set as of the
  // request. The client's clock then leads the relay's by up to that time, at the expense of the
  // guard time.
  Duration GetMaxResponseTime() const;
  // The least video with which playback starts.
  Duration GetStartLead() const;
  // From the last media byte until the client locates.
  Duration GetSilenceTimeout(bool has_ample_buffer) const;
  // From the last media byte until a write is overdue, and the client asks the leader whether the
  // relay still has its connection; see journal/failover-time.md.
  Duration GetOverdueTime(bool has_ample_buffer) const;
  // Whether that question, on a new connection to a relay, may still await its reply at the silence
  // timeout.
  bool CanSilenceQueryBeLate() const;
  // From a locate until frames arrive again, despite lost packets.
  Duration GetReconnectTime() const;

 private:
  Duration GetRoundTrip() const;

  RoundTripEstimator estimator_{kSlowestAccessPath};
  bool has_response_sample_ = false;
};

}  // namespace wavelength
