#include "admission/cache/window_schedule.h"

#include "admission/playback_position.h"

namespace wavelength {
namespace {

// A reconnecting viewer asks for bytes up to a failover's duration before its clock.
constexpr Duration kTailMargin = kMaxCohortOverrun + 6s;
// The most that a schedule in the best rendition buffers, and the client buffer that a plan at the
// floor rate may fill.
constexpr Duration kClientBufferDuration = 34s;
constexpr Bytes kMinClientBufferSize = 16_MiB;

}  // namespace

uint32_t FindTailKeyframe(const Rendition& rendition, Duration span, Duration clock) {
  const KeyframeTable& keyframes = rendition.keyframes();
  return std::min(keyframes.FindAtOrBeforeTime(clock - span - kTailMargin), keyframes.size() - 1);
}

WindowBounds::WindowBounds(RenditionLadder ladder, uint32_t rendition, Duration span,
                           double byte_scale)
    : client_buffer_size_(std::max(ladder[0].mean_rate() * kClientBufferDuration,
                                   kMinClientBufferSize.ScaleBy(byte_scale))),
      min_head_offsets_(ladder[rendition].duration() / kStepDuration + 1) {
  const KeyframeTable& keyframes = ladder[rendition].keyframes();
  const Bytes step_size = ladder[rendition].mean_rate().ScaleBy(kSteadyWindowSpeed) * kStepDuration;
  Bytes offset;
  for (auto step = std::ssize(min_head_offsets_) - 1; step >= 0; --step) {
    const Duration clock = step * kStepDuration;
    const size_t index = std::min(
        keyframes.FindAtOrBeforeTime(clock + kStepDuration + kCohortLead) + 1, keyframes.size());
    offset = std::clamp(keyframes[index].offset + client_buffer_size_, offset - step_size,
                        ladder[rendition].size());
    min_head_offsets_[step] = offset;
    buffer_size_ = std::max(
        buffer_size_,
        offset -
            keyframes[FindTailKeyframe(ladder[rendition], span, clock - kStepDuration)].offset);
  }
}

Bytes WindowBounds::GetMinHeadOffset(Duration clock) const {
  return min_head_offsets_[std::clamp<int64_t>(clock / kStepDuration, 0,
                                               std::ssize(min_head_offsets_) - 1)];
}

WindowSchedule ComputeWindowSchedule(RenditionLadder ladder, const Reservation& window,
                                     double byte_scale) {
  constexpr Duration kStep = WindowBounds::kStepDuration;
  const Rendition& rendition = ladder[window.rendition()];
  const WindowBounds bounds(ladder, window.rendition(), window.cohort.span, byte_scale);
  const Bytes shift = GetOffsetShift(ladder, window.splices.back());
  const Bytes end_offset = rendition.size() + shift;
  const Rate steady_rate = rendition.mean_rate().ScaleBy(kSteadyWindowSpeed);
  // Added to the fill's clock, it gives that of the cohort's earliest stream.
  const Duration clock_shift = window.clock_origin - window.cohort.start_time;

  WindowSchedule schedule{{window.stopped_position}, {}, bounds.client_buffer_size()};
  std::optional<SchedulePoint> steady_point;
  for (SchedulePoint point = window.stopped_position; point.offset < end_offset;) {
    const Duration step_clock = Cohort::FromClockOrigin(point.time + clock_shift, kStep).start_time;
    if (!steady_point && window.fill_rate >= steady_rate &&
        step_clock == point.time + clock_shift &&
        point.offset >= bounds.GetMinHeadOffset(step_clock) + shift) {
      steady_point = point;
    }
    const Rate rate = steady_point ? steady_rate : window.fill_rate;
    const Bytes tail_offset =
        rendition.keyframes()[FindTailKeyframe(rendition, window.cohort.span, step_clock)].offset;
    const Bytes max_offset = std::max(
        point.offset, std::min(tail_offset + shift + window.relay_buffer_size, end_offset));
    const Duration end_time = step_clock + kStep - clock_shift;
    // Once every stream of the cohort has ended, no buffer limit applies.
    if (step_clock > rendition.duration() + window.cohort.span + kTailMargin) {
      point = {end_time + (end_offset - point.offset) / rate, end_offset};
    } else {
      const Duration full_time = point.time + (max_offset - point.offset) / rate;
      if (full_time > point.time && full_time < end_time) {
        schedule.head.push_back({full_time, max_offset});
      }
      point = {end_time, std::min(point.offset + rate * (end_time - point.time), max_offset)};
    }
    schedule.head.push_back(point);
  }
  schedule.steady_point = steady_point.value_or(schedule.head.back());
  return schedule;
}

}  // namespace wavelength
