#pragma once

#include <memory>

#include "base/cluster_config.h"
#include "replication/replica_client.h"
#include "replication/replica_directory.h"
#include "replication/replica_tokens.h"

namespace wavelength {

// What the replication code of one controller or origin shares. Every member is thread-safe.
struct ReplicationContext {
  // Reads the credentials and loads the node's replicas. Contacts no other node.
  static Result<std::unique_ptr<ReplicationContext>> Create(const ClusterConfig& config,
                                                            const NodeConfig& node);

  // The titles of config.catalog.directory.
  Result<TitleList> OpenGeneratedTitles() const;

  const ClusterConfig config;
  // Of the node's own routes: a controller's operator tokens, or an origin's replica tokens.
  const BearerTokens route_tokens;
  const ClusterSecret secret;
  ReplicaClient client;
  ReplicaDirectory directory;
};

// Logs the failures of operations that are retried, at most one every few seconds.
class FailureLog {
 public:
  // Returns whether `status` is a success.
  bool CheckStatus(const Status& status, std::string_view operation);

 private:
  Instant next_log_time_;
};

}  // namespace wavelength
