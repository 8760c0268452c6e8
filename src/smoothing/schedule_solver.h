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
  Polyline ComputeSchedule(Bytes buffer_size);

 private:
  // The bytes of the frames whose decode time is at most `tick`.
  double GetDecodedSize(int64_t tick) const;
  void ComputeEnvelopes(Bytes buffer_size);

  // By tick. Doubles hold the byte counts exactly, and have vector minimum and maximum operations.
  std::vector<double> underflow_envelope_;
  std::vector<double> overflow_envelope_;
  std::vector<double> decoded_sizes_;  // Extended at both ends by the margins.
  Bytes min_buffer_size_;
};

}  // namespace wavelength
