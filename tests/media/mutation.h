#pragma once

#include <string>

#include "base/random.h"

namespace wavelength {

// Overwrites, deletes or repeats a few bytes of `data`, which must have at least 16.
inline std::string MutateBytes(std::string data, uint64_t seed) {
  Random random(seed);
  for (uint64_t count = 1 + random.DrawIndex(4); count > 0; --count) {
    const size_t position = random.DrawIndex(data.size());
    switch (random.DrawIndex(3)) {
      case 0:
        data[position] = static_cast<char>(random.DrawBits());
        break;
      case 1:
        data.erase(position, 1 + random.DrawIndex(3));
        break;
      default:
        data.insert(position, data.substr(random.DrawIndex(data.size()), 12));
    }
  }
  return data;
}

}  // namespace wavelength
