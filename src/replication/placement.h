#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"

namespace wavelength {

// Two copies survive any single failure, and give each stream a backup origin.
inline constexpr int kMinDurableReplicaCount = 2;

// Assigns the replicas of titles to origins, by rendezvous hashing: the order of the origins does
// not matter, and adding or removing one moves only that origin's replicas. Stored media depends on
// the result, so it must be the same in every release.
class ReplicaPlacement {
 public:
  ReplicaPlacement() = default;
  explicit ReplicaPlacement(std::span<const OriginConfig> origins);

  void AddOrigin(std::string_view name, std::string_view site);

  // Returns the `replica_count` origins that should hold a title, or all if there are fewer, most
  // preferred first. No site has a second replica until each site has one.
  std::vector<std::string> SelectOrigins(std::string_view title_id, size_t replica_count) const;

  size_t origin_count() const { return origins_.size(); }
  size_t site_count() const { return sites_.size(); }

 private:
  struct Origin {
    std::string name;
    uint64_t name_hash = 0;
    size_t site_index = 0;
  };

  std::vector<Origin> origins_;
  std::vector<std::string> sites_;
};

}  // namespace wavelength
