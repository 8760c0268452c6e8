#include "smoothing/guard_ramp.h"

#include <algorithm>

#include "smoothing/guard_time.h"

namespace wavelength {
namespace {

// Guard time gained per second of video sent: up to kFailoverGuardTime, and above it.
constexpr double kFastGrowth = ToSeconds(kFailoverGuardTime - kMinGuardTime) /
                               ToSeconds(kGuardRampTime + kFailoverGuardTime - kMinGuardTime);

Duration ScaleDuration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

// The guard time of a ramp as a function of the decode time.
class GuardFunction {
 public:
  explicit GuardFunction(const GuardRamp& ramp)
      : ramp_(ramp), fast_gain_(std::max(kFailoverGuardTime - ramp.initial_guard_time, 0us)) {}

  Duration initial_end_time() const { return ramp_.playout_time + ramp_.initial_guard_time; }
  Duration fast_begin_time() const { return std::max(initial_end_time(), ramp_.growth_start_time); }
  Duration fast_end_time() const {
    return fast_begin_time() + ScaleDuration(fast_gain_, 1 / kFastGrowth);
  }

  Duration ComputeGuardTime(Duration decode_time) const {
    if (decode_time < initial_end_time()) {
      return ramp_.first_frame_guard_time +
             (ramp_.initial_guard_time - ramp_.first_frame_guard_time) *
                 (decode_time - ramp_.playout_time).count() / ramp_.initial_guard_time.count();
    }
    if (decode_time < fast_begin_time()) return ramp_.initial_guard_time;
    const Duration gain =
        decode_time < fast_end_time()
            ? ScaleDuration(decode_time - fast_begin_time(), kFastGrowth)
            : fast_gain_ + ScaleDuration(decode_time - fast_end_time(), kSlowGuardGrowth);
    return std::min(ramp_.initial_guard_time + gain, ramp_.target_guard_time);
  }

 private:
  GuardRamp ramp_;
  Duration fast_gain_;
};

}  // namespace

Polyline ApplyGuardRamp(const Polyline& decoded, const GuardRamp& ramp) {
  const GuardFunction guard(ramp);
  Polyline points = ClipPolyline(decoded, ramp.playout_time);
  InsertPoint(points, guard.initial_end_time());
  InsertPoint(points, guard.fast_begin_time());
  InsertPoint(points, guard.fast_end_time());
  // The size limit is applied only at points; this one makes it exact at the end of the fast
  // growth.
  const Duration fast_end_clock =
      guard.fast_end_time() - guard.ComputeGuardTime(guard.fast_end_time());
  InsertPoint(points, FindLastTimeAtOffset(
                          points, EvaluatePolyline(points, fast_end_clock) + ramp.max_guard_size));

  size_t output_size = 0;
  size_t next = 1;
  for (const auto [decode_time, offset] : points) {
    Duration deadline = decode_time - guard.ComputeGuardTime(decode_time);
    // The guard size permits a later deadline: when playout has reached `played_offset`.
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
