#pragma once

#include <filesystem>
#include <memory>

#include "base/cluster_config.h"
#include "catalog/title_registry.h"
#include "net/http_router.h"
#include "replication/replica_file.h"
#include "replication/replica_tokens.h"

namespace wavelength {

struct ReplicaStatistics {
  int64_t replica_count = 0;
  int64_t damaged_replica_count = 0;
  int64_t unverified_file_count = 0;  // Media of release 0.1.1 that has no block checksums yet.
  int64_t pending_copy_count = 0;     // Including repairs.
  // Totals since the start.
  int64_t damaged_file_count = 0;
  int64_t repair_count = 0;
  int64_t scrubbed_byte_count = 0;
};

// Maintains an origin's replicas on threads of its own: it accepts uploads, copies missing titles
// from other origins, scrubs and repairs them, and deletes unneeded ones. Thread-safe; it must
// outlive the server that runs its routes.
class OriginTitles {
 public:
  // Returns once the titles of config.catalog.directory and the replicas on the disk are
  // registered. Needs no other node.
  static Result<std::unique_ptr<OriginTitles>> Start(const ClusterConfig& config,
                                                     const OriginConfig& origin);
  virtual ~OriginTitles() = default;

  // A generated or installed version; otherwise null. Does no I/O.
  virtual std::shared_ptr<const Title> FindTitle(uint64_t version) const = 0;
  // One of the files that were passed to PublishTitle, or null. Does no I/O. A file that a read
  // finds damaged is repaired.
  virtual std::shared_ptr<ReplicaFile> FindFile(uint64_t version, std::string_view name) const = 0;

  // A random media file, or null. Does no I/O.
  virtual std::shared_ptr<ReplicaFile> DrawMediaFile() const = 0;
  // See BackgroundReadGate.
  virtual void SetRangeLoader(BackgroundReadGate::RangeLoader loader) = 0;

  virtual ReplicaStatistics GetStatistics() const = 0;

  // The egress limit less the controllers' demand, which paces the copies to other origins.
  virtual void SetUnreservedEgress(Rate rate) = 0;

  // Adds the routes below /v1/replicas and /v1/inventory. They check the replica tokens.
  virtual void AddRoutes(HttpRouter& router, RevocationCheck is_revoked) = 0;
};

}  // namespace wavelength
