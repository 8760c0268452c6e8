#pragma once

#include <filesystem>
#include <memory>

#include "base/cluster_config.h"
#include "catalog/title_registry.h"
#include "net/http_router.h"

namespace wavelength {

// Keeps a controller's TitleRegistry current on a thread of its own, and serves the requests that
// publish and remove titles. Thread-safe; it must outlive the server that runs its routes.
class ControllerTitles {
 public:
  // Returns once the titles of config.catalog.directory are registered. Published titles follow
  // when the store and, unless their precomputed files are cached, an origin are reachable.
  static Result<std::unique_ptr<ControllerTitles>> Start(const ClusterConfig& config,
                                                         const ControllerConfig& controller);
  virtual ~ControllerTitles() = default;

  virtual const TitleRegistry& registry() const = 0;

  // Holds every file of a registered, published version except its media (subtitles, for example).
  virtual std::filesystem::path GetTitleDirectory(uint64_t version) const = 0;

  // Fails until the title records have been read once; until then an unknown title may exist.
  virtual Status CheckReady() const = 0;

  // Adds the routes below /v1/publications and /v1/catalog. They check the operator token.
  virtual void AddRoutes(HttpRouter& router) = 0;
};

}  // namespace wavelength
