#pragma once

#include <algorithm>

#include "base/units.h"

// The rules that the probes of a node's link and of a shared link have in common.
namespace wavelength {

// A limit rises only after probes have exceeded it for a hold-down time. That time is longer if
// the link dropped within kFlappingWindow of its last increase.
inline constexpr Duration kMinRecoveryHoldDown = 4s;
inline constexpr Duration kFlappingHoldDown = 12s;
inline constexpr Duration kFlappingWindow = 20s;

// Of the headroom. A smaller margin over the demand starts a higher probe.
inline constexpr double kMinMarginFraction = 2.0 / 3;

// Headroom covers the admissions that arrive while a higher probe runs.
inline Rate ComputeProbeHeadroom(Rate goodput, double byte_scale) {
  constexpr double kHeadroomFraction = 0.2;
  constexpr Rate kMinHeadroom = 500_Mbps;
  constexpr Rate kMaxHeadroom = 2_Gbps;
  // A burst is admitted up to the headroom without a new probe, so that must fit after a drop.
  constexpr double kMaxHeadroomFraction = 0.25;
  return std::min(std::clamp(goodput.ScaleBy(kHeadroomFraction), kMinHeadroom.ScaleBy(byte_scale),
                             kMaxHeadroom.ScaleBy(byte_scale)),
                  goodput.ScaleBy(kMaxHeadroomFraction));
}

// The rate that probes should confirm: the demand plus headroom, changed only in large steps.
inline Rate ComputeProbeTarget(Rate demand, Rate headroom, Rate measured, Rate limit) {
  const Rate margin = measured - demand;
  if (margin >= headroom.ScaleBy(kMinMarginFraction) && margin <= headroom * 2) return measured;
  return std::min(demand + headroom, limit);
}

}  // namespace wavelength
