#include "replication/catalog_health.h"

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/json/value_from.hpp>
#include <unordered_map>

namespace wavelength {
namespace {

constexpr size_t kMaxListedTitleCount = 20;

struct Origin {
  std::string_view site;
  bool is_connected = false;
  bool is_drained = false;
};

class HealthCounter {
 public:
  HealthCounter(const OriginRoster& roster, const std::set<std::string>& connected_origins,
                const ClusterConfig& config, const std::set<std::string>& removed_origins)
      : removed_origins_(removed_origins) {
    const ReplicaPlacement placement = roster.MakePlacement(config);
    expected_copy_count_ = std::min<size_t>(config.catalog.replica_count, placement.origin_count());
    health_.missing_origin_count =
        config.catalog.replica_count - static_cast<int64_t>(expected_copy_count_);
    expected_site_count_ = std::min(expected_copy_count_, placement.site_count());
    for (const auto& [name, address] : roster.addresses) {
      origins_[name] = {roster.GetSite(name, config), connected_origins.contains(name),
                        roster.drained_names.contains(name)};
      health_.dependent_titles_by_origin[name] = 0;
      usable_origin_count_ += origins_[name].is_connected && !origins_[name].is_drained;
    }
  }

  void AddTitle(const PlacedTitle& placed, bool is_loaded) {
    ++health_.title_count;
    copies_.clear();
    bool is_available = false;
    size_t holder_count = 0;
    size_t undrained_count = 0;
    for (const std::string& name : placed.origins) {
      const Origin* origin = FindOrigin(name);
      holder_count += !removed_origins_.contains(name);
      if (!origin || !origin->is_connected) continue;
      is_available = is_loaded;
      undrained_count += !origin->is_drained;
      if (std::ranges::count(placed.damaged_origins, name) == 0) copies_.push_back(origin);
    }
    health_.unavailable_count += !is_available;
    health_.no_backup_count +=
        is_available && undrained_count < std::min({holder_count, placed.replica_count, size_t{2}});
    health_.under_replicated_count += copies_.size() < expected_copy_count_;
    health_.single_site_count += expected_site_count_ > 1 && CountCopies(nullptr).site_count == 1;
    health_.damaged_count += !placed.damaged_origins.empty();
    if (!placed.damaged_origins.empty() &&
        health_.damaged_title_ids.size() < kMaxListedTitleCount) {
      health_.damaged_title_ids.push_back(placed.title->id());
    }

    std::erase_if(copies_, [](const Origin* origin) { return origin->is_drained; });
    for (const std::string& name : placed.origins) CountIfDependent(name);
    for (const std::string& name : placed.damaged_origins) {
      if (placed.IsMediaDamagedOn(name)) CountIfDependent(name);
    }
  }

  // Counts only copies that can be made: from a connected origin to a connected, undrained one.
  void AddRetiredVersion(const std::vector<std::string>& holders) {
    copies_.clear();
    for (const std::string& name : holders) {
      const Origin* origin = FindOrigin(name);
      if (origin && origin->is_connected && !origin->is_drained) copies_.push_back(origin);
    }
    for (const std::string& name : holders) {
      const Origin* origin = FindOrigin(name);
      if (!origin || !origin->is_connected) continue;
      const size_t min_count = std::min({expected_copy_count_, size_t{kMinDurableReplicaCount},
                                         usable_origin_count_ - !origin->is_drained});
      health_.dependent_titles_by_origin[name] += CountCopies(origin).copy_count < min_count;
    }
  }

  const CatalogHealth& health() const { return health_; }

 private:
  struct CopyCounts {
    size_t copy_count = 0;
    size_t site_count = 0;
  };

  const Origin* FindOrigin(const std::string& name) const {
    const auto entry = origins_.find(name);
    return entry != origins_.end() ? &entry->second : nullptr;
  }

  CopyCounts CountCopies(const Origin* excluded_origin) {
    size_t copy_count = 0;
    sites_.clear();
    for (const Origin* origin : copies_) {
      if (origin == excluded_origin) continue;
      ++copy_count;
      sites_.insert(origin->site);
    }
    return {copy_count, sites_.size()};
  }

  void CountIfDependent(const std::string& name) {
    const CopyCounts others = CountCopies(FindOrigin(name));
    health_.dependent_titles_by_origin[name] +=
        others.copy_count < expected_copy_count_ || others.site_count < expected_site_count_;
  }

  const std::set<std::string>& removed_origins_;
  size_t expected_copy_count_ = 0;
  size_t expected_site_count_ = 0;
  size_t usable_origin_count_ = 0;  // Connected and not drained.
  std::unordered_map<std::string, Origin> origins_;
  CatalogHealth health_;
  // Of the current title.
  std::vector<const Origin*> copies_;
  boost::container::flat_set<std::string_view> sites_;
};

}  // namespace

CatalogHealth ComputeCatalogHealth(
    const TitleRegistry& registry, const OriginRoster& roster,
    const std::set<std::string>& connected_origins, const ClusterConfig& config,
    const std::set<std::string>& removed_origins,
    const std::vector<std::vector<std::string>>& retired_version_holders) {
  HealthCounter counter(roster, connected_origins, config, removed_origins);
  // In this order, a title that is loaded meanwhile is in at least one list.
  const auto unloaded_titles = registry.ListUnloadedTitles();
  for (const auto& [id, placed] : unloaded_titles) counter.AddTitle(placed, /*is_loaded=*/false);
  for (const auto& placed : registry.ListTitles({.limit = SIZE_MAX}).titles) {
    if (!unloaded_titles.contains(placed->title->id()))
      counter.AddTitle(*placed, /*is_loaded=*/true);
  }
  for (const auto& holders : retired_version_holders) counter.AddRetiredVersion(holders);
  return counter.health();
}

boost::json::object FormatCatalogHealth(const CatalogHealth& health) {
  return {
      {"title_count", health.title_count},
      {"under_replicated_count", health.under_replicated_count},
      {"unavailable_count", health.unavailable_count},
      {"no_backup_count", health.no_backup_count},
      {"damaged_count", health.damaged_count},
      {"single_site_count", health.single_site_count},
      {"missing_origin_count", health.missing_origin_count},
      {"damaged_titles", boost::json::value_from(health.damaged_title_ids)},
      {"dependent_titles_by_origin", boost::json::value_from(health.dependent_titles_by_origin)}};
}

}  // namespace wavelength
