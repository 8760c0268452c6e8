#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "catalog/title_registry.h"
#include "replication/origin_roster.h"

namespace wavelength {

// Counts of titles. A copy counts if its origin is connected and knows of no damage in it.
struct CatalogHealth {
  int64_t title_count = 0;
  int64_t under_replicated_count = 0;
  int64_t unavailable_count = 0;  // No connected origin has all of the media, or it is not loaded.
  int64_t no_backup_count = 0;    // Too few origins take streams for a play and its backup.
  int64_t damaged_count = 0;      // A replica awaits its repair.
  int64_t single_site_count = 0;  // One site has all copies, but should not.
  int64_t missing_origin_count = 0;  // replica_count less the undrained origins, if positive.
  std::vector<std::string> damaged_title_ids;  // The first few.
  // For each origin: its titles that lack copies or sites without it and the drained origins,
  // and, if it is connected, its retired versions that lack the copies for a stream and its backup.
  std::map<std::string, int64_t> dependent_titles_by_origin;
};

// `roster` must include the configured origins. Takes time in proportion to the titles.
CatalogHealth ComputeCatalogHealth(
    const TitleRegistry& registry, const OriginRoster& roster,
    const std::set<std::string>& connected_origins, const ClusterConfig& config,
    const std::set<std::string>& removed_origins,
    const std::vector<std::vector<std::string>>& retired_version_holders);

// The "catalog" object of GET /v1/resources.
boost::json::object FormatCatalogHealth(const CatalogHealth& health);

}  // namespace wavelength
