#include "smoothing/schedule_solver.h"

#include <algorithm>

#include "smoothing/guard_time.h"
#include "smoothing/sampled_taut_string.h"

namespace wavelength {
namespace {

constexpr int64_t kMinGuardTickCount = kMinGuardTime / kScheduleTick;
constexpr int64_t kFullGuardTickCount = kFullGuardTime / kScheduleTick;
// The extra tick makes the tolerance hold between ticks too.
constexpr int64_t kToleranceTickCount = kClockTolerance / kScheduleTick + 1;

int64_t RoundUpToTick(Duration time) { return (time + kScheduleTick - 1us) / kScheduleTick; }

}  // namespace

ScheduleSolver::ScheduleSolver(const FrameIndex& index)
    : underflow_envelope_(RoundUpToTick(index.decode_times.back()) + 1),
      overflow_envelope_(underflow_envelope_.size()),
      decoded_sizes_(kToleranceTickCount + underflow_envelope_.size() + kFullGuardTickCount) {
  int64_t decoded_size = 0;
  for (size_t frame = 0; frame < index.frame_count(); ++frame) {
    decoded_size += index.frame_sizes[frame];
    decoded_sizes_[kToleranceTickCount + RoundUpToTick(index.decode_times[frame])] = decoded_size;
  }
  // A tick without a frame repeats the previous value.
  double previous_size = 0;
  for (double& size : decoded_sizes_) size = previous_size = std::max(size, previous_size);

  double max_buffered_size = 0;
  for (int64_t tick = 0; tick < std::ssize(underflow_envelope_); ++tick) {
    max_buffered_size = std::max(max_buffered_size, GetDecodedSize(tick + kMinGuardTickCount) -
                                                        GetDecodedSize(tick - kToleranceTickCount));
  }
  min_buffer_size_ = Bytes(static_cast<int64_t>(max_buffered_size)) + kRoundingMargin;
}

double ScheduleSolver::GetDecodedSize(int64_t tick) const {
  return decoded_sizes_[kToleranceTickCount + tick];
}

void ScheduleSolver::ComputeEnvelopes(Bytes buffer_size) {
  const double usable_size = (buffer_size - kRoundingMargin).count();
  const double max_guard_size = (buffer_size / 2).count();
  for (int64_t tick = 0; tick < std::ssize(underflow_envelope_); ++tick) {
    const double overflow_limit = GetDecodedSize(tick - kToleranceTickCount) + usable_size;
    const double guard_limit = std::min(GetDecodedSize(tick) + max_guard_size, overflow_limit);
    const double guarded_size = std::min(GetDecodedSize(tick + kFullGuardTickCount), guard_limit);
    underflow_envelope_[tick] = std::max(guarded_size, GetDecodedSize(tick + kMinGuardTickCount));
    overflow_envelope_[tick] = overflow_limit;
  }
}

Polyline ScheduleSolver::ComputeSchedule(Bytes buffer_size) {
  const Bytes total_size(static_cast<int64_t>(decoded_sizes_.back()));
  if (buffer_size - kRoundingMargin >= total_size) return {{0s, total_size}};
  ComputeEnvelopes(buffer_size);
  const size_t tick_count = std::ranges::lower_bound(underflow_envelope_, decoded_sizes_.back()) -
                            underflow_envelope_.begin() + 1;
  return ComputeSampledTautString(std::span(underflow_envelope_).first(tick_count),
                                  std::span(overflow_envelope_).first(tick_count), kScheduleTick);
}

}  // namespace wavelength
