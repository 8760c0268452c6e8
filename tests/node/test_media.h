#pragma once

#include <string>

#include "base/random.h"
#include "base/units.h"

namespace wavelength {

// A range of a rendition in which each byte depends on its offset and on the rendition.
inline std::string MakeMedia(uint32_t rendition, Bytes offset, Bytes size) {
  std::string media(size.count(), '\0');
  uint64_t position = offset.count() + (uint64_t{rendition} << 48);
  for (char& byte : media) byte = static_cast<char>(MixBits(position++));
  return media;
}

}  // namespace wavelength
