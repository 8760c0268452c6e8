#pragma once

#include <mutex>

#include "net/http_router.h"
#include "replication/replica_directory.h"

namespace wavelength {

// An origin's /v1/replicas routes; see docs/replication.md. Thread-safe. It and `directory` must
// outlive the server that runs the routes.
class ReplicaServer {
 public:
  ReplicaServer(ReplicaDirectory& directory, Rate egress);

  void AddRoutes(HttpRouter& router, const BearerTokens& tokens);

  // Copies of media have no reservation, so they use only a fraction of the unreserved rate.
  void SetUnreservedEgress(Rate rate);

 private:
  Result<HttpResponse> InstallReplica(const ServerRequest& request);
  Task<Result<HttpResponse>> ReceiveFile(ServerRequest& request);
  Task<Result<HttpResponse>> SendBlock(ServerRequest& request);
  // Shortens a block of media, and returns the delay before it may be sent.
  Duration PaceBlock(FileBody& block);

  ReplicaDirectory& directory_;
  const Rate min_copy_rate_;
  std::mutex mutex_;
  Rate copy_rate_;           // Guarded by mutex_.
  Instant next_block_time_;  // Guarded by mutex_.
};

}  // namespace wavelength
