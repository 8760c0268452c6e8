#include "smoothing/splice.h"

#include <algorithm>

namespace wavelength {

std::optional<StreamSplice> FindSwitchSplice(RenditionLadder ladder,
                                             const StreamSplice& last_splice,
                                             Bytes min_stream_offset, uint32_t rendition) {
  const KeyframeTable& keyframes = ladder[last_splice.rendition].keyframes();
  const Bytes shift = GetOffsetShift(ladder, last_splice);
  const auto keyframe_index = std::max<uint32_t>(
      keyframes.FindAtOrAfterOffset(min_stream_offset - shift), last_splice.keyframe_index + 1);
  if (keyframe_index >= keyframes.size()) return std::nullopt;
  return StreamSplice{keyframes[keyframe_index].offset + shift, rendition, keyframe_index};
}

}  // namespace wavelength
