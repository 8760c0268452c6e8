#include "smoothing/guard_ramp.h"

#include <algorithm>

#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// Guard time gained per second of video sent: up to kFailoverGuardTime, and above it.
constexpr double kFastGrowth = ToSeconds(kFailoverGuardTime - kMinGuardTime) /
                               ToSeconds(kGuardRampTime + kFailoverGuardTime - kMinGuardTime);
constexpr double kSlowGrowth = 0.1;

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

Polyline ApplyGuardRamp(const Polyline& decoded, const GuardRamp& ramp) {
  const Duration begin_time = ramp.playout_time + ramp.initial_guard_time;
  const Duration fast_gain = std::max(kFailoverGuardTime - ramp.initial_guard_time, 0us);
  const Duration fast_end_time = begin_time + ScaleDuration(fast_gain, 1 / kFastGrowth);
  Polyline points = ClipPolyline(decoded, begin_time);
  InsertPoint(points, fast_end_time);

  size_t output_size = 0;
  size_t next = 1;
  for (const auto [decode_time, offset] : points) {
    const Duration gain = decode_time < fast_end_time
                              ? ScaleDuration(decode_time - begin_time, kFastGrowth)
                              : fast_gain + ScaleDuration(decode_time - fast_end_time, kSlowGrowth);
    Duration deadline =
        decode_time - std::min(ramp.initial_guard_time + gain, ramp.target_guard_time);

    const Bytes played_offset = offset - ramp.max_guard_size;
    if (played_offset > decoded.front().offset) {
      while (decoded[next].offset < played_offset) ++next;
      if (decoded[next].time > deadline) {
        const Duration played_time =
            InterpolateTime(decoded[next - 1], decoded[next], played_offset);
        deadline = std::max(deadline, std::min(played_time, decode_time - kMinGuardTime));
      }
    }
    // Rounding can give two points one deadline; the later point has the higher offset.
    while (output_size > 0 && points[output_size - 1].time >= deadline) --output_size;
    points[output_size++] = {deadline, offset};
  }
  points.resize(output_size);
  return points;
}

}  // namespace wavelength
