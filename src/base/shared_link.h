#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/units.h"

namespace wavelength {

// A link that carries the media from a set of origins to the relays of a set of regions.
struct SharedLink {
  std::string name;
  std::optional<Rate> rate;          // The wire rate. An implicit link has none.
  std::vector<std::string> origins;  // Empty for all origins.
  std::vector<std::string> regions;  // Empty for all regions.
  // Empty for all relays of `regions`. Only a scenario's undeclared link can select relays.
  std::vector<std::string> relays;

  bool ContainsOrigin(std::string_view origin) const;
  bool ContainsRegion(std::string_view region) const;
  bool ContainsRelay(std::string_view relay, std::string_view region) const;
};

// The nodes whose media crosses a link, as indexes into the lists of a ClusterConfig.
struct SharedLinkNodes {
  std::vector<size_t> origin_indexes;
  std::vector<size_t> relay_indexes;
};

}  // namespace wavelength
