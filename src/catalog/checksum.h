#pragma once

#include <xxhash.h>

#include "smoothing/word_stream.h"

namespace wavelength {

// The hash behind the checksums and title versions of a catalog file.
inline uint64_t ComputeWordChecksum(WordSpan words) {
  return XXH3_64bits(words.data(), words.size_bytes());
}

}  // namespace wavelength
