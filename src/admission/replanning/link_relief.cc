#include "admission/replanning/link_relief.h"

#include <algorithm>
#include <cmath>
#include <functional>

#include "admission/replanning/deadline_check.h"
#include "admission/replanning/downgrade_rollback.h"
#include "admission/replanning/path_repair.h"

namespace wavelength {
namespace {

// By then, the startups and the rendition switches of the present have ended.
constexpr Duration kTransientDuration = 16s;
constexpr Duration kDeferralDuration = kTransientDuration / 2;
// Downgrades remove up to this fraction of the excess's share of the video before streams spend
// their guard time.
constexpr double kDowngradeShare = 0.9;
// By then, most streams at their floors have buffered enough for their demanding scenes.
constexpr Duration kFloorSettlingTime = 48s;
// A stream with a higher mean rate is rarely below its floor, so it cannot fill a relay buffer from
// the unused rate.
constexpr double kMaxMeanToFloorRatioForPrefetch = 1.3;

// The schedules that a stream without a floor can have. Streams that defer for different durations
// transfer the frames before their switches at different times.
struct FloorlessSchedule {
  Duration buffer_duration;
  Duration deferral_duration;
};
constexpr std::array<FloorlessSchedule, 5> kFloorlessSchedules{
    {{8s, 8s}, {8s, 16s}, {8s, 4s}, {8s, 2s}, {17s, 16s}}};

// A stream has one pending read, so its next frames can wait for the link's queue twice.
constexpr int kQueueWaitCount = 2;
// If the load exceeds the limit by this ratio, a larger margin only changes which streams are
// suspended.
constexpr double kMinLoadRatioForSafeMargin = 1.2;
constexpr int kSafeQueueWaitCount = 3;

// A stream's score is a weighted sum over this many of the link's highest peaks.
constexpr size_t kScoredPeakCount = 16;
// One step scores about this many streams, if the peak moves that often.
constexpr size_t kMaxScoredStreamCount = 4096;
// A step is abandoned once its failures exceed its successes by this many.
constexpr int kMaxExcessFailureCount = 64;

constexpr SendOptions AddDeferral(SendOptions options) {
  options.deferral_duration = kDeferralDuration;
  return options;
}

// The rate that a playing stream reserves on `link` at `time`.
Rate ComputeReservedRate(const Reservation& reservation, ResourceId link, LedgerTime time) {
  return reservation.send_floor + ComputeExcessRate(reservation, link, time);
}

// Returns a compute_score for LinkRelief::ChangeStreams.
auto ScoreByReservedRate(ResourceId link) {
  return [link](const ReportedStream& reported, LedgerTime time) {
    return static_cast<double>(
        ComputeReservedRate(reported.stream->reservation, link, time).count());
  };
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

}  // namespace

Rate ComputeExcessRate(const Reservation& reservation, ResourceId link, LedgerTime time) {
  const HopSchedule& hop = GetHopSchedule(reservation, link);
  const Duration clock = std::max(time - reservation.clock_origin, hop.prefix.front().time);
  Rate rate =
      (hop.EvaluateOffset(clock + kSlotDuration) - hop.EvaluateOffset(clock)) / kSlotDuration;
  if (reservation.reserves_curve_rate) rate = std::max(rate, hop.stored->curve_rate());
  return std::max(rate - reservation.send_floor, Rate());
}

Rate LinkRelief::FindExcess(Duration min_delay) const {
  const LoadUnits peak_load =
      min_delay > 0s ? GetLoad().FindPeakSlot(min_delay).load : GetLoad().FindPeakLoad();
  return Rate(state_.ledger.scale().ConvertToAmount(peak_load - GetLimit()));
}

bool LinkRelief::IsChangeable(const ReportedStream& reported) const {
  return state_.streams.GetEntry(reported.stream->id).UsesLink(GetLink()) &&
         reported.CanChangeSchedule();
}

// Calls try_change(stream) at most once for each stream, until the load from `min_delay` on fits.
// The highest compute_score(stream, peak_time) comes first, and a score of 0 skips the stream.
void LinkRelief::ChangeStreams(Duration min_delay, auto compute_score, auto try_change) {
  if (FindExcess(min_delay) <= Rate()) return;
  std::vector<std::pair<double, ReportedStream*>> ranking;
  for (ReportedStream& reported : streams_) {
    if (IsChangeable(reported)) ranking.emplace_back(0, &reported);
  }
  // Returns whether any stream has a score.
  const auto rank_streams = [&] {
    // The present peak is by far the highest until it is cleared.
    auto peaks = GetLoad().FindPeakSlots(min_delay, min_delay > 0s ? kScoredPeakCount : 1);
    std::erase_if(peaks, [&](PeakSlot peak) { return peak.load <= GetLimit(); });
    const LedgerTime slot_start = state_.now() - state_.now() % kSlotDuration;
    for (auto& [score, reported] : ranking) {
      score = 0;
      for (const auto [delay, load] : peaks) {
        score += (load - GetLimit()) * compute_score(*reported, slot_start + delay);
      }
    }
    std::ranges::sort(ranking);
    return !ranking.empty() && ranking.back().first > 0;
  };

  const size_t attempts_per_ranking = 1 + ranking.size() * ranking.size() / kMaxScoredStreamCount;
  for (int excess_failure_count = 0; rank_streams();) {
    for (size_t count = std::min(attempts_per_ranking, ranking.size());
         count > 0 && ranking.back().first > 0; --count) {
      ReportedStream& reported = *ranking.back().second;
      ranking.pop_back();
      const bool is_changed = try_change(reported);
      if (is_changed) reported.RecordChange(pb::CAUSE_CAPACITY_DROP, link_);
      excess_failure_count = std::max(0, excess_failure_count + (is_changed ? -1 : 1));
      if (FindExcess(min_delay) <= Rate() || excess_failure_count == kMaxExcessFailureCount) return;
    }
  }
}

// Returns a compute_score for ChangeStreams: get_weight(stream) times the rate above the stream's
// floor, relative to its mean rate.
auto LinkRelief::ScoreByExcess(auto get_weight) const {
  return [link = link_, get_weight](const ReportedStream& reported, LedgerTime time) {
    const auto weight = static_cast<double>(std::invoke(get_weight, reported));
    if (weight <= 0) return 0.0;
    const PlannedStream& stream = *reported.stream;
    return weight * (ComputeExcessRate(stream.reservation, link, time) / stream.GetMeanRate());
  };
}

void LinkRelief::AddRelayBuffers() {
  const auto can_fill_buffer = [&](const ReportedStream& reported) {
    const Reservation& reservation = reported.stream->reservation;
    const bool has_unused_rate =
        reservation.reserves_curve_rate ||
        reported.stream->GetMeanRate() / reservation.send_floor <= kMaxMeanToFloorRatioForPrefetch;
    return has_unused_rate && !IsLastHop(reservation, link_) && !LacksLead(reservation) &&
           !reported.progress->is_off_plan;
  };
  ChangeStreams(
      kTransientDuration, ScoreByExcess(can_fill_buffer), [&](const ReportedStream& reported) {
        const PlannedStream& stream = *reported.stream;
        return !PlaceStream(state_, stream, DraftRemainder(stream, reported.position.clock),
                            {.priority = Priority::kChange,
                             .fetch_choice = FetchChoice::kLowestRate,
                             .required_relay = stream.reservation.path.relay,
                             .relieved_link = link_,
                             .fetched_offset = reported.position.fetched_offset});
      });
}

void LinkRelief::MoveStreams(Priority priority) {
  const auto compute_score = [&](const ReportedStream& reported, LedgerTime time) {
    const PlannedStream& stream = *reported.stream;
    const Reservation& reservation = stream.reservation;
    const bool changes_relay = !HasOtherOrigin(stream);
    if (reported.progress->is_off_plan) return 0.0;
    if (changes_relay && (stream.is_stock_player || !HasOtherRelay(stream))) return 0.0;
    // The link's backlog would stall the streams that have buffered least.
    if (priority == Priority::kUrgent) {
      return 1 / ToSeconds(std::max(reported.EstimateBufferedTime(), 1us));
    }
    // A downgraded stream frees little for another change.
    const bool is_downgraded = reservation.rendition() > reservation.splices.front().rendition;
    if (changes_relay && (is_downgraded || !reported.CanChangeRelay())) return 0.0;
    return 1 + ComputeExcessRate(reservation, link_, time) / stream.GetMeanRate();
  };
  ChangeStreams(0s, compute_score,
                [&](ReportedStream& reported) { return MoveStream(reported, priority); });
}

bool LinkRelief::HasOtherOrigin(const PlannedStream& stream) const {
  const NodeIndex relay = stream.reservation.path.relay;
  return link_.node != relay &&
         std::ranges::any_of(state_.topology.FindOrigins(*stream.title), [&](NodeIndex origin) {
           return !GetLink().CarriesFetch(origin, relay);
         });
}

bool LinkRelief::HasOtherRelay(const PlannedStream& stream) const {
  return link_.is_shared_link() ? GetLink().scope->splits_region
                                : link_.node == stream.reservation.path.relay;
}

bool LinkRelief::MoveStream(ReportedStream& reported, Priority priority) {
  const PlannedStream& stream = *reported.stream;
  const PlacementRules rules{.priority = priority, .avoided_link = &GetLink()};
  if (!HasOtherOrigin(stream)) {
    return HasOtherRelay(stream) &&
           !MoveToOtherRelay(state_, reported, stream.reservation.rendition(), rules);
  }
  return !ChangePath(state_, stream, priority, stream.reservation.path.origin, &GetLink());
}

// The lasting load determines the renditions. Buffered video covers the transient, and only if it
// cannot are renditions lowered further.
void LinkRelief::LowerRates(double video_fraction) {
  const Rate share = FindExcess().ScaleBy(video_fraction);
  DowngradeRollback rollback(state_, link_, streams_);
  const Rate removed_rate = DowngradeStreams(kTransientDuration, kDowngradeOptions);
  DowngradeStreams(0s, kDowngradeOptions, share.ScaleBy(kDowngradeShare) - removed_rate);
  DeferStreams(AddDeferral(kDowngradeOptions));
  while (DowngradeStreams(0s, AddDeferral(kDowngradeOptions)) > Rate()) {
  }
  // This is last because a buffer full of the lowest rendition delays an upgrade by a minute.
  DeferStreams(AddDeferral(MakeFloorOptions()));
  if (FindExcess() <= Rate()) rollback.RestoreStreams(share);
}

// Gives each stream the best rendition that removes its share of what is still to be removed.
Rate LinkRelief::DowngradeStreams(Duration min_delay, const SendOptions& options,
                                  std::optional<Rate> max_removed_rate) {
  if (FindExcess(min_delay) <= Rate()) return {};
  const auto can_downgrade = [](const PlannedStream& stream) {
    return stream.reservation.rendition() < stream.renditions.lowest;
  };
  const LedgerTime peak_time = state_.now() + GetLoad().FindPeakSlot(0s).delay;
  Rate remaining_rate;
  for (const ReportedStream& reported : streams_) {
    if (can_downgrade(*reported.stream) && IsChangeable(reported))
      remaining_rate += ComputeReservedRate(reported.stream->reservation, link_, peak_time);
  }

  const auto get_weight = [&](const ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    if (!can_downgrade(stream)) return 0.0;
    // A second drop takes quality from other streams than the first did.
    return std::pow(stream.GetMeanRate() / stream.ladder[stream.renditions.best].mean_rate(), 3);
  };
  Rate removed_rate;
  ChangeStreams(min_delay, ScoreByExcess(get_weight), [&](const ReportedStream& reported) {
    if (max_removed_rate && removed_rate >= *max_removed_rate) return false;
    const PlannedStream& stream = *reported.stream;
    const Rate former_rate = stream.GetMeanRate();
    const Rate max_rate = former_rate.ScaleBy(1 - FindExcess() / remaining_rate);
    remaining_rate -= ComputeReservedRate(stream.reservation, link_, peak_time);
    const uint32_t lowest = stream.renditions.lowest;
    for (uint32_t rendition = stream.reservation.rendition() + 1; rendition <= lowest;
         ++rendition) {
      if (rendition < lowest && stream.ladder[rendition].mean_rate() > max_rate) continue;
      if (!ReplanStream(stream, reported.position, rendition, options)) continue;
      removed_rate += former_rate - stream.GetMeanRate();
      return true;
    }
    return false;
  });
  return removed_rate;
}

// Keeps each stream's rendition.
void LinkRelief::DeferStreams(const SendOptions& options) {
  const auto get_weight = [](const ReportedStream& reported) {
    return ToSeconds(reported.EstimateBufferedTime() + kMinGuardTime);
  };
  ChangeStreams(0s, ScoreByExcess(get_weight), [&](const ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    return ReplanStream(stream, reported.position, stream.reservation.rendition(), options);
  });
}

void LinkRelief::ExtendStartups() {
  ChangeStreams(0s, ScoreByExcess(&ReportedStream::CanExtendStartup),
                [&](ReportedStream& reported) { return !ExtendStartup(state_, reported, link_); });
}

void LinkRelief::AdvanceSwitches() {
  SendOptions options = AddDeferral(MakeFloorOptions());
  if (state_.now() >= state_.ledger.GetResource(link_).budget.backlogged_until) {
    options.guard_time_before_switch = kMinGuardTime;
  }
  ChangeStreams(0s, ScoreByExcess(&ReportedStream::CanChangeSchedule),
                [&](const ReportedStream& reported) { return AdvanceSwitch(reported, options); });
}

bool LinkRelief::AdvanceSwitch(const ReportedStream& reported, const SendOptions& options) {
  PlaybackPosition position = reported.position;
  position.min_switch_offset = position.offset;
  return ReplanStream(*reported.stream, std::move(position), reported.stream->renditions.lowest,
                      options);
}

bool LinkRelief::ReplanStream(const PlannedStream& stream, PlaybackPosition position,
                              uint32_t rendition, const SendOptions& options) {
  PlacementRules rules{.priority = Priority::kUrgent, .relieved_link = link_};
  if (!IsLastHop(stream.reservation, link_)) {
    PostponeSwitch(stream.ladder, rendition, position);
    // Fetching ahead would undo a deferral.
    if (options.deferral_duration > 0s) rules.fetch_choice = FetchChoice::kNoLead;
  }
  return !PlanRendition(state_, stream, position, rendition, rules, options);
}

void LinkRelief::ShedIdleFloors(std::vector<StreamChange>& changes) {
  for (const StreamTableEntry& entry : state_.streams.entries()) {
    if (!entry.UsesLink(GetLink()) || entry.is_playing || entry.is_pending) continue;
    if (entry.is_cache_fill && IsLastHop(entry.stream->reservation, link_)) continue;
    if (FindExcess() <= Rate()) return;
    changes.push_back(entry.is_cache_fill
                          ? EndStream(state_, *entry.stream, pb::CAUSE_CACHE_EVICTION)
                          : ParkStream(state_, *entry.stream, pb::CAUSE_CAPACITY_DROP));
  }
}

void LinkRelief::ReleaseFloors() {
  SendOptions options = MakeFloorOptions();
  const auto release_floor = [&](const ReportedStream& reported) {
    // A backlog drains in deadline order, so it delays the streams that keep more guard time.
    options.guard_time_before_switch =
        std::clamp(reported.EstimateBufferedTime() / 2, *kDowngradeOptions.guard_time_before_switch,
                   kFailoverGuardTime);
    return AdvanceSwitch(reported, options);
  };
  for (const auto [buffer_duration, deferral_duration] : kFloorlessSchedules) {
    options.floorless_buffer_duration = buffer_duration;
    options.deferral_duration = deferral_duration;
    ChangeStreams(0s, ScoreByReservedRate(link_), release_floor);
  }
}

void LinkRelief::SuspendStreams() {
  const auto suspend_largest_streams = [&](Duration min_delay, Rate remaining_excess) {
    ChangeStreams(min_delay, ScoreByReservedRate(link_), [&](ReportedStream& reported) {
      if (FindExcess() <= remaining_excess) return false;
      MoveOrSuspendStream(reported);
      return true;
    });
  };
  // Those that only free capacity for the transient can resume after it.
  const Rate half_excess = FindExcess() / 2;
  suspend_largest_streams(kFloorSettlingTime, half_excess);
  suspend_largest_streams(0s, half_excess);
  // A suspension also frees the seconds around a peak, to which other streams can then defer.
  ReleaseFloors();
  suspend_largest_streams(0s, Rate());
}

void LinkRelief::SuspendLateStreams() {
  std::vector<ReportedStream*> candidates;
  for (ReportedStream& reported : streams_) {
    // That includes a stream whose startup has just been extended: it may begin to play first.
    if (state_.streams.GetEntry(reported.stream->id).UsesLink(GetLink()) &&
        (reported.change || reported.CanChangeSchedule())) {
      candidates.push_back(&reported);
    }
  }
  const bool must_suspend_many = GetLoad().FindPeakLoad() > kMinLoadRatioForSafeMargin * GetLimit();
  const Duration delay = state_.ledger.GetResource(link_).budget.queue_delay *
                         (must_suspend_many ? kSafeQueueWaitCount : kQueueWaitCount);
  for (ReportedStream* reported : SelectLateStreams(candidates, link_, delay, state_.now())) {
    MoveOrSuspendStream(*reported);
    reported->RecordChange(pb::CAUSE_CAPACITY_DROP, link_);
  }
}

void LinkRelief::MoveOrSuspendStream(ReportedStream& reported) {
  if (MoveStream(reported, Priority::kUrgent)) return;
  const PlannedStream& stream = *reported.stream;
  state_.streams.ReplaceReservation(stream,
                                    DraftStopped(stream, pb::STREAM_SUSPENDED, reported.position));
}

}  // namespace wavelength
