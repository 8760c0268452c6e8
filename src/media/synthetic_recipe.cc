#include "media/synthetic_recipe.h"

#include <algorithm>

#include "media/synthetic_cursor.h"
#include "media/synthetic_frame.h"

namespace wavelength {

std::vector<uint64_t> PackTrace(const FrameIndex& trace) {
  std::vector<uint64_t> entries{0};
  for (const uint64_t size : trace.frame_sizes) entries.push_back(entries.back() + 2 * size);
  for (const uint32_t keyframe : trace.keyframes) entries[keyframe] |= 1;
  return entries;
}

Status ValidatePackedTrace(PackedTrace trace) {
  const auto get_offset = [](uint64_t entry) { return Bytes(static_cast<int64_t>(entry / 2)); };
  if (trace.empty() || !std::ranges::is_sorted(trace, {}, get_offset) ||
      get_offset(trace.back()) > kMaxRenditionSize) {
    return MakeError(ErrorCode::kDataLoss, "a trace's offsets do not ascend to at most {} bytes",
                     kMaxRenditionSize.count());
  }
  return {};
}

Status ValidateSyntheticRecipe(const SyntheticRecipe& recipe) {
  const SyntheticParameters& parameters = recipe.parameters;
  if (parameters.frame_count == 0 || parameters.frame_count > kMaxFrameCount) {
    return MakeInvalidArgument("frame_count {} is not between 1 and {}", parameters.frame_count,
                               kMaxFrameCount);
  }
  if (parameters.duration < Duration(parameters.frame_count) ||
      parameters.duration > kMaxTitleDuration) {
    return MakeInvalidArgument("duration {} s is below 1 us a frame or above {} s",
                               ToSeconds(parameters.duration), ToSeconds(kMaxTitleDuration));
  }
  for (const Bytes size : parameters.rendition_sizes) {
    if (size < 0_B || size > kMaxRenditionSize) {
      return MakeInvalidArgument("rendition size {} is not between 0 and {} bytes", size.count(),
                                 kMaxRenditionSize.count());
    }
  }
  if (recipe.trace.empty()) {
    if (parameters.keyframe_interval == 0) return MakeInvalidArgument("keyframe_interval is 0");
  } else if (recipe.trace.front() != 1 || recipe.trace.back() < 2) {
    return MakeInvalidArgument("the trace has no bytes or does not start with a keyframe");
  }
  return {};
}

FrameIndex BuildSyntheticFrameIndex(const SyntheticRecipe& recipe, int rendition) {
  const uint32_t frame_count = recipe.parameters.frame_count;
  FrameIndex index{.duration = recipe.parameters.duration};
  index.decode_times.resize(frame_count);
  index.frame_sizes.resize(frame_count);
  for (SyntheticCursor cursor(recipe, rendition, 0_B); !cursor.is_at_end(); cursor.Advance()) {
    const SyntheticCursor::Frame& frame = cursor.frame();
    index.decode_times[frame.index] =
        GetSyntheticDecodeTime(frame.index, frame_count, index.duration);
    index.frame_sizes[frame.index] = frame.size.count();
    if (frame.is_keyframe) index.keyframes.push_back(frame.index);
  }
  return index;
}

}  // namespace wavelength
