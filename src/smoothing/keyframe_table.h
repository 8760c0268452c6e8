#pragma once

#include "smoothing/frame_index.h"
#include "smoothing/packed_column.h"
#include "smoothing/polyline.h"

namespace wavelength {

struct Keyframe {
  uint32_t frame_index = 0;
  Duration time{};  // Its decode time.
  Bytes offset;     // Of its first byte in the rendition.

  bool operator==(const Keyframe&) const = default;
};

// The offset that follows a frame's last byte.
struct FrameEnd {
  Bytes expected_offset;  // Sufficient for a keyframe, and for most other frames.
  Bytes max_offset;       // Sufficient for every frame.
};

// Consecutive entries of a KeyframeTable, as part of a stream.
struct KeyframeRange {
  size_t reference_index = 0;  // The entry that is being played; at most begin_index.
  size_t begin_index = 0;
  size_t end_index = 0;
  Duration horizon{};  // Entries that start later may be omitted.
  Bytes offset_shift;  // Stream offset less rendition offset.
};

// The columns that the keyframe tables of a title share. A last element follows the last frame.
struct KeyframeTimeline {
  // `keyframes` is an ascending subset of index.keyframes that starts with frame 0.
  static void Encode(const FrameIndex& index, std::span<const uint32_t> keyframes,
                     std::vector<uint64_t>& words);
  static KeyframeTimeline Decode(WordReader& reader);

  PackedColumn frame_indices;
  PackedColumn times;
};

// A view of the keyframes at which a stream can start or switch. Entry k has the same frame_index
// and time in every rendition of a title, and entry 0 is frame 0.
//
// An entry also bounds how far the frames up to the next entry deviate from a constant rate. That
// gives two polylines that enclose the bytes decoded by any time, with no per-frame index.
class KeyframeTable {
 public:
  // `timeline` must not point into `words`.
  static void Encode(const FrameIndex& index, const KeyframeTimeline& timeline,
                     std::vector<uint64_t>& words);
  static KeyframeTable Decode(WordReader& reader, const KeyframeTimeline& timeline);

  size_t size() const { return timeline_.times.size() - 1; }

  // Index size() is valid too, and gives the rendition's frame count, duration and size.
  Keyframe operator[](size_t index) const {
    return {static_cast<uint32_t>(timeline_.frame_indices[index]), Duration(timeline_.times[index]),
            Bytes(offsets_[index])};
  }

  // Whether each stored excess and deficit is within its range.
  bool HasValidDeviations() const;

  // The last entry whose time is at most `time`; 0 for a negative time.
  size_t FindAtOrBeforeTime(Duration time) const;
  // The first entry whose offset is at least `offset`; size() if there is none.
  size_t FindAtOrAfterOffset(Bytes offset) const;

  // Where the frame that contains the byte at `offset` ends. The last entry applies past the end.
  FrameEnd EstimateFrameEnd(Bytes offset) const;

  // Append points that are never below, and never above, the bytes decoded by their time. The upper
  // bound takes a logarithmic number of points: it gets coarser away from range.reference_index.
  void AppendMaxDecodedBytes(const KeyframeRange& range, Polyline& polyline) const;
  void AppendMinDecodedBytes(const KeyframeRange& range, Polyline& polyline) const;

 private:
  KeyframeTimeline timeline_;
  PackedColumn offsets_;
  PackedColumn excesses_;  // For each aligned block of 2^n entries: a binary tree, in order.
  PackedColumn deficits_;
};

}  // namespace wavelength
