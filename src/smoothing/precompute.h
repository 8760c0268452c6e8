#pragma once

#include <span>
#include <vector>

#include "base/result.h"
#include "smoothing/frame_index.h"
#include "smoothing/rendition.h"

namespace wavelength {

inline constexpr size_t kMaxLadderSize = 16;

struct PrecomputeOptions {
  // Multiplies the buffer grid. The frame sizes are already scaled.
  double byte_scale = 1;
  // A keyframe closer than this to the previous table entry gets no entry.
  Duration min_keyframe_spacing = 900ms;
};

// Computes and encodes the curve, schedules and keyframe table of each rendition of a title. The
// renditions must have equal frame counts. The tables hold the keyframes that all of them share.
Result<std::vector<uint64_t>> PrecomputeLadder(std::span<const FrameIndex> renditions,
                                               const PrecomputeOptions& options = {});

// Returns views into `words`, the result of PrecomputeLadder. Checks the structure, not the values.
Result<std::vector<Rendition>> DecodeLadder(WordSpan words);

}  // namespace wavelength
