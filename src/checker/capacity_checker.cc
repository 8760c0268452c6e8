#include "checker/capacity_checker.h"

#include <deque>

#include "base/unit_text.h"
#include "checker/audit_index.h"
#include "checker/sampled_ledger.h"

namespace wavelength {
namespace {

constexpr Duration kDetectionBound = 1s;
constexpr Duration kClearingBound = 2s;
// What a concurrent failure adds to both: no stream can change during a takeover, and none on a
// silent node until it has failed over.
constexpr Duration kTakeoverExtension = 1500ms;
constexpr Duration kFailoverExtension = 2s;
constexpr Duration kLinkSampleInterval = 100ms;

// Compares the reservations of all shards on one link with what its shaper really passes.
class LinkChecker {
 public:
  LinkChecker(std::string name, Rate wire_rate, const History& history, HistoryReport& report)
      : name_(std::move(name)),
        history_(history),
        report_(report),
        state_{.shaper = ToGoodput(wire_rate)} {}

  void ChangeShaper(const ShaperChange& change) {
    if (ToGoodput(change.wire_rate) < state_.shaper) drop_time_ = change.time;
    state_.shaper = ToGoodput(change.wire_rate);
    EvaluateState(change.time);
  }

  void UpdateShard(const SampledLedger& ledger, const SampledLedger::Resource& resource,
                   Duration time) {
    shard_resources_[&ledger] = &resource;
    EvaluateState(time);
  }

  void EndOvercommitment(Duration time) {
    const std::optional<Duration> start = std::exchange(overcommit_start_, std::nullopt);
    if (!start) return;
    const Duration detection_delay =
        std::exchange(detection_time_, std::nullopt).value_or(time) - *start;
    report_.max_drop_detection = std::max(report_.max_drop_detection, detection_delay);
    report_.max_overcommit = std::max(report_.max_overcommit, time - *start);
    const Duration extension = ComputeExtension(*start, time);
    if (detection_delay <= kDetectionBound + extension &&
        time - *start <= kClearingBound + extension)
      return;
    report_.violations.Add(
        ViolationKind::kLateRenegotiation, *start,
        "the overcommitment of {} was undetected for {:.3f} s and lasted {:.3f} s", name_,
        ToSeconds(detection_delay), ToSeconds(time - *start));
  }

 private:
  Duration ComputeExtension(Duration start, Duration end) const {
    Duration extension{};
    for (const NodeFailure& failure : history_.failures) {
      const Duration delay = history_.cluster.IsControlPlaneNode(failure.node) ? kTakeoverExtension
                                                                               : kFailoverExtension;
      if (failure.start + delay > start && failure.start < std::min(end, start + kClearingBound))
        extension = std::max(extension, delay);
    }
    return extension;
  }

  void SumShards(Duration time) {
    state_ = {.time = time, .shaper = state_.shaper};
    int64_t share_ppm = 0;
    for (const auto& [ledger, resource] : shard_resources_) {
      state_.reserved += Rate(ledger->ComputeFuturePeak(*resource));
      state_.reported_limit = std::max(state_.reported_limit, Rate(resource->limit));
      share_ppm += resource->share_ppm;
    }
    if (share_ppm <= 1'000'000) return;
    report_.violations.Add(ViolationKind::kOverbooking, time, "the shards hold {} millionths of {}",
                           share_ppm, name_);
  }

  void EvaluateState(Duration time) {
    SumShards(time);
    RecordSample();
    if (state_.reserved <= state_.shaper) return EndOvercommitment(time);
    if (!overcommit_start_) {
      overcommit_start_ = drop_time_ && time - *drop_time_ <= kDetectionBound ? *drop_time_ : time;
      if (!drop_time_) {
        report_.violations.Add(ViolationKind::kOverbooking, time,
                               "{} has {} reserved but carries {}", name_,
                               FormatRate(state_.reserved), FormatRate(state_.shaper));
      }
    }
    if (!detection_time_ && state_.reported_limit < state_.reserved) detection_time_ = time;
  }

  // Keeps the last state of each interval.
  void RecordSample() {
    const auto series = report_.link_rates.find(name_);
    if (series == report_.link_rates.end()) return;
    std::vector<LinkRateSample>& samples = series->second;
    if (!samples.empty() &&
        samples.back().time / kLinkSampleInterval == state_.time / kLinkSampleInterval) {
      samples.pop_back();
    }
    samples.push_back(state_);
  }

  std::string name_;
  const History& history_;
  HistoryReport& report_;
  std::map<const SampledLedger*, const SampledLedger::Resource*> shard_resources_;
  LinkRateSample state_;
  std::optional<Duration> drop_time_;
  std::optional<Duration> overcommit_start_;
  std::optional<Duration> detection_time_;
};

std::map<std::string, LinkChecker> CreateLinkCheckers(const History& history,
                                                      HistoryReport& report) {
  std::map<std::string, LinkChecker> links;
  const auto add_links = [&](const auto& nodes, std::string_view kind, auto rate_member) {
    for (const auto& node : nodes) {
      const std::string name = fmt::format("{}/{}", node.name, kind);
      links.try_emplace(name, name, node.*rate_member, history, report);
      if (&node == &nodes.front()) report.link_rates.try_emplace(name);
    }
  };
  add_links(history.cluster.origins, "egress", &OriginConfig::egress);
  add_links(history.cluster.relays, "ingress", &RelayConfig::ingress);
  add_links(history.cluster.relays, "egress", &RelayConfig::egress);
  for (const ShaperChange& change : history.shaper_changes)
    report.link_rates.try_emplace(change.link);
  return links;
}

}  // namespace

void CheckCapacity(const History& history, HistoryReport& report) {
  const TitlesByVersion titles = IndexTitles(history);
  std::deque<SampledLedger> ledgers;
  // Equal times keep their order of insertion, and so each log keeps its own order.
  std::multimap<Duration, std::pair<SampledLedger*, const TimedBatch*>> batches;
  for (const std::vector<TimedBatch>& log : history.shard_logs) {
    SampledLedger& ledger = ledgers.emplace_back(log, titles, report.violations);
    Duration time = Duration::min();
    for (const TimedBatch& entry : log) {
      time = std::max(time, entry.time);
      batches.emplace(time, std::pair(&ledger, &entry));
    }
  }

  std::map<std::string, LinkChecker> links = CreateLinkCheckers(history, report);
  auto change = history.shaper_changes.begin();
  const auto change_shapers_until = [&](Duration time) {
    for (; change != history.shaper_changes.end() && change->time <= time; ++change) {
      links.at(change->link).ChangeShaper(*change);
    }
  };
  Duration end_time = history.duration;
  for (const auto& [time, batch] : batches) {
    change_shapers_until(time);
    const auto& [ledger, entry] = batch;
    for (const SampledLedger::Resource* resource : ledger->ApplyBatch(*entry)) {
      const auto link = links.find(resource->name);
      if (link != links.end()) link->second.UpdateShard(*ledger, *resource, time);
    }
    end_time = std::max(end_time, time);
  }
  change_shapers_until(end_time);
  for (auto& [name, link] : links) link.EndOvercommitment(end_time);
}

}  // namespace wavelength
