#include "admission/stream_load.h"

#include <algorithm>

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kLagSlotCount = kMaxFailoverLag / kSlotDuration;

// Writes the excess of one schedule over its floor into the slots from a block boundary on.
class SlotWriter {
 public:
  // `base_clock` is the stream clock at the start of slot 0.
  SlotWriter(Duration base_clock, LoadScale scale, Rate min_rate, SlotLoad& load)
      : base_clock_(base_clock),
        units_per_slope_(static_cast<double>(kBytePerMicrosecond) /
                         static_cast<double>(scale.ConvertToAmount(1))),
        floor_(load.floor()),
        min_units_(std::max(floor_, scale.ConvertLoad(min_rate.count()))),
        slots_(load.excess) {}

  void WriteSchedule(const HopSchedule& schedule) {
    const int64_t slot_count = FindEndSlot(schedule.GetEndPoint().time);
    slots_.assign((slot_count + kSlotsPerBlock - 1) / kSlotsPerBlock * kSlotsPerBlock, 0);
    SchedulePoint from = schedule.prefix.front();
    for (const SchedulePoint to : std::span(schedule.prefix).subspan(1)) {
      WriteSegment(std::exchange(from, to), to);
    }
    for (size_t i = schedule.FindFirstStoredIndex(); i < schedule.stored->point_count(); ++i) {
      const SchedulePoint to = schedule.GetStoredPoint(i);
      WriteSegment(std::exchange(from, to), to);
    }
  }

  // The highest excess within kMaxFailoverLag before slot 0.
  LoadUnits preceding_peak() const { return preceding_peak_; }

 private:
  int64_t FindEndSlot(Duration clock) const {
    const Duration end_time = clock + kStartTolerance - base_clock_;
    return std::max<int64_t>(0, (end_time + kSlotDuration - 1us) / kSlotDuration);
  }

  void WriteSegment(SchedulePoint from, SchedulePoint to) {
    if (to.time + kStartTolerance + kMaxFailoverLag <= base_clock_) return;
    const double units = units_per_slope_ * static_cast<double>((to.offset - from.offset).count()) /
                         static_cast<double>((to.time - from.time).count());
    const auto rate = static_cast<LoadUnits>(std::min<double>(units + 1, LoadScale::kMaxUnits));
    const LoadUnits excess = std::max(rate, min_units_) - floor_;
    if (from.time < base_clock_) preceding_peak_ = std::max(preceding_peak_, excess);
    const int64_t end_slot = FindEndSlot(to.time);
    for (int64_t slot = std::max<int64_t>(0, (from.time - base_clock_) / kSlotDuration);
         slot < end_slot; ++slot) {
      slots_[slot] = std::max(slots_[slot], excess);
    }
  }

  const Duration base_clock_;
  const double units_per_slope_;
  const LoadUnits floor_;
  const LoadUnits min_units_;
  std::vector<LoadUnits>& slots_;
  LoadUnits preceding_peak_ = 0;
};

// Leaves the past slots of block 0 set. Returns SlotWriter::preceding_peak().
LoadUnits RasterizeHop(const Reservation& reservation, const std::optional<HopSchedule>& schedule,
                       Rate floor, LoadScale scale, LedgerTime now, SlotLoad& load) {
  load.peaks.floor = scale.ConvertLoad(floor.count());
  load.peaks.excess.clear();
  load.excess.clear();
  if (!schedule) return 0;
  const Rate min_rate = reservation.reserves_curve_rate ? schedule->stored->curve_rate() : Rate();
  SlotWriter writer(now - now % kBlockDuration - reservation.clock_origin, scale, min_rate, load);
  writer.WriteSchedule(*schedule);
  load.peaks.excess.resize(load.excess.size() / kSlotsPerBlock);
  ComputeBlockMaxima(load.excess, load.peaks.excess);
  return writer.preceding_peak();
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

void ComputeRefetchLoad(const BlockLoad& backup_send, const SlotLoad& fetch, BlockLoad& refetch) {
  refetch.excess.assign(std::max(backup_send.excess.size(), fetch.peaks.excess.size()), 0);
  ComputeBlockMinima(fetch.excess, std::span(refetch.excess).first(fetch.peaks.excess.size()));
  refetch.excess.resize(backup_send.excess.size());
  for (size_t block = 0; block < refetch.excess.size(); ++block) {
    refetch.excess[block] = std::max(0, backup_send.excess[block] - refetch.excess[block]);
  }
}

}  // namespace

void StreamLoad::ComputeSend(const Reservation& reservation, LoadScale scale, LedgerTime now) {
  const LoadUnits preceding_peak =
      RasterizeHop(reservation, reservation.send, reservation.send_floor, scale, now, send);
  ComputeBackupLoad(send, preceding_peak, backup_send);
  send.ClearPastSlots(now);
}

void StreamLoad::ComputeFetch(const Reservation& reservation, LoadScale scale, LedgerTime now) {
  RasterizeHop(reservation, reservation.fetch, reservation.fetch_floor, scale, now, fetch);
  backup_fetch = fetch.peaks;
  refetch.excess.clear();
  if (reservation.fetch) ComputeRefetchLoad(backup_send, fetch, refetch);
  fetch.ClearPastSlots(now);
  buffer.peaks.floor = scale.ConvertLoad(reservation.relay_buffer_size.count());
  backup_buffer.floor = scale.ConvertLoad(reservation.backup_buffer_size.count());
}

BlockLoad StreamLoad::ComputeOriginLoadAfterFailover() const {
  BlockLoad sum{fetch.floor(), refetch.excess};
  ExtendSeries(sum.excess, fetch.peaks.excess.size());
  AddSeries(fetch.peaks.excess, 1, sum.excess);
  return sum;
}

}  // namespace wavelength
