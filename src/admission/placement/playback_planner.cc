#include "admission/placement/playback_planner.h"

#include "admission/placement/candidates.h"

namespace wavelength {
namespace {

constexpr Shortage kNoSchedule{RefusalReason::kBufferTooSmall};

bool LacksSchedule(const PlacementFailure& failure) {
  return failure && failure->reason == kNoSchedule.reason;
}

bool LacksSpare(PlannerState& state, const Shortage& shortage) {
  return shortage.resource && state.ledger.GetResource(*shortage.resource).FindHeadroom() < 0;
}

// The lowest rate at which a running clock does not underflow.
constexpr SendOptions kMinGuardOptions{.guard_time = kMinGuardTime};
// With less guard time left, a schedule that runs late is likely to underflow.
constexpr Duration kMinGuardTimeForLag = 1s;
// The interruption and an equally long stall must end within 3 s.
constexpr Duration kMaxLagForStall = 1450ms;

// Near a demanding scene, the floor itself needs a full buffer first, which can take a minute.
constexpr std::array kFloorMultiples{2.0, 1.4, 1.0};
// A viewer without a reservation asks again instead of waiting longer, as capacity may return.
constexpr Duration kMaxUnreservedStartupDelay = 10s;

// Such a stream must play again within 3 s, even if earlier failovers have taken its backup
// capacity to catch up. A start at the floor rate can take much longer.
bool IsProtectedFailover(const PlannerState& state, const Reservation& reservation,
                         const PlacementRules& rules) {
  const StreamPath& path = reservation.path;
  return reservation.send && state.now() >= reservation.GetStartupEndTime() &&
         rules.avoided_node == path.relay && !rules.required_relay && path.backup_relay &&
         state.topology.IsUp(*path.backup_relay);
}

// Keeps the rendition if no switch is possible, as after the last keyframe.
PlacementFailure PlanLowestRendition(PlannerState& state, const PlannedStream& stream,
                                     const PlaybackPosition& position, const PlacementRules& rules,
                                     const SendOptions& options) {
  const auto failure =
      PlanRendition(state, stream, position, stream.renditions.lowest, rules, options);
  if (!LacksSchedule(failure)) return failure;
  return PlanRendition(state, stream, position, position.rendition(), rules, options);
}

// Tries each rendition below position.rendition(), which had `failure`, and then the floor.
PlacementFailure PlanLowerRate(PlannerState& state, const PlannedStream& stream,
                               const PlaybackPosition& position, PlacementRules rules,
                               PlacementFailure failure) {
  const uint32_t lowest = stream.renditions.lowest;
  for (uint32_t rendition = position.rendition() + 1; rendition <= lowest; ++rendition) {
    failure = PlanRendition(state, stream, position, rendition, rules, kDowngradeOptions);
    if (!failure) return std::nullopt;
  }
  // A paused stream's backup is only its floor. It must not take the backups of playing streams.
  const pb::StreamState stream_state = stream.reservation.state;
  const bool is_interrupted =
      rules.priority == Priority::kUrgent && stream_state != pb::STREAM_PAUSED;
  // Playing without a backup is better than staying suspended. If a capacity drop or a failure has
  // taken the spare, a long startup delay does not restore it.
  if (is_interrupted || stream_state == pb::STREAM_SUSPENDED || LacksSpare(state, *failure)) {
    rules.priority = is_interrupted ? Priority::kCritical : Priority::kUrgent;
    for (const SendOptions& options : {kDowngradeOptions, kMinGuardOptions}) {
      if (!PlanLowestRendition(state, stream, position, rules, options)) return std::nullopt;
    }
  }
  rules.fetch_choice = FetchChoice::kSameAsSend;
  Duration max_delay = stream.reservation.has_path() ? Duration::max() : kMaxUnreservedStartupDelay;
  if (IsProtectedFailover(state, stream.reservation, rules)) max_delay = kMaxLagForStall;
  for (const double multiple : kFloorMultiples) {
    failure = PlanRendition(state, stream, position, lowest, rules,
                            MakeFloorOptions(multiple, max_delay));
    if (!failure) break;
  }
  return failure;
}

// As PlanFailover, for a stream whose relay has stopped sending. If too little guard time is left
// to run the former schedule late, the stream catches up, or else stalls at once: a stall that
// began with the underflow would end too late.
PlacementFailure PlanInterruptedFailover(PlannerState& state, const PlannedStream& stream,
                                         PlaybackPosition& position) {
  const auto delayed = DraftDelayedSend(state, stream, position);
  const Duration lag = delayed ? -delayed->send->lead : 0s;
  if (lag <= kMinGuardTime || delayed->initial_guard.guard_time >= kMinGuardTimeForLag) {
    return PlanFailover(state, stream, position);
  }

  for (const Priority priority : {Priority::kUrgent, Priority::kCritical}) {
    const PlacementRules rules{.priority = priority,
                               .fetch_choice = FetchChoice::kSameAsSend,
                               .avoided_node = stream.reservation.path.relay};
    for (uint32_t index = position.rendition(); index <= stream.renditions.lowest; ++index) {
      for (const SendOptions& options : {kDowngradeOptions, kMinGuardOptions}) {
        if (!PlanRendition(state, stream, position, index, rules, options)) return std::nullopt;
      }
    }
  }
  // A client with more video than that would keep playing, and its clock would lead the plan's.
  if (lag <= kMaxLagForStall &&
      EstimateBufferedTime(stream.ladder, position) < kMinGuardTimeForLag) {
    position.clock_origin.reset();
  }
  return PlanFailover(state, stream, position);
}

// Whether a node that the stream could use has failed, or `shortage` names a resource whose spare a
// failure or a capacity drop has already taken.
bool IsSpareInUse(PlannerState& state, const PlannedStream& stream, const Shortage& shortage) {
  const auto is_up = [&](NodeIndex node) { return state.topology.IsUp(node); };
  return !std::ranges::all_of(state.topology.FindOrigins(*stream.title), is_up) ||
         !std::ranges::all_of(stream.region->relays, is_up) || LacksSpare(state, shortage);
}

// A playing stream reconnects to a relay that has not failed. It recovers as in a failover, but
// prefers a lower rendition to the backup capacity of other streams.
PlacementFailure PlanReconnect(PlannerState& state, const PlannedStream& stream,
                               const PlaybackPosition& position, PlacementRules rules,
                               const Shortage& shortage) {
  if (IsSpareInUse(state, stream, shortage)) {
    rules.priority = Priority::kUrgent;
    return PlanRendition(state, stream, position, position.rendition(), rules,
                         {.guard_time = kFailoverGuardTime});
  }
  for (uint32_t index = position.rendition(); index <= stream.renditions.lowest; ++index) {
    for (const FetchChoice choice : {FetchChoice::kBalanced, FetchChoice::kSameAsSend}) {
      rules.fetch_choice = choice;
      if (!PlanRendition(state, stream, position, index, rules, kDowngradeOptions))
        return std::nullopt;
    }
  }
  // The floor covers the lowest rendition, but not always the frames before the switch to it.
  const SendOptions options = MakeFloorOptions(1, kMaxLagForStall);
  if (!PlanLowestRendition(state, stream, position, rules, options)) return std::nullopt;
  rules.priority = Priority::kUrgent;
  return PlanLowestRendition(state, stream, position, rules, options);
}

bool AwaitsFill(const PlannerState& state, const PlannedStream& stream,
                const PlaybackPosition& position) {
  return stream.reservation.is_cached() && position.offset == 0_B &&
         state.cache.ComputeFillDelay(stream, position.splices.front().keyframe_index) > 0s;
}

// The floor does not cover the frames before a switch, so a stream may have to exceed it briefly.
// The renegotiator clears any overcommitment that results.
PlacementFailure ForcePlan(PlannerState& state, const PlannedStream& stream,
                           const PlaybackPosition& position, PlacementRules rules) {
  const bool needs_short_startup =
      !position.clock_origin && IsProtectedFailover(state, stream.reservation, rules);
  rules.priority = Priority::kForced;
  rules.fetch_choice = FetchChoice::kSameAsSend;
  if (stream.reservation.is_cached()) {
    // It has a floor on no origin link, and on no other relay.
    if (AwaitsFill(state, stream, position)) return Shortage();
    const StreamPath& path = stream.reservation.path;
    rules.fetch_choice = FetchChoice::kCacheOnly;
    if (!rules.required_relay) {
      rules.required_relay = rules.avoided_node == path.relay ? path.backup_relay : path.relay;
    }
  }
  return PlanLowestRendition(state, stream, position, rules,
                             needs_short_startup ? kMinGuardOptions : MakeFloorOptions());
}

// The rest of PlanContinuation, after the stream's rendition had `failure` under `rules`.
PlacementFailure PlanAfterShortage(PlannerState& state, const PlannedStream& stream,
                                   PlaybackPosition& position, PlacementRules rules,
                                   PlacementFailure failure, bool leaves_relay) {
  const StreamPath path = stream.reservation.path;
  const bool is_reported = path.relay == rules.avoided_node;
  const bool has_backup = path.backup_relay && state.topology.IsUp(*path.backup_relay);
  if (leaves_relay) {
    if (!PlanInterruptedFailover(state, stream, position)) return std::nullopt;
    rules = {.priority = Priority::kUrgent, .avoided_node = path.relay};
    if ((!is_reported || !has_backup) && state.topology.AcceptsPlans(path.relay)) {
      // A lower rendition on another relay is better than a relay that the client has reported.
      if (is_reported && !PlanLowerRate(state, stream, position, rules, failure)) {
        return std::nullopt;
      }
      // No other relay has free capacity. This one is draining, or was only silent because of its
      // origin.
      rules.required_relay = path.relay;
      if (!PlanRendition(state, stream, position, position.rendition(), rules)) return std::nullopt;
    }
  } else if (stream.reservation.send && position.offset > 0_B &&
             state.now() >= stream.reservation.GetStartupEndTime()) {
    if (!PlanReconnect(state, stream, position, rules, *failure)) return std::nullopt;
    rules.priority = Priority::kUrgent;
  }
  if (!PlanLowerRate(state, stream, position, rules, failure)) return std::nullopt;

  const bool has_floor =
      stream.reservation.has_path() && (!leaves_relay || rules.required_relay || has_backup);
  return has_floor && !ForcePlan(state, stream, position, rules) ? std::nullopt : failure;
}

}  // namespace

PlacementFailure PlanRendition(PlannerState& state, const PlannedStream& stream,
                               const PlaybackPosition& position, uint32_t rendition,
                               PlacementRules rules, const SendOptions& options) {
  const auto switched = SwitchRendition(stream, position, rendition);
  auto draft = switched ? DraftJoinedSend(state, stream, *switched, options) : std::nullopt;
  if (!draft) return kNoSchedule;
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
  PlacementFailure failure = CheckHeadroom(state, stream, rules);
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

PlacementFailure PlanFailover(PlannerState& state, const PlannedStream& stream,
                              const PlaybackPosition& position) {
  PlacementRules rules{.priority = Priority::kUrgent,
                       .avoided_node = stream.reservation.path.relay};
  const auto failure = PlanRendition(state, stream, position, position.rendition(), rules,
                                     {.guard_time = kFailoverGuardTime});
  if (!failure || LacksSchedule(failure)) return failure;
  auto draft = DraftDelayedSend(state, stream, position);
  rules.fetch_choice = FetchChoice::kSameAsSend;
  return draft ? PlaceStream(state, stream, *std::move(draft), rules) : failure;
}

PlacementFailure PlanContinuation(PlannerState& state, const PlannedStream& stream,
                                  PlaybackPosition& position,
                                  std::optional<NodeIndex> avoided_node) {
  // Such a viewer would stall before its first byte arrives, and asks again when it does.
  if (stream.reservation.state == pb::STREAM_SUSPENDED && position.clock_origin &&
      EstimateBufferedTime(stream.ladder, position) < kMinGuardTime) {
    return Shortage();
  }
  const bool has_path = stream.reservation.has_path();
  const StreamPath path = stream.reservation.path;
  position.is_connected &=
      has_path && path.relay != avoided_node && state.topology.AcceptsPlans(path.relay);
  const bool leaves_relay = has_path && !position.is_connected &&
                            (path.relay == avoided_node || !state.topology.IsUp(path.relay));
  if (leaves_relay) state.ledger.RecordFailover(path.relay);

  // An upgrade that fits now would otherwise follow the resume as a second change.
  const uint32_t best = stream.renditions.best;
  if (stream.reservation.state == pb::STREAM_PAUSED && position.rendition() > best &&
      !PlanRendition(state, stream, position, best,
                     {.priority = Priority::kUpgrade, .avoided_node = avoided_node})) {
    return std::nullopt;
  }
  PlacementRules rules{.priority = Priority::kChange, .avoided_node = avoided_node};
  PlacementFailure failure = PlanRendition(state, stream, position, position.rendition(), rules);
  if (LacksSchedule(failure) && position.clock_origin) {
    position.clock_origin.reset();
    failure = PlanRendition(state, stream, position, position.rendition(), rules);
  }
  if (!failure) return std::nullopt;
  return PlanAfterShortage(state, stream, position, rules, failure, leaves_relay);
}

std::variant<StreamChange, Shortage> PlanSeek(PlannerState& state, const PlannedStream& stream,
                                              Duration time) {
  PlaybackPosition start = MakeStartPosition(stream, time);
  const PlacementFailure failure = PlanContinuation(state, stream, start, std::nullopt);
  if (!failure) return StreamChange{stream.id, pb::CAUSE_SEEK, pb::CLOCK_STARTS_ON_CONNECT};
  if (!AwaitsFill(state, stream, start)) return *failure;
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
