#include "simulation/history_check.h"

#include <algorithm>
#include <map>

#include "checker/audit_index.h"
#include "checker/checker.h"
#include "checker/segment_playout.h"
#include "protocol/access_limit.h"
#include "simulation/fault_intervals.h"

namespace wavelength {
namespace {

constexpr Duration kMaxAdmissionOutage = 1500ms;

// Whether `network` is no worse than the rural profile.
bool SupportsTimeBounds(const NetworkProfile& network) {
  const NetworkProfile& rural =
      std::ranges::find(kNetworkProfiles, "rural", &NamedNetworkProfile::name)->profile;
  return network.backbone_round_trip <= rural.backbone_round_trip &&
         network.access_round_trip <= rural.access_round_trip &&
         network.access_loss <= rural.access_loss;
}

// P3 to P5 assume CPU time and a network on which they are promised. Except for the bound of a
// stall, time bounds also assume one failure at a time.
std::vector<ViolationKind> ListExcusedKinds(const SimulationPlan& plan) {
  using enum ViolationKind;
  const bool has_slow_access =
      std::ranges::count(plan.scenario.faults, kAccessLinksTarget, &Fault::target) > 0;
  const bool bounds_stalls = SupportsTimeBounds(plan.scenario.network) &&
                             plan.starvations.empty() &&
                             !(plan.has_overlapping_faults && has_slow_access);
  std::vector<ViolationKind> kinds;
  if (!bounds_stalls) kinds.push_back(kStall);
  if (!bounds_stalls || plan.has_overlapping_faults)
    kinds.insert(kinds.end(), {kLateFailover, kLateRenegotiation});
  if (plan.has_overlapping_faults) kinds.push_back(kLateQueueReply);
  return kinds;
}

// The stated wait allows for one failed server, and a poll can meet both a relay and the leader.
// Extends each wait that overlaps the failure of a group with the leader by the documented delay.
void ExtendQueueDeadlines(const Scenario& scenario, std::vector<ViewerEvent>& events) {
  constexpr Duration kMaxQueueReplyDelay = 1s;
  const auto outages = ListFaultIntervals(scenario, [](const Fault& fault) {
    return fault.target.starts_with("controller-leader") && !IsRecoveryAction(fault.action);
  });
  for (ViewerEvent& event : events) {
    const auto overlaps_wait = [&](const ValueInterval<Duration>& outage) {
      return outage.low <= event.time + Duration(event.value) && event.time <= outage.high;
    };
    if (event.kind == ViewerEventKind::kQueued && std::ranges::any_of(outages, overlaps_wait))
      event.value += kMaxQueueReplyDelay.count();
  }
}

// Whether `failure` resets no connection, so that only a timeout reveals it to a viewer.
bool IsSilentFailure(const Scenario& scenario, const NodeFailure& failure) {
  return !failure.lacks_only_origins &&
         std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
           using enum FaultAction;
           return fault.time == failure.start &&
                  (fault.action == kPause || fault.action == kIsolate ||
                   fault.action == kPowerLoss);
         });
}

// For each HLS viewer, the disjoint intervals in which a request waited for a silent relay. Each
// ends kFailoverBound after the viewer's next request. See RecordSegmentRequest.
std::map<int64_t, std::vector<ValueInterval<Duration>>> ListBlockedIntervals(
    const Scenario& scenario, const History& history) {
  std::map<int64_t, std::vector<const ViewerEvent*>> requests_by_viewer;
  for (const ViewerEvent& event : history.viewer_events) {
    if (event.kind == ViewerEventKind::kCallConnected)
      requests_by_viewer[event.viewer].push_back(&event);
  }
  std::map<int64_t, std::vector<ValueInterval<Duration>>> intervals_by_viewer;
  for (const auto& [viewer, requests] : requests_by_viewer) {
    auto& intervals = intervals_by_viewer[viewer];
    for (size_t index = 0; index < requests.size(); ++index) {
      const ViewerEvent& request = *requests[index];
      const Duration next_time =
          index + 1 < requests.size() ? requests[index + 1]->time : history.duration;
      for (const NodeFailure& failure : history.failures) {
        const Duration start = std::max(request.time, failure.start);
        if (failure.node != request.detail || !IsSilentFailure(scenario, failure) ||
            start > std::min(next_time, failure.end.value_or(next_time))) {
          continue;
        }
        if (intervals.empty() || intervals.back().high < start) intervals.push_back({start, start});
        intervals.back().high = next_time + kFailoverBound;
      }
    }
  }
  return intervals_by_viewer;
}

// Removes the stalls that lie within a blocked interval of their viewer, and exempts the
// disconnections in such an interval from the failover bound.
void ExcuseBlockedSegmentPlayers(const Scenario& scenario, History& history) {
  using enum ViewerEventKind;
  auto intervals_by_viewer = ListBlockedIntervals(scenario, history);
  const auto is_blocked = [&](int64_t viewer, Duration start, Duration end) {
    return std::ranges::any_of(intervals_by_viewer[viewer], [&](const auto& interval) {
      return interval.low <= start && end <= interval.high;
    });
  };
  std::vector<ViewerEvent>& events = history.viewer_events;
  std::vector<ViewerEvent> checked_events;
  for (auto event = events.begin(); event != events.end(); ++event) {
    if (event->kind == kCallConnected) continue;
    if (event->kind == kStalled) {
      const auto end = std::find_if(event + 1, events.end(), [&](const ViewerEvent& later) {
        return later.viewer == event->viewer &&
               (StartsPlayout(later.kind) || StopsPlayout(later.kind));
      });
      const Duration end_time = end == events.end() ? history.duration : end->time;
      if (is_blocked(event->viewer, event->time, end_time)) continue;
    }
    if (event->kind == kDisconnected && is_blocked(event->viewer, event->time, event->time))
      event->detail = kReplanDetail;
    checked_events.push_back(std::move(*event));
  }
  events = std::move(checked_events);
}

Duration GetFailoverTarget(const Scenario& scenario, bool is_segmented) {
  using enum FaultAction;
  const bool has_silent_fault = std::ranges::any_of(scenario.faults, [](const Fault& fault) {
    return fault.action == kPause || fault.action == kIsolate || fault.action == kPowerLoss;
  });
  // A locate and a media request on new connections, and the controller's prepare and commit.
  const NetworkProfile& network = scenario.network;
  const Duration path_delay = 6 * network.access_round_trip + 6 * network.backbone_round_trip;
  // An HLS player waits before it repeats a request, and connects to a redirecting relay first.
  return (has_silent_fault ? 2000ms : 500ms) + path_delay +
         (is_segmented ? kSegmentRetryDelay + 3 * network.access_round_trip : 0s);
}

// Whether a relay stops answering a controller although its origins still hear it. It may then be
// serving its viewers, so their streams are kept.
bool HidesViewersFromControllers(const Fault& fault) {
  if (fault.action != FaultAction::kIsolate) return false;
  const auto has_peer = [&](const char* peer) { return std::ranges::count(fault.peers, peer) > 0; };
  if (fault.target.starts_with("controller")) return has_peer("relays");
  const bool receives_nothing =
      fault.peers.empty() && fault.direction == IsolationDirection::kInbound;
  return fault.target.starts_with("relay") && (has_peer("controllers") || receives_nothing);
}

// The leader blames a viewer's link for a drop of its relay's egress until it knows of that drop,
// which other faults can delay.
void CheckAccessDowngrades(const SimulationPlan& plan, SimulatedWorld& world) {
  const auto slows_viewers = [&](const Fault& fault) {
    return fault.target == kAccessLinksTarget ||
           (plan.has_overlapping_faults && fault.target.starts_with("relay") &&
            fault.target.ends_with("/egress"));
  };
  if (std::ranges::any_of(plan.scenario.faults, slows_viewers)) return;
  for (const auto& batch : world.log.batches()) {
    for (const pb::LogRecord& record : batch->records()) {
      if (record.stream().plan_option() != kSlowAccessPlanOption) continue;
      return world.ReportViolation(
          fmt::format("stream {:016x} was downgraded for its healthy access link",
                      record.stream().stream_id()));
    }
  }
}

void CheckTargets(const Scenario& scenario, const HistoryReport& report, SimulatedWorld& world) {
  const auto check_duration = [&](std::string_view name, Duration duration, Duration limit) {
    if (duration > limit)
      world.ReportViolation(fmt::format("{} is {:.3f}", name, ToSeconds(duration)));
  };
  if (SupportsTimeBounds(scenario.network)) {
    const auto check_failover = [&](StreamId id, Duration duration, bool is_segmented) {
      check_duration(fmt::format("max_failover_s (stream {:016x})", id), duration,
                     GetFailoverTarget(scenario, is_segmented));
    };
    check_failover(report.slowest_continuous_failover_stream, report.max_continuous_failover,
                   /*is_segmented=*/false);
    if (report.max_failover > report.max_continuous_failover)
      check_failover(report.slowest_failover_stream, report.max_failover, /*is_segmented=*/true);
    check_duration("max_measured_overcommit_s", report.max_measured_overcommit, 2s);
  }
  // A viewer also waits for its handshakes, its call and the controller's prepare.
  const NetworkProfile& network = scenario.network;
  check_duration("max_log_gap_s", report.max_log_gap, kMaxAdmissionOutage);
  check_duration(
      "max_admission_outage_s", report.max_admission_outage,
      kMaxAdmissionOutage + 3 * network.access_round_trip + 4 * network.backbone_round_trip);
  check_duration(fmt::format("max_reclaim_s (stream {:016x})", report.slowest_reclaim_stream),
                 report.max_reclaim, 15s);
}

}  // namespace

HistoryReport CheckRecordedHistory(const SimulationPlan& plan, History history,
                                   SimulatedWorld& world) {
  history.viewer_events = world.viewer_events;
  if (plan.has_correlated_faults) ExtendQueueDeadlines(plan.scenario, history.viewer_events);
  if (world.model.excuses_segment_player_stalls)
    ExcuseBlockedSegmentPlayers(plan.scenario, history);
  history.viewer_events.push_back({.time = history.measurement_window.high,
                                   .viewer = -1,
                                   .kind = ViewerEventKind::kPlayedBytes,
                                   .value = world.played_size.count()});
  history.shard_logs.resize(world.cluster.GetShardCount());
  for (const auto& batch : world.log.batches()) {
    // Simulated controllers get the true time as their Unix time.
    history.shard_logs[batch->shard()].push_back({Duration(batch->unix_time_us()), batch});
  }
  history.has_overlapping_faults = plan.has_overlapping_faults;
  // Its record can follow the batch in progress, and that of the changes which make room for it.
  history.failover_delay = 3 * plan.model.store_latency + 2 * plan.model.node_answer_delay;
  for (const auto& title : history.titles)
    history.origins_by_title[title.get()] = world.titles.FindByVersion(title->version())->origins;
  if (!plan.has_overlapping_faults) {
    history.relay_partitions = ListFaultIntervals(plan.scenario, HidesViewersFromControllers);
  }
  HistoryReport report = CheckHistory(std::move(history));
  for (std::string& description : report.violations.ListDescriptions(ListExcusedKinds(plan))) {
    world.violations.push_back(std::move(description));
  }
  if ((plan.checks_targets || plan.has_correlated_faults) && !plan.has_overlapping_faults &&
      SupportsTimeBounds(plan.scenario.network) && report.suspended_count > 0) {
    world.ReportViolation(fmt::format("{} streams were suspended", report.suspended_count));
  }
  if (SupportsTimeBounds(plan.scenario.network)) CheckAccessDowngrades(plan, world);
  if (plan.checks_targets) CheckTargets(plan.scenario, report, world);
  return report;
}

}  // namespace wavelength
