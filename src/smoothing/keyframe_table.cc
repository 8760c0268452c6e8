#include "smoothing/keyframe_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace wavelength {
namespace {

// A deviation is stored in units of this fraction of its entry's bytes, from 1 to the whole.
constexpr int64_t kDeviationUnitCount = 64;

// In entries.
constexpr size_t kMaxBlockSize = 256;
// A block is at least this many times its size away from the reference entry, which bounds the
// relative error of a rate that is computed from there.
constexpr size_t kDistancePerBlockSize = 2;

struct IntervalSummary {
  int64_t size = 0;
  int64_t excess = 0;   // The most by which the decoded bytes are above a constant rate.
  int64_t deficit = 0;  // The most by which they are below it.
};

int64_t QuantizeDeviation(double deviation, int64_t size) {
  const double unit_count = deviation * kDeviationUnitCount / std::max<int64_t>(size, 1);
  return std::min(static_cast<int64_t>(unit_count) + 1, kDeviationUnitCount);
}

IntervalSummary SummarizeFrames(const FrameIndex& index, const Keyframe& from, const Keyframe& to) {
  const auto sizes = index.frame_sizes.begin();
  const int64_t size =
      std::accumulate(sizes + from.frame_index, sizes + to.frame_index, int64_t{0});
  const double bytes_per_microsecond = static_cast<double>(size) / (to.time - from.time).count();
  double excess = 0;
  double deficit = 0;
  double decoded_size = 0;
  for (size_t frame = from.frame_index; frame < to.frame_index; ++frame) {
    const double linear_size =
        bytes_per_microsecond * (index.decode_times[frame] - from.time).count();
    deficit = std::max(deficit, linear_size - decoded_size);
    decoded_size += sizes[frame];
    excess = std::max(excess, decoded_size - linear_size);
  }
  return {size, QuantizeDeviation(excess, size), QuantizeDeviation(deficit, size)};
}

// `deviation` units of the duration and of the bytes between two entries, rounded up.
SchedulePoint ScaleInterval(const Keyframe& from, const Keyframe& to, int64_t deviation) {
  const auto scale = [&](int64_t value) {
    return (value * deviation + kDeviationUnitCount - 1) / kDeviationUnitCount;
  };
  return {Duration(scale((to.time - from.time).count())),
          Bytes(scale((to.offset - from.offset).count()))};
}

// The ends of the line that bounds the decoded bytes between two entries from above. From its
// second point, the bound is constant.
std::array<SchedulePoint, 2> GetExcessLine(const Keyframe& from, const Keyframe& to,
                                           int64_t excess) {
  const SchedulePoint scaled = ScaleInterval(from, to, excess);
  return {{{from.time, from.offset + scaled.offset}, {to.time - scaled.time, to.offset}}};
}

// The index in the column of excesses of `block_size` entries that start at a multiple of it.
size_t GetBlockIndex(size_t first_entry, size_t block_size) {
  return 2 * first_entry + block_size - 1;
}

// Derives a block's excess from those of its entries.
int64_t ComputeBlockExcess(std::span<const Keyframe> entries, std::span<const int64_t> excesses,
                           size_t first_entry, size_t block_size) {
  const Keyframe& from = entries[first_entry];
  const Keyframe& to = entries[first_entry + block_size];
  const int64_t size = (to.offset - from.offset).count();
  const double bytes_per_microsecond = static_cast<double>(size) / (to.time - from.time).count();
  double excess = 0;
  for (size_t entry = first_entry; entry < first_entry + block_size; ++entry) {
    for (const auto [time, offset] :
         GetExcessLine(entries[entry], entries[entry + 1], excesses[GetBlockIndex(entry, 1)])) {
      excess = std::max(excess, (offset - from.offset).count() -
                                    bytes_per_microsecond * (time - from.time).count());
    }
  }
  return QuantizeDeviation(excess, size);
}

}  // namespace

void KeyframeTimeline::Encode(const FrameIndex& index, std::span<const uint32_t> keyframes,
                              std::vector<uint64_t>& words) {
  std::vector<int64_t> frame_indices(keyframes.size() + 1, index.frame_count());
  std::vector<int64_t> times(keyframes.size() + 1, index.duration.count());
  for (size_t entry = 0; entry < keyframes.size(); ++entry) {
    frame_indices[entry] = keyframes[entry];
    times[entry] = index.decode_times[keyframes[entry]].count();
  }
  PackedColumn::Encode(frame_indices, words);
  PackedColumn::Encode(times, words);
}

KeyframeTimeline KeyframeTimeline::Decode(WordReader& reader) {
  const KeyframeTimeline timeline{PackedColumn::Decode(reader), PackedColumn::Decode(reader)};
  if (timeline.frame_indices.size() != timeline.times.size()) reader.MarkFailed();
  return timeline;
}

void KeyframeTable::Encode(const FrameIndex& index, const KeyframeTimeline& timeline,
                           std::vector<uint64_t>& words) {
  const size_t size = timeline.times.size() - 1;
  std::vector<Keyframe> entries(size + 1);
  std::vector<int64_t> offsets(size + 1);
  std::vector<int64_t> excesses(2 * size - 1, 1);
  std::vector<int64_t> deficits(size);
  for (size_t entry = 0; entry < size; ++entry) {
    Keyframe& next = entries[entry + 1];
    next.frame_index = timeline.frame_indices[entry + 1];
    next.time = Duration(timeline.times[entry + 1]);
    const IntervalSummary summary = SummarizeFrames(index, entries[entry], next);
    offsets[entry + 1] = offsets[entry] + summary.size;
    next.offset = Bytes(offsets[entry + 1]);
    excesses[GetBlockIndex(entry, 1)] = summary.excess;
    deficits[entry] = summary.deficit;
  }
  for (size_t block_size = 2; block_size <= kMaxBlockSize; block_size *= 2) {
    for (size_t entry = 0; entry + block_size <= size; entry += block_size) {
      excesses[GetBlockIndex(entry, block_size)] =
          ComputeBlockExcess(entries, excesses, entry, block_size);
    }
  }
  PackedColumn::Encode(offsets, words);
  PackedColumn::Encode(excesses, words);
  PackedColumn::Encode(deficits, words);
}

KeyframeTable KeyframeTable::Decode(WordReader& reader, const KeyframeTimeline& timeline) {
  KeyframeTable table;
  table.timeline_ = timeline;
  table.offsets_ = PackedColumn::Decode(reader);
  table.excesses_ = PackedColumn::Decode(reader);
  table.deficits_ = PackedColumn::Decode(reader);
  const size_t size = table.size();
  if (table.offsets_.size() != size + 1 || table.excesses_.size() != 2 * size - 1 ||
      table.deficits_.size() != size) {
    reader.MarkFailed();
  }
  if (reader.has_failed()) return table;
  const Keyframe end = table[size];
  if (end.time <= 0s || end.time > kMaxTitleDuration || end.offset < 0_B ||
      end.offset > kMaxRenditionSize) {
    reader.MarkFailed();
  }
  return table;
}

bool KeyframeTable::HasValidDeviations() const {
  for (const PackedColumn& column : {excesses_, deficits_}) {
    for (size_t index = 0; index < column.size(); ++index) {
      if (column[index] < 0 || column[index] > kDeviationUnitCount) return false;
    }
  }
  return true;
}

size_t KeyframeTable::FindAtOrBeforeTime(Duration time) const {
  return std::clamp<size_t>(timeline_.times.CountAtMost(time.count()), 1, size()) - 1;
}

size_t KeyframeTable::FindAtOrAfterOffset(Bytes offset) const {
  return std::min(offsets_.CountAtMost(offset.count() - 1), size());
}

// A frame starts at most the deficit below the constant rate, and ends at most the excess above it.
FrameEnd KeyframeTable::EstimateFrameEnd(Bytes offset) const {
  // Few frames but keyframes exceed this multiple of their entry's mean.
  constexpr int kLargeToMeanFrameSizeRatio = 2;
  const size_t entry = std::max<size_t>(FindAtOrAfterOffset(offset + 1_B), 1) - 1;
  const Keyframe from = (*this)[entry];
  const Keyframe to = (*this)[entry + 1];
  const int64_t excess = excesses_[GetBlockIndex(entry, 1)];
  const Bytes max_offset =
      std::min(offset + ScaleInterval(from, to, excess + deficits_[entry]).offset, to.offset);
  const Bytes max_keyframe_end = from.offset + ScaleInterval(from, to, excess).offset;
  const Bytes large_frame_size = (to.offset - from.offset) * kLargeToMeanFrameSizeRatio /
                                 std::max(to.frame_index - from.frame_index, 1U);
  return {std::min(std::max(max_keyframe_end, offset + large_frame_size), max_offset), max_offset};
}

void KeyframeTable::AppendMaxDecodedBytes(const KeyframeRange& range, Polyline& polyline) const {
  size_t entry = range.begin_index;
  for (Keyframe from = (*this)[entry]; entry < range.end_index && from.time <= range.horizon;) {
    const size_t distance = entry - range.reference_index;
    const size_t max_block_size = std::bit_floor(std::clamp<size_t>(
        distance / kDistancePerBlockSize, 1, std::min(range.end_index - entry, kMaxBlockSize)));
    const size_t block_size = size_t{1} << std::countr_zero(entry | max_block_size);
    const Keyframe to = (*this)[entry + block_size];
    const auto [first, second] =
        GetExcessLine(from, to, excesses_[GetBlockIndex(entry, block_size)]);
    polyline.push_back({first.time, first.offset + range.offset_shift});
    if (second.time > first.time)
      polyline.push_back({second.time, second.offset + range.offset_shift});
    from = to;
    entry += block_size;
  }
}

void KeyframeTable::AppendMinDecodedBytes(const KeyframeRange& range, Polyline& polyline) const {
  size_t entry = range.begin_index;
  for (Keyframe from = (*this)[entry]; entry < range.end_index && from.time <= range.horizon;) {
    const Keyframe to = (*this)[entry + 1];
    const SchedulePoint deficit = ScaleInterval(from, to, deficits_[entry]);
    if (from.time + deficit.time < to.time) {
      polyline.push_back({from.time + deficit.time, from.offset + range.offset_shift});
    }
    polyline.push_back({to.time, to.offset - deficit.offset + range.offset_shift});
    from = to;
    ++entry;
  }
}

}  // namespace wavelength
