#include "media/synthetic_cursor.h"

#include <algorithm>
#include <ranges>

#include "base/random.h"
#include "media/synthetic_frame.h"

// Catalog files store schedules computed from these sizes, so a change to any constant or formula
// here needs a new catalog format version. Floating point is limited to single multiplications and
// divisions, which IEEE 754 defines exactly.
namespace wavelength {
namespace {

constexpr int64_t kMeanFrameWeight = 1 << 14;
// The bounds of a GOP's mean.
constexpr int64_t kMinFrameWeight = kMeanFrameWeight / 8;
constexpr int64_t kMaxFrameWeight = kMeanFrameWeight * 7;

// The two parts of an interval have rates in the ratio (1 + contrast) : (1 - contrast).
constexpr int64_t kContrastUnit = 1024;
constexpr int64_t kMinTitleContrast = 80;
constexpr int64_t kTitleContrastRange = 280;
// Intervals of fewer frames lie within one scene, and have a third of the title's contrast.
constexpr uint32_t kSceneFrameCount = 300;

// A GOP is I P B B P B B ... in decode order.
constexpr int64_t kIFrameWeight = 1600;
constexpr int64_t kPFrameWeight = 400;
constexpr int64_t kBFrameWeight = 200;
constexpr uint64_t kJitterWeight = 128;  // Below kBFrameWeight, so that every weight is positive.

using Interval = SyntheticCursor::Interval;

// The half byte makes ScaleWeight(total_weight) exactly `size` despite rounding.
double ComputeBytesPerWeight(int64_t size, int64_t total_weight) {
  return static_cast<double>(2 * size + 1) / static_cast<double>(2 * total_weight);
}

int64_t ScaleWeight(int64_t weight, double bytes_per_weight) {
  return static_cast<int64_t>(static_cast<double>(weight) * bytes_per_weight);
}

// One step of a multiplicative cascade: divides an interval of at least two GOPs, and its weight,
// at random. The result depends only on the arguments.
std::pair<Interval, Interval> SplitInterval(const Interval& interval,
                                            const SyntheticParameters& parameters) {
  const uint32_t frame_count = interval.end - interval.begin;
  Random random(DeriveSeed(parameters.seed, uint64_t{interval.begin} << 32 | interval.end));
  const uint32_t boundary_count = (frame_count - 1) / parameters.keyframe_interval;
  const uint32_t margin = boundary_count / 4;
  const uint32_t left_count =
      (1 + margin + random.DrawIndex(boundary_count - 2 * margin)) * parameters.keyframe_interval;
  const uint32_t right_count = frame_count - left_count;

  int64_t max_contrast = kMinTitleContrast + Random(parameters.seed).DrawIndex(kTitleContrastRange);
  if (frame_count < kSceneFrameCount) max_contrast /= 3;
  const int64_t contrast = random.DrawIndex(2 * max_contrast + 1) - max_contrast;
  const int64_t left_share = left_count * (kContrastUnit + contrast);
  const int64_t right_share = right_count * (kContrastUnit - contrast);
  const int64_t left_weight = std::clamp(
      MultiplyDivideFloor(interval.weight, left_share, left_share + right_share),
      std::max(left_count * kMinFrameWeight, interval.weight - right_count * kMaxFrameWeight),
      std::min(left_count * kMaxFrameWeight, interval.weight - right_count * kMinFrameWeight));

  const uint32_t middle = interval.begin + left_count;
  return {
      {interval.begin, middle, interval.weight_before, left_weight},
      {middle, interval.end, interval.weight_before + left_weight, interval.weight - left_weight}};
}

}  // namespace

Bytes GetSyntheticRenditionSize(const SyntheticParameters& parameters, int rendition) {
  return std::max(parameters.rendition_sizes[rendition],
                  kSyntheticHeaderSize * parameters.frame_count);
}

// `frame_index` is in the segment or is its end.
inline int64_t SyntheticCursor::SumWeightsBefore(uint32_t frame_index) const {
  if (trace_frame_count_ != 0) {
    const PackedTrace trace = recipe_.trace;
    const uint32_t position = trace_rotation_ + frame_index;
    // Each frame weighs one more than its size, so that the sum is positive.
    return frame_index + position / trace_frame_count_ * (trace.back() / 2) +
           trace[position % trace_frame_count_] / 2 - trace[trace_rotation_] / 2;
  }
  if (frame_index == segment_.begin) return 0;
  const uint32_t predicted_count = frame_index - segment_.begin - 1;
  return kIFrameWeight + predicted_count * kBFrameWeight +
         (predicted_count + 2) / 3 * (kPFrameWeight - kBFrameWeight) +
         MixBits(recipe_.parameters.seed + frame_index * kSplitMixIncrement) % kJitterWeight;
}

inline Bytes SyntheticCursor::GetFrameOffset(uint32_t frame_index) const {
  return kSyntheticHeaderSize * frame_index +
         Bytes(segment_.payload_offset +
               ScaleWeight(SumWeightsBefore(frame_index), segment_.bytes_per_weight));
}

inline void SyntheticCursor::LoadFrame(uint32_t frame_index, Bytes offset) {
  const bool is_keyframe =
      trace_frame_count_ == 0
          ? frame_index == segment_.begin
          : recipe_.trace[(trace_rotation_ + frame_index) % trace_frame_count_] % 2 == 1;
  frame_ = {frame_index, is_keyframe, offset, GetFrameOffset(frame_index + 1) - offset};
}

SyntheticCursor::SyntheticCursor(const SyntheticRecipe& recipe, int rendition, Bytes offset)
    : recipe_(recipe),
      payload_size_((GetSyntheticRenditionSize(recipe.parameters, rendition) -
                     kSyntheticHeaderSize * recipe.parameters.frame_count)
                        .count()) {
  if (!recipe.trace.empty()) {
    trace_frame_count_ = recipe.trace.size() - 1;
    trace_rotation_ = Random(recipe.parameters.seed).DrawIndex(trace_frame_count_);
    while (recipe.trace[trace_rotation_] % 2 == 0) --trace_rotation_;
  } else {
    const uint32_t frame_count = recipe.parameters.frame_count;
    remaining_intervals_.push_back({0, frame_count, 0, frame_count * kMeanFrameWeight});
  }
  EnterSegment(offset);
  const uint32_t frame_index = *std::ranges::partition_point(
      std::views::iota(segment_.begin, segment_.end - 1),
      [&](uint32_t index) { return GetFrameOffset(index + 1) <= offset; });
  LoadFrame(frame_index, GetFrameOffset(frame_index));
}

void SyntheticCursor::Advance() {
  ++frame_.index;
  if (is_at_end()) return;
  const Bytes offset = frame_.offset + frame_.size;
  if (frame_.index == segment_.end) EnterSegment(offset);
  LoadFrame(frame_.index, offset);
}

Interval SyntheticCursor::TakeGop(double bytes_per_weight, Bytes offset) {
  Interval interval = remaining_intervals_.back();
  remaining_intervals_.pop_back();
  while (interval.end - interval.begin > recipe_.parameters.keyframe_interval) {
    const auto [left, right] = SplitInterval(interval, recipe_.parameters);
    const Bytes right_offset = kSyntheticHeaderSize * right.begin +
                               Bytes(ScaleWeight(right.weight_before, bytes_per_weight));
    if (offset < right_offset) remaining_intervals_.push_back(right);
    interval = offset < right_offset ? left : right;
  }
  return interval;
}

void SyntheticCursor::EnterSegment(Bytes offset) {
  const uint32_t frame_count = recipe_.parameters.frame_count;
  segment_ = {.end = frame_count};
  int64_t payload_end = payload_size_;
  if (trace_frame_count_ == 0) {
    const double bytes_per_weight =
        ComputeBytesPerWeight(payload_size_, frame_count * kMeanFrameWeight);
    const Interval gop = TakeGop(bytes_per_weight, offset);
    segment_ = {gop.begin, gop.end, ScaleWeight(gop.weight_before, bytes_per_weight)};
    payload_end = ScaleWeight(gop.weight_before + gop.weight, bytes_per_weight);
  }
  segment_.bytes_per_weight =
      ComputeBytesPerWeight(payload_end - segment_.payload_offset, SumWeightsBefore(segment_.end));
}

}  // namespace wavelength
