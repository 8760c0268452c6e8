#include "admission/cache/cache_index.h"

#include <algorithm>
#include <ranges>

#include "admission/playback_position.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// How far a relay's writes can be behind the reserved schedule.
constexpr Duration kMaxSendLag = kStartTolerance + kAmpleBufferWriteInterval;

uint32_t GetRendition(const PlannedStream* fill) { return fill->reservation.rendition(); }

Bytes GetFillEndOffset(const PlannedStream& fill) {
  return ComputeEndOffset(fill.ladder, fill.reservation.splices.back());
}

// `offset` is a stream offset of the fill.
LedgerTime ComputePlannedTime(const PlannedStream& fill, Bytes offset) {
  const Reservation& plan = fill.reservation;
  const auto [start_clock, start_offset] = plan.stopped_position;
  if (!fill.window_schedule || offset <= start_offset) {
    return plan.clock_origin + start_clock + (offset - start_offset) / plan.fill_rate;
  }
  // Most calls concern a window that is catching up, so a search from the start reads few lines.
  const PolylineView head = fill.window_schedule->head;
  size_t count = 4;
  while (count < head.size() && head[count - 1].offset < offset) count *= 4;
  return plan.clock_origin +
         FindLastTimeAtOffset(head.first(std::min(count, head.size())), offset - 1_B);
}

// Whether the head of `window` stays ahead of the send schedule once the window is steady.
bool CoversSchedule(const PlannedStream& window, const Reservation& reservation) {
  return reservation.send->stored->buffer_size() <= window.window_schedule->client_buffer_size &&
         reservation.clock_origin + kCohortLead >=
             window.reservation.cohort.start_time + kStartTolerance + window.fill_lag;
}

// A sufficient test for SuppliesSplice, which searches no schedule.
bool IsSteadyFor(const PlannedStream& fill, const Reservation& reservation, LedgerTime now) {
  return fill.window_schedule && reservation.send && CoversSchedule(fill, reservation) &&
         now >= ComputeSteadyTime(fill);
}

// The time from which `fill` cannot be overtaken by a send schedule of `reservation`.
LedgerTime ComputeSafeTime(const PlannedStream& fill, const Reservation& reservation) {
  return fill.window_schedule && CoversSchedule(fill, reservation) ? ComputeSteadyTime(fill)
                                                                   : ComputeArrivalTime(fill);
}

// True if `fill` has the stream's bytes from `splice` up to `end_offset` when each is due.
bool SuppliesSplice(const PlannedStream& fill, const PlannedStream& stream,
                    const Reservation& reservation, const StreamSplice& splice, Bytes end_offset,
                    LedgerTime now) {
  const auto arrives_by = [&](Bytes offset, LedgerTime time) {
    return ComputeArrivalTime(fill, offset - GetOffsetShift(stream.ladder, splice)) <= time;
  };
  const std::optional<HopSchedule>& send = reservation.send;
  if (!send) {
    // A paused stream starts to rely on a fill only once that has the bytes that a resume sends
    // first. On the relays that it already relies on, it may wait for them.
    const StreamPath& path = stream.reservation.path;
    const NodeIndex relay = fill.reservation.path.relay;
    const bool relies_on_fill =
        stream.reservation.is_cached() && stream.reservation.cohort == fill.reservation.cohort &&
        (relay == path.relay ||
         (relay == path.backup_relay && !stream.reservation.has_uncached_backup));
    const Bytes offset = reservation.stopped_position.offset + stream.client_buffer_size;
    return relies_on_fill || arrives_by(std::min(offset, end_offset), now);
  }
  const Duration clock = now - reservation.clock_origin;
  // A stored schedule that is slower than the fill cannot overtake it.
  // A window runs at its fill_rate only until its steady point.
  const LedgerTime safe_time = ComputeSafeTime(fill, reservation);
  const bool is_slower = send->stored->curve_rate() <= fill.reservation.fill_rate &&
                         (!fill.window_schedule || safe_time == ComputeSteadyTime(fill));
  const Duration last_clock = is_slower ? clock : safe_time - reservation.clock_origin;
  // Scene downgrades have a long prefix, most of which is past the safe time.
  const Duration end_clock = std::max(clock, safe_time - reservation.clock_origin);
  if (send->EvaluateOffset(end_clock) < splice.stream_offset) return true;
  // The present point decides most calls, without a list of the schedule's points.
  const Bytes present_offset = send->EvaluateOffset(clock);
  if (present_offset >= splice.stream_offset) {
    if (!arrives_by(std::min(present_offset, end_offset), now)) return false;
    if (end_clock == clock) return true;
  }
  Polyline points = ClipPolyline(send->ListPoints(std::max(clock, last_clock)), clock);
  const auto last = std::ranges::find_if(points, [&](SchedulePoint point) {
    return point.time >= end_clock || point.offset > end_offset;
  });
  if (last != points.end()) points.erase(last + 1, points.end());
  return std::ranges::all_of(points, [&](SchedulePoint point) {
    const Bytes offset = std::clamp(point.offset, splice.stream_offset, end_offset);
    const Duration due = offset == point.offset ? point.time : FindLastTimeAtOffset(points, offset);
    return arrives_by(offset, std::max(now, reservation.clock_origin + due));
  });
}

}  // namespace

Duration ComputeLag(const PlannedStream& fill) {
  const std::optional<FillProgress>& progress = fill.fill_progress;
  if (!progress) return 0s;
  // A window whose buffer is full waits for its next byte.
  const Bytes offset = progress->offset + (fill.window_schedule ? 1_B : 0_B);
  const Duration lag = progress->time - ComputePlannedTime(fill, offset);
  return lag > kStartTolerance ? lag : 0s;
}

SchedulePoint ComputeFillPosition(const PlannedStream& fill, LedgerTime time) {
  const Reservation& plan = fill.reservation;
  const auto [start_clock, start_offset] = plan.stopped_position;
  const Duration clock = time - plan.clock_origin;
  return {clock, fill.window_schedule ? EvaluatePolyline(fill.window_schedule->head, clock)
                                      : start_offset + plan.fill_rate * (clock - start_clock)};
}

LedgerTime ComputeArrivalTime(const PlannedStream& fill, Bytes offset) {
  offset = std::min(offset, fill.ladder[fill.reservation.rendition()].size()) -
           fill.first_keyframe.offset;
  const LedgerTime planned_time = ComputePlannedTime(fill, offset) + kStartTolerance;
  const std::optional<FillProgress>& progress = fill.fill_progress;
  if (progress && offset <= progress->offset) return std::min(planned_time, progress->time);
  return planned_time + fill.fill_lag;
}

LedgerTime ComputeSteadyTime(const PlannedStream& window) {
  return window.reservation.clock_origin + window.window_schedule->steady_point.time +
         kStartTolerance + window.fill_lag;
}

bool IsInCohort(const PlannedStream& stream, const Reservation& reservation, Cohort cohort,
                LedgerTime now) {
  if (cohort.is_whole()) return true;
  const LedgerTime clock_origin = reservation.GetClockOriginAt(now);
  const Reservation& former = stream.reservation;
  // A pause leaves half of the overrun for the stall of a failover. The bytes of a stream with
  // segments can be its segment_lead behind its clock.
  const bool is_member = former.is_cached() && former.cohort == cohort;
  const bool keeps_playing = is_member && former.send && reservation.send;
  const Duration overrun = kMaxCohortOverrun / (keeps_playing ? 1 : 2) - stream.segment_lead;
  if (!is_member) {
    return clock_origin >= cohort.start_time &&
           clock_origin < cohort.end_time() + std::min(overrun, 0us);
  }
  return clock_origin >= cohort.start_time - kCohortLead &&
         clock_origin < cohort.end_time() + overrun;
}

bool IsFillComplete(const PlannedStream& fill, LedgerTime now) {
  if (fill.fill_progress) return fill.fill_progress->offset >= GetFillEndOffset(fill);
  // A window is steady within a step of its completion at the latest, and that needs no search.
  return !(fill.window_schedule &&
           now < ComputeSteadyTime(fill) - kStartTolerance - WindowBounds::kStepDuration) &&
         now >= ComputeArrivalTime(fill);
}

Reservation DraftFillAtRate(const PlannedStream& fill, Rate rate, LedgerTime now) {
  Reservation draft = fill.reservation;
  draft.stopped_position = ComputeFillPosition(fill, now);
  Bytes& offset = draft.stopped_position.offset;
  offset = std::min(offset, fill.fill_progress ? fill.fill_progress->offset : offset);
  offset = std::clamp(offset, 0_B, GetFillEndOffset(fill) - 1_B);
  draft.fill_rate = draft.fetch_floor = rate;
  return draft;
}

const PlannedStream* CachedCopy::FindFill(uint32_t rendition) const {
  return fills_by_rendition[rendition];
}

const PlannedStream* CachedCopy::FindBestFill() const {
  const auto fill = std::ranges::min_element(fills, {}, GetRendition);
  return fill == fills.end() ? nullptr : *fill;
}

uint32_t CachedCopy::FindDemandedRendition() const {
  uint32_t rendition = 0;
  while (rendition + 1 < rendition_user_counts.size() && rendition_user_counts[rendition] == 0) {
    ++rendition;
  }
  return rendition;
}

Bytes CachedCopy::SumSizes() const {
  Bytes size;
  for (const PlannedStream* fill : fills) size += fill->reservation.relay_buffer_size;
  return size;
}

void CacheIndex::RecordFillChange(NodeIndex relay) {
  if (relay >= relays_.size()) relays_.resize(relay + 1);
  ++relays_[relay].change_count;
}

bool CacheIndex::HasWindows(uint64_t title_version) const {
  const CopiesByCohort& cohorts = GetCopies(title_version);
  return !cohorts.empty() && !cohorts.rbegin()->first.is_whole();
}

void CacheIndex::UpdateCopy(const PlannedStream& stream, NodeIndex relay, auto update) {
  CopiesByCohort& cohorts = copies_by_title_[stream.title_version()];
  CopiesByRelay& copies = cohorts[stream.reservation.cohort];
  CachedCopy& copy = copies[relay];
  copy.fills_by_rendition.resize(stream.ladder.size());
  copy.rendition_user_counts.resize(stream.ladder.size());
  copy.rendition_reader_counts.resize(stream.ladder.size());
  update(copy);
  const Reservation& reservation = stream.reservation;
  // A fill's completion or change of origin is not a use.
  const LedgerTime use_time =
      reservation.is_cache_fill() ? reservation.clock_origin : reservation.planned_at;
  copy.last_use_time = std::max(copy.last_use_time, use_time);
  if (copy.fills.empty() && copy.user_count == 0) copies.erase(relay);
  if (copies.empty()) cohorts.erase(reservation.cohort);
  if (cohorts.empty()) copies_by_title_.erase(stream.title_version());
}

void CacheIndex::CountReservation(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  if (!reservation.has_path()) return;
  const StreamPath& path = reservation.path;
  if (reservation.is_cached()) {
    const auto count_user = [&](CachedCopy& copy) {
      copy.user_count += sign;
      if (reservation.send) copy.playing_user_count += sign;
      for (uint32_t rendition = 0; rendition < stream.ladder.size(); ++rendition) {
        if (rendition == stream.demanded_rendition ||
            std::ranges::count(reservation.splices, rendition, &StreamSplice::rendition) > 0) {
          copy.rendition_user_counts[rendition] += sign;
        }
      }
    };
    UpdateCopy(stream, path.relay, [&](CachedCopy& copy) {
      count_user(copy);
      copy.reader_count += sign;
      copy.rendition_reader_counts[stream.demanded_rendition] += sign;
    });
    if (path.backup_relay && !reservation.has_uncached_backup)
      UpdateCopy(stream, *path.backup_relay, count_user);
  } else if (reservation.is_cache_fill()) {
    RecordFillChange(path.relay);
    relays_[path.relay].occupancy.AddFill(reservation, sign, ledger_.now());
    if (reservation.rendition() + 1 == stream.ladder.size()) relays_[path.relay].copy_count += sign;
    UpdateCopy(stream, path.relay, [&](CachedCopy& copy) {
      std::erase(copy.fills, &stream);
      if (sign > 0) copy.fills.push_back(&stream);
      const auto fill = std::ranges::find(copy.fills, reservation.rendition(), GetRendition);
      copy.fills_by_rendition[reservation.rendition()] = fill == copy.fills.end() ? nullptr : *fill;
    });
  }
}

const CacheIndex::CopiesByCohort& CacheIndex::GetCopies(uint64_t title_version) const {
  static const CopiesByCohort kNoCopies;
  const auto copies = copies_by_title_.find(title_version);
  return copies == copies_by_title_.end() ? kNoCopies : copies->second;
}

const CachedCopy* CacheIndex::FindCopy(uint64_t title_version, NodeIndex relay,
                                       Cohort cohort) const {
  const CopiesByCohort& cohorts = GetCopies(title_version);
  const auto copies = cohorts.find(cohort);
  if (copies == cohorts.end()) return nullptr;
  const auto copy = copies->second.find(relay);
  return copy == copies->second.end() ? nullptr : &copy->second;
}

bool CacheIndex::HasCopyOn(uint64_t title_version, NodeIndex relay) const {
  return std::ranges::any_of(
      GetCopies(title_version) | std::views::values,
      [relay](const CopiesByRelay& copies) { return copies.contains(relay); });
}

bool CacheIndex::HasCompleteCopy(uint64_t title_version, NodeIndex relay) const {
  const CachedCopy* copy = FindCopy(title_version, relay);
  return copy != nullptr && std::ranges::all_of(copy->fills, [&](const PlannedStream* fill) {
           return IsFillComplete(*fill, ledger_.now());
         });
}

int64_t CacheIndex::CountUsers(uint64_t title_version) const {
  int64_t user_count = 0;
  for (const auto& [cohort, copies] : GetCopies(title_version)) {
    for (const auto& [relay, copy] : copies) user_count += copy.user_count;
  }
  return user_count;
}

int64_t CacheIndex::CountReaders(uint64_t title_version) const {
  int64_t reader_count = 0;
  for (const auto& [cohort, copies] : GetCopies(title_version)) {
    for (const auto& [relay, copy] : copies) reader_count += copy.reader_count;
  }
  return reader_count;
}

std::vector<const PlannedStream*> CacheIndex::ListFills() const {
  std::vector<const PlannedStream*> fills;
  for (const auto& [version, cohorts] : copies_by_title_) {
    for (const auto& [cohort, copies] : cohorts) {
      for (const auto& [relay, copy] : copies) std::ranges::copy(copy.fills, back_inserter(fills));
    }
  }
  return fills;
}

NodeList CacheIndex::ListRelaysWithCopy(uint64_t title_version, const Region& region,
                                        Cohort cohort) const {
  NodeList relays;
  const CopiesByCohort& cohorts = GetCopies(title_version);
  const auto copies = cohorts.find(cohort);
  if (copies == cohorts.end()) return relays;
  relays.reserve(region.relays.size());
  std::ranges::set_intersection(copies->second | std::views::keys, region.relays,
                                std::back_inserter(relays));
  return relays;
}

NodeList CacheIndex::ListRelaysWithCopy(const PlannedStream& stream, const Reservation& reservation,
                                        const Region& region) const {
  NodeList relays;
  for (const auto& [cohort, copies] : GetCopies(stream.title_version())) {
    if (!IsInCohort(stream, reservation, cohort, ledger_.now())) continue;
    NodeList merged;
    std::ranges::set_union(relays, ListRelaysWithCopy(stream.title_version(), region, cohort),
                           std::back_inserter(merged));
    relays = std::move(merged);
  }
  return relays;
}

std::vector<const PlannedStream*> CacheIndex::ListCohortFills(const PlannedStream& stream,
                                                              uint32_t rendition) const {
  std::vector<const PlannedStream*> fills;
  for (const auto& [cohort, copies] : GetCopies(stream.title_version())) {
    if (!IsInCohort(stream, stream.reservation, cohort, ledger_.now())) continue;
    for (const auto& [relay, copy] : copies) {
      if (!std::ranges::binary_search(stream.region->relays, relay)) continue;
      if (const PlannedStream* fill = copy.FindFill(rendition)) fills.push_back(fill);
    }
  }
  return fills;
}

const PlannedStream* CacheIndex::FindUsableFill(const PlannedStream& stream,
                                                const Reservation& reservation,
                                                NodeIndex relay) const {
  const Cohort own_cohort = stream.reservation.cohort;
  if (const PlannedStream* fill = FindUsableFill(stream, reservation, relay, own_cohort))
    return fill;
  for (const auto& [cohort, copies] : GetCopies(stream.title_version())) {
    if (cohort == own_cohort || !copies.contains(relay)) continue;
    if (const PlannedStream* fill = FindUsableFill(stream, reservation, relay, cohort)) return fill;
  }
  return nullptr;
}

const PlannedStream* CacheIndex::FindUsableFill(const PlannedStream& stream,
                                                const Reservation& reservation, NodeIndex relay,
                                                Cohort cohort) const {
  const LedgerTime now = ledger_.now();
  if (!IsInCohort(stream, reservation, cohort, now)) return nullptr;
  const CachedCopy* copy = FindCopy(stream.title_version(), relay, cohort);
  const PlannedStream* lowest_fill = copy ? copy->FindFill(stream.renditions.lowest) : nullptr;
  if (lowest_fill == nullptr || lowest_fill->is_displaced) return nullptr;
  if (reservation.splices.size() == 1) {
    const PlannedStream* fill = copy->FindFill(reservation.rendition());
    if (fill == nullptr || IsSteadyFor(*fill, reservation, now)) return fill;
  }
  const Bytes sent_offset = EstimatePosition(reservation, now - kMaxSendLag).offset;
  Bytes end_offset = ComputeEndOffset(stream.ladder, reservation.splices.back());
  for (const StreamSplice& splice : reservation.splices | std::views::reverse) {
    const PlannedStream* fill = copy->FindFill(splice.rendition);
    if (fill == nullptr || !(IsSteadyFor(*fill, reservation, now) || IsFillComplete(*fill, now) ||
                             SuppliesSplice(*fill, stream, reservation, splice, end_offset, now))) {
      return nullptr;
    }
    end_offset = splice.stream_offset;
    if (end_offset <= sent_offset) break;
  }
  return copy->FindFill(reservation.rendition());
}

Duration CacheIndex::ComputeFillDelay(const PlannedStream& stream, uint32_t keyframe_index) const {
  const uint32_t lowest = stream.renditions.lowest;
  const KeyframeTable& keyframes = stream.ladder[lowest].keyframes();
  const StreamPath& path = stream.reservation.path;
  const Cohort cohort = stream.reservation.cohort;
  Duration delay{};
  const NodeIndex backup_relay =
      stream.reservation.has_uncached_backup ? path.relay : path.backup_relay.value_or(path.relay);
  for (const NodeIndex relay : {path.relay, backup_relay}) {
    const CachedCopy* copy = FindCopy(stream.title_version(), relay, cohort);
    const PlannedStream* fill = copy == nullptr ? nullptr : copy->FindFill(lowest);
    if (fill == nullptr) continue;
    const Duration remaining_time = ComputeArrivalTime(*fill) - ledger_.now();
    // Until it plays the next keyframe, the client gets at most one buffer of the bytes after it.
    for (size_t index = keyframe_index; index < keyframes.size(); ++index) {
      const Duration elapsed = keyframes[index].time - keyframes[keyframe_index].time;
      if (remaining_time - elapsed <= delay) break;
      const Bytes offset = keyframes[index + 1].offset + stream.client_buffer_size;
      delay = std::max(delay, ComputeArrivalTime(*fill, offset) - ledger_.now() - elapsed);
    }
  }
  return delay;
}

bool CanOriginSupplyUsers(Ledger& ledger, const CacheIndex& cache, const PlannedStream& stream) {
  const Rate rate = stream.ladder[0].mean_rate() * cache.CountUsers(stream.title_version());
  const auto has_room = [load = ledger.scale().ConvertLoad(rate.count())](LedgerResource* link) {
    return link->FindHeadroom() >= load;
  };
  return std::ranges::any_of(ledger.topology().FindOrigins(*stream.title), [&](NodeIndex origin) {
    return ledger.topology().IsUp(origin) &&
           std::ranges::all_of(ledger.ListFetchLinks(origin, stream.reservation.path.relay),
                               has_room);
  });
}

}  // namespace wavelength
