#pragma once

#include <cstdint>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Limits of one rendition. They keep every time and offset within 40 bits.
inline constexpr Duration kMaxTitleDuration = 48h;
inline constexpr Bytes kMaxRenditionSize = 512_GiB;
inline constexpr size_t kMaxFrameCount = 16'000'000;

// The frames of one rendition in decode order. Only precomputation and media sources read it.
struct FrameIndex {
  std::vector<Duration> decode_times;  // One for each frame; strictly ascending from 0.
  std::vector<uint32_t> frame_sizes;   // One for each frame, in bytes.
  std::vector<uint32_t> keyframes;     // Frame indices; strictly ascending from 0.
  Duration duration{};                 // The end of the last frame; after its decode time.

  size_t frame_count() const { return frame_sizes.size(); }

  // Does not update `duration`.
  void AppendFrame(Duration decode_time, uint32_t size, bool is_keyframe);
  Bytes ComputeTotalSize() const;

  bool operator==(const FrameIndex&) const = default;
};

// Checks the conditions stated on the fields, the limits above, and that there is at least a byte.
Status ValidateFrameIndex(const FrameIndex& index);

}  // namespace wavelength
