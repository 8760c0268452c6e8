#include "checker/viewer_statistics.h"

#include <numeric>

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
  report.max_admission_outage = report.max_log_gap;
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
std::vector<ViewerCountSample> ListViewerCountChanges(const History& history, auto is_counted) {
  std::vector<ViewerCountSample> changes;
  ViewerCountSample state;
  VisitEvents(history, [&](const ViewerEvent& event, const ViewerEvent* previous) {
    if (previous == nullptr) state = {};
    if (!StartsPlayout(event.kind) && !StopsPlayout(event.kind)) return;
    const bool is_playing = StartsPlayout(event.kind) && is_counted(event.stream_id);
    const ViewerCountSample next{event.time, is_playing, is_playing && event.value == 0};
    changes.push_back({event.time, next.playing_count - state.playing_count,
                       next.top_rendition_count - state.top_rendition_count});
    state = next;
  });
  std::ranges::sort(changes, {}, &ViewerCountSample::time);
  return changes;
}

// The playing viewers over time, of the streams for which is_counted(stream ID) is true.
class ViewerCounts {
 public:
  ViewerCounts(const History& history, auto is_counted) : window_(history.measurement_window) {
    for (const ViewerCountSample& change : ListViewerCountChanges(history, is_counted)) {
      if (change.time > counts_.back().time) counts_.push_back(counts_.back());
      counts_.back().time = change.time;
      counts_.back().playing_count += change.playing_count;
      counts_.back().top_rendition_count += change.top_rendition_count;
    }
  }

  const ViewerCountSample& FindSample(Duration time) const {
    return *std::prev(std::ranges::upper_bound(counts_, time, {}, &ViewerCountSample::time));
  }

  int64_t FindWindowMinimum(int64_t ViewerCountSample::* count) const {
    // Viewers that stop exactly at the window's end played throughout it.
    const auto [start, end] = window_;
    const std::ranges::subrange samples(&FindSample(start),
                                        &FindSample(std::max(start, end - 1us)) + 1);
    return std::ranges::min(samples, {}, count).*count;
  }

 private:
  ValueInterval<Duration> window_;
  // Each element holds from its time until the next one's.
  std::vector<ViewerCountSample> counts_{{Duration::min()}};
};

void CountPlayingViewers(const History& history, HistoryReport& report) {
  const ViewerCounts counts(history, [](StreamId) { return true; });
  report.min_playing_count = counts.FindWindowMinimum(&ViewerCountSample::playing_count);
  report.min_top_rendition_count =
      counts.FindWindowMinimum(&ViewerCountSample::top_rendition_count);
  for (int index = 0; index <= kViewerCountSampleCount; ++index) {
    const Duration time = history.duration * index / kViewerCountSampleCount;
    report.viewer_counts.emplace_back(counts.FindSample(time)).time = time;
  }
}

// The most goodput that the replicas of one title can have together.
Rate SumReplicaGoodput(const ClusterConfig& cluster) {
  std::vector<Rate> rates;
  rates.reserve(cluster.origins.size());
  for (const OriginConfig& origin : cluster.origins) rates.push_back(ToGoodput(origin.egress));
  std::ranges::sort(rates, std::greater());
  rates.resize(cluster.catalog.replica_count);
  return std::reduce(rates.begin(), rates.end());
}

void MeasureBusiestTitle(const History& history, const AuditIndex& audit, HistoryReport& report) {
  const auto find_title = [&](StreamId id) {
    const auto states = audit.find(id);
    return states == audit.end() ? nullptr : states->second.front().title;
  };
  std::unordered_map<const Title*, int64_t> admission_counts;
  for (const ViewerEvent& event : history.viewer_events) {
    if (event.kind == kAdmitted) ++admission_counts[find_title(event.stream_id)];
  }
  if (history.titles.empty()) return;
  const Title& title = **std::ranges::max_element(
      history.titles, {}, [&](const auto& candidate) { return admission_counts[candidate.get()]; });
  const ViewerCounts counts(history, [&](StreamId id) { return find_title(id) == &title; });
  report.busiest_title = {
      std::string(title.id()), counts.FindWindowMinimum(&ViewerCountSample::top_rendition_count),
      static_cast<int64_t>(SumReplicaGoodput(history.cluster) / title.renditions()[0].mean_rate())};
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
  for (const SharedLink& link : history.cluster.declared_links) {
    goodput_sizes[link.name] = IntegrateGoodput(history, link.name, link.rate.value());
  }
  for (const auto& [link_class, size] : goodput_sizes)
    report.played_shares[link_class] = played_size / size;
}

}  // namespace

void ComputeViewerStatistics(const History& history, const AuditIndex& audit,
                             HistoryReport& report) {
  CountDecisions(history, report);
  MeasureAdmissionOutage(history, report);
  CollectPlaybackLatencies(history, report);
  CountPlayingViewers(history, report);
  MeasureBusiestTitle(history, audit, report);
  MeasurePlayedVideo(history, report);
}

}  // namespace wavelength
