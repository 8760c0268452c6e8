#include "admission/ledger/stream_load.h"

#include <algorithm>
#include <numeric>

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kLagSlotCount = kMaxFailoverLag / kSlotDuration;

// Sets `load` to the schedule's excess over `floor`, and leaves the past slots of block 0 set.
// Returns the highest excess within kMaxFailoverLag before that block.
[[gnu::flatten]] LoadUnits RasterizeHop(const Reservation& reservation,
                                        const std::optional<HopSchedule>& schedule, Rate floor,
                                        LoadScale scale, LedgerTime now, SlotLoad& load) {
  load.peaks.floor = scale.ConvertLoad(floor.count());
  load.peaks.excess.clear();
  load.excess.clear();
  load.floor_fraction = reservation.varying_floor.fraction;
  load.max_floor_excess =
      std::max(scale.ConvertLoad(reservation.varying_floor.max_rate.count()) - load.floor(), 0);
  if (!schedule) return 0;

  const Duration base_clock = now - now % kBlockDuration - reservation.clock_origin;
  const auto find_slot = [&](Duration clock) {
    return std::max(clock - base_clock, 0us) / kSlotDuration;
  };
  const auto find_end_slot = [&](Duration clock) {
    return find_slot(clock + kStartTolerance + kSlotDuration - 1us);
  };
  load.peaks.excess.resize((find_end_slot(schedule->GetEndPoint().time) + kSlotsPerBlock - 1) /
                           kSlotsPerBlock);
  const size_t slot_count = load.peaks.excess.size() * kSlotsPerBlock;
  load.excess.resize(slot_count + kSlotsPerBlock);
  LoadUnits* const slots = load.excess.data();
  LoadUnits* written_end = slots;

  const Rate min_rate =
      reservation.policy == AdmissionPolicy::kPeak ? schedule->stored->curve_rate() : Rate();
  const LoadUnits min_units = std::max(load.floor(), scale.ConvertLoad(min_rate.count()));
  const double units_per_slope =
      static_cast<double>(kBytePerMicrosecond) / static_cast<double>(scale.ConvertToAmount(1));
  LoadUnits preceding_peak = 0;
  SchedulePoint previous = schedule->prefix.front();
  const auto add_segment = [&](SchedulePoint to) {
    const SchedulePoint from = std::exchange(previous, to);
    if (to.time <= base_clock - kStartTolerance - kMaxFailoverLag) return;
    const double units = units_per_slope * static_cast<double>((to.offset - from.offset).count()) /
                         static_cast<double>((to.time - from.time).count());
    const auto rate = static_cast<LoadUnits>(std::min<double>(units + 1, LoadScale::kMaxUnits));
    const LoadUnits excess = std::max(rate, min_units) - load.floor();
    if (from.time < base_clock) preceding_peak = std::max(preceding_peak, excess);
    LoadUnits* slot = slots + find_slot(from.time);
    for (; slot < written_end; ++slot) *slot = std::max(*slot, excess);
    written_end = slots + find_end_slot(to.time);
    // Whole blocks avoid a branch on the length of most segments. The next overwrites the surplus.
    for (; slot < written_end; slot += kSlotsPerBlock) std::fill_n(slot, kSlotsPerBlock, excess);
  };
  std::ranges::for_each(std::span(schedule->prefix).subspan(1), add_segment);
  for (size_t i = schedule->FindFirstStoredIndex(); i < schedule->stored->point_count(); ++i) {
    add_segment(schedule->GetStoredPoint(i));
  }
  std::fill_n(written_end, kSlotsPerBlock, 0);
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
  buffer.peaks.floor = scale.ConvertLoad(reservation.relay_buffer_size.count());
  backup_buffer.floor = scale.ConvertLoad(reservation.backup_buffer_size.count());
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
