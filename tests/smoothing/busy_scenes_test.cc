#include "smoothing/busy_scenes.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "smoothing/hop_schedule.h"
#include "smoothing/precompute.h"

namespace wavelength {
namespace {

constexpr Duration kFrameInterval = 40ms;

struct Shape {
  Bytes buffer_size;
  Duration busy_duration{};  // From 20 s on. The title has 1.2 Mb/s before it.
  Rate busy_rate;
  Rate later_rate;
  Duration duration = 60s;
};

class BusyScenesTest : public testing::TestWithParam<Shape> {
 protected:
  void FindScenes(const Shape& shape) {
    frames_.duration = shape.duration;
    for (Duration time{}; time < shape.duration; time += kFrameInterval) {
      Rate rate = time < 20s + shape.busy_duration ? shape.busy_rate : shape.later_rate;
      if (time < 20s) rate = 1200_kbps;
      frames_.AppendFrame(time, (rate * kFrameInterval).count(), time % 2s == 0s);
    }
    const std::vector<uint64_t> words = PrecomputeLadder({&frames_, 1}, {}).value();
    const Rendition rendition = DecodeLadder(words).value().front();
    const StoredSchedule& stored =
        rendition.schedules()[rendition.FindScheduleIndex(shape.buffer_size).value()];
    schedule_ = HopSchedule{.prefix = {stored.GetPoint(0)}, .stored = &stored}.ListPoints();
    scenes_ = FindBusyScenes(rendition.keyframes(), 0_B, schedule_, stored.buffer_size(),
                             rendition.size());
  }

  FrameIndex frames_;
  Polyline schedule_;
  std::vector<BusyScene> scenes_;
};

INSTANTIATE_TEST_SUITE_P(Shapes, BusyScenesTest,
                         testing::Values(Shape{1_MiB, 2s, 10_Mbps, 100_kbps},
                                         Shape{1_MiB, 3s, 6_Mbps, 500_kbps},
                                         Shape{2_MiB, 2s, 11_Mbps, 100_kbps},
                                         Shape{4_MiB, kFrameInterval, 600_Mbps, 100_kbps},
                                         Shape{1_MiB, 2s, 10_Mbps, 10_Mbps, 22s}));

TEST_P(BusyScenesTest, StatesEveryGuardTimeThatTheScheduleOverstates) {
  FindScenes(GetParam());
  int overstated_count = 0;
  Bytes offset;
  for (size_t frame = 0; frame < frames_.frame_count(); ++frame) {
    offset += Bytes(frames_.frame_sizes[frame]);
    if (offset <= schedule_.front().offset) continue;
    const Duration send_time = FindLastTimeAtOffset(schedule_, offset - 1_B);
    const Duration guard_time = frames_.decode_times[frame] - send_time;
    if (guard_time >= 2s || EvaluatePolyline(schedule_, send_time + 2 * guard_time) >=
                                offset + GetParam().buffer_size / 2) {
      continue;
    }
    ++overstated_count;
    const auto scene = std::ranges::lower_bound(scenes_, offset, {}, &BusyScene::end_offset);
    ASSERT_TRUE(scene != scenes_.end() && scene->begin_offset < offset) << "frame " << frame;
    EXPECT_LE(scene->guard_time, guard_time + kScheduleTick) << "frame " << frame;
  }
  EXPECT_GT(overstated_count, 0);
}

TEST_F(BusyScenesTest, AConstantRateHasNone) {
  FindScenes({4_MiB, 0s, 1200_kbps, 1200_kbps});
  EXPECT_TRUE(scenes_.empty());
}

}  // namespace
}  // namespace wavelength
