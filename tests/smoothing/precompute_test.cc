#include "smoothing/precompute.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "base/unit_text.h"
#include "smoothing/exact_curve.h"
#include "tests/smoothing/playback_model.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

using testing::HasSubstr;

ModelTitle DrawTitle(int max_frame_count) {
  Random random = MakePropertyRandom();
  return ModelTitle(DrawRandomLadder(random, *rc::gen::inRange(1, max_frame_count), 1, 16'000));
}

std::vector<StreamFrame> ListAllFrames(const ModelTitle& title) {
  const StreamSplice splice;
  return ListStreamFrames(title, {&splice, 1});
}

struct EnvelopeSample {
  Duration time{};
  Bytes lower;
  Bytes upper;
};

// The envelopes as guard_time.h defines them.
std::vector<EnvelopeSample> ListEnvelopes(const ModelTitle& title, Bytes buffer_size) {
  const std::vector<StreamFrame> frames = ListAllFrames(title);
  std::vector<EnvelopeSample> samples;
  for (Duration time{}; time < title.frames[0].duration + kScheduleTick; time += kScheduleTick) {
    const Bytes upper = GetDecodedSize(frames, time - 200ms) + buffer_size - kRoundingMargin;
    const Bytes guarded = std::min(
        {GetDecodedSize(frames, time + 4s), GetDecodedSize(frames, time) + buffer_size / 2, upper});
    samples.push_back({time, std::max(guarded, GetDecodedSize(frames, time + 500ms)), upper});
  }
  return samples;
}

RC_GTEST_PROP(Precompute, SchedulesStayInsideTheirEnvelopes, ()) {
  const ModelTitle title = DrawTitle(800);
  for (const StoredSchedule& stored : title.ladder[0].schedules()) {
    const Polyline points = ListStoredPoints(stored);
    RC_ASSERT(CheckPolyline(points, title.frames[0].ComputeTotalSize()).has_value());
    for (const EnvelopeSample& sample : ListEnvelopes(title, stored.buffer_size())) {
      const Bytes offset = EvaluatePolyline(points, sample.time);
      RC_ASSERT(offset >= sample.lower);
      RC_ASSERT(offset <= sample.upper);
    }
  }
}

RC_GTEST_PROP(Precompute, CurveRateMatchesBruteForce, ()) {
  const ModelTitle title = DrawTitle(200);
  for (const StoredSchedule& stored : title.ladder[0].schedules()) {
    const std::vector<EnvelopeSample> samples = ListEnvelopes(title, stored.buffer_size());
    Rate min_peak_rate;
    for (auto from = samples.begin(); from != samples.end(); ++from) {
      for (auto to = from + 1; to != samples.end(); ++to) {
        min_peak_rate = std::max(min_peak_rate,
                                 std::max(to->lower - from->upper, 0_B) / (to->time - from->time));
      }
    }
    RC_ASSERT(ComputePeakRate(ListStoredPoints(stored)) == min_peak_rate);
    RC_ASSERT(stored.curve_rate() == std::max(min_peak_rate, title.ladder[0].mean_rate()));
    RC_ASSERT(stored.curve_rate() >= ComputeMinRate(title.frames[0], stored.buffer_size()).value());
  }
}

RC_GTEST_PROP(Precompute, SchedulesNest, ()) {
  const ModelTitle title = DrawTitle(3000);
  const auto schedules = title.ladder[0].schedules();
  for (size_t index = 1; index < schedules.size(); ++index) {
    const StoredSchedule& small = schedules[index - 1];
    const StoredSchedule& large = schedules[index];
    const Bytes difference = large.buffer_size() - small.buffer_size();
    RC_ASSERT(
        IsNeverAbove(ListStoredPoints(small), ShiftPolyline(ListStoredPoints(large), 0s, 1_B)));
    RC_ASSERT(IsNeverAbove(ListStoredPoints(large),
                           ShiftPolyline(ListStoredPoints(small), 0s, difference + 1_B)));
    RC_ASSERT(large.curve_rate() <= small.curve_rate());
  }
}

RC_GTEST_PROP(Precompute, KeyframeTableEnclosesTheDecodedBytes, ()) {
  const ModelTitle title = DrawTitle(3000);
  const KeyframeTable& keyframes = title.ladder[0].keyframes();
  const size_t begin = *rc::gen::inRange<size_t>(0, keyframes.size());
  const KeyframeRange range{begin, begin, keyframes.size(), kMaxTitleDuration};
  Polyline maximum;
  Polyline minimum;
  keyframes.AppendMaxDecodedBytes(range, maximum);
  keyframes.AppendMinDecodedBytes(range, minimum);
  const std::vector<StreamFrame> frames = ListAllFrames(title);
  RC_ASSERT(frames[keyframes[begin].frame_index].begin_offset == keyframes[begin].offset);
  for (const StreamFrame& frame : std::span(frames).subspan(keyframes[begin].frame_index)) {
    RC_ASSERT(EvaluatePolyline(maximum, frame.decode_time) >= frame.end_offset);
    RC_ASSERT(EvaluatePolyline(minimum, frame.decode_time) <= frame.begin_offset);
  }
}

std::vector<uint32_t> ListKeyframeIndices(const Rendition& rendition) {
  std::vector<uint32_t> indices(rendition.keyframes().size());
  for (size_t entry = 0; entry < indices.size(); ++entry)
    indices[entry] = rendition.keyframes()[entry].frame_index;
  return indices;
}

TEST(Precompute, KeepsOnlySharedAndSpacedKeyframes) {
  std::vector<FrameIndex> frames(2, MakeConstantRateFrames(4s, 1_Mbps));
  frames[0].keyframes = {0, 10, 25, 50, 75};
  frames[1].keyframes = {0, 10, 25, 60, 75};
  const ModelTitle title(frames);
  EXPECT_THAT(ListKeyframeIndices(title.ladder[1]), testing::ElementsAre(0, 25, 75));
}

TEST(Precompute, FindsKeyframesByTimeAndOffset) {
  const ModelTitle title({MakeConstantRateFrames(5s, 1_Mbps)});
  const KeyframeTable& keyframes = title.ladder[0].keyframes();
  EXPECT_EQ(keyframes.FindAtOrBeforeTime(-1s), 0);
  EXPECT_EQ(keyframes.FindAtOrBeforeTime(2s - 1us), 0);
  EXPECT_EQ(keyframes.FindAtOrBeforeTime(2s), 1);
  EXPECT_EQ(keyframes.FindAtOrBeforeTime(1h), 2);
  EXPECT_EQ(keyframes.FindAtOrAfterOffset(250'000_B), 1);
  EXPECT_EQ(keyframes.FindAtOrAfterOffset(250'001_B), 2);
  EXPECT_EQ(keyframes.FindAtOrAfterOffset(1_GiB), keyframes.size());
}

TEST(Precompute, OmitsBuffersThatCannotHoldTheMinimumGuardTime) {
  const ModelTitle title({MakeConstantRateFrames(60s, 500_kbps)}, {.byte_scale = 1.0 / 16});
  const Rendition& rendition = title.ladder[0];
  EXPECT_EQ(rendition.min_buffer_size(), 1_MiB / 16);
  EXPECT_EQ(rendition.FindScheduleIndex(1_MiB / 16 - 1_B), std::nullopt);
  EXPECT_EQ(rendition.schedules()[*rendition.FindScheduleIndex(5_MiB / 16)].buffer_size(),
            4_MiB / 16);
}

TEST(Precompute, NamesTheInvalidRendition) {
  std::vector frames{MakeConstantRateFrames(4s, 1_Mbps), MakeConstantRateFrames(2s, 1_Mbps)};
  EXPECT_THAT(PrecomputeLadder(frames).error().message, HasSubstr("rendition 1 has 50 frames"));
  frames[1] = frames[0];
  frames[1].decode_times[7] = 0s;
  EXPECT_THAT(PrecomputeLadder(frames).error().message, HasSubstr("rendition 1: frame 7"));
  frames[1] = MakeConstantRateFrames(4s, 1_Gbps);
  EXPECT_THAT(PrecomputeLadder(frames).error().message, HasSubstr("rendition 1: the peak rate"));
  EXPECT_THAT(PrecomputeLadder({}).error().message, HasSubstr("0 renditions"));
}

TEST(Precompute, RefusesEveryTruncatedLadder) {
  const ModelTitle title({MakeConstantRateFrames(20s, 1_Mbps)});
  for (size_t size = 0; size < title.words.size(); ++size) {
    EXPECT_FALSE(DecodeLadder(WordSpan(title.words).first(size))) << size;
  }
}

RC_GTEST_PROP(Precompute, FrameEndEstimateCoversKeyframesAndItsBoundEveryFrame, ()) {
  const ModelTitle title = DrawTitle(800);
  const KeyframeTable& table = title.ladder[0].keyframes();
  Bytes start_offset;
  for (uint32_t index = 0; index < title.frames[0].frame_count(); ++index) {
    const uint32_t size = title.frames[0].frame_sizes[index];
    const Bytes end_offset = start_offset + Bytes(size);
    const bool is_keyframe =
        table[table.FindAtOrBeforeTime(title.frames[0].decode_times[index])].frame_index == index;
    for (Bytes offset = start_offset; offset < end_offset; offset += Bytes(size / 3 + 1)) {
      const FrameEnd end = table.EstimateFrameEnd(offset);
      RC_ASSERT(end.max_offset >= std::max(end_offset, end.expected_offset));
      RC_ASSERT(end.max_offset <= table[table.FindAtOrAfterOffset(end_offset)].offset);
      if (is_keyframe) RC_ASSERT(end.expected_offset >= end_offset);
    }
    start_offset = end_offset;
  }
}

}  // namespace
}  // namespace wavelength
