#include "admission/cache/cache_index.h"

#include <algorithm>
#include <ranges>

#include "admission/playback_position.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// How far a relay's writes can be behind the reserved schedule.
constexpr Duration kMaxSendLag = kStartTolerance + kAmpleBufferWriteInterval;

LedgerTime ComputePlannedTime(const CacheFill& fill, Bytes offset) {
  const auto [rate_clock, rate_offset] = fill.rate_start;
  return fill.start_time +
         (offset < rate_offset && rate_offset > 0_B
              ? FromSeconds(ToSeconds(rate_clock) * (offset / rate_offset))
              : rate_clock + (std::min(offset, fill.size) - rate_offset) / fill.rate);
}

bool StaysBehindFill(const HopSchedule& send, LedgerTime clock_origin, const CacheFill& fill,
                     LedgerTime now) {
  const Duration clock = now - clock_origin;
  const Duration completion_clock = fill.ComputeArrivalTime(fill.size) - clock_origin;
  if (clock >= completion_clock) return true;
  const auto is_behind = [&](SchedulePoint point) {
    const Bytes source_offset = std::max(point.offset - send.offset_shift, 0_B);
    return clock_origin + point.time >= fill.ComputeArrivalTime(source_offset);
  };
  if (!is_behind({clock, send.EvaluateOffset(clock)})) return false;
  if (send.ComputeMaxRate() <= fill.rate) return true;
  const Polyline points = ClipPolyline(send.ListPoints(completion_clock), clock);
  return std::ranges::all_of(points, is_behind);
}

// True if `copy` has each unsent byte before the last splice by the time that it is due.
bool SuppliesEarlierSplices(const CachedCopy& copy, RenditionLadder ladder,
                            const Reservation& reservation, LedgerTime now) {
  const std::vector<StreamSplice>& splices = reservation.splices;
  if (splices.size() == 1) return true;
  const std::optional<HopSchedule>& send = reservation.send;
  const Bytes sent_offset = EstimatePosition(reservation, now - kMaxSendLag).offset;
  for (size_t i = splices.size() - 1; i > 0 && splices[i].stream_offset > sent_offset; --i) {
    const CacheFill* fill = copy.FindFill(splices[i - 1].rendition);
    if (fill == nullptr) return false;
    const Bytes begin_offset = std::max(sent_offset, splices[i - 1].stream_offset);
    const Bytes end_offset = splices[i].stream_offset;
    const auto arrives_in_time = [&](Bytes offset) {
      offset = std::clamp(offset, begin_offset, end_offset);
      const LedgerTime due_time =
          send ? reservation.clock_origin + FindLastTimeAtOffset(send->prefix, offset) : now;
      return fill->ComputeArrivalTime(offset - GetOffsetShift(ladder, splices[i - 1])) <=
             std::max(now, due_time);
    };
    if (!arrives_in_time(begin_offset) || !arrives_in_time(end_offset) ||
        (send && !std::ranges::all_of(send->prefix, arrives_in_time, &SchedulePoint::offset))) {
      return false;
    }
  }
  return true;
}

}  // namespace

SchedulePoint CacheFill::ComputeProgress(LedgerTime time) const {
  const Duration clock = time - start_time;
  return {clock, std::min(size, rate_start.offset + rate * (clock - rate_start.time))};
}

LedgerTime CacheFill::ComputeArrivalTime(Bytes offset) const {
  const LedgerTime planned_time = ComputePlannedTime(*this, offset) + kStartTolerance;
  if (!progress) return planned_time;
  if (std::min(offset, size) <= progress->offset) return std::min(planned_time, progress->time);
  const Duration lag = progress->time - ComputePlannedTime(*this, progress->offset);
  return lag > kStartTolerance ? planned_time + lag : planned_time;
}

bool CacheFill::IsComplete(LedgerTime now) const {
  return progress ? progress->offset >= size : now >= ComputeArrivalTime(size);
}

const CacheFill* CachedCopy::FindFill(uint32_t rendition) const {
  const auto fill = std::ranges::find(fills, rendition, &CacheFill::rendition);
  return fill == fills.end() ? nullptr : &*fill;
}

void CacheIndex::UpdateCopy(const PlannedStream& stream, NodeIndex relay, auto update) {
  Copies& copies = copies_by_title_[stream.title_version()];
  CachedCopy& copy = copies[relay];
  update(copy);
  const Reservation& reservation = stream.reservation;
  // A fill's completion or change of origin is not a use.
  const LedgerTime use_time =
      reservation.is_cache_fill() ? reservation.clock_origin : reservation.planned_at;
  copy.last_use_time = std::max(copy.last_use_time, use_time);
  if (copy.fills.empty() && copy.user_count == 0) copies.erase(relay);
  if (copies.empty()) copies_by_title_.erase(stream.title_version());
}

void CacheIndex::CountReservation(const PlannedStream& stream, int sign) {
  const Reservation& reservation = stream.reservation;
  if (!reservation.has_path()) {
    if (sign > 0) progress_by_fill_.erase(stream.id);
    return;
  }
  const StreamPath& path = reservation.path;
  if (reservation.is_cached()) {
    const auto count_user = [sign](CachedCopy& copy) { copy.user_count += sign; };
    UpdateCopy(stream, path.relay, count_user);
    if (path.backup_relay) UpdateCopy(stream, *path.backup_relay, count_user);
  } else if (reservation.is_cache_fill()) {
    cached_sizes_[path.relay] += reservation.relay_buffer_size * sign;
    UpdateCopy(stream, path.relay, [&](CachedCopy& copy) {
      std::erase_if(copy.fills, [&](const CacheFill& fill) { return fill.id == stream.id; });
      if (sign < 0) return;
      copy.fills.push_back({stream.id, reservation.rendition(), reservation.clock_origin,
                            reservation.fill_rate, reservation.relay_buffer_size,
                            reservation.stopped_position});
      if (const auto progress = progress_by_fill_.find(stream.id);
          progress != progress_by_fill_.end()) {
        copy.fills.back().progress = progress->second;
      }
    });
  }
}

void CacheIndex::RecordProgress(const PlannedStream& fill, FillProgress progress) {
  if (!fill.reservation.has_path()) return;
  progress_by_fill_[fill.id] = progress;
  UpdateCopy(fill, fill.reservation.path.relay, [&](CachedCopy& copy) {
    std::ranges::find(copy.fills, fill.id, &CacheFill::id)->progress = progress;
  });
}

const CachedCopy* CacheIndex::FindCopy(uint64_t title_version, NodeIndex relay) const {
  const auto copies = copies_by_title_.find(title_version);
  if (copies == copies_by_title_.end()) return nullptr;
  const auto copy = copies->second.find(relay);
  return copy == copies->second.end() ? nullptr : &copy->second;
}

NodeList CacheIndex::ListRelaysWithCopy(uint64_t title_version, const Region& region) const {
  NodeList relays;
  const auto copies = copies_by_title_.find(title_version);
  if (copies == copies_by_title_.end()) return relays;
  relays.reserve(copies->second.size());
  std::ranges::set_intersection(copies->second | std::views::keys, region.relays,
                                std::back_inserter(relays));
  return relays;
}

Bytes CacheIndex::GetCachedSize(NodeIndex relay) const {
  const auto size = cached_sizes_.find(relay);
  return size == cached_sizes_.end() ? 0_B : size->second;
}

StreamId CacheIndex::FindUsableFill(const PlannedStream& stream, const Reservation& reservation,
                                    NodeIndex relay) const {
  const CachedCopy* copy = FindCopy(stream.title_version(), relay);
  if (copy == nullptr || copy->FindFill(stream.renditions.lowest) == nullptr) return 0;
  const CacheFill* fill = copy->FindFill(reservation.rendition());
  const LedgerTime now = ledger_.now();
  if (fill == nullptr || !SuppliesEarlierSplices(*copy, stream.ladder, reservation, now)) return 0;
  if (reservation.send) {
    return StaysBehindFill(*reservation.send, reservation.clock_origin, *fill, now) ? fill->id : 0;
  }
  // A paused stream keeps its floor on the origin link until the fill has passed its position.
  const Bytes offset = reservation.stopped_position.offset -
                       GetOffsetShift(stream.ladder, reservation.splices.back());
  const bool is_usable = stream.reservation.is_cached() ||
                         now >= fill->ComputeArrivalTime(offset + stream.client_buffer_size);
  return is_usable ? fill->id : 0;
}

Duration CacheIndex::ComputeFillDelay(const PlannedStream& stream, uint32_t keyframe_index) const {
  const uint32_t lowest = stream.renditions.lowest;
  const Bytes offset =
      stream.ladder[lowest].keyframes()[keyframe_index].offset + stream.client_buffer_size;
  const StreamPath& path = stream.reservation.path;
  Duration delay{};
  for (const NodeIndex relay : {path.relay, path.backup_relay.value_or(path.relay)}) {
    const CachedCopy* copy = FindCopy(stream.title_version(), relay);
    const CacheFill* fill = copy == nullptr ? nullptr : copy->FindFill(lowest);
    if (fill != nullptr) delay = std::max(delay, fill->ComputeArrivalTime(offset) - ledger_.now());
  }
  return delay;
}

}  // namespace wavelength
