#include "admission/placement/playback_planner.h"

#include "admission/placement/candidates.h"

namespace wavelength {
namespace {

constexpr Shortage kScheduleShortage{RefusalReason::kBufferTooSmall};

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

bool AwaitsFill(const PlannerState& state, const PlannedStream& stream,
                const PlaybackPosition& position) {
  return stream.reservation.is_cached() && position.offset == 0_B &&
         state.cache.ComputeFillDelay(stream, position.splices.front().keyframe_index) > 0s;
}

bool HasUnavailableNode(const Topology& topology, const PlannedStream& stream) {
  const auto is_up = std::bind_front(&Topology::IsUp, &topology);
  return !std::ranges::all_of(topology.FindOrigins(*stream.title), is_up) ||
         !std::ranges::all_of(stream.region->relays, is_up);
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
  OptionSearch(PlannerState& state, const PlannedStream& stream, PlaybackPosition& position)
      : state_(state), stream_(stream), position_(position) {}

  // `rules` restrict the path. `is_protected` is true for a failover that has a backup relay.
  PlanResult Run(pb::ChangeCause cause, Situation facts, PlacementRules rules,
                 bool is_protected = false) {
    using namespace situation;  // NOLINT(google-build-using-namespace)
    if (!stream_.reservation.has_path()) max_startup_delay_ = kMaxUnreservedStartupDelay;
    if (is_protected) max_startup_delay_ = ComputeMaxStall(stream_);
    for (const PlanOption& option : ListPlanOptions()) {
      if (!option.AppliesTo(facts)) continue;
      // A cheaper plan is better than a stall during a probe.
      rules.needs_measurement =
          (facts & kInterrupted) != 0 && option.priority < Priority::kCritical;
      const PlacementFailure failure = TryOption(option, rules);
      if (!failure) return StreamChange{stream_.id, cause, position_.GetClockMode(), option.name};
      if (failure->resource || LacksSchedule(shortage_)) shortage_ = *failure;
      if (option.priority < Priority::kChange) continue;
      facts = LacksSchedule(failure) ? facts | kNoSchedule : facts & ~kNoSchedule;
      if (!position_.clock_origin && is_protected && (facts & kHasFloor) != 0) {
        facts |= kStalledFailover;
      }
      if (option.action == PlanAction::kRestart) facts &= ~(kLate | kAboutToStall);
      if (failure->resource && state_.ledger.GetResource(*failure->resource).FindHeadroom() < 0) {
        facts |= kMayTakeSpare;
      }
    }
    return shortage_;
  }

 private:
  PlacementFailure TryOption(const PlanOption& option, PlacementRules rules) {
    const Reservation& former = stream_.reservation;
    rules.priority = option.priority;
    rules.fetch_choice = option.fetch_choice;
    if (option.priority == Priority::kForced && former.is_cached()) {
      // It has a floor on no origin link, and on no other relay.
      if (AwaitsFill(state_, stream_, position_)) return Shortage();
      rules.fetch_choice = FetchChoice::kCacheOnly;
      if (!rules.required_relay) {
        const StreamPath& path = former.path;
        rules.required_relay = rules.avoided_node == path.relay ? path.backup_relay : path.relay;
      }
    }
    if (option.action == PlanAction::kDelaySchedule) {
      auto draft = DraftDelayedSend(stream_, position_, state_.now());
      return draft ? PlaceStream(state_, stream_, *std::move(draft), rules) : kScheduleShortage;
    }
    if (option.action == PlanAction::kRestart) position_.clock_origin.reset();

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
        if (IsAtFloor(option) && option.priority != Priority::kForced) {
          schedule.max_startup_delay =
              option.limits_stall ? ComputeMaxStall(stream_) : max_startup_delay_;
        }
        failure = PlanRendition(state_, stream_, position_, rendition, rules, schedule);
        if (!failure) return std::nullopt;
      }
    }
    return failure;
  }

  PlannerState& state_;
  const PlannedStream& stream_;
  PlaybackPosition& position_;
  Duration max_startup_delay_ = Duration::max();
  Shortage shortage_ = kScheduleShortage;  // The most informative failure.
};

// `facts` describe the stream. Its client has reported the relay if that is `avoided_node`.
PlanResult PlanFailover(PlannerState& state, const PlannedStream& stream,
                        PlaybackPosition& position, pb::ChangeCause cause,
                        std::optional<NodeIndex> avoided_node, Situation facts) {
  using namespace situation;  // NOLINT(google-build-using-namespace)
  const Reservation& former = stream.reservation;
  const NodeIndex relay = former.path.relay;
  state.ledger.RecordFailover(relay);
  const bool is_reported = relay == avoided_node;
  const bool has_backup =
      former.path.backup_relay && state.topology.IsUp(*former.path.backup_relay);
  // The relay may be draining, or may have been silent only because of its origin.
  const bool may_stay = (!is_reported || !has_backup) && state.topology.AcceptsPlans(relay);
  // A paused stream's backup is only its floor. It must not take the backups of playing streams.
  if (former.state != pb::STREAM_PAUSED) facts |= kInterrupted;

  Situation leaving_facts = facts | kFailover | AssessLag(stream, position, state.now());
  if (has_backup && !may_stay) leaving_facts |= kHasFloor;
  if (may_stay && !is_reported) leaving_facts |= kKeepsRendition;
  const bool is_protected = has_backup && former.send && state.now() >= former.GetStartupEndTime();
  PlanResult result = OptionSearch(state, stream, position)
                          .Run(cause, leaving_facts, {.avoided_node = relay}, is_protected);
  if (may_stay && std::holds_alternative<Shortage>(result)) {
    return OptionSearch(state, stream, position)
        .Run(cause, facts | kStay | kHasFloor, {.required_relay = relay, .avoided_node = relay});
  }
  return result;
}

}  // namespace

PlacementFailure PlanRendition(PlannerState& state, const PlannedStream& stream,
                               const PlaybackPosition& position, uint32_t rendition,
                               PlacementRules rules, const SendOptions& options) {
  const auto switched = SwitchRendition(stream, position, rendition);
  auto draft = switched ? DraftJoinedSend(state.config, state.ledger, stream, *switched, options)
                        : std::nullopt;
  if (!draft) return kScheduleShortage;
  rules.is_lowest_rendition = rendition == stream.renditions.lowest;
  if (position.is_connected) {
    rules.required_relay = stream.reservation.path.relay;
    rules.fetched_offset = switched->fetched_offset;
  }
  return PlaceStream(state, stream, *std::move(draft), rules);
}

PlacementFailure PlanAdmission(PlannerState& state, const PlannedStream& stream) {
  PlacementRules rules;
  if (stream.reservation.state == pb::STREAM_QUEUED)
    rules.arrival_time = stream.reservation.planned_at;
  PlacementFailure failure =
      NodeRanker(state.topology, state.cache, state.ledger, state.random, stream, rules)
          .CheckHeadroom();
  if (failure) return failure;
  const auto [best, lowest] = stream.renditions;
  const auto last = std::clamp<uint32_t>(state.config.max_initial_rendition, best, lowest);
  const PlaybackPosition position = MakeStartPosition(stream, stream.requested_position);
  for (uint32_t rendition = best; rendition <= last; ++rendition) {
    failure = PlanRendition(state, stream, position, rendition, rules);
    if (!failure || failure->reason == RefusalReason::kUnmeasured) break;
  }
  return failure;
}

PlanResult PlanDrain(PlannerState& state, const PlannedStream& stream, PlaybackPosition& position) {
  return OptionSearch(state, stream, position)
      .Run(pb::CAUSE_DRAIN, situation::kDrain | situation::kKeepsRendition,
           {.avoided_node = stream.reservation.path.relay});
}

PlanResult PlanContinuation(PlannerState& state, const PlannedStream& stream,
                            PlaybackPosition& position, pb::ChangeCause cause,
                            std::optional<NodeIndex> avoided_node) {
  using namespace situation;  // NOLINT(google-build-using-namespace)
  // Such a viewer would stall before its first byte arrives, and asks again when it does.
  if (stream.reservation.state == pb::STREAM_SUSPENDED && position.clock_origin &&
      EstimateBufferedTime(stream.ladder, position) < kMinGuardTime) {
    return Shortage();
  }
  const Reservation& former = stream.reservation;
  const NodeIndex relay = former.path.relay;
  position.is_connected &=
      former.has_path() && relay != avoided_node && state.topology.AcceptsPlans(relay);
  Situation facts = 0;
  if (former.state == pb::STREAM_PAUSED && position.rendition() > stream.renditions.best) {
    facts |= kBelowBest;
  }
  if (former.has_path() && !position.is_connected &&
      (relay == avoided_node || !state.topology.IsUp(relay))) {
    return PlanFailover(state, stream, position, cause, avoided_node, facts);
  }
  if (former.has_path()) facts |= kHasFloor;
  if (former.state == pb::STREAM_SUSPENDED) facts |= kMayTakeSpare;
  if (former.send && position.offset > 0_B && state.now() >= former.GetStartupEndTime()) {
    facts |= kReconnect | kInterrupted;
    if (HasUnavailableNode(state.topology, stream)) facts |= kMayTakeSpare;
  } else {
    facts |= kStart;
  }
  return OptionSearch(state, stream, position).Run(cause, facts, {.avoided_node = avoided_node});
}

PlanResult PlanSeek(PlannerState& state, const PlannedStream& stream, Duration time) {
  PlaybackPosition start = MakeStartPosition(stream, time);
  PlanResult result = PlanContinuation(state, stream, start, pb::CAUSE_SEEK);
  if (std::holds_alternative<StreamChange>(result) || !AwaitsFill(state, stream, start))
    return result;
  Reservation paused = DraftStopped(stream, pb::STREAM_PAUSED, start);
  paused.startup_delay = state.cache.ComputeFillDelay(stream, start.splices.front().keyframe_index);
  if (const StreamId fill_id = state.cache.FindUsableFill(stream, paused, paused.path.relay)) {
    paused.cache_fill_id = fill_id;
  } else {
    paused.splices.front().rendition = stream.reservation.rendition();
  }
  state.streams.ReplaceReservation(stream, std::move(paused));
  return StreamChange{stream.id, pb::CAUSE_SEEK, pb::CLOCK_STOPPED};
}

StreamChange ParkStream(PlannerState& state, const PlannedStream& stream, pb::ChangeCause cause) {
  const Reservation& former = stream.reservation;
  state.streams.ReplaceReservation(stream,
                                   {.state = pb::STREAM_PARKED,
                                    .splices = former.splices,
                                    .stopped_position = EstimatePosition(former, state.now())});
  return {stream.id, cause, pb::CLOCK_STOPPED};
}

StreamChange EndStream(PlannerState& state, const PlannedStream& stream, pb::ChangeCause cause) {
  state.streams.ReplaceReservation(
      stream, {.state = pb::STREAM_ENDED, .fill_rate = stream.reservation.fill_rate});
  return {stream.id, cause, pb::CLOCK_STOPPED};
}

}  // namespace wavelength
