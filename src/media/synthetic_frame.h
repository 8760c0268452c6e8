#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include "base/random.h"
#include "base/units.h"

// The byte format of a synthetic frame: a header, then a payload cut from a fixed cyclic pattern.
// See docs/media-formats.md.
namespace wavelength {

// The in-memory representation is the wire format.
struct SyntheticFrameHeader {
  static constexpr uint16_t kKeyframeFlag = 1;

  uint32_t size = 0;  // Includes the header.
  uint32_t frame_index = 0;
  uint16_t rendition = 0;
  uint16_t flags = 0;
  uint32_t check_value = 0;
};
static_assert(sizeof(SyntheticFrameHeader) == 16 && std::endian::native == std::endian::little);

inline constexpr Bytes kSyntheticHeaderSize{sizeof(SyntheticFrameHeader)};

// Hashes `title_version` and every other field of `header`.
constexpr uint32_t ComputeCheckValue(uint64_t title_version, const SyntheticFrameHeader& header) {
  const uint64_t hash = MixBits(title_version ^ (uint64_t{header.frame_index} << 32 | header.size));
  return static_cast<uint32_t>(MixBits(hash + (uint64_t{header.flags} << 16 | header.rendition)));
}

// Returns between 1 and `max_size` (positive) bytes of the payload of the frame with `check_value`,
// from `payload_offset`. The memory is static and never changes.
std::span<const std::byte> GetSyntheticPayload(uint32_t check_value, size_t payload_offset,
                                               size_t max_size);

constexpr Duration GetSyntheticDecodeTime(uint32_t frame_index, uint32_t frame_count,
                                          Duration title_duration) {
  return Duration(MultiplyDivideFloor(frame_index, title_duration.count(), frame_count));
}

}  // namespace wavelength
