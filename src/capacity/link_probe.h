#pragma once

#include <optional>
#include <vector>

#include "capacity/link_sample.h"

namespace wavelength {

struct ProbeGoal {
  Rate offered;   // Padding fills the link up to this rate.
  Rate required;  // The probe passes as soon as the link has carried this rate.
  Rate media;     // The part of `offered` that media is expected to supply.
  // The probe may raise the limit. It then never passes early, and keeps the queue short.
  bool is_remeasurement = false;
};

struct ProbeResult {
  enum class Kind {
    kPassed,
    kSaturated,           // The link was the bottleneck, at a steady rate.
    kSaturatedUnsteady,   // The same, but the rate varied.
    kLimitedByEndpoints,  // Peers or a CPU were the bottleneck, so `rate` is only a lower bound.
  };

  Kind kind = Kind::kPassed;
  Rate rate;
  Bytes undelivered_padding;  // Only if kPassed.
};

// One test of a link. It ends after 40 ms if the link carries the required rate, and otherwise
// continues for 300 to 500 ms to measure what the link does carry.
class LinkProbe {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample);

  // Returns a result once the probe has ended.
  std::optional<ProbeResult> AddSample(const LinkSample& sample);

  // The padding to order after the newest sample.
  PaddingOrder ComputeOrder(const PaddingStatus& padding) const;

  const ProbeGoal& goal() const { return goal_; }

 private:
  struct Point {
    Instant time;
    Bytes delivered;
    bool is_saturated = false;
  };

  void AppendPoint(const LinkSample& sample);
  Duration GetElapsedTime() const { return points_.back().time - points_.front().time; }
  // The index of the newest point that is at least `age` older than the last one, or 0.
  size_t FindPoint(Duration age) const;
  Rate ComputeRate(size_t first_index, size_t last_index) const;
  ProbeResult MeasureWindow() const;

  ProbeGoal goal_;
  std::vector<Point> points_;
};

}  // namespace wavelength
