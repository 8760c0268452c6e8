#include "smoothing/frame_index.h"

#include <algorithm>
#include <functional>
#include <numeric>

namespace wavelength {
namespace {

Status ValidateDecodeTimes(const FrameIndex& index) {
  const auto& times = index.decode_times;
  if (times.front() != Duration::zero()) {
    return MakeInvalidArgument("frame 0 has decode time {} us; expected 0", times.front().count());
  }
  if (const auto pair = std::ranges::adjacent_find(times, std::greater_equal());
      pair != times.end()) {
    return MakeInvalidArgument("frame {} has decode time {} us, not after the previous {} us",
                               pair - times.begin() + 1, pair[1].count(), pair[0].count());
  }
  if (index.duration <= times.back() || index.duration > kMaxTitleDuration) {
    return MakeInvalidArgument("duration is {} s; expected more than {} s and at most {} s",
                               ToSeconds(index.duration), ToSeconds(times.back()),
                               ToSeconds(kMaxTitleDuration));
  }
  return {};
}

Status ValidateKeyframes(const FrameIndex& index) {
  const auto& keyframes = index.keyframes;
  if (keyframes.empty() || keyframes.front() != 0) {
    return MakeInvalidArgument("frame 0 is not a keyframe");
  }
  if (std::ranges::adjacent_find(keyframes, std::greater_equal()) != keyframes.end() ||
      keyframes.back() >= index.frame_count()) {
    return MakeInvalidArgument("keyframes are not ascending indices below frame_count {}",
                               index.frame_count());
  }
  return {};
}

}  // namespace

void FrameIndex::AppendFrame(Duration decode_time, uint32_t size, bool is_keyframe) {
  if (is_keyframe) keyframes.push_back(static_cast<uint32_t>(frame_count()));
  decode_times.push_back(decode_time);
  frame_sizes.push_back(size);
}

Bytes FrameIndex::ComputeTotalSize() const {
  return Bytes(std::accumulate(frame_sizes.begin(), frame_sizes.end(), int64_t{0}));
}

Status ValidateFrameIndex(const FrameIndex& index) {
  if (index.frame_count() == 0 || index.frame_count() > kMaxFrameCount) {
    return MakeInvalidArgument("frame_count is {}; expected 1 to {}", index.frame_count(),
                               kMaxFrameCount);
  }
  if (index.decode_times.size() != index.frame_count()) {
    return MakeInvalidArgument("decode_times has {} entries for frame_count {}",
                               index.decode_times.size(), index.frame_count());
  }
  if (const Bytes size = index.ComputeTotalSize(); size == 0_B || size > kMaxRenditionSize) {
    return MakeInvalidArgument("the frames total {} bytes; expected 1 to {}", size.count(),
                               kMaxRenditionSize.count());
  }
  WL_RETURN_IF_ERROR(ValidateDecodeTimes(index));
  return ValidateKeyframes(index);
}

}  // namespace wavelength
