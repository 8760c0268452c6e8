#include "checker/link_checker.h"

#include "base/unit_text.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

constexpr Duration kDetectionBound = 1s;
constexpr Duration kClearingBound = 2s;
// What a concurrent failure adds to both: no stream can change during a takeover, and none on a
// silent node until it has failed over.
constexpr Duration kTakeoverExtension = 1500ms;
constexpr Duration kFailoverExtension = 2s;
constexpr Duration kLinkSampleInterval = 100ms;

}  // namespace

LinkChecker::LinkChecker(std::string name, Rate wire_rate, const History& history,
                         HistoryReport& report)
    : name_(std::move(name)),
      initial_wire_rate_(wire_rate),
      history_(history),
      report_(report),
      share_checker_(name_, history, report),
      state_{.shaper = ToGoodput(wire_rate)} {}

void LinkChecker::ChangeShaper(const ShaperChange& change) {
  if (ToGoodput(change.wire_rate) < state_.shaper) drop_time_ = change.time;
  state_.shaper = ToGoodput(change.wire_rate);
  SumShards(change.time);
  EvaluateState(change.time);
}

void LinkChecker::UpdateShard(const SampledLedger& ledger, const SampledLedger::Resource& resource,
                              const SampledLedger::ResourceChange& change, Duration time) {
  shard_resources_[&ledger] = &resource;
  share_checker_.SetShare(&ledger, resource.share_ppm, time);
  if (change.detects_excess && overcommit_start_ && !detection_time_) detection_time_ = time;
  const int64_t former_peak = interval_peak_;
  SumShards(time);
  if (change.confirmation_time) CheckIncrease(resource, pb::CAUSE_PLAY, *change.confirmation_time);
  if (interval_peak_ > former_peak) CheckIncrease(resource, change.cause, time);
  EvaluateState(time);
}

void LinkChecker::RemoveShard(const SampledLedger& ledger, Duration time) {
  if (shard_resources_.erase(&ledger) == 0) return;
  share_checker_.SetShare(&ledger, 0, time);
  SumShards(time);
  EvaluateState(time);
}

void LinkChecker::Finish(Duration time) {
  share_checker_.Finish();
  TimeMeasuredExcess(time);
  EndOvercommitment(time);
}

void LinkChecker::EndOvercommitment(Duration time) {
  const std::optional<Duration> start = std::exchange(overcommit_start_, std::nullopt);
  if (!start) return;
  has_reported_increase_ = false;
  const Duration detection_delay =
      std::exchange(detection_time_, std::nullopt).value_or(time) - *start;
  report_.max_drop_detection = std::max(report_.max_drop_detection, detection_delay);
  report_.max_overcommit = std::max(report_.max_overcommit, time - *start);
  const Duration extension = ComputeExtension(*start, time);
  if (detection_delay <= kDetectionBound + extension && time - *start <= kClearingBound + extension)
    return;
  report_.violations.Add(ViolationKind::kLateRenegotiation, *start,
                         "the overcommitment of {} was undetected for {:.3f} s and lasted {:.3f} s",
                         name_, ToSeconds(detection_delay), ToSeconds(time - *start));
}

Duration LinkChecker::ComputeExtension(Duration start, Duration end) const {
  Duration extension{};
  for (const NodeFailure& failure : history_.failures) {
    const Duration delay =
        history_.cluster.IsControlPlaneNode(failure.node) ? kTakeoverExtension : kFailoverExtension;
    if (failure.start + delay > start && failure.start < std::min(end, start + kClearingBound))
      extension = std::max(extension, delay);
  }
  return extension;
}

// The most that a measurement of at most kDetectionBound before `time` can have found.
Rate LinkChecker::FindRecentMaxGoodput(Duration time) const {
  Rate wire_rate = initial_wire_rate_;
  for (const ShaperChange& change : history_.shaper_changes) {
    if (change.link != name_ || change.time > time) continue;
    wire_rate = change.time < time - kDetectionBound ? change.wire_rate
                                                     : std::max(wire_rate, change.wire_rate);
  }
  return ToGoodput(wire_rate);
}

void LinkChecker::SumShards(Duration time) {
  state_ = {.time = time, .shaper = state_.shaper};
  measured_ = Rate();
  interval_peak_ = 0;
  for (const auto& [ledger, resource] : shard_resources_) {
    state_.reserved += Rate(ledger->ComputeFuturePeak(*resource));
    interval_peak_ += ledger->ComputeIntervalPeak(*resource);
    state_.reported_limit = std::max(state_.reported_limit, Rate(resource->limit));
    if (resource->has_logged_capacity) measured_ = std::max(measured_, Rate(resource->measured));
  }
}

void LinkChecker::CheckIncrease(const SampledLedger::Resource& resource, pb::ChangeCause cause,
                                Duration time) {
  const Rate goodput = FindRecentMaxGoodput(time);
  if (state_.reserved <= goodput) return;
  // The peak of a shard without a leader can have passed since its last batch.
  Rate reserved;
  for (const auto& [ledger, shard_resource] : shard_resources_) {
    reserved += Rate(ledger->ComputePeakFrom(*shard_resource, state_.time));
  }
  if (reserved <= goodput || std::exchange(has_reported_increase_, true)) return;
  const std::string logged_capacity =
      resource.has_logged_capacity
          ? fmt::format(" with {} measured and a limit of {}", FormatRate(Rate(resource.measured)),
                        FormatRate(Rate(resource.limit)))
          : "";
  report_.violations.Add(
      ViolationKind::kOverbooking, time, "{} has {} reserved but carries {}, after a {}{}", name_,
      FormatRate(reserved), FormatRate(goodput), GetCauseName(cause), logged_capacity);
}

void LinkChecker::EvaluateState(Duration time) {
  RecordSample();
  TimeMeasuredExcess(time);
  if (state_.reserved <= state_.shaper) return EndOvercommitment(time);
  if (!overcommit_start_) {
    overcommit_start_ = drop_time_ && time - *drop_time_ <= kDetectionBound ? *drop_time_ : time;
  }
  const bool has_limit = std::ranges::any_of(
      shard_resources_, [](const auto& entry) { return entry.second->has_logged_capacity; });
  if (!detection_time_ && has_limit && state_.reported_limit < state_.reserved)
    detection_time_ = time;
}

// A node without CPU time limits its link too. A rate of 0 is no measurement.
void LinkChecker::TimeMeasuredExcess(Duration time) {
  if (const std::optional<Duration> start = measured_excess_start_) {
    report_.max_measured_overcommit =
        std::max(report_.max_measured_overcommit, time - *start - ComputeExtension(*start, time));
  }
  if (measured_ == Rate() || state_.reserved <= measured_) return measured_excess_start_.reset();
  measured_excess_start_ = measured_excess_start_.value_or(time);
}

// Keeps the last state of each interval.
void LinkChecker::RecordSample() {
  const auto series = report_.link_rates.find(name_);
  if (series == report_.link_rates.end()) return;
  std::vector<LinkRateSample>& samples = series->second;
  if (!samples.empty() &&
      samples.back().time / kLinkSampleInterval == state_.time / kLinkSampleInterval) {
    samples.pop_back();
  }
  samples.push_back(state_);
}

}  // namespace wavelength
