#include "smoothing/ladder_validation.h"

namespace wavelength {
namespace {

// Keeps the products of rates and times within the planner's integers.
constexpr Rate kMaxCurveRate = 1000_Gbps;

Status ValidateKeyframes(const KeyframeTable& keyframes) {
  Keyframe previous = keyframes[0];
  if (previous.frame_index != 0 || previous.offset != 0_B || previous.time < 0s) {
    return MakeError(ErrorCode::kDataLoss, "keyframe 0 is not the start of the rendition");
  }
  for (size_t index = 1; index <= keyframes.size(); ++index) {
    const Keyframe keyframe = keyframes[index];
    if (keyframe.frame_index <= previous.frame_index || keyframe.time <= previous.time ||
        keyframe.offset < previous.offset) {
      return MakeError(ErrorCode::kDataLoss, "keyframe {} does not follow keyframe {}", index,
                       index - 1);
    }
    previous = keyframe;
  }
  if (keyframes.HasValidDeviations()) return {};
  return MakeError(ErrorCode::kDataLoss, "an excess or a deficit is out of range");
}

Status ValidateSchedule(const StoredSchedule& schedule, const Rendition& rendition) {
  const Rate rate = schedule.curve_rate();
  if (rate < Rate() || rate > kMaxCurveRate) {
    return MakeError(ErrorCode::kDataLoss, "the curve rate is {} b/s", rate.count());
  }
  if (!schedule.HasOrderedPoints(rendition.duration() + kScheduleTick, rendition.size())) {
    return MakeError(ErrorCode::kDataLoss,
                     "the points do not ascend from time 0 to the rendition's {} bytes",
                     rendition.size().count());
  }
  // One more bit per second covers the rounding of the curve rate.
  const double max_bytes_per_second = static_cast<double>(rate.count() + 1) / 8;
  SchedulePoint previous = schedule.GetPoint(0);
  for (size_t index = 1; index < schedule.point_count(); ++index) {
    const SchedulePoint point = schedule.GetPoint(index);
    if (static_cast<double>((point.offset - previous.offset).count()) >
        max_bytes_per_second * ToSeconds(point.time - previous.time)) {
      return MakeError(ErrorCode::kDataLoss, "segment {} exceeds the curve rate of {} b/s", index,
                       rate.count());
    }
    previous = point;
  }
  return {};
}

Status ValidateRendition(const Rendition& rendition) {
  WL_RETURN_IF_ERROR(ValidateKeyframes(rendition.keyframes()));
  Bytes previous_size;
  for (const StoredSchedule& schedule : rendition.schedules()) {
    const Bytes size = schedule.buffer_size();
    if (size <= std::exchange(previous_size, size) || size > kMaxRenditionSize) {
      return MakeError(ErrorCode::kDataLoss, "buffer size {} is out of order or range",
                       size.count());
    }
    if (const Status status = ValidateSchedule(schedule, rendition); !status) {
      return status.error().WithContext(fmt::format("the schedule for {} bytes", size.count()));
    }
  }
  return {};
}

}  // namespace

Status ValidateLadderValues(RenditionLadder ladder) {
  for (size_t index = 0; index < ladder.size(); ++index) {
    if (const Status status = ValidateRendition(ladder[index]); !status) {
      return status.error().WithContext(fmt::format("rendition {}", index));
    }
  }
  return {};
}

}  // namespace wavelength
