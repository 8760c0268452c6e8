#include "admission/placement/playback_planner.h"

#include "admission/cache/window_acceleration.h"
#include "admission/placement/candidates.h"
#include "admission/placement/region_choice.h"

namespace wavelength {
namespace {

bool LacksSchedule(const PlacementFailure& failure) {
  return failure && failure->reason == kScheduleShortage.reason;
}

// With less guard time left, a schedule that runs late is likely to underflow.
constexpr Duration kMinGuardTimeForLag = 1s;
// A viewer without a reservation asks again instead of waiting longer, as capacity may return.
constexpr Duration kMaxUnreservedStartupDelay = 10s;

// An interruption, the handshakes of a slow path and an equally long stall must end within 3 s.
Duration ComputeMaxStall(const PlannedStream& stream) {
  return 1450ms - std::min<Duration>(stream.guard_margin, 450ms);
}

bool AwaitsFill(const CacheIndex& cache, const PlannedStream& stream,
                const PlaybackPosition& position) {
  return stream.reservation.is_cached() && !ReadsWindow(stream.reservation) &&
         position.offset == 0_B &&
         cache.ComputeFillDelay(stream, position.splices.front().keyframe_index) > 0s;
}

// For this long, a seek waits for its varying floor to fit after a drop, and then only to fit the
// link. A client gives up after two minutes.
constexpr Duration kMaxFloorWait = 90s;
// A waiting client calls at least every 3 s, and its startup follows.
constexpr Duration kMaxPollDelay = 4s;

// The longest wait of a seek whose varying floor does not fit `link`.
Duration EstimateFloorDelay(Ledger& ledger, const PlannedStream& stream, ResourceId link) {
  LedgerResource& resource = ledger.GetResource(link);
  const LoadUnits floor = ledger.scale().ConvertLoad(stream.GetFloor().count());
  return std::max(kMaxFloorWait, resource.GetLoad().FindFloorDelay(resource.budget.limit - floor)) +
         kMaxPollDelay;
}

bool CanSeekWait(const Reservation& former, pb::ChangeCause cause, LedgerTime now) {
  const bool is_waiting = former.state == pb::STREAM_PAUSED && former.startup_delay > 0s &&
                          now < former.planned_at + kMaxFloorWait;
  return former.has_varying_floor() && (cause == pb::CAUSE_SEEK || is_waiting);
}

bool LeavesWindow(const CacheIndex& cache, const PlannedStream& stream,
                  const PlaybackPosition& position, LedgerTime now) {
  const Reservation& former = stream.reservation;
  // Earlier seeks out of the windows can have filled the origin, where a startup at the floor rate
  // would take minutes.
  if (!ReadsWindow(former)) return former.uses_origin() && cache.HasWindows(stream.title_version());
  const Reservation start = DraftStopped(stream, pb::STREAM_PAUSED, position);
  return !IsInCohort(stream, start, former.cohort, now) ||
         cache.FindCohortFill(stream, start, former.path.relay) == nullptr ||
         (position.offset == 0_B &&
          cache.ComputeFillDelay(stream, position.splices.front().keyframe_index) > 0s);
}

bool HasUnavailableNode(const Topology& topology, const PlannedStream& stream) {
  const auto is_up = std::bind_front(&Topology::IsUp, &topology);
  const auto lacks_relay = [](const Region& region) {
    return region.up_relay_count < std::ssize(region.relays);
  };
  return !std::ranges::all_of(topology.FindOrigins(*stream.title), is_up) ||
         lacks_relay(*stream.region) || lacks_relay(GetPresentRegion(topology, stream));
}

// kLate and kAboutToStall, for a stream whose relay has stopped sending.
Situation AssessLag(const PlannedStream& stream, const PlaybackPosition& position, LedgerTime now) {
  const auto delayed = DraftDelayedSend(stream, position, now);
  const Duration lag = delayed ? -delayed->send->lead : 0s;
  if (lag <= kMinGuardTime || delayed->initial_guard.guard_time >= kMinGuardTimeForLag) return 0;
  // A client with more video than that would keep playing, and its clock would lead the plan's.
  const bool may_stall = lag <= ComputeMaxStall(stream) &&
                         EstimateBufferedTime(stream.ladder, position) < kMinGuardTimeForLag;
  return situation::kLate | (may_stall ? situation::kAboutToStall : Situation());
}

// Tries the plan options of one call, and learns more of its situation from their failures.
class OptionSearch {
 public:
  OptionSearch(Ledger& ledger, const CacheIndex& cache, StreamPlacer& placer,
               const PlannedStream& stream, PlaybackPosition& position)
      : ledger_(ledger), cache_(cache), placer_(placer), stream_(stream), position_(position) {}

  // `rules` restrict the path. `is_protected` is true for a failover that P5 bounds. If
  // `assumes_full_relays`, a shortage of capacity skips the options before the forced ones.
  PlanResult Run(pb::ChangeCause cause, Situation facts, PlacementRules rules,
                 bool is_protected = false, bool assumes_full_relays = false) {
    using namespace situation;  // NOLINT(google-build-using-namespace)
    shortage_ = kScheduleShortage;
    max_startup_delay_ = Duration::max();
    if (!stream_.reservation.has_path()) max_startup_delay_ = kMaxUnreservedStartupDelay;
    if (is_protected) max_startup_delay_ = ComputeMaxStall(stream_);
    const uint32_t former_rendition = stream_.reservation.rendition();
    std::optional<ResourceId> saturated_link;
    // No load can be added on such an origin, so only a plan that needs no more of it is logged.
    const bool is_origin_cut_off =
        stream_.reservation.uses_origin() &&
        ledger_.topology().IsCutOffFromLeader(stream_.reservation.path.origin, ledger_.now());
    const bool can_await_probe =
        !is_origin_cut_off && !stream_.unmeasured_aborts.IsProbeOverdue(ledger_.now());
    for (const PlanOption& option : ListPlanOptions()) {
      if (!option.AppliesTo(facts)) continue;
      if (assumes_full_relays && shortage_.resource && (facts & kNoSchedule) == 0 &&
          option.priority != Priority::kForced && option.action != PlanAction::kRestart) {
        continue;
      }
      if (saturated_link && option.priority == Priority::kForced) {
        return Shortage{RefusalReason::kUnmeasured, saturated_link};
      }
      // A cheaper plan is better than a stall during a measurement.
      rules.needs_measurement = ((facts & kInterrupted) != 0 || !can_await_probe) &&
                                option.priority < Priority::kCritical;
      rules.keeps_floor_limit = (facts & (kKeepsFloorLimit | kInterrupted)) == kKeepsFloorLimit;
      const PlacementFailure failure = TryOption(option, rules);
      if (!failure) {
        is_forced_ = option.priority == Priority::kForced;
        // shortage_ is then what has refused the higher rendition.
        const bool is_lowered =
            (facts & kStart) != 0 && stream_.reservation.rendition() > former_rendition;
        return StreamChange{stream_.id, cause, position_.GetClockMode(), option.name,
                            is_lowered ? shortage_.resource : std::nullopt};
      }
      if (failure->resource || LacksSchedule(shortage_)) shortage_ = *failure;
      if (option.priority < Priority::kChange) continue;
      facts = LacksSchedule(failure) ? facts | kNoSchedule : facts & ~kNoSchedule;
      if (LacksSchedule(failure) && is_protected && stream_.access_rate) facts |= kExceedsMaxRate;
      // A player of segments cannot wait through a long startup either.
      const bool needs_short_startup =
          is_protected || (stream_.segment_lead > 0s && position_.offset == 0_B);
      if (!position_.clock_origin && needs_short_startup && (facts & kHasFloor) != 0) {
        facts |= kStalledFailover;
      }
      if (option.action == PlanAction::kRestart) facts &= ~(kLate | kAboutToStall);
      if (!failure->resource) continue;
      LedgerResource& resource = ledger_.GetResource(*failure->resource);
      if (resource.FindHeadroom() < 0) facts |= kMayTakeSpare;
      // The measurement of the link ends sooner than a startup at the floor rate would.
      if (resource.budget.is_saturated && (facts & kInterrupted) != 0 && !is_protected) {
        saturated_link = failure->resource;
        max_startup_delay_ = std::max(ComputeMaxStall(stream_),
                                      stream_.reservation.GetStartupEndTime() - ledger_.now());
      }
    }
    return shortage_;
  }

  // Whether Run has taken a forced option.
  bool is_forced() const { return is_forced_; }

 private:
  PlacementFailure TryOption(const PlanOption& option, PlacementRules rules) {
    const Reservation& former = stream_.reservation;
    rules.priority = option.priority;
    rules.fetch_choice = option.fetch_choice;
    if (option.priority == Priority::kForced && former.is_cached()) {
      if (AwaitsFill(cache_, stream_, position_)) return Shortage();
      // It has a floor on no origin link, and on no other relay.
      PlacementRules cache_rules = rules;
      cache_rules.fetch_choice = FetchChoice::kCacheOnly;
      const bool leaves_relay = !rules.required_relay && rules.avoided_node == former.path.relay;
      if (!rules.required_relay) {
        cache_rules.required_relay = leaves_relay ? former.path.backup_relay : former.path.relay;
      }
      if (!leaves_relay && !ReadsWindow(former)) return TryOptionWithRules(option, cache_rules);
      if ((!leaves_relay ||
           ledger_.topology().IsUp(cache_rules.required_relay.value_or(kNoNode))) &&
          !TryOptionWithRules(option, cache_rules)) {
        return std::nullopt;
      }
      // No fill of its own is on the way, so other streams shed quality: on the relay of another
      // window, or else on an origin.
      cache_rules.required_relay = rules.required_relay;
      if (ReadsWindow(former) && !TryOptionWithRules(option, cache_rules)) return std::nullopt;
    }
    return TryOptionWithRules(option, rules);
  }

  PlacementFailure TryOptionWithRules(const PlanOption& option, const PlacementRules& rules) {
    if (option.action == PlanAction::kDelaySchedule) {
      auto draft = DraftDelayedSend(stream_, position_, ledger_.now());
      if (!draft || draft->startup_delay > max_startup_delay_) return kScheduleShortage;
      return placer_.PlaceStream(stream_, *std::move(draft), rules);
    }
    if (option.action == PlanAction::kRestart && position_.clock_origin) {
      position_.clock_origin.reset();
      max_client_lead_ = EstimateBufferedTime(stream_.ladder, position_);
    }

    const uint32_t current = position_.rendition();
    const auto [best, lowest] = stream_.renditions;
    switch (option.renditions) {
      case Renditions::kBest:
        return TryRenditions(option, rules, best, best);
      case Renditions::kCurrent:
        return TryRenditions(option, rules, current, current);
      case Renditions::kCurrentOrLower:
        return TryRenditions(option, rules, current, lowest);
      case Renditions::kLower:
        return TryRenditions(option, rules, current + 1, lowest);
      default:
        const PlacementFailure failure = TryRenditions(option, rules, lowest, lowest);
        // A longer startup is never a reason to keep a higher rendition.
        return LacksSchedule(failure) && (position_.offset > 0_B || !IsAtFloor(option))
                   ? TryRenditions(option, rules, current, current)
                   : failure;
    }
  }

  static bool IsAtFloor(const PlanOption& option) {
    return option.schedules.front().max_floor_multiple.has_value();
  }

  PlacementFailure TryRenditions(const PlanOption& option, const PlacementRules& rules,
                                 uint32_t first, uint32_t last) {
    PlacementFailure failure = shortage_;
    for (uint32_t rendition = first; rendition <= last; ++rendition) {
      for (SendOptions schedule : option.schedules) {
        // A limit on the rate lengthens the startup.
        if ((IsAtFloor(option) || stream_.access_rate) && option.priority != Priority::kForced) {
          schedule.max_startup_delay =
              option.limits_stall ? ComputeMaxStall(stream_) : max_startup_delay_;
        }
        schedule.guard_time = std::max(
            schedule.guard_time, std::min(kMinGuardTime + max_client_lead_, kFailoverGuardTime));
        failure = placer_.PlanRendition(stream_, position_, rendition, rules, schedule);
        if (!failure) return std::nullopt;
      }
    }
    return failure;
  }

  Ledger& ledger_;
  const CacheIndex& cache_;
  StreamPlacer& placer_;
  const PlannedStream& stream_;
  PlaybackPosition& position_;
  Duration max_startup_delay_{};
  // After a restart, a client keeps playing if its clock leads the plan's by less than the video
  // that it holds. That lead takes from the guard time for the rest of the plan.
  Duration max_client_lead_{};
  Shortage shortage_;  // The most informative failure.
  bool is_forced_ = false;
};

}  // namespace

Duration ComputeWindowWait(const StreamTableEntry& entry, LedgerTime now) {
  const auto& times = entry.window_refusal_times;
  return times && now <= times->second + 2 * kMaxWindowViewerBackoff ? now - times->first : 0us;
}

PlanResult PlaybackPlanner::PlanFailover(const PlannedStream& stream, PlaybackPosition& position,
                                         pb::ChangeCause cause,
                                         std::optional<NodeIndex> avoided_node, Situation facts) {
  using namespace situation;  // NOLINT(google-build-using-namespace)
  const Reservation& former = stream.reservation;
  const NodeIndex relay = former.path.relay;
  ledger_.RecordFailover(relay);
  const bool is_reported = relay == avoided_node;
  const bool has_backup =
      former.path.backup_relay && ledger_.topology().IsUp(*former.path.backup_relay);
  // The relay may be draining, or may have been silent only because of its origin.
  const bool may_stay = (!is_reported || !has_backup) && ledger_.topology().AcceptsPlans(relay);
  // A paused stream's backup is only its floor. It must not take the backups of playing streams.
  if (former.state != pb::STREAM_PAUSED) facts |= kInterrupted;

  Situation leaving_facts = facts | kFailover | AssessLag(stream, position, ledger_.now());
  if (!may_stay) leaving_facts |= kHasFloor;
  if (may_stay && !is_reported) leaving_facts |= kKeepsRendition;
  // A startup as short as a failover's may be that of the stream's last failover.
  const bool is_protected = (has_backup || !may_stay) && former.send &&
                            ledger_.now() + ComputeMaxStall(stream) >= former.GetStartupEndTime();
  OptionSearch search(ledger_, streams_.cache(), placer_, stream, position);
  const Region& region = GetPresentRegion(ledger_.topology(), stream);
  if (!may_stay && former.send && full_regions_.TakeShortcut(region, ledger_.now())) {
    PlanResult result = search.Run(cause, leaving_facts, {.avoided_node = relay}, is_protected,
                                   /*assumes_full_relays=*/true);
    if (std::holds_alternative<StreamChange>(result)) return result;
  }
  PlanResult result = search.Run(cause, leaving_facts, {.avoided_node = relay}, is_protected);
  if (search.is_forced()) full_regions_.RecordForcedFailover(region, ledger_.now());
  if (may_stay && std::holds_alternative<Shortage>(result)) {
    return search.Run(cause, facts | kStay | kHasFloor,
                      {.required_relay = relay, .avoided_node = relay});
  }
  return result;
}

PlanResult PlaybackPlanner::PlanDrain(const PlannedStream& stream, PlaybackPosition& position) {
  if (!HasUpRelay(ledger_.topology(), stream)) return kUnavailableNodeShortage;
  return OptionSearch(ledger_, streams_.cache(), placer_, stream, position)
      .Run(pb::CAUSE_DRAIN, situation::kDrain | situation::kKeepsRendition,
           {.avoided_node = stream.reservation.path.relay});
}

PlanResult PlaybackPlanner::PlanContinuation(const PlannedStream& stream,
                                             PlaybackPosition& position, pb::ChangeCause cause,
                                             std::optional<NodeIndex> avoided_node,
                                             std::optional<NodeIndex> required_relay) {
  using namespace situation;  // NOLINT(google-build-using-namespace)
  // Such a viewer would stall before its first byte arrives, and asks again when it does.
  if (stream.reservation.state == pb::STREAM_SUSPENDED && position.clock_origin &&
      EstimateBufferedTime(stream.ladder, position) < kMinGuardTime) {
    return Shortage();
  }
  const Reservation& former = stream.reservation;
  const NodeIndex relay = former.path.relay;
  const NodeIndex kept_relay = required_relay.value_or(former.has_path() ? relay : kNoNode);
  if (!HasUpRelay(ledger_.topology(), stream) && !ledger_.topology().AcceptsPlans(kept_relay)) {
    return kUnavailableNodeShortage;
  }
  position.is_connected &=
      former.has_path() && relay != avoided_node && ledger_.topology().AcceptsPlans(relay);
  Situation facts = 0;
  if (former.state == pb::STREAM_PAUSED && position.rendition() > stream.renditions.best) {
    facts |= kBelowBest;
  }
  const bool is_playing =
      former.send && position.offset > 0_B && ledger_.now() >= former.GetStartupEndTime();
  if (!is_playing && LeavesWindow(streams_.cache(), stream, position, ledger_.now())) {
    facts |= kLeavesWindow;
    // A window that is on its way has passed half of its cohort by then.
    if (ComputeWindowWait(streams_.GetEntry(stream.id), ledger_.now()) < kWindowCatchUpTime / 2) {
      facts |= kKeepsFloorLimit;
    }
  }
  if (former.has_path() && !position.is_connected &&
      (relay == avoided_node || !ledger_.topology().IsUp(relay))) {
    return PlanFailover(stream, position, cause, avoided_node, facts);
  }
  if (former.has_path()) facts |= kHasFloor;
  if (former.state == pb::STREAM_SUSPENDED) facts |= kMayTakeSpare;
  if (is_playing) {
    facts |= kReconnect | kInterrupted;
    if (HasUnavailableNode(ledger_.topology(), stream)) facts |= kMayTakeSpare;
  } else {
    facts |= kStart;
  }
  return OptionSearch(ledger_, streams_.cache(), placer_, stream, position)
      .Run(cause, facts,
           {.required_relay = required_relay,
            .avoided_node = avoided_node,
            .can_wait = CanSeekWait(former, cause, ledger_.now())});
}

PlanResult PlaybackPlanner::PlanSeek(const PlannedStream& stream, Duration time) {
  PlaybackPosition start = MakeStartPosition(stream, time);
  PlanResult result = PlanContinuation(stream, start, pb::CAUSE_SEEK);
  if (std::holds_alternative<StreamChange>(result)) return result;
  const bool awaits_fill = AwaitsFill(streams_.cache(), stream, start);
  const std::optional<ResourceId> link = std::get<Shortage>(result).resource;
  if (!awaits_fill && !(link && stream.reservation.has_varying_floor())) return result;
  Reservation paused = DraftStopped(stream, pb::STREAM_PAUSED, start);
  if (!awaits_fill) {
    paused.startup_delay = EstimateFloorDelay(ledger_, stream, *link);
    paused.splices.front().rendition = stream.reservation.rendition();
    streams_.ReplaceReservation(stream, std::move(paused));
    return StreamChange{stream.id, pb::CAUSE_SEEK, pb::CLOCK_STOPPED};
  }
  paused.startup_delay =
      streams_.cache().ComputeFillDelay(stream, start.splices.front().keyframe_index);
  if (const PlannedStream* fill =
          streams_.cache().FindCohortFill(stream, paused, paused.path.relay)) {
    paused.cache_fill_id = fill->id;
  } else {
    paused.splices.front().rendition = stream.reservation.rendition();
  }
  streams_.ReplaceReservation(stream, std::move(paused));
  return StreamChange{stream.id, pb::CAUSE_SEEK, pb::CLOCK_STOPPED};
}

}  // namespace wavelength
