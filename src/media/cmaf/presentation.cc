#include "media/cmaf/presentation.h"

#include <algorithm>

namespace wavelength {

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

}  // namespace wavelength
