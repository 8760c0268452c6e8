#pragma once

#include <optional>
#include <vector>

#include "capacity/link_sample.h"

namespace wavelength {

struct ProbeGoal {
  Rate offered;   // Padding fills the link up to this rate.
  Rate required;  // The probe passes as soon as the link has carried this rate.
  Rate media;     // The part of `offered` that media is expected to supply.
  // The probe may raise the limit. It then never passes early.
  bool is_remeasurement = false;
  // A false pass would hide an overcommitment, so a slow link must carry several packets to pass.
  bool is_loaded = false;

  // The rate of a pass then matters too.
  bool tests_recovery() const { return offered > required; }
};

struct ProbeResult {
  enum class Kind {
    kPassed,
    kSaturated,           // The link was the bottleneck.
    kLimitedByEndpoints,  // Peers or a CPU were the bottleneck, so `rate` is only a lower bound.
  };

  Kind kind = Kind::kPassed;
  Rate rate;
  Bytes undelivered_padding;  // Only if kPassed: the least of the last 40 ms.
  Rate max_rate;  // Only if kSaturated: an upper bound, even if the rate was noisy or changing.
  bool is_precise = false;  // Only if kSaturated: the rate was steady.
};

// One test of a link. It ends after 40 ms if the link carries the required rate, and otherwise
// continues for 200 to 900 ms to measure what the link does carry: the deeper the drop and the
// steadier the rate, the sooner it ends.
class LinkProbe {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  // `has_backlog` is PacingPolicy::HasUnexplainedBacklog() as of the sample.
  LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample, bool has_backlog);

  // Returns a result once the probe has ended.
  std::optional<ProbeResult> AddSample(const LinkSample& sample, bool has_backlog);

  // The padding to order after the newest sample.
  PaddingOrder ComputeOrder(const PaddingStatus& padding) const;

  // A coarse estimate that is available before the result, once padding finds the link saturated.
  std::optional<Rate> EstimateProvisionalRate() const;

  const ProbeGoal& goal() const { return goal_; }

 private:
  enum class LinkState { kUnsaturated, kSaturated, kUnknown };

  struct Point {
    Instant time;
    Bytes delivered;
    Bytes media_delivered;
    Bytes undelivered_padding;
    LinkState state = LinkState::kUnsaturated;
    bool has_backlog = false;

    bool IsDrained() const { return state == LinkState::kUnsaturated && !has_backlog; }
  };

  struct RateFit {
    Rate rate;
    double relative_error = 0;  // The standard error, as a fraction of `rate`.
  };

  void AppendPoint(const LinkSample& sample, bool has_backlog);
  // For a sample whose padding is not backlogged.
  LinkState ClassifySample(const LinkSample& sample) const;
  Duration GetElapsedTime() const { return points_.back().time - points_.front().time; }
  // The index of the newest point that is at least `age` older than the last one, or 0.
  size_t FindPoint(Duration age) const;
  // The index of the newest drained point, or 0.
  size_t FindBacklogStart() const;
  std::optional<ProbeResult> CheckPass() const;
  // These take the window from `first_index` to the last point.
  RateFit FitRate(size_t first_index) const;
  Rate ComputeMaxMeanRate(size_t first_index) const;
  bool IsSaturated(size_t first_index) const;
  // Of the saturated windows that are long enough for their rate, the one with the least error.
  std::optional<RateFit> FitBestWindow() const;
  bool IsPrecise(const RateFit& fit) const;
  bool IsConclusive(const RateFit& fit) const;
  Rate ComputeCapacity(const RateFit& fit) const;
  Rate ComputeMaxCapacity(const RateFit& fit) const;

  ProbeGoal goal_;
  Duration pass_window_;
  std::vector<Point> points_;
  bool has_provisional_rate_ = false;
};

}  // namespace wavelength
