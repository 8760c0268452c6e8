#include "admission/replanning/load_shedder.h"

#include <algorithm>
#include <cmath>

#include "admission/replanning/deadline_check.h"
#include "admission/replanning/fill_shedder.h"

namespace wavelength {
namespace {

// After a deep drop, the link takes no added load while its streams catch up with their plans. If
// it stays full, transfers that were under way wait until their deadlines. Neither time ends
// before the link's reported queue has drained.
constexpr Duration kBacklogDrainTime = 2s;
constexpr Duration kFullLinkBacklogDrainTime = kFullGuardTime + kSlotDuration;

// A stream has one pending read, so its next frames can wait for the link's queue twice.
constexpr int kQueueWaitCount = 2;
// If the load exceeds the limit by this ratio, a larger margin only changes which streams are
// suspended.
constexpr double kMinLoadRatioForSafeMargin = 1.2;
constexpr int kSafeQueueWaitCount = 3;

// A guest from another region loses quality before the region's own streams, whose scores differ by
// less than this factor.
constexpr double kGuestWeight = 1000;

// A stream's score is a weighted sum over this many of the link's highest peaks.
constexpr size_t kScoredPeakCount = 16;
// One option scores about this many streams, if the peak moves that often.
constexpr size_t kMaxScoredStreamCount = 4096;
// An option is abandoned once its failures exceed its successes by this many.
constexpr int kMaxExcessFailureCount = 64;
// A downgrade that cannot be undone costs as much as two changes.
constexpr int kMaxFailedUndoCount = 16;

// The rate that a playing stream reserves on `link` at `time`.
Rate ComputeReservedRate(const Reservation& reservation, ResourceId link, LedgerTime time) {
  return reservation.send_floor + ComputeExcessRate(reservation, link, time);
}

// Postpones a switch to `rendition` to the keyframe that leaves the fewest bytes to fetch. A relay
// discards what it has fetched past the switch.
void PostponeSwitch(RenditionLadder ladder, uint32_t rendition, PlaybackPosition& position) {
  const StreamSplice& last_splice = position.splices.back();
  if (last_splice.stream_offset >= position.min_switch_offset) return;
  std::optional<Bytes> min_size;
  for (Bytes offset = position.min_switch_offset; offset <= position.fetched_offset;) {
    const auto splice = FindSwitchSplice(ladder, last_splice, offset, rendition);
    if (!splice) return;
    const Bytes size = ComputeEndOffset(ladder, *splice) -
                       std::min(splice->stream_offset, position.fetched_offset);
    if (min_size && size > *min_size) return;
    min_size = size;
    position.min_switch_offset = splice->stream_offset;
    offset = splice->stream_offset + 1_B;
  }
}

// One call of ShedLoad.
class LoadShedder {
 public:
  LoadShedder(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, SheddingTarget& target,
              double video_fraction, std::span<ReportedStream> batch)
      : ledger_(ledger),
        streams_(streams),
        placer_(placer),
        target_(target),
        batch_(batch),
        video_fraction_(video_fraction) {}

  Situation Run(Situation facts, std::vector<StreamChange>& other_changes) {
    const bool is_deep_drop = (facts & situation::kDeepDrop) != 0;
    facts_ = facts;
    if (is_deep_drop) CloseForBacklog(kBacklogDrainTime);
    for (const PlanOption& option : ListPlanOptions()) {
      if (!option.AppliesTo(facts)) continue;
      if (option.drains_backlog && FindExcess() <= Rate()) break;
      // Within max_capacity_drop, the link's slack drains its queue.
      if (option.drains_backlog && is_deep_drop) {
        target_.AddBacklog(CloseForBacklog(kFullLinkBacklogDrainTime));
      }
      if (option.action == PlanAction::kPark) {
        ParkIdleStreams(option, other_changes);
        ShedUsedFills(ledger_, streams_, placer_, target_, other_changes);
      } else if (option.action == PlanAction::kUndoDowngrade) {
        UndoDowngrades();
      } else if (option.action == PlanAction::kMoveLate ||
                 option.action == PlanAction::kSuspendLate) {
        ShedLateStreams(option);
      } else {
        // A downgrade that nothing else limits is repeated while streams have lower renditions.
        const bool repeats =
            option.harm == Harm::kQuality && option.horizon == 0s && !option.max_video_share;
        for (const SendOptions& schedule : option.schedules) {
          while (ApplyOption(option, schedule) && repeats) {
          }
        }
      }
      if (option.drains_backlog && FindExcess() > Rate()) facts |= situation::kFloorsExhausted;
    }
    return facts;
  }

 private:
  // Returns the time within which the link should transmit its queue. It takes no added load for
  // longer if the queue is long, because the remaining streams' reads form a second one behind it.
  Duration CloseForBacklog(Duration min_duration) {
    ResourceBudget& budget = link_.budget;
    const Duration duration = std::max(min_duration, budget.queue_delay + kSlotDuration);
    const Duration closed_time = std::max(duration, kQueueWaitCount * budget.queue_delay);
    budget.backlogged_until = std::max(budget.backlogged_until, ledger_.now() + closed_time);
    budget.min_backlogged_until =
        std::max(budget.min_backlogged_until, ledger_.now() + min_duration);
    return duration;
  }

  Rate FindExcess(Duration horizon = 0s) const {
    return Rate(ledger_.scale().ConvertToAmount(target_.FindExcess(horizon)));
  }

  // Changes each stream at most once. Returns whether it has changed any.
  bool ApplyOption(const PlanOption& option, const SendOptions& schedule) {
    if (option.harm == Harm::kQuality && !video_share_) {
      video_share_ = FindExcess().ScaleBy(video_fraction_);
      for (ReportedStream& reported : batch_) {
        if (!reported.change) removed_rates_.emplace(&reported, Rate());
      }
    }
    if (option.remaining_fraction > 0 && initial_excess_ == Rate()) initial_excess_ = FindExcess();
    const auto is_done = [&] {
      return FindExcess(option.horizon) <= Rate() ||
             FindExcess() <= initial_excess_.ScaleBy(option.remaining_fraction) ||
             (option.max_video_share &&
              removed_video_rate_ >= video_share_->ScaleBy(*option.max_video_share));
    };
    if (is_done()) return false;
    peak_time_ = ledger_.now() + target_.load().FindPeakSlot(0s).delay;
    downgradable_rate_ = {};
    std::vector<std::pair<double, ReportedStream*>> ranking;
    for (ReportedStream& reported : batch_) {
      if (!IsEligible(option, reported)) continue;
      ranking.emplace_back(0, &reported);
      downgradable_rate_ += ComputeReservedRate(reported.stream->reservation, link_.id, peak_time_);
    }
    // Returns whether any stream has a score.
    const auto rank_streams = [&] {
      // The present peak is by far the highest until it is cleared.
      auto peaks =
          target_.load().FindPeakSlots(option.horizon, option.horizon > 0s ? kScoredPeakCount : 1);
      std::erase_if(peaks, [&](PeakSlot peak) { return peak.load <= link_.budget.limit; });
      const LedgerTime slot_start = ledger_.now() - ledger_.now() % kSlotDuration;
      for (auto& [score, reported] : ranking) {
        score = 0;
        for (const auto [delay, load] : peaks) {
          score +=
              (load - link_.budget.limit) * ComputeScore(option, *reported, slot_start + delay);
        }
      }
      std::ranges::sort(ranking);
      return !ranking.empty() && ranking.back().first > 0;
    };

    bool has_changed_any = false;
    const size_t attempts_per_ranking = 1 + ranking.size() * ranking.size() / kMaxScoredStreamCount;
    for (int excess_failure_count = 0; rank_streams();) {
      for (size_t count = std::min(attempts_per_ranking, ranking.size());
           count > 0 && ranking.back().first > 0; --count) {
        ReportedStream& reported = *ranking.back().second;
        ranking.pop_back();
        const bool is_changed = ChangeStream(option, schedule, reported);
        if (is_changed) RecordChange(option, reported);
        has_changed_any |= is_changed;
        excess_failure_count = std::max(0, excess_failure_count + (is_changed ? -1 : 1));
        if (is_done() || excess_failure_count == kMaxExcessFailureCount) return has_changed_any;
      }
    }
    return has_changed_any;
  }

  bool IsEligible(const PlanOption& option, const ReportedStream& reported) const {
    const PlannedStream& stream = *reported.stream;
    const Reservation& reservation = stream.reservation;
    if (!reservation.send || !streams_.GetEntry(stream.id).UsesLink(link_)) return false;
    if (option.needs_varying_floor && !reservation.has_varying_floor()) return false;
    if (option.action == PlanAction::kSuspendDisconnected) return !reported.IsPlaying();
    if (option.action == PlanAction::kExtendStartup) {
      return option.harm == Harm::kPlayback
                 ? reported.IsStarting() && reservation.has_burst() && !stream.is_stock_player
                 : reported.CanExtendStartup();
    }
    if (!reported.CanChangeSchedule()) return false;
    switch (option.action) {
      case PlanAction::kAddRelayBuffer:
        // Only a stream that reserves more than its schedule has unused rate to fill a buffer.
        return reservation.policy != AdmissionPolicy::kProfile &&
               !IsLastHop(reservation, link_.id) && !LacksLead(reservation) &&
               !reported.progress->is_off_plan;
      case PlanAction::kMove:
        if (reported.progress->is_off_plan) return false;
        if (HasOtherOrigin(stream)) return true;
        // A downgraded stream frees little for another change.
        return HasOtherRelay(stream) && !stream.is_stock_player &&
               (option.priority >= Priority::kUrgent ||
                (reservation.rendition() <= reservation.splices.front().rendition &&
                 reported.CanChangeRelay()));
      default:
        return option.renditions != Renditions::kLower ||
               reservation.rendition() < stream.renditions.lowest;
    }
  }

  // What the option removes from the link at `time` for its harm; 0 skips the stream.
  double ComputeScore(const PlanOption& option, const ReportedStream& reported,
                      LedgerTime time) const {
    const PlannedStream& stream = *reported.stream;
    const Rate excess_rate = ComputeExcessRate(stream.reservation, link_.id, time);
    const double relative_excess = excess_rate / stream.GetMeanRate();
    switch (option.harm) {
      case Harm::kConnection:
        return 1 + relative_excess;
      case Harm::kBackupCapacity:  // The link's backlog would stall those that have buffered least.
        return 1 / ToSeconds(std::max(reported.EstimateBufferedTime(), 1us));
      case Harm::kQuality:  // A second drop takes quality from other streams than the first did.
        return relative_excess * (streams_.GetEntry(stream.id).is_guest ? kGuestWeight : 1) *
               std::pow(stream.GetMeanRate() / stream.ladder[stream.renditions.best].mean_rate(),
                        3);
      case Harm::kGuardTime:
        return relative_excess * ToSeconds(reported.EstimateBufferedTime() + kMinGuardTime);
      case Harm::kPlayback:
        return static_cast<double>((stream.reservation.send_floor + excess_rate).count());
      case Harm::kNone:
        break;
    }
    return relative_excess;
  }

  bool ChangeStream(const PlanOption& option, SendOptions schedule, ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    PlacementRules rules{option.priority, option.fetch_choice, stream.reservation.path.relay};
    rules.relieved_link = &target_;
    switch (option.action) {
      case PlanAction::kJoinSchedule:
        break;
      case PlanAction::kAddRelayBuffer:
        rules.fetched_offset = reported.position.fetched_offset;
        return !placer_.PlaceStream(stream, DraftRemainder(stream, reported.position.clock), rules);
      case PlanAction::kExtendStartup:
        return !reported.PlanReconnection(placer_, ledger_.now(), stream.renditions.lowest, rules,
                                          schedule, /*is_clock_running=*/false);
      case PlanAction::kMove:
      case PlanAction::kMoveLate:
        return MoveStream(reported, option.priority);
      default:  // The actions for which MaySuspend holds.
        if (!MoveStream(reported, option.priority)) {
          streams_.ReplaceReservation(
              stream, DraftInterrupted(stream, pb::STREAM_SUSPENDED, reported.position));
        }
        return true;
    }
    if (option.renditions == Renditions::kLower) return DowngradeStream(schedule, reported);
    PlaybackPosition position = reported.position;
    if (option.renditions == Renditions::kCurrent) {
      return ReplanStream(stream, std::move(position), stream.reservation.rendition(), schedule);
    }
    // A relay that reaches the very next keyframe before the plan rejects the plan.
    position.min_switch_offset = position.offset;
    if (schedule.floorless_buffer_duration) {
      // A backlog drains in deadline order, so it delays the streams that keep more guard time.
      schedule.guard_time_before_switch =
          std::clamp(reported.EstimateBufferedTime() / 2, *schedule.guard_time_before_switch,
                     kFailoverGuardTime);
    } else if (ledger_.now() >= link_.budget.backlogged_until) {
      schedule.guard_time_before_switch = kMinGuardTime;
    }
    return ReplanStream(stream, std::move(position), stream.renditions.lowest, schedule);
  }

  void RecordChange(const PlanOption& option, ReportedStream& reported) {
    reported.RecordChange(pb::CAUSE_CAPACITY_DROP);
    const bool has_moved = option.MaySuspend() && reported.stream->reservation.has_path();
    reported.change->plan_option = has_moved ? "move_into_spare" : option.name;
    reported.change->resource = link_.id;
    target_.Update();
  }

  // Gives the stream the best rendition that removes its share of what is still to be removed.
  bool DowngradeStream(const SendOptions& schedule, ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    const Rate former_rate = stream.GetMeanRate();
    const Rate max_rate = former_rate.ScaleBy(1 - FindExcess() / downgradable_rate_);
    downgradable_rate_ -= ComputeReservedRate(stream.reservation, link_.id, peak_time_);
    const uint32_t lowest = stream.renditions.lowest;
    for (uint32_t rendition = stream.reservation.rendition() + 1; rendition <= lowest;
         ++rendition) {
      if (rendition < lowest && stream.ladder[rendition].mean_rate() > max_rate) continue;
      if (!ReplanStream(stream, reported.position, rendition, schedule)) continue;
      removed_video_rate_ += former_rate - stream.GetMeanRate();
      if (const auto entry = removed_rates_.find(&reported); entry != removed_rates_.end()) {
        entry->second += former_rate - stream.GetMeanRate();
      }
      return true;
    }
    return false;
  }

  // See journal/small-buffer-drops.md.
  void UndoDowngrades() {
    if (FindExcess() > Rate()) return;
    // Later changes may have taken what a downgrade freed on other resources. This link has no
    // spare.
    const auto fits = [&](const Claim& claim) {
      LedgerResource& resource = *claim.resource;
      return &resource == &link_ ? FindExcess() <= Rate()
                                 : resource.GetLoad().FitsWithSpare(resource.budget.limit);
    };
    std::vector<std::pair<ReportedStream*, Rate>> downgrades(removed_rates_.begin(),
                                                             removed_rates_.end());
    std::ranges::stable_sort(downgrades, std::greater(),
                             [](const auto& entry) { return entry.second; });
    int failure_count = 0;
    for (const auto& [reported, removed_rate] : downgrades) {
      if (removed_rate == Rate() || removed_video_rate_ <= video_share_) return;
      if (failure_count == kMaxFailedUndoCount) return;
      const PlannedStream& stream = *reported->stream;
      Reservation downgraded = stream.reservation;
      streams_.AbortChange(stream.id);
      target_.Update();
      if (std::ranges::all_of(ledger_.ListClaims(stream.reservation), fits)) {
        reported->change.reset();
        removed_video_rate_ -= removed_rate;
      } else {
        ++failure_count;
        streams_.ReplaceReservation(stream, std::move(downgraded));
        target_.Update();
      }
    }
  }

  bool ReplanStream(const PlannedStream& stream, PlaybackPosition position, uint32_t rendition,
                    const SendOptions& schedule) {
    PlacementRules rules{.priority = Priority::kUrgent, .relieved_link = &target_};
    if (!IsLastHop(stream.reservation, link_.id)) {
      PostponeSwitch(stream.ladder, rendition, position);
      // Fetching ahead would undo a deferral.
      if (schedule.deferral_duration > 0s) rules.fetch_choice = FetchChoice::kNoLead;
    }
    return !placer_.PlanRendition(stream, position, rendition, rules, schedule);
  }

  // Whether the stream can leave the link by another origin.
  bool HasOtherOrigin(const PlannedStream& stream) const {
    const NodeIndex relay = stream.reservation.path.relay;
    return link_.id.node != relay &&
           std::ranges::any_of(
               ledger_.topology().FindOrigins(*stream.title),
               [&](NodeIndex origin) { return !link_.CarriesFetch(origin, relay); });
  }

  bool HasOtherRelay(const PlannedStream& stream) const {
    return link_.scope != nullptr ? link_.scope->splits_region
                                  : link_.id.node == stream.reservation.path.relay;
  }

  bool MoveStream(ReportedStream& reported, Priority priority) {
    const PlannedStream& stream = *reported.stream;
    const StreamPath& path = stream.reservation.path;
    PlacementRules rules{.priority = priority, .avoided_node = path.origin, .avoided_link = &link_};
    // A move that waits for a proof can be aborted again, and a downgrade cannot. Only a
    // deep drop may suspend a stream instead.
    rules.needs_measurement =
        (facts_ & situation::kOverdue) != 0 &&
        (priority < Priority::kUrgent || (facts_ & situation::kDeepDrop) != 0);
    if (HasOtherOrigin(stream)) return !placer_.ChangePath(stream, rules);
    rules.avoided_node = path.relay;
    // Such a player keeps its connection through a suspension, but not through a move.
    return HasOtherRelay(stream) && !stream.cannot_reconnect &&
           !reported.PlanReconnection(placer_, ledger_.now(), stream.reservation.rendition(),
                                      rules);
  }

  void ParkIdleStreams(const PlanOption& option, std::vector<StreamChange>& changes) {
    for (const StreamTableEntry* listed_entry : streams_.ListEntries(link_)) {
      const StreamTableEntry& entry = *listed_entry;
      if (entry.is_playing || entry.is_pending) continue;
      if (entry.is_cache_fill && IsLastHop(entry.stream->reservation, link_.id)) continue;
      if (CanSlowFill(ledger_.topology(), streams_.cache(), entry)) continue;
      if (FindExcess() <= Rate()) return;
      StreamChange& change = changes.emplace_back(
          entry.is_cache_fill ? streams_.EndStream(*entry.stream, pb::CAUSE_CACHE_EVICTION)
                              : streams_.ParkStream(*entry.stream, pb::CAUSE_CAPACITY_DROP));
      change.plan_option = option.name;
      change.resource = link_.id;
      target_.Update();
    }
  }

  void ShedLateStreams(const PlanOption& option) {
    std::vector<ReportedStream*> candidates;
    for (ReportedStream& reported : batch_) {
      // That includes a viewer that has yet to connect, which may begin to play within the backlog.
      if (streams_.GetEntry(reported.stream->id).UsesLink(link_) &&
          (reported.change || reported.CanChangeSchedule() || reported.IsStarting())) {
        candidates.push_back(&reported);
      }
    }
    const bool must_suspend_many =
        target_.FindExcess() > (kMinLoadRatioForSafeMargin - 1) * link_.budget.limit;
    const Duration delay = std::min(link_.budget.queue_delay, kFullGuardTime) *
                           (must_suspend_many ? kSafeQueueWaitCount : kQueueWaitCount);
    for (ReportedStream* reported : SelectLateStreams(candidates, link_.id, delay, ledger_.now())) {
      if (option.action == PlanAction::kMoveLate && reported->stream->is_stock_player &&
          !HasOtherOrigin(*reported->stream))
        continue;
      if (ChangeStream(option, {}, *reported)) RecordChange(option, *reported);
    }
  }

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  SheddingTarget& target_;
  LedgerResource& link_ = target_.link();
  const std::span<ReportedStream> batch_;
  const double video_fraction_;
  Situation facts_ = 0;              // At the start of the batch.
  std::optional<Rate> video_share_;  // Of the excess before the first downgrade.
  Rate removed_video_rate_;
  // The same for each stream that had no change before the first downgrade.
  std::map<ReportedStream*, Rate> removed_rates_;
  Rate initial_excess_;     // Before the first option that may leave a fraction of it.
  LedgerTime peak_time_{};  // When the present option began.
  Rate downgradable_rate_;  // At peak_time_, of the streams that it has not tried yet.
};

}  // namespace

Rate ComputeExcessRate(const Reservation& reservation, ResourceId link, LedgerTime time) {
  const HopSchedule& hop = GetHopSchedule(reservation, link);
  const Duration clock = std::max(time - reservation.clock_origin, hop.prefix.front().time);
  Rate rate =
      (hop.EvaluateOffset(clock + kSlotDuration) - hop.EvaluateOffset(clock)) / kSlotDuration;
  if (reservation.policy != AdmissionPolicy::kProfile)
    rate = std::max(rate, hop.stored->curve_rate());
  return std::max(rate - reservation.send_floor, Rate());
}

Situation ShedLoad(Ledger& ledger, StreamTable& streams, StreamPlacer& placer,
                   SheddingTarget& target, Situation facts, double video_fraction,
                   std::span<ReportedStream> batch, std::vector<StreamChange>& other_changes) {
  return LoadShedder(ledger, streams, placer, target, video_fraction, batch)
      .Run(facts, other_changes);
}

}  // namespace wavelength
