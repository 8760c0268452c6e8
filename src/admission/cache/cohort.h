#pragma once

#include "admission/network_types.h"

namespace wavelength {

// The streams of a title whose clock origins lie in one interval of ledger time. They stay within
// `span` of each other while they play, so one window can supply them all. The default value has
// every stream, and belongs to a whole copy.
struct Cohort {
  // The cohort of `clock_origin` in the partition of ledger time into intervals of `span`.
  static Cohort FromClockOrigin(LedgerTime clock_origin, Duration span) {
    if (span == 0s) return {};
    return {span, clock_origin - (clock_origin % span + span) % span};
  }

  bool is_whole() const { return span == 0s; }
  LedgerTime end_time() const { return start_time + span; }
  auto operator<=>(const Cohort&) const = default;

  Duration span{};
  LedgerTime start_time{};
};

}  // namespace wavelength
