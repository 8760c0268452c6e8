#include "smoothing/exact_curve.h"

namespace wavelength {
namespace {

// Consecutive frames.
struct FrameWindow {
  Bytes size;
  Duration duration{};  // From the first decode time to the last.
};

// The bytes of `window` that `rate` does not transfer during it, times kBytePerMicrosecond.
__int128 ComputeScaledBacklog(FrameWindow window, Rate rate) {
  return __int128{window.size.count()} * kBytePerMicrosecond -
         __int128{rate.count()} * window.duration.count();
}

// Kadane's algorithm.
FrameWindow FindMaxBacklogWindow(const FrameIndex& index, Rate rate) {
  FrameWindow current{Bytes(index.frame_sizes[0])};
  FrameWindow maximum = current;
  for (size_t frame = 1; frame < index.frame_count(); ++frame) {
    current.duration += index.decode_times[frame] - index.decode_times[frame - 1];
    if (ComputeScaledBacklog(current, rate) <= 0) current = {};
    current.size += Bytes(index.frame_sizes[frame]);
    if (ComputeScaledBacklog(current, rate) > ComputeScaledBacklog(maximum, rate))
      maximum = current;
  }
  return maximum;
}

}  // namespace

// Dinkelbach's method: the window with the largest backlog gives the next, higher rate.
std::optional<Rate> ComputeMinRate(const FrameIndex& index, Bytes buffer_size) {
  Rate rate;
  while (true) {
    const FrameWindow window = FindMaxBacklogWindow(index, rate);
    if (window.size - rate * window.duration <= buffer_size) return rate;
    if (window.duration == Duration::zero()) return std::nullopt;
    rate = (window.size - buffer_size) / window.duration;
  }
}

}  // namespace wavelength
