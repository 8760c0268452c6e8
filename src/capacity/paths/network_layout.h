#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "capacity/paths/path_grid.h"

namespace wavelength {

// What the configuration says about the paths from origins to regions. Rates are goodput.
struct NetworkLayout {
  struct Origin {
    std::string name;
    Rate egress;
    std::string site;
  };

  struct Region {
    std::string name;
    uint32_t shard = 0;
    Rate ingress;  // Of all its relays.
    int relay_count = 0;
  };

  struct Link {
    std::string name;
    PathSet paths;  // Indexes of `origins` and `regions`.
    std::optional<Rate> rate;
    // False for an implicit link whose paths are those of an earlier link, or whose bottleneck the
    // probes of the only origin or the only relay find.
    bool is_distinct = true;
  };

  std::optional<size_t> FindOrigin(std::string_view name) const;
  std::optional<size_t> FindRegion(std::string_view name) const;
  // Ignores unknown names.
  PathSet SelectPaths(const SharedLink& link) const;
  // The most that the nodes' configured links let `paths` carry.
  Rate ComputeMaxRate(const PathSet& paths) const;
  // Whether `paths` are all paths of one origin or of one relay.
  bool MatchesNodeLink(const PathSet& paths) const;

  bool is_measured = false;  // ClusterConfig::measure_capacity.
  double byte_scale = 1;
  std::vector<Origin> origins;
  std::vector<Region> regions;  // Without those that have no relay.
  std::vector<Link> links;
};

NetworkLayout DescribeNetworkLayout(const ClusterConfig& config);

}  // namespace wavelength
