#pragma once

#include <mutex>

#include "net/http_router.h"
#include "replication/publication_log.h"
#include "replication/replica_directory.h"

namespace wavelength {

// An origin's routes for titles; see docs/replication.md. Thread-safe. It and its arguments must
// outlive the server that runs the routes.
class ReplicaServer {
 public:
  ReplicaServer(ReplicaDirectory& directory, PublicationLog& log, Rate egress);

  void AddRoutes(HttpRouter& router, const BearerTokens& tokens);

  // Copies of media have no reservation, so they use only a fraction of the unreserved rate.
  void SetUnreservedEgress(Rate rate);

 private:
  Result<HttpResponse> InstallReplica(const ServerRequest& request);
  Task<Result<HttpResponse>> ReceiveFile(ServerRequest& request);
  Result<HttpResponse> SendBlock(const ServerRequest& request);
  Result<HttpResponse> GetInventory(const ServerRequest& request);
  Result<HttpResponse> LogRecord(const ServerRequest& request);
  // Waits until a block of media may be sent, and returns its size, of at most `max_size`.
  Bytes PaceBlock(Bytes max_size);

  ReplicaDirectory& directory_;
  PublicationLog& log_;
  const Rate min_copy_rate_;
  std::mutex mutex_;
  Rate copy_rate_;           // Guarded by mutex_.
  Instant next_block_time_;  // Guarded by mutex_.
};

}  // namespace wavelength
