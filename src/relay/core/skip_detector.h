#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/units.h"

namespace wavelength {

// Detects that a player's playout position has advanced faster than real time: a *skip*, which is a
// forward seek inside its buffer, or fast playback. Positions may have any constant offset.
class SkipDetector {
 public:
  // Returns whether `position` is a skip since the latest one, or since the player last waited.
  bool RecordPosition(Duration position, Instant now) {
    const Instant origin = now - position;
    const bool is_skip = origin_ && origin + kMinSkipDistance <= *origin_;
    origin_ = is_skip ? origin : std::max(origin, origin_.value_or(origin));
    return is_skip;
  }

  // Forgets earlier positions. The player is at most at `position`.
  void SetMaxPosition(Duration position, Instant now) { origin_ = now - position; }

  bool has_position() const { return origin_.has_value(); }

 private:
  // Players poll their buffers at least once a second. A schedule completes each segment at least
  // 1.5 s early, which covers a shorter skip.
  static constexpr Duration kMinSkipDistance = 1200ms;

  std::optional<Instant> origin_;  // When the player would have been at position 0.
};

}  // namespace wavelength
