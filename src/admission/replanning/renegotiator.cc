#include "admission/replanning/renegotiator.h"

#include <algorithm>

#include "admission/replanning/path_repair.h"

namespace wavelength {
namespace {

constexpr Duration kRoundInterval = 100ms;
// Covers the reconnection, and a drop on the new relay that has not been reported yet.
constexpr Duration kMinBufferedTimeForMove = 3500ms;
// If the floors take more than this fraction of a link, its streams are lowered to their floors.
constexpr double kSevereFloorFraction = 0.8;
// A link on which nothing else has helped for this long is cleared by suspension.
constexpr Duration kMaxTimeWithoutProgress = 700ms;
// After the downgrades, this much of the limit is too large an excess to wait for other changes.
constexpr double kMaxToleratedExcessFraction = 0.1;
// After a drop that requires suspensions, reads of the former plans delay others by up to this.
constexpr Duration kBacklogDrainTime = 1500ms;
// The selected streams could release this multiple of the overcommitment, and this many are added.
constexpr int64_t kSelectionFactor = 3;
constexpr size_t kExtraSelectedCount = 16;
// A step that keeps the rendition is abandoned once its failures exceed its successes by this many.
constexpr int kMaxExcessFailureCount = 64;

bool UsesLink(const StreamTableEntry& entry, ResourceId link) {
  if (!entry.has_path) return false;
  if (entry.path.relay == link.node) return link.kind == ResourceKind::kEgress || entry.uses_origin;
  return entry.path.origin == link.node && entry.uses_origin;
}

// How much a stream adds to the peak of a link.
struct Contribution {
  // No downgrade takes the stream below `min_rate` at that time.
  Contribution(const PlannedStream& stream, ResourceId link, LedgerTime peak_time,
               Rate min_rate = {}) {
    const Reservation& reservation = stream.reservation;
    const bool is_last_hop = link == ResourceId{reservation.path.relay, ResourceKind::kEgress};
    const HopSchedule& hop = is_last_hop ? *reservation.send : *reservation.fetch;
    const Duration clock = std::max(peak_time - reservation.clock_origin, hop.prefix.front().time);
    rate = (hop.EvaluateOffset(clock + kSlotDuration) - hop.EvaluateOffset(clock)) / kSlotDuration;
    if (reservation.reserves_curve_rate) rate = std::max(rate, hop.stored->curve_rate());
    rate = std::max(rate, reservation.send_floor);
    excess = rate - std::max(reservation.send_floor, min_rate);
    efficiency = excess / stream.ladder[stream.renditions.best].mean_rate();
  }

  Rate rate;
  Rate excess;        // Above the floor and min_rate.
  double efficiency;  // Proportional to the rate that a downgrade frees for the quality it removes.
};

// One round of changes for one link.
class LinkRelief {
 public:
  LinkRelief(PlannerState& state, ResourceId link, std::span<ReportedStream> streams)
      : state_(state), link_(link), resource_(state.ledger.GetResource(link)) {
    const LedgerTime peak_time = state.now() + resource_.GetLoad().FindPeakDelay();
    for (ReportedStream& reported : streams) {
      if (!IsChangeable(reported)) continue;
      candidates_.push_back(MakeCandidate(reported, peak_time));
    }
    SortCandidates([](const Candidate& candidate) { return candidate.contribution.efficiency; });
  }

  void KeepRenditions() {
    ApplyStep(&LinkRelief::AddRelayBuffer);
    ApplyStep(&LinkRelief::MoveStream);
  }

  // Removes paused streams and cache fills until the floors fit.
  void ShedIdleFloors(std::vector<StreamChange>& other_changes) {
    for (const StreamTableEntry& entry : state_.streams.entries()) {
      if (FitsFloors()) return;
      if (!UsesLink(entry, link_) || entry.is_playing || entry.is_pending) continue;
      other_changes.push_back(entry.is_cache_fill
                                  ? EndStream(state_, *entry.stream, pb::CAUSE_CACHE_EVICTION)
                                  : ParkStream(state_, *entry.stream, pb::CAUSE_CAPACITY_DROP));
    }
  }

  void LowerRenditions() {
    // The second pass corrects for streams that released less than their ladders predicted.
    DowngradeCandidates();
    DowngradeCandidates();
    for (Candidate& candidate : candidates_) candidate.lowest_useful_rendition.reset();
    DowngradeCandidates();
  }

  // Starts with the streams that would stall anyway, and continues with the largest.
  void SuspendStreams() {
    SortCandidates([](const Candidate& candidate) {
      const ReportedStream& reported = *candidate.reported;
      return std::pair(
          EstimateBufferedTime(reported.stream->ladder, reported.position) < kBacklogDrainTime,
          candidate.contribution.rate);
    });
    for (const Candidate& candidate : candidates_) {
      if (IsCleared()) return;
      SuspendStream(*candidate.reported);
    }
  }

  bool IsCleared() { return resource_.FindOvercommitment() <= 0; }
  bool IsFarOvercommitted(LoadUnits initial_excess) {
    if (!FitsFloors()) return true;
    // After a drop within max_capacity_drop, the excess of startups and switches ends by itself.
    const double limit = resource_.budget.limit;
    const bool is_deep_drop = (1 - state_.config.max_capacity_drop) * (limit + initial_excess) >
                              (1 + kMaxToleratedExcessFraction) * limit;
    return is_deep_drop && resource_.FindOvercommitment() > kMaxToleratedExcessFraction * limit;
  }

 private:
  struct Candidate {
    ReportedStream* reported;
    Contribution contribution;
    // A lower one frees no more at the peak, because of the frames before the switch.
    std::optional<uint32_t> lowest_useful_rendition;
  };

  Candidate MakeCandidate(ReportedStream& reported, LedgerTime peak_time) const {
    const PlannedStream& stream = *reported.stream;
    const Rate min_rate = EstimateRateBeforeSwitch(reported, peak_time);
    Candidate candidate{&reported, {stream, link_, peak_time, min_rate}};
    const uint32_t current = stream.reservation.rendition();
    for (uint32_t rendition = stream.renditions.lowest; rendition-- > current + 1;) {
      const double fraction =
          stream.ladder[rendition].mean_rate() / stream.ladder[current].mean_rate();
      if (candidate.contribution.rate.ScaleBy(fraction) > min_rate) break;
      candidate.lowest_useful_rendition = rendition;
    }
    return candidate;
  }

  // The least rate at `time` of a stream that is downgraded now, or 0 if it has switched by then.
  Rate EstimateRateBeforeSwitch(const ReportedStream& reported, LedgerTime time) const {
    const PlannedStream& stream = *reported.stream;
    const PlaybackPosition position = GetDowngradePosition(reported);
    const auto splice = FindSwitchSplice(stream.ladder, position.splices.back(),
                                         position.min_switch_offset, stream.renditions.lowest);
    if (!splice) return {};
    const Duration duration = GetSpliceKeyframe(stream.ladder, *splice).time - position.clock -
                              *kDowngradeOptions.guard_time_before_switch;
    if (state_.now() + duration <= time) return {};
    const Bytes offset = IsLastHop(stream) ? position.offset : position.fetched_offset;
    return (splice->stream_offset - offset) / duration;
  }

  // What the relay has fetched no longer loads the origin hop, so the viewer still gets it.
  PlaybackPosition GetDowngradePosition(const ReportedStream& reported) const {
    PlaybackPosition position = reported.position;
    if (!IsLastHop(*reported.stream) && position.splices == reported.stream->reservation.splices) {
      position.min_switch_offset = std::max(position.min_switch_offset, position.fetched_offset);
    }
    return position;
  }

  bool FitsFloors() const {
    return resource_.GetLoad().reserved().floor() <= resource_.budget.limit;
  }
  bool HasSevereFloors() const {
    return resource_.GetLoad().reserved().floor() > kSevereFloorFraction * resource_.budget.limit;
  }

  void SortCandidates(auto get_key) {
    std::ranges::stable_sort(candidates_, std::greater(), get_key);
  }

  bool IsChangeable(const ReportedStream& reported) {
    return UsesLink(state_.streams.GetEntry(reported.stream->id), link_) &&
           reported.CanChangeSchedule();
  }
  bool CanDowngrade(const Candidate& candidate) {
    const ReportedStream& reported = *candidate.reported;
    const Reservation& reservation = reported.stream->reservation;
    return IsChangeable(reported) && reservation.rendition() != candidate.lowest_useful_rendition &&
           (reservation.rendition() < reported.stream->renditions.lowest ||
            reservation.send->stored->curve_rate() > reservation.send_floor);
  }
  bool IsLastHop(const PlannedStream& stream) const {
    return link_ == ResourceId{stream.reservation.path.relay, ResourceKind::kEgress};
  }

  // A step returns whether it changed the stream, or nothing if it does not apply to it.
  void ApplyStep(std::optional<bool> (LinkRelief::*step)(ReportedStream&)) {
    int excess_failure_count = 0;
    for (const Candidate& candidate : candidates_) {
      if (IsCleared() || excess_failure_count == kMaxExcessFailureCount) return;
      ReportedStream& reported = *candidate.reported;
      if (reported.progress->is_off_plan || !IsChangeable(reported)) continue;
      const std::optional<bool> is_changed = (this->*step)(reported);
      if (!is_changed) continue;
      if (*is_changed) reported.RecordChange(pb::CAUSE_CAPACITY_DROP);
      excess_failure_count = std::max(0, excess_failure_count + (*is_changed ? -1 : 1));
    }
  }

  std::optional<bool> AddRelayBuffer(ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    // A reserved schedule gains nothing now: it must first run faster to fill the buffer.
    if (IsLastHop(stream) || !stream.reservation.reserves_curve_rate ||
        LacksLead(stream.reservation)) {
      return std::nullopt;
    }
    ReservationEdit edit(state_.streams, stream);
    return !PlaceStream(state_, edit, DraftRemainder(stream, reported.position.clock),
                        {.priority = Priority::kChange,
                         .fetch_choice = FetchChoice::kLowestRate,
                         .required_relay = stream.reservation.path.relay,
                         .relieved_link = link_,
                         .fetched_offset = reported.position.fetched_offset});
  }

  std::optional<bool> MoveStream(ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    if (stream.reservation.path.relay == link_.node) {
      // A stock player may not reconnect. A downgraded stream frees little for another change.
      const bool may_move =
          !stream.is_stock_player &&
          stream.reservation.rendition() <= stream.reservation.splices.front().rendition &&
          EstimateBufferedTime(stream.ladder, reported.position) >= kMinBufferedTimeForMove;
      return may_move ? std::optional(MoveToOtherRelay(reported)) : std::nullopt;
    }
    const LoadUnits mean_rate = state_.ledger.scale().ConvertLoad(
        stream.ladder[stream.reservation.rendition()].mean_rate().count());
    if (std::ranges::none_of(state_.topology.FindOrigins(*stream.title), [&](NodeIndex origin) {
          return state_.topology.IsUp(origin) &&
                 state_.ledger.GetResource({origin, ResourceKind::kEgress}).FindHeadroom() >
                     mean_rate;
        })) {
      return std::nullopt;
    }
    return !ChangePath(state_, stream, Priority::kChange, link_.node);
  }

  bool MoveToOtherRelay(ReportedStream& reported) {
    const PlaybackPosition position =
        ResolveReconnectPosition(*reported.stream, *reported.progress, state_.now());
    ReservationEdit edit(state_.streams, *reported.stream);
    if (PlanRendition(state_, edit, position, position.rendition(),
                      {.priority = Priority::kChange, .avoided_node = link_.node})) {
      return false;
    }
    reported.position = position;
    return true;
  }

  // Gives each stream the best rendition that removes its share of what is still to be removed.
  void DowngradeCandidates() {
    Rate remaining_rate;
    for (const Candidate& candidate : candidates_) {
      if (CanDowngrade(candidate)) remaining_rate += candidate.contribution.rate;
    }
    for (const Candidate& candidate : candidates_) {
      if (IsCleared()) return;
      if (!CanDowngrade(candidate)) continue;
      const Rate excess(state_.ledger.scale().ConvertToAmount(resource_.FindOvercommitment()));
      DowngradeStream(candidate, 1 - excess / remaining_rate);
      remaining_rate -= candidate.contribution.rate;
    }
  }

  void DowngradeStream(const Candidate& candidate, double max_rate_fraction) {
    ReportedStream& reported = *candidate.reported;
    const PlannedStream& stream = *reported.stream;
    const uint32_t lowest = stream.renditions.lowest;
    const Rate max_rate =
        stream.ladder[stream.reservation.rendition()].mean_rate().ScaleBy(max_rate_fraction);
    uint32_t rendition = std::min(stream.reservation.rendition() + 1, lowest);
    while (rendition < candidate.lowest_useful_rendition.value_or(lowest) &&
           stream.ladder[rendition].mean_rate() > max_rate)
      ++rendition;

    const PlaybackPosition position = GetDowngradePosition(reported);
    const PlacementRules rules{.priority = Priority::kUrgent, .relieved_link = link_};

    ReservationEdit edit(state_.streams, stream);
    // A buffer that is full of the lowest rendition delays the upgrade by a minute or more.
    const bool needs_floor = stream.reservation.rendition() == lowest || HasSevereFloors();
    for (; rendition <= lowest; ++rendition) {
      const SendOptions options =
          needs_floor && rendition == lowest ? MakeFloorOptions() : kDowngradeOptions;
      if (!PlanRendition(state_, edit, position, rendition, rules, options)) {
        return reported.RecordChange(pb::CAUSE_CAPACITY_DROP);
      }
    }
  }

  void SuspendStream(ReportedStream& reported) {
    const PlannedStream& stream = *reported.stream;
    const bool may_move = stream.is_stock_player && stream.reservation.path.relay == link_.node;
    if (!may_move || !MoveToOtherRelay(reported)) {
      state_.streams.ReplaceReservation(
          stream, DraftStopped(stream, pb::STREAM_SUSPENDED, reported.position));
    }
    reported.RecordChange(pb::CAUSE_CAPACITY_DROP);
  }

  PlannerState& state_;
  const ResourceId link_;
  LedgerResource& resource_;
  std::vector<Candidate> candidates_;
};

}  // namespace

bool ReportedStream::CanChangeSchedule() const {
  return stream->reservation.send && position.is_connected && position.clock_origin &&
         position.offset < ComputeEndOffset(stream->ladder, position.splices.back());
}

void ReportedStream::RecordChange(pb::ChangeCause cause) {
  const Reservation& reservation = stream->reservation;
  change = {stream->id, cause, reservation.send ? position.GetClockMode() : pb::CLOCK_STOPPED};
}

void Renegotiator::SelectStreams(std::vector<StreamId>& ids) {
  const LedgerTime now = state_.now();
  for (NodeIndex node = 0; node < state_.ledger.node_count(); ++node) {
    const bool is_down = state_.topology.GetAvailability(node) == NodeAvailability::kDown;
    for (const ResourceKind kind : {ResourceKind::kEgress, ResourceKind::kIngress}) {
      const ResourceId link{node, kind};
      if (is_down || state_.ledger.GetResource(link).FindOvercommitment() <= 0) {
        overcommitments_.erase(link);
        continue;
      }
      Overcommitment& overcommitment =
          overcommitments_.try_emplace(link, Overcommitment{now, now}).first->second;
      if (now < overcommitment.next_round_time) continue;
      overcommitment.next_round_time = now + kRoundInterval;
      SelectStreamsOnLink(link, ids);
    }
  }
}

void Renegotiator::SelectStreamsOnLink(ResourceId link, std::vector<StreamId>& ids) {
  LedgerResource& resource = state_.ledger.GetResource(link);
  const LedgerTime peak_time = state_.now() + resource.GetLoad().FindPeakDelay();
  std::vector<std::pair<Contribution, StreamId>> streams;
  for (const StreamTableEntry& entry : state_.streams.entries()) {
    if (UsesLink(entry, link) && entry.is_playing && !entry.is_pending &&
        state_.topology.AcceptsPlans(entry.path.relay)) {
      streams.emplace_back(Contribution(*entry.stream, link, peak_time), entry.stream->id);
    }
  }
  std::ranges::stable_sort(streams, std::greater(),
                           [](const auto& stream) { return stream.first.efficiency; });
  Rate missing_rate(
      state_.ledger.scale().ConvertToAmount(kSelectionFactor * resource.FindOvercommitment()));
  size_t extra_count = 0;
  for (const auto& [contribution, id] : streams) {
    if (missing_rate <= Rate() && ++extra_count > kExtraSelectedCount) break;
    missing_rate -= contribution.excess;
    ids.push_back(id);
  }
}

void Renegotiator::ClearOvercommitments(std::span<ReportedStream> streams,
                                        std::vector<StreamChange>& other_changes) {
  for (auto& [link, overcommitment] : overcommitments_) {
    LedgerResource& resource = state_.ledger.GetResource(link);
    const LoadUnits initial_excess = resource.FindOvercommitment();
    if (initial_excess <= 0) continue;
    state_.ledger.StartHoldDown(link);

    LinkRelief relief(state_, link, streams);
    relief.KeepRenditions();
    relief.ShedIdleFloors(other_changes);
    relief.LowerRenditions();
    // Small gains must not postpone the suspensions that a large excess needs.
    const double max_excess =
        std::max(initial_excess / 2.0, kMaxToleratedExcessFraction * resource.budget.limit);
    if (resource.FindOvercommitment() < std::min<double>(initial_excess, max_excess))
      overcommitment.last_progress_time = state_.now();
    if (relief.IsFarOvercommitted(initial_excess) ||
        state_.now() - overcommitment.last_progress_time > kMaxTimeWithoutProgress) {
      // The downgrades have changed the peak, and each stream's part in it.
      LinkRelief(state_, link, streams).SuspendStreams();
    }
  }
}

}  // namespace wavelength
