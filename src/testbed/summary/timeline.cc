#include "testbed/summary/timeline.h"

#include <boost/json/object.hpp>
#include <map>

#include "base/percentile.h"

namespace wavelength {
namespace {

using enum ViewerEventKind;

constexpr int64_t kMaxRowCount = 30;

struct TimelineStep {
  int64_t playing_change = 0;
  int64_t top_rendition_change = 0;
  std::map<ViewerEventKind, int64_t> event_counts;
  int64_t no_reply_count = 0;
  std::vector<Duration> decision_latencies;
  std::vector<Duration> startup_latencies;
  Duration max_load_lateness{};
};

struct ViewerState {
  int64_t viewer = -1;
  bool is_queued = false;
  bool is_playing = false;
  bool plays_top_rendition = false;
};

Duration ChooseStepLength(Duration length) {
  Duration step = 1s;
  for (int index = 0; step * kMaxRowCount < length; ++index)
    step = index % 3 == 1 ? step * 5 / 2 : step * 2;  // 1, 2, 5, 10, ...
  return step;
}

void ApplyEvent(const ViewerEvent& event, ViewerState& state, TimelineStep& step) {
  if (state.viewer != event.viewer) state = {event.viewer};
  ++step.event_counts[event.kind];
  if (event.kind == kAdmitted || event.kind == kQueued || event.kind == kRefused) {
    if (!std::exchange(state.is_queued, event.kind == kQueued))
      step.decision_latencies.push_back(event.latency);
    step.no_reply_count += event.detail == "no_reply";
  }
  if (event.kind == kStarted) step.startup_latencies.push_back(event.latency);
  if (event.kind == kLoadLateness)
    step.max_load_lateness = std::max(step.max_load_lateness, event.latency);
  if (!StartsPlayout(event.kind) && !StopsPlayout(event.kind)) return;
  const bool is_playing = StartsPlayout(event.kind);
  const bool plays_top_rendition = is_playing && event.value == 0;
  step.playing_change += is_playing - std::exchange(state.is_playing, is_playing);
  step.top_rendition_change +=
      plays_top_rendition - std::exchange(state.plays_top_rendition, plays_top_rendition);
}

}  // namespace

boost::json::array BuildTimeline(std::span<const ViewerHistory> histories,
                                 ValueInterval<Duration> interval) {
  const Duration length = std::max(interval.high - interval.low, Duration());
  const Duration step_length = ChooseStepLength(length);
  // The first element takes the events before the interval.
  std::vector<TimelineStep> steps(1 + (length + step_length - 1us) / step_length);
  for (const ViewerHistory& history : histories) {
    ViewerState state;
    for (const ViewerEvent& event : history.events) {
      if (event.time >= interval.high) continue;
      const Duration offset = event.time - interval.low;
      ApplyEvent(event, state, steps[offset < 0s ? 0 : 1 + offset / step_length]);
    }
  }
  boost::json::array rows;
  int64_t playing_count = steps[0].playing_change;
  int64_t top_rendition_count = steps[0].top_rendition_change;
  for (int64_t index = 1; index < std::ssize(steps); ++index) {
    TimelineStep& step = steps[index];
    rows.push_back(
        {{"time_s", ToSeconds(std::min(interval.low + index * step_length, interval.high))},
         {"playing", playing_count += step.playing_change},
         {"top", top_rendition_count += step.top_rendition_change},
         {"requested", step.event_counts[kRequested]},
         {"admitted", step.event_counts[kAdmitted]},
         {"queued", step.event_counts[kQueued]},
         {"refused", step.event_counts[kRefused] - step.no_reply_count},
         {"no_reply", step.no_reply_count},
         {"stalled", step.event_counts[kStalled]},
         {"suspended", step.event_counts[kSuspended]},
         {"lost", step.event_counts[kLost]},
         {"decision_p50_ms", ComputePercentile(step.decision_latencies, 500) / 1ms},
         {"decision_p99_ms", ComputePercentile(step.decision_latencies, 990) / 1ms},
         {"startup_p50_ms", ComputePercentile(step.startup_latencies, 500) / 1ms},
         {"startup_p99_ms", ComputePercentile(step.startup_latencies, 990) / 1ms},
         {"load_lateness_ms", step.max_load_lateness / 1ms}});
  }
  return rows;
}

}  // namespace wavelength
