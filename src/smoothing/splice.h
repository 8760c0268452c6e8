#pragma once

#include <optional>

#include "smoothing/rendition.h"

namespace wavelength {

// From `stream_offset` until the next splice, a stream is `rendition` from one of its keyframes.
// A playback's first splice has stream_offset 0.
struct StreamSplice {
  Bytes stream_offset;
  uint32_t rendition = 0;
  uint32_t keyframe_index = 0;  // In the KeyframeTable.

  bool operator==(const StreamSplice&) const = default;
};

inline Keyframe GetSpliceKeyframe(RenditionLadder ladder, const StreamSplice& splice) {
  return ladder[splice.rendition].keyframes()[splice.keyframe_index];
}

// Stream offset less rendition offset, for the bytes of `splice`.
inline Bytes GetOffsetShift(RenditionLadder ladder, const StreamSplice& splice) {
  return splice.stream_offset - GetSpliceKeyframe(ladder, splice).offset;
}

// The splice that switches to `rendition` at the first keyframe that follows `last_splice` and
// whose stream offset is at least `min_stream_offset`. Empty if the title has no such keyframe.
std::optional<StreamSplice> FindSwitchSplice(RenditionLadder ladder,
                                             const StreamSplice& last_splice,
                                             Bytes min_stream_offset, uint32_t rendition);

}  // namespace wavelength
