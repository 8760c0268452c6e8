#include "admission/ledger/stream_load.h"

#include <algorithm>

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr int kLagSlotCount = kMaxFailoverLag / kSlotDuration;

static_assert(kStartTolerance <= kSlotDuration,
              "a step may overlap only two slots of earlier ones");

// Converts one schedule to its excess over the floor, in the slots from a block boundary on.
class SlotWriter {
 public:
  // `base_clock` is the stream clock at the start of slot 0.
  SlotWriter(Duration base_clock, LoadScale scale, LoadUnits floor, Rate min_rate)
      : base_clock_(base_clock),
        units_per_slope_(static_cast<double>(kBytePerMicrosecond) /
                         static_cast<double>(scale.ConvertToAmount(1))),
        floor_(floor),
        min_units_(std::max(floor_, scale.ConvertLoad(min_rate.count()))) {}

  // Returns the highest excess within kMaxFailoverLag before slot 0.
  LoadUnits WriteSchedule(const HopSchedule& schedule, std::vector<LoadUnits>& slots) const {
    const Duration min_time = base_clock_ - kStartTolerance - kMaxFailoverLag;
    const size_t max_step_count = schedule.prefix.size() + schedule.stored->point_count();
    const auto steps = std::make_unique_for_overwrite<LoadStep[]>(max_step_count);
    steps[0] = {0, FindFirstSlot(schedule.prefix.front().time) + 1, 0};
    size_t step_count = 1;
    LoadUnits preceding_peak = 0;
    VisitSegments(schedule, min_time, [&](SchedulePoint from, SchedulePoint to) {
      const LoadStep step{FindFirstSlot(from.time), FindEndSlot(to.time), ComputeExcess(from, to)};
      if (from.time < base_clock_) preceding_peak = std::max(preceding_peak, step.value);
      if (step.end_slot > 0) steps[step_count++] = step;
    });
    const int32_t end_slot = steps[step_count - 1].end_slot;
    slots.resize(end_slot + kStepRunLength);
    WriteSteps({steps.get(), step_count}, slots);
    slots.resize((end_slot + kSlotsPerBlock - 1) / kSlotsPerBlock * kSlotsPerBlock);
    return preceding_peak;
  }

 private:
  // Calls visit(from, to) for each segment that ends after `min_time`.
  [[gnu::flatten]] static void VisitSegments(const HopSchedule& schedule, Duration min_time,
                                             auto visit) {
    SchedulePoint from = schedule.prefix.front();
    for (const SchedulePoint to : std::span(schedule.prefix).subspan(1)) {
      if (to.time > min_time) visit(from, to);
      from = to;
    }
    const size_t end_index = schedule.stored->point_count();
    for (size_t i = schedule.FindFirstStoredIndex(); i < end_index; ++i) {
      const SchedulePoint to = schedule.GetStoredPoint(i);
      if (to.time > min_time) visit(from, to);
      from = to;
    }
  }

  int32_t FindFirstSlot(Duration clock) const {
    return static_cast<int32_t>(std::max(clock - base_clock_, 0us) / kSlotDuration);
  }
  int32_t FindEndSlot(Duration clock) const {
    return FindFirstSlot(clock + kStartTolerance + kSlotDuration - 1us);
  }

  LoadUnits ComputeExcess(SchedulePoint from, SchedulePoint to) const {
    const double units = units_per_slope_ * static_cast<double>((to.offset - from.offset).count()) /
                         static_cast<double>((to.time - from.time).count());
    const auto rate = static_cast<LoadUnits>(std::min<double>(units + 1, LoadScale::kMaxUnits));
    return std::max(rate, min_units_) - floor_;
  }

  const Duration base_clock_;
  const double units_per_slope_;
  const LoadUnits floor_;
  const LoadUnits min_units_;
};

// Leaves the past slots of block 0 set. Returns the result of SlotWriter::WriteSchedule.
LoadUnits RasterizeHop(const Reservation& reservation, const std::optional<HopSchedule>& schedule,
                       Rate floor, LoadScale scale, LedgerTime now, SlotLoad& load) {
  load.peaks.floor = scale.ConvertLoad(floor.count());
  if (!schedule) {
    load.peaks.excess.clear();
    load.excess.clear();
    return 0;
  }
  const Rate min_rate = reservation.reserves_curve_rate ? schedule->stored->curve_rate() : Rate();
  SlotWriter writer(now - now % kBlockDuration - reservation.clock_origin, scale, load.floor(),
                    min_rate);
  const LoadUnits preceding_peak = writer.WriteSchedule(*schedule, load.excess);
  load.peaks.excess.resize(load.excess.size() / kSlotsPerBlock);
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
  if (kind == LoadKind::kBackupFetch) return backup_fetch;
  return kind == LoadKind::kBackupBuffer ? backup_buffer : refetch;
}

PeakBounds::PeakBounds(const Reservation& reservation, LoadScale scale) {
  const auto bound_hop = [&](const std::optional<HopSchedule>& schedule, Rate floor) {
    // One unit covers the rounding of SlotWriter's floating-point rates.
    return std::max(schedule ? scale.ConvertLoad(schedule->ComputeMaxRate().count()) + 1 : 0,
                    scale.ConvertLoad(floor.count()));
  };
  const LoadUnits send = bound_hop(reservation.send, reservation.send_floor);
  const LoadUnits fetch = bound_hop(reservation.fetch, reservation.fetch_floor);
  const LoadUnits buffer = scale.ConvertLoad(reservation.relay_buffer_size.count());
  const LoadUnits backup_buffer = scale.ConvertLoad(reservation.backup_buffer_size.count());
  peaks_ = {send, fetch, buffer, send, fetch, backup_buffer, reservation.fetch ? send : 0};
}

}  // namespace wavelength
