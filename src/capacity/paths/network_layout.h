#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "capacity/paths/path_grid.h"
#include "protocol/node.pb.h"

namespace wavelength {

// What the configuration says about the paths from origins to regions. Rates are goodput.
struct NetworkLayout {
  struct Origin {
    std::string name;
    Rate egress;
    std::string site;

    bool operator==(const Origin&) const = default;
  };

  struct Region {
    std::string name;
    uint32_t shard = 0;
    Rate ingress;  // Of all its relays.
    int relay_count = 0;

    bool operator==(const Region&) const = default;
  };

  struct Link {
    std::string name;
    PathSet paths;  // Indexes of `origins` and `regions`.
    std::optional<Rate> rate;
    // False for an implicit link whose paths are those of an earlier link, or whose bottleneck the
    // only origin or the only relay finds on its own link.
    bool is_distinct = true;

    bool operator==(const Link&) const = default;
  };

  std::optional<size_t> FindOrigin(std::string_view name) const;
  std::optional<size_t> FindRegion(std::string_view name) const;
  // Ignores unknown names.
  PathSet SelectPaths(const SharedLink& link) const;
  // The most that the nodes' configured links let `paths` carry.
  Rate ComputeMaxRate(const PathSet& paths) const;
  // Whether `paths` are all paths of one origin or of one relay.
  bool MatchesNodeLink(const PathSet& paths) const;
  // The shards of those of `region_names` that are known.
  std::set<uint32_t> ListShards(const auto& region_names) const {
    std::set<uint32_t> shards;
    for (const std::string& name : region_names) {
      if (const auto index = FindRegion(name)) shards.insert(regions[*index].shard);
    }
    return shards;
  }

  bool operator==(const NetworkLayout&) const = default;

  bool is_measured = false;
  double byte_scale = 1;
  std::vector<Origin> origins;
  std::vector<Region> regions;  // Without those that have no relay.
  std::vector<Link> links;
  std::shared_ptr<const ClusterConfig> config;  // From which it was derived, if any.
};

NetworkLayout DescribeNetworkLayout(const ClusterConfig& config);

// Sets the fields of `hello` that ExtendNetworkLayout reads, for the node that `hello` names.
void AddConfiguredLinks(const ClusterConfig& config, pb::NodeHello& hello);

// `configured` with the nodes that were added or changed after a controller of `shard` had read its
// configuration: the origins and its own relays as in `hellos`, and `other_regions` as their shards
// have announced them.
NetworkLayout ExtendNetworkLayout(const NetworkLayout& configured, uint32_t shard,
                                  std::vector<const pb::NodeHello*> hellos,
                                  std::span<const NetworkLayout::Region> other_regions);

}  // namespace wavelength
