#pragma once

#include <cstddef>

namespace wavelength {

// The data nodes that have a connection to one controller.
struct Connectivity {
  size_t GetNodeCount() const { return relay_count + origin_count; }
  // Every stream needs a node of each role.
  size_t GetPathCount() const { return relay_count * origin_count; }

  size_t relay_count = 0;
  size_t origin_count = 0;
  size_t region_count = 0;  // Of the relays.
};

}  // namespace wavelength
