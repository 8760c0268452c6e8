#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "relay/core/relay_effects.h"

namespace wavelength {

// Decides which origins are down. An origin is down from a connection failure, or from
// kOriginSilenceTimeout without an answer to a keepalive request, until its next byte arrives.
class OriginMonitor {
 public:
  explicit OriginMonitor(RelayEffects& effects) : effects_(effects) {}

  // Starts monitoring `origin` if it is new, which opens its connection before a stream needs it.
  void WatchOrigin(const std::string& origin, Instant now);

  void RecordRequest(const std::string& origin, Instant now);
  // `has_pending_reads`: the origin still owes replies.
  void RecordActivity(const std::string& origin, bool has_pending_reads, Instant now);
  // Returns true if the origin was up.
  bool RecordFailure(const std::string& origin, Instant now);

  bool IsDown(const std::string& origin) const;

  // Requests the due keepalives, and returns the origins that have been silent for too long.
  std::vector<std::string> PollOrigins(Instant now);

  int down_count() const { return down_count_; }
  bool empty() const { return origins_.empty(); }

 private:
  struct Origin {
    bool is_down = false;
    Instant keepalive_time{};               // When to request the next keepalive.
    Instant timeout_time = Instant::max();  // Set while a keepalive request is unanswered.
  };

  void RequestKeepalive(const std::string& name, Origin& origin, Instant now);

  RelayEffects& effects_;
  std::map<std::string, Origin> origins_;
  int down_count_ = 0;
  Instant activity_time_{};  // When any origin last sent a byte.
};

}  // namespace wavelength
