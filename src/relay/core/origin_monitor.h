#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/path_timing.h"
#include "relay/core/relay_effects.h"

namespace wavelength {

// Decides which origins are silent, and which are down. Both states end with the origin's next
// byte.
//
// An origin is silent once a keepalive request has had no answer for one retransmission timeout and
// the delays of both queues. Congestion can explain that, so it is down only after three timeouts,
// after a connection failure, or if all origins are silent at once.
class OriginMonitor {
 public:
  explicit OriginMonitor(RelayEffects& effects) : effects_(effects) {}

  // Starts monitoring `origin` if it is new, which opens its connection before a stream needs it.
  void WatchOrigin(const std::string& origin, Instant now);

  void SetRoundTrip(const std::string& origin, Duration round_trip);
  void RecordRequest(const std::string& origin, Instant now);
  // `has_pending_reads`: the origin still owes replies.
  void RecordActivity(const std::string& origin, bool has_pending_reads, Instant now);
  // Returns true if the origin was up.
  bool RecordFailure(const std::string& origin, Instant now);

  // Both are true for an origin that is not watched.
  bool IsDown(const std::string& origin) const;
  bool IsSilentOrDown(const std::string& origin, Instant now) const;
  // Whether `origin` is up, and no keepalive request has waited longer than queues explain.
  bool IsResponsive(const std::string& origin, Instant now) const;
  // Without queues. 0 before the first connection.
  Duration GetRoundTrip(const std::string& origin) const;

  // Requests the due keepalives, and returns the origins that have been silent for too long.
  std::vector<std::string> PollOrigins(Instant now);

  int down_count() const { return down_count_; }
  bool empty() const { return origins_.empty(); }

 private:
  struct Origin {
    // Whether the keepalive request has waited for `loss_count` retransmission timeouts.
    bool HasTimedOut(int loss_count, Instant now) const;
    // Whether the origin is up, and its keepalive request has waited longer than queues explain.
    bool IsLate(Instant now) const;

    PathTiming path;
    bool is_down = false;
    Instant keepalive_time{};             // When to request the next keepalive.
    std::optional<Instant> request_time;  // Of the unanswered keepalive request.
  };

  bool IsPartitioned(Instant now) const;
  void RequestKeepalive(const std::string& name, Origin& origin, Instant now);

  RelayEffects& effects_;
  std::map<std::string, Origin> origins_;
  int down_count_ = 0;
  Instant activity_time_{};  // When any origin last sent a byte.
};

}  // namespace wavelength
