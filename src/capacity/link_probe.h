#pragma once

#include <optional>
#include <vector>

#include "capacity/link_sample.h"

namespace wavelength {

struct ProbeGoal {
  Rate offered;   // Padding fills the link up to this rate.
  Rate required;  // The probe passes as soon as the link has carried this rate.
  Rate media;     // The part of `offered` that media is expected to supply.
  Rate limit;     // The link's current limit.
  // The probe may raise the limit. It then never passes early.
  bool is_remeasurement = false;
  // A false pass would hide an overcommitment, so a slow link must carry several packets to pass.
  bool is_loaded = false;
  // The previous probe found an uncertain drop, which only a full window can refute.
  bool is_confirmation = false;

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
  Bytes undelivered_padding;     // Only if kPassed: the least of the last 40 ms.
  bool is_certain_drop = false;  // Only if kSaturated: noise cannot explain the rate.
  // Only if kSaturated: the rate was unsteady and no queue was seen, as if acknowledgements were
  // lost.
  bool is_revocable = false;
};

// One test of a link. It ends after a round trip and 40 to 240 ms if the link carries the required
// rate, and otherwise takes 200 to 900 ms to measure what the link does carry: the deeper the drop
// and the steadier the rate, the sooner it ends.
class LinkProbe {
 public:
  static constexpr Duration kSampleInterval = 20ms;
  // A smaller drop, as a fraction of the limit, is measured until the probe's timeout.
  static constexpr double kMinImmediateDrop = 0.15;

  // `has_backlog` is PacingPolicy::HasUnexplainedBacklog() as of the sample.
  LinkProbe(const ProbeGoal& goal, const LinkSample& first_sample, bool has_backlog);

  // Returns a result once the probe has ended.
  std::optional<ProbeResult> AddSample(const LinkSample& sample, bool has_backlog);

  // The padding to order after `sample`, which is the newest.
  PaddingOrder ComputeOrder(const LinkSample& sample) const;

  // A coarse estimate that is available before the result, once padding finds the link saturated.
  std::optional<Rate> EstimateProvisionalRate() const;

  const ProbeGoal& goal() const { return goal_; }

 private:
  enum class LinkState { kUnsaturated, kSaturated, kUnknown };

  struct Point {
    Instant time;
    Bytes delivered;
    // With only the padding that had crossed the link when the last of `media_delivered` did.
    Bytes aligned_delivered;
    Bytes media_delivered;
    Bytes undelivered_padding;
    LinkState state = LinkState::kUnsaturated;
    bool has_backlog = false;
    Duration reverse_delay{};
    Duration forward_delay{};

    bool IsDrained() const { return state == LinkState::kUnsaturated && !has_backlog; }
  };

  struct RateFit {
    Rate rate;
    double relative_error = 0;  // The standard error, as a fraction of `rate`.
  };

  void AppendPoint(const LinkSample& sample, bool has_backlog);
  // The total of the padding that was delivered at `time`, which is at most that of the last point.
  Bytes InterpolatePadding(Instant time) const;
  // For a sample whose padding is not backlogged.
  LinkState ClassifySample(const LinkSample& sample) const;
  Duration GetElapsedTime() const { return points_.back().time - points_.front().time; }
  // From an order until `aligned_delivered` shows its effect.
  Duration GetFeedbackDelay() const { return padding_round_trip_ + media_lag_; }
  bool HasTimedOut() const;
  // The index of the newest point that is at least `age` older than the last one, or 0.
  size_t FindPoint(Duration age) const;
  // The index of the newest drained point, or 0.
  size_t FindBacklogStart() const;
  std::optional<ProbeResult> CheckPass() const;
  // These take the window from `first_index` to the last point.
  // With `delay`, each total is dated that much before its sample.
  RateFit FitRate(size_t first_index, Bytes Point::* total = &Point::aligned_delivered,
                  Duration Point::* delay = nullptr) const;
  // The longest time in which the link may have carried the bytes of the window.
  Duration ComputeMaxTransferTime(size_t first_index) const;
  Rate ComputeMaxMeanRate(size_t first_index) const;
  bool IsSaturated(size_t first_index) const;
  // Of the saturated windows that are long enough for their rate, the one with the least error.
  std::optional<RateFit> FitBestWindow() const;
  bool IsPrecise(const RateFit& fit) const;
  bool IsConclusive(const RateFit& fit) const;
  bool HasForwardQueue() const;
  bool HasReverseQueue() const;
  // The rate at which an egress carried the bytes, if their acknowledgements waited in a queue.
  std::optional<Rate> FitRateBeforeReverseQueue() const;
  Rate ComputeCapacity(const RateFit& fit) const;
  bool IsCertainDrop(const RateFit& fit) const;

  ProbeGoal goal_;
  Duration pass_window_;
  bool is_counted_on_arrival_;
  Duration padding_round_trip_;
  Duration media_lag_;  // By how much media is acknowledged later than padding.
  // The most by which the deliveries have been behind the required rate, as a time at that rate.
  Duration max_shortfall_{};
  std::vector<Point> points_;
  bool has_provisional_rate_ = false;
};

}  // namespace wavelength
