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

// A view of the keyframes at which a stream can start or switch. Entry k has the same frame_index
// and time in every rendition of a title, and entry 0 is frame 0.
//
// An entry also bounds how far the frames up to the next entry deviate from a constant rate. That
// gives two polylines that enclose the bytes decoded by any time, with no per-frame index.
class KeyframeTable {
 public:
  // `keyframes` is an ascending subset of index.keyframes that starts with frame 0.
  static void Encode(const FrameIndex& index, std::span<const uint32_t> keyframes,
                     std::vector<uint64_t>& words);
  static KeyframeTable Decode(WordReader& reader);

  size_t size() const { return times_.size() - 1; }

  // Index size() is valid too, and gives the rendition's frame count, duration and size.
  Keyframe operator[](size_t index) const {
    return {static_cast<uint32_t>(frame_indices_[index]), Duration(times_[index]),
            Bytes(offsets_[index])};
  }

  // The last entry whose time is at most `time`; 0 for a negative time.
  size_t FindAtOrBeforeTime(Duration time) const;
  // The first entry whose offset is at least `offset`; size() if there is none.
  size_t FindAtOrAfterOffset(Bytes offset) const;

  // Append the points of entries [begin, end), with `shift` added to their offsets. The first
  // polyline is never below the bytes decoded by a time, and the second never above them.
  void AppendMaxDecodedBytes(size_t begin, size_t end, Bytes shift, Polyline& polyline) const;
  void AppendMinDecodedBytes(size_t begin, size_t end, Bytes shift, Polyline& polyline) const;

 private:
  PackedColumn frame_indices_;
  PackedColumn times_;
  PackedColumn offsets_;
  PackedColumn excesses_;
  PackedColumn deficits_;
};

}  // namespace wavelength
