#pragma once

#include <filesystem>
#include <memory>

#include "base/cluster_config.h"
#include "catalog/title_registry.h"
#include "net/http_router.h"

namespace wavelength {

// Maintains an origin's replicas on threads of its own: it accepts uploads, copies missing titles
// from other origins and deletes unneeded ones. Thread-safe; it must outlive the server that runs
// its routes.
class OriginTitles {
 public:
  // Returns once the titles of config.catalog.directory and the intact replicas on the disk are
  // registered. Needs no other node.
  static Result<std::unique_ptr<OriginTitles>> Start(const ClusterConfig& config,
                                                     const OriginConfig& origin);
  virtual ~OriginTitles() = default;

  // A version that this origin can serve: a generated one, or one whose files are verified.
  // Otherwise null. Does no I/O.
  virtual std::shared_ptr<const Title> FindTitle(uint64_t version) const = 0;

  // Holds the files that were passed to PublishTitle, under the same names.
  virtual std::filesystem::path GetTitleDirectory(uint64_t version) const = 0;

  // The egress limit less the controllers' demand, which paces the copies to other origins.
  virtual void SetUnreservedEgress(Rate rate) = 0;

  // Adds the routes below /v1/replicas. They check the operator token.
  virtual void AddRoutes(HttpRouter& router) = 0;
};

}  // namespace wavelength
