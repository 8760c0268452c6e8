#include "protocol/guard_margin.h"

#include <algorithm>

#include "protocol/path_timing.h"
#include "smoothing/join.h"

namespace wavelength {
namespace {

// The round trips by which a byte can be late beside a retransmission timeout: the lead of the
// client's clock with the transit, a fast retransmission that is lost, and two of slow start.
constexpr int kDelayRoundTripCount = 4;
// A relay writes at least this often to a stream that has the least guard time.
constexpr Duration kMinGuardWriteInterval = kMinGuardTime / 3;
constexpr Duration kMaxGuardMargin = kFailoverGuardTime - kMinGuardTime;

}  // namespace

Duration ComputeGuardMargin(Duration round_trip) {
  const Duration max_delay = kMinGuardWriteInterval + kDelayRoundTripCount * round_trip +
                             PathTiming{round_trip}.GetRetransmissionTimeout();
  return std::clamp(max_delay - kMinGuardTime, 0us, kMaxGuardMargin);
}

Duration RaiseGuardMargin(Duration failed_margin) {
  return std::min(2 * (kMinGuardTime + failed_margin) - kMinGuardTime, kMaxGuardMargin);
}

Duration ChooseBaseStartupDelay(Duration margin, bool is_interrupted) {
  return kDefaultStartupDelay - (is_interrupted ? std::min(margin, kFirstFrameGuardTime) : 0us);
}

}  // namespace wavelength
