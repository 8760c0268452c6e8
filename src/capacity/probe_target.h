#pragma once

#include <algorithm>
#include <optional>

#include "capacity/link_rates.h"

// The rules that the probes of a node's link and of a shared link have in common.
namespace wavelength {

// A limit rises only after probes have exceeded it for a hold-down time.
inline constexpr Duration kMinRecoveryHoldDown = 4s;

// The hold-down after a drop to `limit`. That of a flapping link is longer, which avoids changes of
// rendition, unless it would prolong the suspensions of a deep drop.
inline Duration ChooseHoldDown(Rate limit, Rate nominal, std::optional<Instant> last_increase_time,
                               Instant now) {
  constexpr Duration kFlappingHoldDown = 12s;
  constexpr Duration kFlappingWindow = 20s;
  const bool is_flapping = last_increase_time && now - *last_increase_time < kFlappingWindow;
  return is_flapping && !IsDeepDrop(limit, nominal) ? kFlappingHoldDown : kMinRecoveryHoldDown;
}

// Of the headroom. A smaller margin over the demand starts a higher probe.
inline constexpr double kMinMarginFraction = 2.0 / 3;

// Headroom covers the admissions that arrive while a higher probe runs. `growth` is that of the
// demand in about the last second.
inline Rate ComputeProbeHeadroom(Rate goodput, Rate growth, double byte_scale) {
  constexpr Rate kMinHeadroom = 200_Mbps;
  constexpr Rate kMaxHeadroom = 2_Gbps;
  // A burst is admitted up to the headroom without a new probe, so that must fit after a drop.
  constexpr double kMaxHeadroomFraction = 0.25;
  return std::min(
      std::clamp(growth, kMinHeadroom.ScaleBy(byte_scale), kMaxHeadroom.ScaleBy(byte_scale)),
      goodput.ScaleBy(kMaxHeadroomFraction));
}

// The rate that probes should confirm: the demand plus headroom, changed only in large steps.
inline Rate ComputeProbeTarget(Rate demand, Rate headroom, Rate measured, Rate limit) {
  const Rate margin = measured - demand;
  if (margin >= headroom.ScaleBy(kMinMarginFraction) && margin <= headroom * 2) return measured;
  return std::min(demand + headroom, limit);
}

}  // namespace wavelength
