#include "smoothing/guard_ramp.h"

#include <algorithm>

namespace wavelength {
namespace {

// Guard time gained per second: up to kFailoverGuardTime, and above it.
struct GuardGrowth {
  // How long the fast growth lasts.
  Duration GetFastDuration(Duration initial_guard_time) const {
    return FromSeconds(std::max(ToSeconds(kFailoverGuardTime - initial_guard_time), 0.0) / fast);
  }

  Duration GrowGuardTime(Duration initial_guard_time, Duration elapsed) const {
    const Duration fast_duration = std::min(GetFastDuration(initial_guard_time), elapsed);
    return initial_guard_time +
           FromSeconds(ToSeconds(fast_duration) * fast + ToSeconds(elapsed - fast_duration) * slow);
  }

  double fast = 0;
  double slow = 0;
};

// For each second of video sent.
constexpr GuardGrowth kGrowthByDecodeTime{
    ToSeconds(kFailoverGuardTime - kMinGuardTime) /
        ToSeconds(kGuardRampTime + kFailoverGuardTime - kMinGuardTime),
    kSlowGuardGrowth};
// For each second of the stream clock, which is the decode time less the guard time.
constexpr GuardGrowth kGrowthByClock{kGrowthByDecodeTime.fast / (1 - kGrowthByDecodeTime.fast),
                                     kGrowthByDecodeTime.slow / (1 - kGrowthByDecodeTime.slow)};

// The guard time of a ramp as a function of the decode time.
class GuardFunction {
 public:
  explicit GuardFunction(const GuardRamp& ramp) : ramp_(ramp) {}

  Duration initial_end_time() const { return ramp_.playout_time + ramp_.initial_guard_time; }
  Duration fast_begin_time() const { return std::max(initial_end_time(), ramp_.growth_start_time); }
  Duration fast_end_time() const {
    return fast_begin_time() + kGrowthByDecodeTime.GetFastDuration(ramp_.initial_guard_time);
  }

  Duration ComputeGuardTime(Duration decode_time) const {
    if (decode_time < initial_end_time()) {
      return ramp_.first_frame_guard_time +
             (ramp_.initial_guard_time - ramp_.first_frame_guard_time) *
                 (decode_time - ramp_.playout_time).count() / ramp_.initial_guard_time.count();
    }
    if (decode_time < fast_begin_time()) return ramp_.initial_guard_time;
    return std::min(kGrowthByDecodeTime.GrowGuardTime(ramp_.initial_guard_time,
                                                      decode_time - fast_begin_time()),
                    ramp_.target_guard_time);
  }

 private:
  GuardRamp ramp_;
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

Duration EvaluateGuardRamp(InitialGuard initial_guard, Duration clock) {
  const Duration elapsed = std::max(clock - initial_guard.growth_clock, 0us);
  return std::min(kGrowthByClock.GrowGuardTime(initial_guard.guard_time, elapsed), kFullGuardTime);
}

}  // namespace wavelength
