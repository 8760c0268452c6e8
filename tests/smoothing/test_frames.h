#pragma once

#include <rapidcheck.h>

#include <vector>

#include "base/random.h"
#include "smoothing/frame_index.h"

namespace wavelength {

// 25 frames a second, with a keyframe every 2 s.
inline FrameIndex MakeConstantRateFrames(Duration duration, Rate rate) {
  FrameIndex index{.duration = duration};
  for (Duration time{}; time < duration; time += 40ms)
    index.AppendFrame(time, (rate * 40ms).count(), time % 2s == 0s);
  return index;
}

// For use in a RapidCheck property.
inline Random MakePropertyRandom() {
  return Random(
      *rc::gen::noShrink(rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<uint64_t>())));
}

// Aligned renditions with abrupt scene changes. Half of the titles have irregular frame intervals,
// keyframe intervals and empty frames too.
inline std::vector<FrameIndex> DrawRandomLadder(Random& random, size_t frame_count,
                                                size_t rendition_count, double mean_frame_size) {
  const bool is_irregular = random.DrawBernoulli(0.5);
  const size_t keyframe_interval = 1 + random.DrawIndex(30);
  std::vector<FrameIndex> ladder(rendition_count);
  double scene_weight = 1;
  Duration time{};
  for (size_t frame = 0; frame < frame_count; ++frame) {
    if (random.DrawBernoulli(0.02)) scene_weight = random.DrawUniform(0.2, 2);
    const bool is_keyframe = frame == 0 || (is_irregular ? random.DrawIndex(keyframe_interval)
                                                         : frame % keyframe_interval) == 0;
    const bool is_empty = is_irregular && frame != 0 && random.DrawBernoulli(0.05);
    const Duration interval =
        is_irregular ? 1us + FromSeconds(random.DrawExponential(0.08)) : 83'333us;
    double size = mean_frame_size * scene_weight * (is_keyframe ? 4 : 1);
    for (FrameIndex& index : ladder) {
      index.AppendFrame(time, is_empty ? 0 : 1 + size * random.DrawUniform(0.5, 1.5), is_keyframe);
      index.duration = time + interval;
      size /= 2;
    }
    time += interval;
  }
  return ladder;
}

}  // namespace wavelength
