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

  bool ContainsOrigin(std::string_view origin) const;
  bool ContainsRegion(std::string_view region) const;
  bool CarriesPath(std::string_view origin, std::string_view region) const {
    return ContainsOrigin(origin) && ContainsRegion(region);
  }
};

}  // namespace wavelength
