#pragma once

#include <memory>

#include "base/cluster_config.h"
#include "catalog/title_registry.h"
#include "net/http_router.h"
#include "replication/catalog_health.h"
#include "replication/controller_hooks.h"
#include "replication/media_excerpt.h"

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

  // The verified contents of a published version's file other than its media, such as subtitles. A
  // damaged copy is fetched again first. Blocks.
  virtual Result<std::string> ReadTitleFile(uint64_t version, std::string_view name) = 0;

  // From the first of the named origins that supplies it; otherwise kUnavailable.
  virtual Task<Result<std::string>> FetchExcerpt(const MediaExcerptQuery& query,
                                                 std::span<const std::string> origins) = 0;

  // Applies the newest title records to the registry. Blocks.
  virtual void RefreshRegistry() = 0;

  // Takes time in proportion to the titles, and does no I/O.
  virtual CatalogHealth GetCatalogHealth(const std::set<std::string>& connected_origins,
                                         const std::set<std::string>& removed_origins) const = 0;

  // Has the titles of the origins among `names` copied to the other origins. Blocks, unless those
  // are unchanged.
  virtual Status SetDrainedNodes(std::span<const std::string> names) = 0;

  // Marks exactly these titles as taken down, so that a restore repeats that. It skips a title that
  // was never published. Blocks, unless they are marked.
  virtual Status SetTakenDownTitles(std::span<const std::string> title_ids) = 0;

  // Each has the origins keep a copy for a restore, and fails unless one does. Both block.
  virtual Status SendTakedown(const std::string& title_id, bool is_taken_down) = 0;
  virtual Status SendRevocations(const pb::Revocations& revocations, Duration timeout) = 0;

  // Fails until the title records have been read once; until then an unknown title may exist.
  virtual Status CheckReady() const = 0;

  // Until then, the registry has every change that a publisher has been told of. Does not block.
  virtual Instant GetRegistryExpiry() const = 0;

  // Adds the routes below /v1/publications and /v1/catalog, which check the operator token, and
  // those below /v1/origins.
  virtual void AddRoutes(HttpRouter& router, const ControllerHooks& hooks) = 0;
};

}  // namespace wavelength
