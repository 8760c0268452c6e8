#include "smoothing/sampled_taut_string.h"

#include <algorithm>
#include <cstring>
#include <functional>
#include <optional>

#include "smoothing/taut_string.h"

namespace wavelength {
namespace {

// One register of every 64-bit target, so no run-time dispatch is needed.
using DoublePair = double __attribute__((vector_size(2 * sizeof(double))));

constexpr int64_t kBlockSize = 16;
// In bytes. Above the rounding error of a double at kMaxRenditionSize.
constexpr double kViolationThreshold = 1e-3;

// Video needs about 10 scans of each sample. Periodic input can need one for each period.
constexpr int64_t kMaxScansPerSample = 64;

struct Sample {
  int64_t index = 0;
  double offset = 0;

  SchedulePoint ToPoint(Duration interval) const {
    return {interval * index, Bytes(static_cast<int64_t>(offset))};
  }
};

Polyline ListPointsFrom(std::span<const double> bound, int64_t first_index, Duration interval) {
  Polyline points;
  points.reserve(bound.size() - first_index);
  for (int64_t index = first_index; index < std::ssize(bound); ++index)
    points.push_back(Sample{index, bound[index]}.ToPoint(interval));
  return points;
}

// The first in `Order` of values[i] - slope * i, for i in [kBegin, kBegin + kCount), by parity of
// i.
template <typename Order, int kBegin, int kCount>
inline DoublePair ReduceBlock(const double* values, double slope) {
  if constexpr (kCount == 2) {
    DoublePair pair;
    std::memcpy(&pair, values + kBegin, sizeof pair);
    return pair - DoublePair{kBegin, kBegin + 1} * slope;
  } else {
    const DoublePair left = ReduceBlock<Order, kBegin, kCount / 2>(values, slope);
    const DoublePair right = ReduceBlock<Order, kBegin + kCount / 2, kCount / 2>(values, slope);
    return Order()(left, right) ? left : right;
  }
}

// The sample of `bound` that is farthest beyond the line between `from` and `to`, if any is beyond
// `threshold`: above the line for std::greater and below it for std::less.
template <typename Order>
std::optional<Sample> FindWorstViolation(std::span<const double> bound, Sample from, Sample to,
                                         double threshold) {
  const double slope = (to.offset - from.offset) / (to.index - from.index);
  const auto evaluate_line = [&](int64_t index) {
    return from.offset + slope * (index - from.index);
  };

  int64_t block = from.index + 1;
  int64_t worst_block = 0;
  for (double worst_distance = threshold; block + kBlockSize <= to.index; block += kBlockSize) {
    const DoublePair pair = ReduceBlock<Order, 0, kBlockSize>(&bound[block], slope);
    const double distance = std::min(+pair[0], +pair[1], Order()) - evaluate_line(block);
    worst_block = Order()(distance, worst_distance) ? block : worst_block;
    worst_distance = std::min(worst_distance, distance, Order());
  }

  int64_t worst_index = 0;
  double worst_distance = threshold;
  const auto scan_samples = [&](int64_t begin, int64_t end) {
    for (int64_t index = begin; index < end; ++index) {
      const double distance = bound[index] - evaluate_line(index);
      worst_index = Order()(distance, worst_distance) ? index : worst_index;
      worst_distance = std::min(worst_distance, distance, Order());
    }
  };
  if (worst_block != 0) scan_samples(worst_block, worst_block + kBlockSize);
  scan_samples(block, to.index);
  if (worst_index == 0) return std::nullopt;
  return Sample{worst_index, bound[worst_index]};
}

}  // namespace

// Between two points of the string, it is farthest above their chord where it touches the lower
// bound. So the worst violation of the lower bound by the chord is on the string, and likewise that
// of the upper bound.
Polyline ComputeSampledTautString(std::span<const double> lower, std::span<const double> upper,
                                  Duration interval) {
  Sample from{0, upper.front()};
  Polyline path{from.ToPoint(interval)};
  std::vector<Sample> pending{{std::ssize(lower) - 1, lower.back()}};  // By descending index.
  for (int64_t scan_budget = kMaxScansPerSample * std::ssize(lower);
       !pending.empty() && scan_budget > 0;) {
    const Sample to = pending.back();
    scan_budget -= to.index - from.index;
    auto later = FindWorstViolation<std::greater<>>(lower, from, to, kViolationThreshold);
    auto earlier = FindWorstViolation<std::less<>>(upper, from, to, -kViolationThreshold);
    if (later && earlier && later->index < earlier->index) std::swap(later, earlier);
    if (later) pending.push_back(*later);
    if (earlier) pending.push_back(*earlier);
    if (later || earlier) continue;
    path.push_back(to.ToPoint(interval));
    from = to;
    pending.pop_back();
  }
  if (pending.empty()) return path;
  const Polyline rest = ComputeTautString(path.back(), pending.front().ToPoint(interval),
                                          ListPointsFrom(lower, from.index, interval),
                                          ListPointsFrom(upper, from.index, interval));
  path.insert(path.end(), rest.begin() + 1, rest.end());
  return path;
}

}  // namespace wavelength
