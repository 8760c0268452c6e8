#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "base/random.h"
#include "base/result.h"
#include "base/units.h"
#include "smoothing/frame_index.h"

namespace wavelength {

inline constexpr int kMaxSyntheticRenditionCount = 8;

// The seed with which a copy of a trace starts at the trace's first frame.
inline constexpr uint64_t kUnrotatedTraceSeed = -kSplitMixIncrement;

// Stored byte for byte in a catalog file.
struct SyntheticParameters {
  uint64_t seed = 0;  // Chooses the scenes, or the keyframe of the trace at which the title starts.
  Duration duration{};
  uint32_t frame_count = 0;
  uint32_t keyframe_interval = 0;  // In frames. A copy of a trace has the trace's keyframes.
  // The size of each rendition, from the top; 0 after the last. A size below that of the frame
  // headers, 16 bytes each, is raised to it.
  std::array<Bytes, kMaxSyntheticRenditionCount> rendition_sizes{};

  bool operator==(const SyntheticParameters&) const = default;
};
static_assert(std::has_unique_object_representations_v<SyntheticParameters>);

// A trace in the form that a catalog stores once for all its copies. Entry i is twice the size of
// the frames before frame i, plus 1 if it is a keyframe. A last entry follows the last frame.
using PackedTrace = std::span<const uint64_t>;

// `trace` must satisfy ValidateFrameIndex.
std::vector<uint64_t> PackTrace(const FrameIndex& trace);
// Checks every entry of a trace that was read from a file.
Status ValidatePackedTrace(PackedTrace trace);

// Determines each frame size of a synthetic title, identically on every machine and release.
// All renditions have the same keyframes.
struct SyntheticRecipe {
  SyntheticParameters parameters;
  // Not owned. If empty, frames are generated; otherwise they are this trace, rotated, repeated
  // to frame_count and rescaled to each rendition's size.
  PackedTrace trace;
};

// Takes constant time. The other functions require a valid recipe.
Status ValidateSyntheticRecipe(const SyntheticRecipe& recipe);

FrameIndex BuildSyntheticFrameIndex(const SyntheticRecipe& recipe, int rendition);

}  // namespace wavelength
