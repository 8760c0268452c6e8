#include "checker/reserved_load.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

const StoredSchedule* FindStoredSchedule(const pb::Reservation& reservation,
                                         const pb::ReservedSchedule& schedule, const Title* title) {
  if (title == nullptr || reservation.splices().empty()) return nullptr;
  const uint32_t rendition = reservation.splices().rbegin()->rendition();
  if (rendition >= title->renditions().size()) return nullptr;
  const std::span<const StoredSchedule> stored = title->renditions()[rendition].schedules();
  return schedule.stored_schedule_index() < stored.size()
             ? &stored[schedule.stored_schedule_index()]
             : nullptr;
}

std::vector<SchedulePoint> ListPoints(const pb::ReservedSchedule& schedule,
                                      const StoredSchedule& stored, const pb::Splice& splice) {
  std::vector<SchedulePoint> points;
  SchedulePoint last;
  const int prefix_size =
      std::min(schedule.prefix_time_deltas_us_size(), schedule.prefix_offset_deltas_size());
  for (int index = 0; index < prefix_size; ++index) {
    last.time += Duration(schedule.prefix_time_deltas_us(index));
    last.offset += Bytes(schedule.prefix_offset_deltas(index));
    points.push_back(last);
  }
  const Duration lead(schedule.lead_us());
  const Bytes shift(splice.stream_offset() - splice.source_offset());
  const Bytes end_offset = stored.GetPoint(stored.point_count() - 1).offset + shift;
  if (last.offset >= end_offset) return points;
  for (size_t index = stored.FindPointAfter(last.time + lead); index < stored.point_count();
       ++index) {
    const SchedulePoint point = stored.GetPoint(index);
    points.push_back({point.time - lead, point.offset + shift});
  }
  return points;
}

// Raises each of `rates` to the schedule's rate at the corresponding time.
bool RaiseToSchedule(const pb::Reservation& reservation, const pb::ReservedSchedule& schedule,
                     const Title* title, std::span<const Duration> times, Duration interval,
                     std::vector<int64_t>& rates) {
  const StoredSchedule* stored = FindStoredSchedule(reservation, schedule, title);
  if (stored == nullptr) return false;
  const std::vector<SchedulePoint> points =
      ListPoints(schedule, *stored, *reservation.splices().rbegin());
  const Rate min_rate = reservation.reserves_curve_rate() ? stored->curve_rate() : Rate();
  const Duration origin(reservation.clock_origin_us());
  const auto round_down = [&](Duration time) { return time - time % interval; };
  size_t first_index = 0;
  for (size_t segment = 1; segment < points.size(); ++segment) {
    const SchedulePoint& start = points[segment - 1];
    const SchedulePoint& end = points[segment];
    if (end.time <= start.time) continue;
    const Duration start_clock =
        reservation.reserves_remaining_peak() ? points[0].time : start.time;
    const Duration start_time = round_down(origin + start_clock + (interval > 1us ? 0us : 1us));
    while (first_index < times.size() && times[first_index] < start_time) ++first_index;
    const Duration end_time = round_down(origin + end.time + kStartTolerance + interval - 1us);
    if (first_index == times.size() || times[first_index] >= end_time) continue;
    const int64_t slope = MultiplyDivideFloor((end.offset - start.offset).count(),
                                              kBytePerMicrosecond, (end.time - start.time).count());
    for (size_t index = first_index; index < times.size() && times[index] < end_time; ++index) {
      rates[index] = std::max({rates[index], slope, min_rate.count()});
    }
  }
  return true;
}

Bytes ComputeBurstSize(const pb::Reservation& reservation, const pb::ReservedSchedule& schedule,
                       const Title& title) {
  const StoredSchedule* stored = FindStoredSchedule(reservation, schedule, &title);
  if (stored == nullptr || schedule.prefix_time_deltas_us().empty()) return 0_B;
  const Polyline points = ListPoints(schedule, *stored, *reservation.splices().rbegin());
  const Duration duration(reservation.skipped_delay_us() + reservation.startup_delay_us());
  return EvaluatePolyline(points, points.front().time + duration) - points.front().offset;
}

}  // namespace

std::optional<ReservedRates> SampleReservedRates(const pb::Reservation& reservation,
                                                 const Title* title,
                                                 std::span<const Duration> times,
                                                 Duration interval) {
  ReservedRates rates{std::vector(times.size(), reservation.send_floor_bps()),
                      std::vector(times.size(), reservation.fetch_floor_bps())};
  if (reservation.has_send_schedule() && !RaiseToSchedule(reservation, reservation.send_schedule(),
                                                          title, times, interval, rates.send)) {
    return std::nullopt;
  }
  if (reservation.has_fetch_schedule() &&
      !RaiseToSchedule(reservation, reservation.fetch_schedule(), title, times, interval,
                       rates.fetch)) {
    return std::nullopt;
  }
  return rates;
}

BurstSizes ComputeBurstSizes(const pb::Reservation& reservation, const Title& title) {
  return {ComputeBurstSize(reservation, reservation.send_schedule(), title),
          ComputeBurstSize(reservation, reservation.fetch_schedule(), title)};
}

}  // namespace wavelength
