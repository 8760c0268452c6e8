#include "protocol/guard_margin.h"

#include <algorithm>

#include "protocol/path_timing.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// TCP retransmits a lost last segment of a write after this many round trips (RFC 8985).
constexpr int kTailLossProbeRoundTripCount = 2;
constexpr Duration kMaxGuardMargin = kFailoverGuardTime - kMinGuardTime;

}  // namespace

Duration ComputeMaxArrivalGap(Duration round_trip, Duration write_interval) {
  return write_interval + kMaxQueueDelay + kTailLossProbeRoundTripCount * round_trip +
         PathTiming{round_trip}.GetRetransmissionTimeout();
}

Duration ComputeRequiredGuardTime(Duration round_trip, Duration write_interval) {
  // The lead of the client's clock and the transit of a write add up to one round trip. The read
  // from the origin can wait in a second queue.
  return ComputeMaxArrivalGap(round_trip, write_interval) + round_trip + kMaxQueueDelay;
}

Duration ComputeGuardMargin(Duration round_trip) {
  return std::clamp(ComputeRequiredGuardTime(round_trip) - kMinGuardTime, 0us, kMaxGuardMargin);
}

Duration RaiseGuardMargin(Duration failed_margin) {
  return std::min(2 * (kMinGuardTime + failed_margin) - kMinGuardTime, kMaxGuardMargin);
}

Duration ChooseBaseStartupDelay(Duration margin, bool is_interrupted) {
  if (!is_interrupted) return kDefaultStartupDelay;
  const Duration absorbed_margin = std::min(margin, kFirstFrameGuardTime);
  // The margin grows by four round trips, and the handshakes with the next relay take two. A raised
  // margin is at least kMinGuardTime, and follows no failure.
  const Duration handshake_time = margin < kMinGuardTime ? absorbed_margin / 2 : 0us;
  return kDefaultStartupDelay - absorbed_margin - handshake_time;
}

}  // namespace wavelength
