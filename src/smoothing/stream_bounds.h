#pragma once

#include <span>

#include "smoothing/splice.h"

namespace wavelength {

// Bounds on the stream offsets of one playback, across its splices, from the keyframe tables. The
// arguments of the constructor must outlive it.
class StreamBounds {
 public:
  StreamBounds(RenditionLadder ladder, std::span<const StreamSplice> splices)
      : ladder_(ladder), splices_(splices) {}

  // Between the two times, never below the bytes decoded.
  Polyline BuildMaxDecodedBytes(Duration begin_time, Duration end_time) const;

  // From `begin_time` until kClockTolerance after `end_time`, never above what a client with
  // `buffer_size` can have received. After that, it may be unlimited.
  Polyline BuildOverflowLimit(Duration begin_time, Duration end_time, Bytes buffer_size) const;

  // An offset that such a client can have received by `clock`, from the stored schedule of the
  // rendition that it then plays. Unlike the limit above, this is tight when the buffer is full.
  Bytes FindSafeOffset(Duration clock, Bytes buffer_size) const;

 private:
  using AppendBoundFunction = decltype(&KeyframeTable::AppendMaxDecodedBytes);

  Polyline BuildDecodedBound(AppendBoundFunction append_bound, Duration begin_time,
                             Duration end_time) const;

  RenditionLadder ladder_;
  std::span<const StreamSplice> splices_;
};

}  // namespace wavelength
