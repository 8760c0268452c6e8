#include "media/cmaf/presentation.h"

#include <algorithm>

namespace wavelength {
namespace {

// Apple's player abandons a response after one target duration, and a paced segment of 2 s can
// take up to this long. Shaka Player sleeps for 1 s if its video is that far ahead of its audio.
constexpr std::chrono::seconds kMinTargetDuration = 6s;

}  // namespace

size_t CmafPresentation::CountAudioSegments(size_t audio_index) const {
  const auto time = std::chrono::floor<Duration>(tracks.audio[audio_index].last_frame_time);
  return ladder[0].keyframes().FindAtOrBeforeTime(time) + 1;
}

Rate FindPeakSegmentRate(const Rendition& rendition) {
  const KeyframeTable& keyframes = rendition.keyframes();
  Rate rate = rendition.mean_rate();
  // The last segment can be a single frame, whose rate means nothing.
  for (size_t index = 1; index < keyframes.size(); ++index) {
    const Keyframe start = keyframes[index - 1];
    const Keyframe end = keyframes[index];
    rate = std::max(rate, (end.offset - start.offset) / (end.time - start.time));
  }
  return rate;
}

std::chrono::seconds FindTargetDuration(RenditionLadder ladder) {
  const KeyframeTable& keyframes = ladder[0].keyframes();
  Duration duration = kMinTargetDuration;
  for (size_t index = 0; index < keyframes.size(); ++index) {
    duration = std::max(duration, keyframes[index + 1].time - keyframes[index].time);
  }
  return std::chrono::ceil<std::chrono::seconds>(duration);
}

}  // namespace wavelength
