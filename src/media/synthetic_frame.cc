#include "media/synthetic_frame.h"

#include <algorithm>
#include <array>

namespace wavelength {
namespace {

// Small enough to stay in a core's cache, and longer than most frames.
constexpr size_t kPatternPeriod = 1 << 16;

// Two periods, so that one period is contiguous from any phase.
struct Pattern {
  Pattern() {
    for (size_t index = 0; index < bytes.size(); ++index) {
      bytes[index] = static_cast<std::byte>(MixBits(index % kPatternPeriod + 1));
    }
  }

  std::array<std::byte, 2 * kPatternPeriod> bytes;
};

}  // namespace

std::span<const std::byte> GetSyntheticPayload(uint32_t check_value, size_t payload_offset,
                                               size_t max_size) {
  static const Pattern kPattern;
  return std::span(kPattern.bytes)
      .subspan((check_value + payload_offset) % kPatternPeriod, std::min(max_size, kPatternPeriod));
}

}  // namespace wavelength
