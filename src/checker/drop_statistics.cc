#include "checker/drop_statistics.h"

namespace wavelength {
namespace {

// Nodes report this fraction of the goodput that they measure.
constexpr double kReportedGoodputFraction = 0.97;
// After a drop, the estimate is final by then, and so is the renegotiation, even with a takeover.
constexpr Duration kSettlingTime = 5s;

// Consecutive decreases of one link's shaper.
struct CapacityDrop {
  bool AffectsStream(const AuditedState& state, const ClusterConfig& cluster) const {
    if (state.state != pb::STREAM_ADMITTED) return false;
    const auto shared_link = std::ranges::find(cluster.declared_links, link, &SharedLink::name);
    if (shared_link == cluster.declared_links.end()) {
      const std::string_view node = std::string_view(link).substr(0, link.find('/'));
      return state.relay == node || state.origin == node;
    }
    const auto relay = std::ranges::find(cluster.relays, state.relay, &RelayConfig::name);
    return !state.is_cached && relay != cluster.relays.end() &&
           shared_link->ContainsOrigin(state.origin) &&
           shared_link->ContainsRelay(relay->name, relay->region);
  }

  std::string link;
  Duration start{};
  Duration end{};  // The settling time has passed, or the capacity has increased.
  Rate usable_rate;
};

struct ShaperTimeline {
  std::vector<CapacityDrop> drops;
  std::optional<Duration> last_increase_time;
};

ShaperTimeline BuildShaperTimeline(const History& history, const HistoryReport& report) {
  ShaperTimeline timeline;
  for (const auto& [link, samples] : report.link_rates) {
    if (samples.empty()) continue;
    Rate goodput = samples.front().shaper;
    CapacityDrop* drop = nullptr;
    for (const ShaperChange& change : history.shaper_changes) {
      if (change.link != link) continue;
      const Rate former_goodput = std::exchange(goodput, ToGoodput(change.wire_rate));
      const bool is_settling = drop != nullptr && change.time < drop->end;
      if (goodput < former_goodput) {
        if (!is_settling) drop = &timeline.drops.emplace_back(CapacityDrop{link, change.time});
        drop->end = change.time + kSettlingTime;
        drop->usable_rate = goodput.ScaleBy(kReportedGoodputFraction);
      } else {
        if (is_settling) drop->end = change.time;
        timeline.last_increase_time = std::max(timeline.last_increase_time, {change.time});
      }
    }
  }
  return timeline;
}

// Returns the last element before `time`, or a default one. `series` is ascending in time.
template <typename Element>
Element FindLastBefore(const std::vector<Element>& series, Duration time) {
  const auto next = std::ranges::lower_bound(series, time, {}, &Element::time);
  return next == series.begin() ? Element() : *std::prev(next);
}

int64_t CountRequiredSuspensions(std::vector<Rate> floors, Rate limit) {
  std::ranges::sort(floors);
  Rate floor_sum;
  return std::ranges::count_if(floors, [&](Rate floor) { return (floor_sum += floor) > limit; });
}

void MeasureDrop(const CapacityDrop& drop, const ClusterConfig& cluster, const AuditIndex& audit,
                 HistoryReport& report) {
  const std::vector<LinkRateSample>& samples = report.link_rates.at(drop.link);
  Rate limit = FindLastBefore(samples, drop.end).reported_limit;
  if (limit == Rate()) limit = drop.usable_rate;  // The log has no estimate under this name.
  report.max_estimate_error =
      std::max(report.max_estimate_error, std::abs(limit / drop.usable_rate - 1));

  Rate removed_rate;
  Duration first_change_time = drop.end;
  for (const auto& [id, states] : audit) {
    for (auto state = states.begin() + 1; state < states.end(); ++state) {
      if (state->cause != pb::CAUSE_CAPACITY_DROP || !drop.AffectsStream(state[-1], cluster))
        continue;
      if (state->time < drop.start || state->time >= drop.end) continue;
      first_change_time = std::min(first_change_time, state->time);
      removed_rate += state[-1].mean_rate - state->mean_rate;
    }
  }

  Rate video_rate;
  std::vector<Rate> floors;
  for (const auto& [id, states] : audit) {
    const AuditedState state = FindLastBefore(states, first_change_time);
    if (!drop.AffectsStream(state, cluster)) continue;
    video_rate += state.mean_rate;
    floors.push_back(state.floor);
  }
  report.required_suspension_count += CountRequiredSuspensions(std::move(floors), limit);

  // An excess within the slack may come from the estimate's error alone.
  const Rate reserved = FindLastBefore(samples, first_change_time).reserved;
  if (reserved.ScaleBy(kReportedGoodputFraction) <= drop.usable_rate || video_rate == Rate())
    return;
  const double required_fraction = 1 - drop.usable_rate / reserved;
  report.max_quality_removal_ratio =
      std::max(report.max_quality_removal_ratio, removed_rate / video_rate / required_fraction);
}

int64_t CountSuspendedStreams(const AuditIndex& audit, Duration time) {
  return std::ranges::count_if(audit, [&](const auto& entry) {
    return FindLastBefore(entry.second, time).state == pb::STREAM_SUSPENDED;
  });
}

// Returns when one play last returned to the rendition that it started with, or left that playback.
// Only degradations that were planned before `recovery_time` count.
Duration FindFullQualityTime(std::span<const ViewerEvent> events,
                             const std::vector<AuditedState>& states, Duration recovery_time,
                             Duration end_time) {
  using enum ViewerEventKind;
  const auto admission = std::ranges::find(states, pb::STREAM_ADMITTED, &AuditedState::state);
  const AuditedState state = FindLastBefore(states, recovery_time);
  if (admission == states.end() ||
      (state.state != pb::STREAM_SUSPENDED && state.last_rendition <= admission->last_rendition)) {
    return {};
  }
  bool is_degraded = false;
  for (const ViewerEvent& event : events) {
    if (event.kind == kAdmitted && event.value != 0) return {};  // A slow viewer.
    const bool was_degraded = is_degraded;
    const bool leaves_playback = event.kind == kPaused || event.kind == kEnded;
    if (StartsPlayout(event.kind)) is_degraded = event.value > admission->last_rendition;
    if (event.kind == kSuspended || leaves_playback) is_degraded = !leaves_playback;
    if (event.time < recovery_time) continue;
    if (was_degraded && !is_degraded) return event.time;
    if (leaves_playback || state.state == pb::STREAM_PAUSED) return {};
  }
  return is_degraded ? end_time : Duration();
}

void MeasureRecovery(const History& history, const AuditIndex& audit, Duration recovery_time,
                     HistoryReport& report) {
  const std::vector<ViewerEvent>& events = history.viewer_events;
  for (auto first = events.begin(), last = first; first != events.end(); first = last) {
    last = std::find_if(first, events.end(), [&](const ViewerEvent& event) {
      return event.stream_id != first->stream_id;
    });
    const auto states = audit.find(first->stream_id);
    if (states == audit.end()) continue;
    const Duration time =
        FindFullQualityTime({first, last}, states->second, recovery_time, history.duration);
    report.max_quality_recovery = std::max(report.max_quality_recovery, time - recovery_time);
  }
}

}  // namespace

void ComputeDropStatistics(const History& history, const AuditIndex& audit, HistoryReport& report) {
  const auto [drops, last_increase_time] = BuildShaperTimeline(history, report);
  for (const CapacityDrop& drop : drops) MeasureDrop(drop, history.cluster, audit, report);
  report.lasting_suspension_count =
      CountSuspendedStreams(audit, last_increase_time.value_or(history.duration));
  if (last_increase_time) MeasureRecovery(history, audit, *last_increase_time, report);
}

}  // namespace wavelength
