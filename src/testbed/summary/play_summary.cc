#include "testbed/summary/play_summary.h"

#include <boost/json/array.hpp>
#include <map>

#include "base/percentile.h"
#include "protocol/timing.h"
#include "testbed/summary/play_record.h"
#include "testbed/summary/timeline.h"

namespace wavelength {
namespace {

constexpr size_t kSlowestRowCount = 5;
// A play that was still waiting when its viewer left, or the run ended, counts as failed only if it
// had waited this long. The checker's latencies have the same rule.
constexpr Duration kMinAbandonedWait = 1s;
constexpr Duration kInfiniteWait = Duration::max();
// A process that reads its media later than a relay may write it adds as much to a viewer's gaps as
// the cluster does, so its stalls and failovers may be its own.
constexpr Duration kMaxLoadLateness = kMaxWriteInterval;

using PlayList = std::vector<const PlayRecord*>;
using PhaseTime = std::optional<Duration> PlayRecord::*;

struct Phase {
  std::string_view name;
  PhaseTime start;  // Null for the request's scheduled time.
  PhaseTime end;
};

constexpr auto kPhases = std::to_array<Phase>({
    {"scheduled_to_sent", nullptr, &PlayRecord::send_time},
    {"sent_to_connected", &PlayRecord::send_time, &PlayRecord::connection_time},
    {"connected_to_decision", &PlayRecord::connection_time, &PlayRecord::decision_time},
    {"decision_to_first_byte", &PlayRecord::decision_time, &PlayRecord::first_byte_time},
    {"first_byte_to_first_frame", &PlayRecord::first_byte_time, &PlayRecord::first_frame_time},
    {"first_frame_to_playback", &PlayRecord::first_frame_time, &PlayRecord::playback_time},
    {"scheduled_to_decision", nullptr, &PlayRecord::decision_time},
    {"decision_to_first_frame", &PlayRecord::decision_time, &PlayRecord::first_frame_time},
    {"scheduled_to_playback", nullptr, &PlayRecord::playback_time},
});

// A percentile that is kInfiniteWait becomes null.
void AddPercentiles(std::string_view prefix, std::vector<Duration> samples,
                    boost::json::object& row) {
  for (const auto& [name, per_mille] :
       {std::pair("p50", 500), {"p90", 900}, {"p95", 950}, {"p99", 990}, {"max", 1000}}) {
    const Duration value = ComputePercentile(samples, per_mille);
    boost::json::value& cell = row[fmt::format("{}{}_ms", prefix, name)];
    if (value != kInfiniteWait) cell = std::round(ToSeconds(value) * 1e4) / 10;
  }
}

// Of the plays that began to play without a queue, so that all rows describe the same plays.
boost::json::array SummarizePhases(const PlayList& plays) {
  boost::json::array rows;
  for (const Phase& phase : kPhases) {
    std::vector<Duration> samples;
    for (const PlayRecord* play : plays) {
      const std::optional<Duration> start = phase.start ? play->*phase.start : play->request_time;
      const std::optional<Duration> end = play->*phase.end;
      if (play->playback_time && !play->was_queued && start && end)
        samples.push_back(*end - *start);
    }
    if (samples.empty()) continue;
    boost::json::object row{{"phase", phase.name}, {"count", samples.size()}};
    AddPercentiles("", std::move(samples), row);
    rows.push_back(std::move(row));
  }
  return rows;
}

bool HasWaitedLong(const PlayRecord& play, Duration start_time, Duration end_time) {
  return play.leave_time.value_or(end_time) - start_time > kMinAbandonedWait;
}

// For each viewer, the time from its first request to playback.
std::vector<Duration> ListWaits(const PlayList& plays, Duration end_time) {
  std::vector<Duration> waits;
  for (const PlayRecord* play : plays) {
    if (play->was_retried) continue;
    if (play->playback_time) {
      waits.push_back(*play->playback_time - play->first_request_time);
    } else if (!play->refusal.empty() || HasWaitedLong(*play, play->first_request_time, end_time)) {
      waits.push_back(kInfiniteWait);
    }
  }
  return waits;
}

boost::json::object CountOutcomes(const PlayList& plays, Duration end_time) {
  const auto count_plays = [&](auto predicate) {
    return std::ranges::count_if(plays, [&](const PlayRecord* play) { return predicate(*play); });
  };
  const int64_t retry_count = count_plays(std::mem_fn(&PlayRecord::was_retried));
  const int64_t first_byte_count =
      count_plays([](const PlayRecord& play) { return play.first_byte_time.has_value(); });
  const auto is_unanswered = [&](const PlayRecord& play) {
    return play.refusal == "no_reply" ||
           (!play.decision_time && HasWaitedLong(play, play.request_time, end_time));
  };
  const auto is_last_refusal = [](const PlayRecord& play) {
    return !play.refusal.empty() && !play.was_retried;
  };
  const double redirected_count = count_plays(std::mem_fn(&PlayRecord::was_redirected));
  boost::json::object row{
      {"viewer_count", std::ssize(plays) - retry_count},
      {"played_viewer_count",
       count_plays([](const PlayRecord& play) { return play.playback_time.has_value(); })},
      {"refused_viewer_count", count_plays(is_last_refusal)},
      {"retry_count", retry_count},
      {"unanswered_count", count_plays(is_unanswered)},
      {"redirected_share",
       std::round(redirected_count / std::max<int64_t>(first_byte_count, 1) * 1e4) / 1e4}};
  AddPercentiles("wait_", ListWaits(plays, end_time), row);
  return row;
}

std::map<std::string_view, PlayList> GroupPlays(const PlayList& plays,
                                                std::string_view PlayRecord::* key) {
  std::map<std::string_view, PlayList> groups;
  for (const PlayRecord* play : plays) {
    if (!(play->*key).empty()) groups[play->*key].push_back(play);
  }
  return groups;
}

boost::json::array SummarizeRegions(const PlayList& plays, Duration end_time) {
  boost::json::array rows;
  for (const auto& [region, group] : GroupPlays(plays, &PlayRecord::region)) {
    boost::json::object row{{"region", region}};
    for (const auto& cell : CountOutcomes(group, end_time)) row.insert(cell);
    rows.push_back(std::move(row));
  }
  return rows;
}

// The groups with the highest 99th percentile of the waits that ended in playback.
boost::json::array ListSlowestGroups(const PlayList& plays, std::string_view PlayRecord::* key) {
  std::multimap<double, boost::json::object, std::greater<>> sorted_rows;
  for (auto& [name, group] : GroupPlays(plays, key)) {
    std::erase_if(group, [](const PlayRecord* play) { return !play->playback_time; });
    boost::json::object row{{"name", name}, {"played_viewer_count", group.size()}};
    AddPercentiles("wait_", ListWaits(group, {}), row);
    sorted_rows.emplace(row.at("wait_p99_ms").as_double(), row);
  }
  boost::json::array rows;
  for (const auto& [wait, row] : sorted_rows) {
    if (rows.size() < kSlowestRowCount) rows.push_back(row);
  }
  return rows;
}

boost::json::array ListLateProcesses(std::span<const ViewerHistory> histories) {
  boost::json::array rows;
  for (const ViewerHistory& history : histories) {
    std::optional<Duration> first_time;
    Duration max_lateness{};
    std::map<ViewerEventKind, int64_t> counts;
    for (const ViewerEvent& event : history.events) {
      ++counts[event.kind];
      if (event.kind != ViewerEventKind::kLoadLateness || event.latency <= kMaxLoadLateness)
        continue;
      first_time = first_time.value_or(event.time);
      max_lateness = std::max(max_lateness, event.latency);
    }
    if (!first_time) continue;
    rows.push_back({{"name", history.name},
                    {"first_time_s", *first_time / 1s},
                    {"max_lateness_ms", max_lateness / 1ms},
                    {"stalled_count", counts[ViewerEventKind::kStalled]},
                    {"lost_count", counts[ViewerEventKind::kLost]}});
  }
  return rows;
}

}  // namespace

boost::json::object SummarizePlays(std::span<const ViewerHistory> histories,
                                   ValueInterval<Duration> interval, Duration end_time) {
  const std::vector<PlayRecord> all_plays = ListPlays(histories);
  PlayList plays;
  for (const PlayRecord& play : all_plays) {
    if (play.first_request_time >= interval.low && play.first_request_time <= interval.high)
      plays.push_back(&play);
  }
  return {{"timeline", BuildTimeline(histories, {interval.low, std::min(interval.high, end_time)})},
          {"plays", CountOutcomes(plays, end_time)},
          {"play_phases", SummarizePhases(plays)},
          {"plays_by_region", SummarizeRegions(plays, end_time)},
          {"slowest_load_processes", ListSlowestGroups(plays, &PlayRecord::process)},
          {"slowest_relays", ListSlowestGroups(plays, &PlayRecord::relay)},
          {"late_load_processes", ListLateProcesses(histories)}};
}

}  // namespace wavelength
