#include "smoothing/schedule_solver.h"

#include <algorithm>
#include <ranges>

#include "smoothing/guard_time.h"
#include "smoothing/taut_string.h"

namespace wavelength {
namespace {

constexpr int64_t kMinGuardTickCount = kMinGuardTime / kScheduleTick;
constexpr int64_t kFullGuardTickCount = kFullGuardTime / kScheduleTick;
// The extra tick makes the tolerance hold between ticks too.
constexpr int64_t kToleranceTickCount = kClockTolerance / kScheduleTick + 1;

int64_t RoundUpToTick(Duration time) { return (time + kScheduleTick - 1us) / kScheduleTick; }

}  // namespace

ScheduleSolver::ScheduleSolver(const FrameIndex& index)
    : tick_count_(RoundUpToTick(index.decode_times.back()) + 1),
      decoded_sizes_(kToleranceTickCount + tick_count_ + kFullGuardTickCount) {
  Bytes decoded_size;
  for (size_t frame = 0; frame < index.frame_count(); ++frame) {
    decoded_size += Bytes(index.frame_sizes[frame]);
    decoded_sizes_[kToleranceTickCount + RoundUpToTick(index.decode_times[frame])] = decoded_size;
  }
  // A tick without a frame repeats the previous value.
  Bytes previous_size;
  for (Bytes& size : decoded_sizes_) size = previous_size = std::max(size, previous_size);

  for (int64_t tick = 0; tick < tick_count_; ++tick) {
    const Bytes buffered_size =
        GetDecodedSize(tick + kMinGuardTickCount) - GetDecodedSize(tick - kToleranceTickCount);
    min_buffer_size_ = std::max(min_buffer_size_, buffered_size + kRoundingMargin);
  }
}

Bytes ScheduleSolver::GetDecodedSize(int64_t tick) const {
  return decoded_sizes_[kToleranceTickCount + tick];
}

Bytes ScheduleSolver::GetOverflowLimit(int64_t tick, Bytes buffer_size) const {
  return GetDecodedSize(tick - kToleranceTickCount) + buffer_size - kRoundingMargin;
}

Bytes ScheduleSolver::GetUnderflowLimit(int64_t tick, Bytes buffer_size) const {
  const Bytes guarded_size =
      std::min({GetDecodedSize(tick + kFullGuardTickCount), GetDecodedSize(tick) + buffer_size / 2,
                GetOverflowLimit(tick, buffer_size)});
  return std::max(guarded_size, GetDecodedSize(tick + kMinGuardTickCount));
}

Polyline ScheduleSolver::ComputeSchedule(Bytes buffer_size) const {
  const Bytes total_size = decoded_sizes_.back();
  const SchedulePoint start{0s, std::min(GetOverflowLimit(0, buffer_size), total_size)};
  if (start.offset == total_size) return {start};
  const int64_t end_tick = *std::ranges::partition_point(
      std::views::iota(0, static_cast<int>(tick_count_)),
      [&](int tick) { return GetUnderflowLimit(tick, buffer_size) < total_size; });

  Polyline lower(end_tick);
  Polyline upper(end_tick);
  for (int64_t tick = 0; tick < end_tick; ++tick) {
    lower[tick] = {tick * kScheduleTick, GetUnderflowLimit(tick, buffer_size)};
    upper[tick] = {tick * kScheduleTick, GetOverflowLimit(tick, buffer_size)};
  }
  return ComputeTautString(start, {end_tick * kScheduleTick, total_size}, lower, upper);
}

}  // namespace wavelength
