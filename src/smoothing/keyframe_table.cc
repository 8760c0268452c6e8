#include "smoothing/keyframe_table.h"

#include <algorithm>
#include <numeric>

namespace wavelength {
namespace {

// A deviation is stored in units of this fraction of its entry's bytes, from 1 to the whole.
constexpr int64_t kDeviationUnitCount = 64;

struct IntervalSummary {
  int64_t size = 0;
  int64_t excess = 0;   // The most by which the decoded bytes are above a constant rate.
  int64_t deficit = 0;  // The most by which they are below it.
};

int64_t QuantizeDeviation(double deviation, int64_t size) {
  const double unit_count = deviation * kDeviationUnitCount / std::max<int64_t>(size, 1);
  return std::min(static_cast<int64_t>(unit_count) + 1, kDeviationUnitCount);
}

Duration GetTimeOrDuration(const FrameIndex& index, size_t frame) {
  return frame < index.frame_count() ? index.decode_times[frame] : index.duration;
}

IntervalSummary SummarizeFrames(const FrameIndex& index, size_t begin, size_t end) {
  const auto sizes = index.frame_sizes.begin();
  const int64_t size = std::accumulate(sizes + begin, sizes + end, int64_t{0});
  const Duration begin_time = index.decode_times[begin];
  const double bytes_per_microsecond =
      static_cast<double>(size) / (GetTimeOrDuration(index, end) - begin_time).count();
  double excess = 0;
  double deficit = 0;
  double decoded_size = 0;
  for (size_t frame = begin; frame < end; ++frame) {
    const double linear_size =
        bytes_per_microsecond * (index.decode_times[frame] - begin_time).count();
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

}  // namespace

void KeyframeTable::Encode(const FrameIndex& index, std::span<const uint32_t> keyframes,
                           std::vector<uint64_t>& words) {
  std::vector<int64_t> frame_indices(keyframes.begin(), keyframes.end());
  frame_indices.push_back(index.frame_count());
  std::vector<int64_t> times(frame_indices.size());
  std::vector<int64_t> offsets(frame_indices.size());
  std::vector<int64_t> excesses(keyframes.size());
  std::vector<int64_t> deficits(keyframes.size());
  for (size_t entry = 0; entry < keyframes.size(); ++entry) {
    const size_t end = frame_indices[entry + 1];
    const IntervalSummary summary = SummarizeFrames(index, keyframes[entry], end);
    times[entry + 1] = GetTimeOrDuration(index, end).count();
    offsets[entry + 1] = offsets[entry] + summary.size;
    excesses[entry] = summary.excess;
    deficits[entry] = summary.deficit;
  }
  for (const auto* column : {&frame_indices, &times, &offsets, &excesses, &deficits}) {
    PackedColumn::Encode(*column, words);
  }
}

KeyframeTable KeyframeTable::Decode(WordReader& reader) {
  KeyframeTable table;
  for (PackedColumn* column : {&table.frame_indices_, &table.times_, &table.offsets_,
                               &table.excesses_, &table.deficits_}) {
    *column = PackedColumn::Decode(reader);
  }
  const size_t size = table.excesses_.size();
  if (table.deficits_.size() != size || table.frame_indices_.size() != size + 1 ||
      table.times_.size() != size + 1 || table.offsets_.size() != size + 1) {
    reader.MarkFailed();
  }
  return table;
}

size_t KeyframeTable::FindAtOrBeforeTime(Duration time) const {
  return std::clamp<size_t>(times_.CountAtMost(time.count()), 1, size()) - 1;
}

size_t KeyframeTable::FindAtOrAfterOffset(Bytes offset) const {
  return std::min(offsets_.CountAtMost(offset.count() - 1), size());
}

void KeyframeTable::AppendMaxDecodedBytes(size_t begin, size_t end, Bytes shift,
                                          Polyline& polyline) const {
  Keyframe from = (*this)[begin];
  for (size_t entry = begin; entry < end; ++entry) {
    const Keyframe to = (*this)[entry + 1];
    const SchedulePoint excess = ScaleInterval(from, to, excesses_[entry]);
    polyline.push_back({from.time, from.offset + excess.offset + shift});
    if (to.time - excess.time > from.time) {
      polyline.push_back({to.time - excess.time, to.offset + shift});
    }
    from = to;
  }
}

void KeyframeTable::AppendMinDecodedBytes(size_t begin, size_t end, Bytes shift,
                                          Polyline& polyline) const {
  for (size_t entry = begin; entry < end; ++entry) {
    const Keyframe from = (*this)[entry];
    const Keyframe to = (*this)[entry + 1];
    const SchedulePoint deficit = ScaleInterval(from, to, deficits_[entry]);
    if (from.time + deficit.time < to.time) {
      polyline.push_back({from.time + deficit.time, from.offset + shift});
    }
    polyline.push_back({to.time, to.offset - deficit.offset + shift});
  }
}

}  // namespace wavelength
