#pragma once

#include "controller/driver/settings/settings_reconciler.h"
#include "controller/driver/status/shard_monitor.h"
#include "net/bearer_tokens.h"
#include "net/http_client.h"
#include "net/http_router.h"

namespace wavelength {

// A relay that is down or revoked acknowledges no command, and may still serve what it has
// buffered. This finds out whether it does, through its HTTP listener. Thread-safe. The arguments
// must outlive it.
class SilentRelayChecker {
 public:
  SilentRelayChecker(const ClusterConfig& config, const ControllerConfig& self,
                     ShardMonitor& monitor, SettingsReconciler& reconciler, HttpClient& client,
                     BearerTokens operator_token)
      : config_(config),
        self_(self),
        monitor_(monitor),
        reconciler_(reconciler),
        client_(client),
        operator_token_(std::move(operator_token)) {}

  // Blocks until each such relay of the shard, or only the one named, has stopped or has no
  // streams, or fails with their names. It omits those that are stored as idle.
  std::optional<Problem> WaitUntilIdle(const std::optional<std::string>& only_name = {}) const;

  // On the leader, stores which drained relays are idle, because a relay that is switched off later
  // cannot be told from one that is cut off. Blocks, and returns the delay before the next call.
  Duration RunStep() const;

  // Adds the route on which the shard's leader asks the other controllers.
  void AddRoutes(HttpRouter& router) const;

 private:
  Result<std::vector<pb::NodeHello>> ListSilentRelays() const;
  bool IsIdleForAnyController(const pb::NodeHello& relay) const;
  bool IsInOtherShard(const std::string& relay_name) const;
  std::string GetRelayUrl(const pb::NodeHello& relay) const;
  // Whether it has registered with another address than this controller's configuration has.
  bool HasMoved(const pb::NodeHello& relay) const;
  bool IsIdle(const std::string& relay_url) const;

  const ClusterConfig& config_;
  const ControllerConfig& self_;
  ShardMonitor& monitor_;
  SettingsReconciler& reconciler_;
  HttpClient& client_;
  const BearerTokens operator_token_;
};

}  // namespace wavelength
