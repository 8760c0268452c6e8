#pragma once

#include <mutex>

#include "net/http_router.h"
#include "replication/publication_log.h"
#include "replication/replication_context.h"
#include "replication/revocation_backup.h"

namespace wavelength {

// An origin's routes for titles; see docs/replication.md. Thread-safe. It and its arguments must
// outlive the server that runs the routes.
class ReplicaServer {
 public:
  ReplicaServer(ReplicationContext& context, PublicationLog& log, const OriginConfig& origin);

  void AddRoutes(HttpRouter& router, RevocationCheck is_revoked);

  // Copies of media have no reservation, so they use only a fraction of the unreserved rate.
  void SetUnreservedEgress(Rate rate);

 private:
  // The token that all origins share permits nothing by itself. A write token also permits reads.
  Status AuthorizeRead(const ServerRequest& request) const;
  Status AuthorizeWrite(const ServerRequest& request) const;
  Result<HttpResponse> InstallReplica(const ServerRequest& request);
  Task<Result<HttpResponse>> ReceiveFile(ServerRequest& request);
  Result<HttpResponse> SendBlock(const ServerRequest& request);
  Result<HttpResponse> SendExcerpt(const ServerRequest& request);
  // The file that the path names.
  Result<VerifyingReader> OpenRequestedFile(const ServerRequest& request);
  Result<HttpResponse> GetInventory(const ServerRequest& request);
  Result<HttpResponse> LogRecord(const ServerRequest& request);
  Result<HttpResponse> GetRevocations(const ServerRequest& request);
  Result<HttpResponse> KeepRevocations(const ServerRequest& request);
  // Waits until a block of media may be sent, and returns its size, of at most `max_size`.
  Bytes PaceBlock(Bytes max_size);

  const ReplicationContext& context_;
  const std::string origin_name_;
  ReplicaDirectory& directory_;
  PublicationLog& log_;
  RevocationFile revocations_;
  const Rate min_copy_rate_;
  RevocationCheck is_revoked_;
  std::mutex mutex_;
  Rate copy_rate_;           // Guarded by mutex_.
  Instant next_block_time_;  // Guarded by mutex_.
};

}  // namespace wavelength
