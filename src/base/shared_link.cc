#include "base/shared_link.h"

#include <algorithm>

namespace wavelength {
namespace {

bool IsSelected(const std::vector<std::string>& selection, std::string_view name) {
  return selection.empty() || std::ranges::find(selection, name) != selection.end();
}

}  // namespace

bool SharedLink::ContainsOrigin(std::string_view origin) const {
  return IsSelected(origins, origin);
}

bool SharedLink::ContainsRegion(std::string_view region) const {
  return IsSelected(regions, region);
}

bool SharedLink::ContainsRelay(std::string_view relay, std::string_view region) const {
  return ContainsRegion(region) && IsSelected(relays, relay);
}

}  // namespace wavelength
