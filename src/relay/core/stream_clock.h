#pragma once

#include <optional>

#include "base/units.h"

namespace wavelength {

// The stream clock of plan.proto. It starts stopped at 0.
class StreamClock {
 public:
  bool is_running() const { return start_time_.has_value(); }

  Duration Read(Instant now) const { return start_time_ ? value_ + (now - *start_time_) : value_; }

  // Runs the clock so that it reads `value` at `time`.
  void Start(Duration value, Instant time) {
    value_ = value;
    start_time_ = time;
  }

  void Stop(Duration value) {
    value_ = value;
    start_time_.reset();
  }

 private:
  Duration value_{};
  std::optional<Instant> start_time_;
};

}  // namespace wavelength
