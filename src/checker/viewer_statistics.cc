#include "checker/viewer_statistics.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;

constexpr Duration kTakeoverBound = 2s;
constexpr int kViewerCountSampleCount = 600;
// An abandoned startup or seek counts with the time that it took so far, once that is too long.
constexpr Duration kMinAbandonedLatency = 1s;

bool IsFirstDecision(const ViewerEvent& event, const ViewerEvent* previous) {
  const bool was_queued = previous != nullptr && previous->kind == kQueued;
  return !was_queued &&
         (event.kind == kAdmitted || event.kind == kQueued || event.kind == kRefused);
}

// Calls visit(event, the same viewer's previous event or null) for each event.
void VisitEvents(const History& history, auto visit) {
  const ViewerEvent* previous = nullptr;
  for (const ViewerEvent& event : history.viewer_events) {
    visit(event, previous != nullptr && previous->viewer == event.viewer ? previous : nullptr);
    previous = &event;
  }
}

void CountDecisions(const History& history, HistoryReport& report) {
  std::vector<Duration> takeover_times;
  for (const NodeFailure& failure : history.failures) {
    if (history.cluster.IsControlPlaneNode(failure.node)) takeover_times.push_back(failure.start);
  }
  VisitEvents(history, [&](const ViewerEvent& event, const ViewerEvent* previous) {
    const bool is_first = IsFirstDecision(event, previous);
    report.admitted_count += event.kind == kAdmitted;
    report.dequeued_count += event.kind == kAdmitted && !is_first;
    if (event.kind == kRefused) ++report.refusal_counts[event.detail];
    if (!is_first) return;
    report.queued_count += event.kind == kQueued;
    report.decision_latencies.push_back(event.latency);
    const auto overlaps_request = [&](Duration time) {
      return event.time >= time && event.time - event.latency <= time + kTakeoverBound;
    };
    if (std::ranges::none_of(takeover_times, overlaps_request)) {
      report.decision_latencies_outside_takeover.push_back(event.latency);
    }
  });
}

// Finds the longest time from a play request until any viewer gets a decision from a planner.
void MeasureAdmissionOutage(const History& history, HistoryReport& report) {
  constexpr auto kOutageReasons =
      std::to_array<std::string_view>({"no_reply", "store_unavailable", "overloaded"});
  std::vector<Duration> request_times;
  std::vector<Duration> decision_times;
  VisitEvents(history, [&](const ViewerEvent& event, const ViewerEvent* previous) {
    if (!IsFirstDecision(event, previous)) return;
    request_times.push_back(event.time - event.latency);
    if (std::ranges::count(kOutageReasons, event.detail) == 0) decision_times.push_back(event.time);
  });
  std::ranges::sort(decision_times);
  for (const Duration time : request_times) {
    const auto next = std::ranges::lower_bound(decision_times, time);
    const Duration end = next == decision_times.end() ? history.duration : *next;
    report.max_admission_outage = std::max(report.max_admission_outage, end - time);
  }
}

void CollectPlaybackLatencies(const History& history, HistoryReport& report) {
  const ViewerEvent* pending = nullptr;  // An admission or a seek whose playback has not begun.
  const auto abandon_pending = [&](Duration time) {
    if (pending != nullptr && time - pending->time > kMinAbandonedLatency) {
      (pending->kind == kAdmitted ? report.startup_latencies : report.seek_latencies)
          .push_back(time - pending->time);
    }
    pending = nullptr;
  };
  bool is_slow = false;
  VisitEvents(history, [&](const ViewerEvent& event, const ViewerEvent* previous) {
    if (previous == nullptr) abandon_pending(history.duration);
    if (event.kind == kAdmitted) is_slow = event.value != 0;
    if (is_slow) return;
    if (StopsPlayout(event.kind)) abandon_pending(event.time);
    // A viewer may seek before its play is refused, and then has no playback to wait for.
    if (StartsPlayout(event.kind) || event.kind == kRefused) pending = nullptr;
    if (event.kind == kAdmitted || event.kind == kSeekStarted) pending = &event;
    if (event.kind == kStarted) report.startup_latencies.push_back(event.latency);
    if (event.kind == kSeekCompleted) report.seek_latencies.push_back(event.latency);
    if (event.kind == kResumed) report.resume_latencies.push_back(event.latency);
  });
  abandon_pending(history.duration);
}

// Each element is a change of the two counts. Ascending in time.
std::vector<ViewerCountSample> ListViewerCountChanges(const History& history) {
  std::vector<ViewerCountSample> changes;
  ViewerCountSample state;
  VisitEvents(history, [&](const ViewerEvent& event, const ViewerEvent* previous) {
    if (previous == nullptr) state = {};
    const bool is_playing = StartsPlayout(event.kind);
    if (!is_playing && !StopsPlayout(event.kind)) return;
    const ViewerCountSample next{event.time, is_playing, is_playing && event.value == 0};
    changes.push_back({event.time, next.playing_count - state.playing_count,
                       next.top_rendition_count - state.top_rendition_count});
    state = next;
  });
  std::ranges::sort(changes, {}, &ViewerCountSample::time);
  return changes;
}

void CountPlayingViewers(const History& history, HistoryReport& report) {
  // Each element holds from its time until the next one's.
  std::vector<ViewerCountSample> counts{{Duration::min()}};
  for (const ViewerCountSample& change : ListViewerCountChanges(history)) {
    if (change.time > counts.back().time) counts.push_back(counts.back());
    counts.back().time = change.time;
    counts.back().playing_count += change.playing_count;
    counts.back().top_rendition_count += change.top_rendition_count;
  }
  const auto find_counts = [&](Duration time) {
    return std::prev(std::ranges::upper_bound(counts, time, {}, &ViewerCountSample::time));
  };
  // Viewers that stop exactly at the window's end played throughout it.
  const auto [start, end] = history.measurement_window;
  const std::ranges::subrange window(find_counts(start),
                                     find_counts(std::max(start, end - 1us)) + 1);
  report.min_playing_count =
      std::ranges::min(window, {}, &ViewerCountSample::playing_count).playing_count;
  report.min_top_rendition_count =
      std::ranges::min(window, {}, &ViewerCountSample::top_rendition_count).top_rendition_count;
  for (int index = 0; index <= kViewerCountSampleCount; ++index) {
    const Duration time = history.duration * index / kViewerCountSampleCount;
    report.viewer_counts.emplace_back(*find_counts(time)).time = time;
  }
}

// The payload that the link's shaper would have passed during the measurement window.
Bytes IntegrateGoodput(const History& history, const std::string& link, Rate rate) {
  auto [time, end] = history.measurement_window;
  Bytes total;
  for (const ShaperChange& change : history.shaper_changes) {
    if (change.link != link) continue;
    const Duration change_time = std::clamp(change.time, time, end);
    total += ToGoodput(std::exchange(rate, change.wire_rate)) *
             (change_time - std::exchange(time, change_time));
  }
  return total + ToGoodput(rate) * (end - time);
}

void MeasurePlayedVideo(const History& history, HistoryReport& report) {
  const Duration window_length = history.measurement_window.high - history.measurement_window.low;
  if (window_length == 0s) return;
  Bytes played_size;
  for (const ViewerEvent& event : history.viewer_events) {
    if (event.kind == kPlayedBytes) played_size += Bytes(event.value);
  }
  report.played_rate = played_size / window_length;

  std::map<std::string, Bytes> goodput_sizes;
  for (const OriginConfig& origin : history.cluster.origins) {
    goodput_sizes["origin_egress"] +=
        IntegrateGoodput(history, origin.name + "/egress", origin.egress);
  }
  for (const RelayConfig& relay : history.cluster.relays) {
    goodput_sizes["relay_ingress"] +=
        IntegrateGoodput(history, relay.name + "/ingress", relay.ingress);
    goodput_sizes["relay_egress"] +=
        IntegrateGoodput(history, relay.name + "/egress", relay.egress);
  }
  for (const auto& [link_class, size] : goodput_sizes)
    report.played_shares[link_class] = played_size / size;
}

}  // namespace

void ComputeViewerStatistics(const History& history, HistoryReport& report) {
  CountDecisions(history, report);
  MeasureAdmissionOutage(history, report);
  CollectPlaybackLatencies(history, report);
  CountPlayingViewers(history, report);
  MeasurePlayedVideo(history, report);
}

}  // namespace wavelength
