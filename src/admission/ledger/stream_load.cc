#include "admission/ledger/stream_load.h"

#include <algorithm>
#include <memory>
#include <numeric>

#include "base/vectorized.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kLagSlotCount = kMaxFailoverLag / kSlotDuration;

// A segment of a schedule sets this many slots at once, so that few need a branch on their length.
constexpr int kFilledSlotCount = 2 * kSlotsPerBlock;
// A segment that runs late reaches at most one slot past the one in which it ends.
static_assert(kStartTolerance <= kSlotDuration);

// Sets `load` to the schedule's excess over `floor`, and leaves the past slots of block 0 set.
// Returns the highest excess within kMaxFailoverLag before that block.
[[gnu::flatten]] WL_VECTORIZED LoadUnits RasterizeHop(const Reservation& reservation,
                                                      const std::optional<HopSchedule>& schedule,
                                                      Rate floor, LoadScale scale, LedgerTime now,
                                                      SlotLoad& load) {
  const LoadUnits floor_units = load.peaks.floor = scale.ConvertLoad(floor.count());
  load.floor_fraction = reservation.varying_floor.fraction;
  load.max_floor_excess =
      std::max(scale.ConvertLoad(reservation.varying_floor.max_rate.count()) - floor_units, 0);
  if (!schedule) {
    load.peaks.excess.clear();
    load.excess.clear();
    return 0;
  }

  const Duration base_clock = now - now % kBlockDuration - reservation.clock_origin;
  const auto find_slot = [&](Duration clock) {
    return static_cast<uint32_t>(static_cast<uint64_t>(std::max(clock - base_clock, 0us).count()) /
                                 uint64_t{Duration(kSlotDuration).count()});
  };
  const auto find_end_slot = [&](Duration clock) {
    return find_slot(clock + kStartTolerance + kSlotDuration - 1us);
  };
  load.peaks.excess.resize((find_end_slot(schedule->GetEndPoint().time) + kSlotsPerBlock - 1) /
                           kSlotsPerBlock);
  const size_t slot_count = load.peaks.excess.size() * kSlotsPerBlock;
  load.excess.resize(slot_count + kFilledSlotCount);
  LoadUnits* const slots = load.excess.data();

  const Rate min_rate =
      reservation.policy == AdmissionPolicy::kPeak ? schedule->stored->curve_rate() : Rate();
  const LoadUnits min_units = std::max(floor_units, scale.ConvertLoad(min_rate.count()));
  const double units_per_slope =
      static_cast<double>(kBytePerMicrosecond) / static_cast<double>(scale.ConvertToAmount(1));
  // The slots that a segment shares with later ones.
  struct Overlap {
    uint32_t first_slot;
    uint32_t last_slot;
    LoadUnits excess;
  };
  // The compiler can prove that `slots` does not overlap a local copy.
  const StoredSchedule stored = *schedule->stored;
  const HopSchedule tail{
      .stored = &stored, .lead = schedule->lead, .offset_shift = schedule->offset_shift};
  const auto overlaps =
      std::make_unique_for_overwrite<Overlap[]>(schedule->prefix.size() + stored.point_count());
  size_t overlap_count = 0;
  LoadUnits preceding_peak = 0;
  SchedulePoint previous = schedule->prefix.front();
  uint32_t next_slot = find_slot(previous.time);
  std::fill_n(slots, next_slot, 0);
  const auto add_segment = [&](SchedulePoint to) {
    const SchedulePoint from = std::exchange(previous, to);
    if (to.time <= base_clock - kStartTolerance - kMaxFailoverLag) return;
    const double units = units_per_slope * static_cast<double>((to.offset - from.offset).count()) /
                         static_cast<double>((to.time - from.time).count());
    const auto rate = static_cast<LoadUnits>(std::min<double>(units + 1, LoadScale::kMaxUnits));
    const LoadUnits excess = std::max(rate, min_units) - floor_units;
    if (from.time < base_clock) preceding_peak = std::max(preceding_peak, excess);
    // The next segment overwrites the surplus.
    uint32_t slot = std::exchange(next_slot, find_slot(to.time));
    do {
      std::fill_n(slots + slot, kFilledSlotCount, excess);
      slot += kFilledSlotCount;
    } while (slot < next_slot);
    const uint32_t end_slot = find_end_slot(to.time);
    if (end_slot > 0) overlaps[overlap_count++] = {next_slot, end_slot - 1, excess};
  };
  std::ranges::for_each(std::span(schedule->prefix).subspan(1), add_segment);
  for (size_t i = schedule->FindFirstStoredIndex(); i < stored.point_count(); ++i) {
    add_segment(tail.GetStoredPoint(i));
  }
  std::fill(slots + next_slot, slots + slot_count, 0);
  for (const auto [first_slot, last_slot, excess] : std::span(overlaps.get(), overlap_count)) {
    slots[first_slot] = std::max(slots[first_slot], excess);
    slots[last_slot] = std::max(slots[last_slot], excess);
  }
  load.excess.resize(slot_count);
  if (reservation.policy == AdmissionPolicy::kRemainingPeak) {
    std::inclusive_scan(load.excess.rbegin(), load.excess.rend(), load.excess.rbegin(),
                        std::ranges::max);
  }
  ComputeBlockMaxima(load.excess, load.peaks.excess);
  return preceding_peak;
}

// Extends each peak by kMaxFailoverLag into the next block.
void ComputeBackupLoad(const SlotLoad& send, LoadUnits preceding_peak, BlockLoad& backup) {
  backup = send.peaks;
  backup.excess.push_back(0);
  backup.excess.front() = std::max(backup.excess.front(), preceding_peak);
  for (size_t block = 1; block < backup.excess.size(); ++block) {
    for (int lag = 1; lag <= kLagSlotCount; ++lag) {
      backup.excess[block] =
          std::max(backup.excess[block], send.excess[block * kSlotsPerBlock - lag]);
    }
  }
}

// Only the buffer of a window varies. Its floor is its final size.
void RasterizeBuffer(const Reservation& reservation, LoadScale scale, LedgerTime now,
                     SlotLoad& load) {
  static_assert(kWindowSizeInterval == kBlockDuration);
  const LedgerTime final_time = reservation.GetFinalBufferTime();
  load.peaks.floor = scale.ConvertLoad(reservation.GetBufferSize(final_time).count());
  load.peaks.excess.clear();
  load.excess.clear();
  if (!reservation.window_size_fractions) return;
  for (LedgerTime time = now - now % kBlockDuration; time < final_time; time += kBlockDuration) {
    const LoadUnits size = scale.ConvertLoad(reservation.GetReservedBufferSize(time).count());
    load.peaks.excess.push_back(std::max(size - load.floor(), 0));
    load.excess.insert(load.excess.end(), kSlotsPerBlock, load.peaks.excess.back());
  }
  load.ClearPastSlots(now);
}

}  // namespace

void StreamLoad::ComputeSend(const Reservation& reservation, LoadScale scale, LedgerTime now) {
  const LoadUnits preceding_peak =
      RasterizeHop(reservation, reservation.send, reservation.send_floor, scale, now, send);
  ComputeBackupLoad(send, preceding_peak, backup_send);
  backup_floor.floor = send.floor();
  backup_floor.excess.resize(reservation.has_varying_floor() ? backup_send.excess.size() : 0);
  for (size_t block = 0; block < backup_floor.excess.size(); ++block) {
    const LoadUnits excess = backup_send.excess[block];
    // ComputeFloorExcess rounds down, and a load must round up.
    backup_floor.excess[block] =
        excess == 0 ? 0 : std::min(send.ComputeFloorExcess(excess) + 1, send.max_floor_excess);
  }
  send.ClearPastSlots(now);
}

void StreamLoad::ComputeFetch(const Reservation& reservation, LoadScale scale, LedgerTime now) {
  RasterizeHop(reservation, reservation.fetch, reservation.fetch_floor, scale, now, fetch);
  backup_fetch = fetch.peaks;
  refetch.excess.clear();
  if (reservation.fetch) refetch.excess = backup_send.excess;
  SubtractBlockMinima(fetch.excess, refetch.excess);
  fetch.ClearPastSlots(now);
  RasterizeBuffer(reservation, scale, now, buffer);
  backup_buffer.floor = scale.ConvertLoad(reservation.backup_buffer_size.count());
}

void StreamLoad::ComputePrimary(LoadKind kind, const Reservation& reservation, LoadScale scale,
                                LedgerTime now) {
  if (kind == LoadKind::kSend) {
    RasterizeHop(reservation, reservation.send, reservation.send_floor, scale, now, send);
    send.ClearPastSlots(now);
  } else if (kind == LoadKind::kFetch) {
    RasterizeHop(reservation, reservation.fetch, reservation.fetch_floor, scale, now, fetch);
    fetch.ClearPastSlots(now);
  } else {
    RasterizeBuffer(reservation, scale, now, buffer);
  }
}

bool HaveSameLoad(const Reservation& left, const Reservation& right) {
  const auto list_fields = [](const Reservation& reservation) {
    return std::tie(reservation.clock_origin, reservation.policy, reservation.send_floor,
                    reservation.fetch_floor, reservation.varying_floor.fraction,
                    reservation.varying_floor.max_rate, reservation.relay_buffer_size,
                    reservation.window_size_fractions, reservation.backup_buffer_size,
                    reservation.send, reservation.fetch);
  };
  return list_fields(left) == list_fields(right);
}

const SlotLoad& StreamLoad::GetPrimary(LoadKind kind) const {
  if (kind == LoadKind::kSend) return send;
  return kind == LoadKind::kFetch ? fetch : buffer;
}

const BlockLoad& StreamLoad::GetBackup(LoadKind kind) const {
  if (kind == LoadKind::kBackupSend) return backup_send;
  if (kind == LoadKind::kBackupFloor) return backup_floor;
  if (kind == LoadKind::kBackupFetch) return backup_fetch;
  return kind == LoadKind::kBackupBuffer ? backup_buffer : refetch;
}

PeakBounds::PeakBounds(const Reservation& reservation, LoadScale scale) {
  const auto bound_hop = [&](const std::optional<HopSchedule>& schedule, Rate floor) {
    // One unit covers the rounding of RasterizeHop's floating-point rates.
    return std::max(schedule ? scale.ConvertLoad(schedule->ComputeMaxRate().count()) + 1 : 0,
                    scale.ConvertLoad(floor.count()));
  };
  const LoadUnits send = bound_hop(reservation.send, reservation.send_floor);
  const LoadUnits fetch = bound_hop(reservation.fetch, reservation.fetch_floor);
  const LoadUnits buffer = scale.ConvertLoad(reservation.relay_buffer_size.count());
  const LoadUnits backup_buffer = scale.ConvertLoad(reservation.backup_buffer_size.count());
  const LoadUnits floor = scale.ConvertLoad(
      std::max(reservation.send_floor, reservation.varying_floor.max_rate).count());
  peaks_ = {send, fetch, buffer, send, floor, fetch, backup_buffer, reservation.fetch ? send : 0};
}

}  // namespace wavelength
