#pragma once

#include <vector>

#include "smoothing/frame_index.h"
#include "smoothing/polyline.h"

namespace wavelength {

// Computes the optimal schedules of one rendition, with the margins of guard_time.h.
class ScheduleSolver {
 public:
  // `index` must pass ValidateFrameIndex. The solver keeps no reference to it.
  explicit ScheduleSolver(const FrameIndex& index);

  // The least buffer size that has a schedule.
  Bytes min_buffer_size() const { return min_buffer_size_; }

  // The taut string between the underflow and overflow envelopes. It starts at time 0 with a full
  // buffer, and ends when the underflow envelope reaches the last byte.
  Polyline ComputeSchedule(Bytes buffer_size) const;

 private:
  // The bytes of the frames whose decode time is at most `tick`.
  Bytes GetDecodedSize(int64_t tick) const;
  Bytes GetOverflowLimit(int64_t tick, Bytes buffer_size) const;
  Bytes GetUnderflowLimit(int64_t tick, Bytes buffer_size) const;

  int64_t tick_count_;
  std::vector<Bytes> decoded_sizes_;  // By tick, and extended at both ends by the margins.
  Bytes min_buffer_size_;
};

}  // namespace wavelength
