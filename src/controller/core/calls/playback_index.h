#pragma once

#include <cstdint>

#include "base/random.h"

// A playback index counts a stream's seeks from a multiple of kSeekCountModulus. That start differs
// between streams, because a play that reuses an Idempotency-Key gets the ID of an ended stream,
// whose media URLs must not name its playbacks.
namespace wavelength {

inline constexpr uint32_t kSeekCountModulus = 256;

// Leaves room for seeks below 2^31, which clients can parse.
constexpr uint32_t ChooseFirstPlaybackIndex(uint64_t generation) {
  constexpr uint32_t kStartCount = (1U << 30) / kSeekCountModulus;
  return (1 + MixBits(generation) % kStartCount) * kSeekCountModulus;
}

// A media URL can also state only the number of seeks.
constexpr bool NamesPlayback(uint32_t stated_index, uint32_t playback_index) {
  return stated_index == playback_index || stated_index == playback_index % kSeekCountModulus;
}

}  // namespace wavelength
