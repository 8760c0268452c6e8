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

// The clock of a cohort's earliest stream after which none of its streams needs a byte.
Duration GetCohortEndClock(const Rendition& rendition, Duration span) {
  return rendition.duration() + span + kTailMargin;
}

Bytes FindTailOffset(const Rendition& rendition, Duration span, Duration clock) {
  return rendition.keyframes()[FindTailKeyframe(rendition, span, clock)].offset;
}

// By step, the rendition offset up to which the head may advance, if the relay is to discard no
// byte that the cohort needs in that step or a later one.
std::vector<Bytes> ListMaxHeadOffsets(const Rendition& rendition, const Reservation& window) {
  constexpr Duration kStep = WindowBounds::kStepDuration;
  const auto [span, start_time] = window.cohort;
  std::vector<Bytes> offsets(GetCohortEndClock(rendition, span) / kStep + 1);
  Bytes offset = rendition.size();
  for (auto step = std::ssize(offsets) - 1; step >= 0; --step) {
    offset = std::min(offset, FindTailOffset(rendition, span, step * kStep) +
                                  window.GetBufferSize(start_time + step * kStep));
    offsets[step] = offset;
  }
  return offsets;
}

}  // namespace

uint32_t FindTailKeyframe(const Rendition& rendition, Duration span, Duration clock) {
  const KeyframeTable& keyframes = rendition.keyframes();
  return std::min(keyframes.FindAtOrBeforeTime(clock - span - kTailMargin), keyframes.size() - 1);
}

WindowBounds::WindowBounds(RenditionLadder ladder, uint32_t rendition, double byte_scale)
    : rendition_(ladder[rendition]),
      client_buffer_size_(std::max(ladder[0].mean_rate() * kClientBufferDuration,
                                   kMinClientBufferSize.ScaleBy(byte_scale))),
      min_head_offsets_(rendition_.duration() / kStepDuration + 1) {
  const KeyframeTable& keyframes = rendition_.keyframes();
  const Bytes step_size = rendition_.mean_rate().ScaleBy(kSteadyWindowSpeed) * kStepDuration;
  Bytes offset;
  for (auto step = std::ssize(min_head_offsets_) - 1; step >= 0; --step) {
    const Duration clock = step * kStepDuration;
    const size_t index = std::min(
        keyframes.FindAtOrBeforeTime(clock + kStepDuration + kCohortLead) + 1, keyframes.size());
    offset = std::clamp(keyframes[index].offset + client_buffer_size_, offset - step_size,
                        rendition_.size());
    min_head_offsets_[step] = offset;
  }
}

WindowSizes WindowBounds::ComputeSizes(Duration span) const {
  const int64_t count = GetCohortEndClock(rendition_, span) / kWindowSizeInterval + 2;
  // The last size lasts until the eviction, so it is the least.
  const Bytes min_size = std::min(client_buffer_size_, rendition_.size());
  std::vector<Bytes> sizes(count, min_size);
  for (Duration clock{}; clock < (count - 1) * kWindowSizeInterval; clock += kStepDuration) {
    Bytes& size = sizes[clock / kWindowSizeInterval];
    size = std::max(
        size, GetMinHeadOffset(clock + kStepDuration) - FindTailOffset(rendition_, span, clock));
  }
  const Bytes max_size = std::ranges::max(sizes);
  std::string fractions;
  Bytes sum;
  for (const Bytes size : sizes) {
    fractions.push_back(static_cast<char>(
        MultiplyDivideCeil(size.count(), kWindowSizeDenominator, max_size.count())));
    sum += size;
  }
  return {max_size, sum / count, std::make_shared<const std::string>(std::move(fractions))};
}

Bytes WindowBounds::GetMinHeadOffset(Duration clock) const {
  return min_head_offsets_[std::clamp<int64_t>(clock / kStepDuration, 0,
                                               std::ssize(min_head_offsets_) - 1)];
}

WindowSchedule ComputeWindowSchedule(RenditionLadder ladder, const Reservation& window,
                                     double byte_scale) {
  constexpr Duration kStep = WindowBounds::kStepDuration;
  const Rendition& rendition = ladder[window.rendition()];
  const WindowBounds bounds(ladder, window.rendition(), byte_scale);
  const std::vector<Bytes> max_offsets = ListMaxHeadOffsets(rendition, window);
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
    const Duration end_time = step_clock + kStep - clock_shift;
    // Once every stream of the cohort has ended, no buffer limit applies.
    if (step_clock > GetCohortEndClock(rendition, window.cohort.span)) {
      point = {end_time + (end_offset - point.offset) / rate, end_offset};
    } else {
      const Bytes max_offset =
          std::max(point.offset, max_offsets[std::max<int64_t>(step_clock / kStep, 0)] + shift);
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
