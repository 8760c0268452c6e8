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
  points.reserve(schedule.prefix_time_deltas_us_size() + stored.point_count());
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

}  // namespace

std::optional<ReservedSchedules> ReservedSchedules::Decode(const pb::Reservation& reservation,
                                                           const Title* title) {
  ReservedSchedules schedules(reservation);
  if ((reservation.has_send_schedule() &&
       !schedules.DecodeHop(reservation.send_schedule(), title, schedules.send_)) ||
      (reservation.has_fetch_schedule() &&
       !schedules.DecodeHop(reservation.fetch_schedule(), title, schedules.fetch_))) {
    return std::nullopt;
  }
  return schedules;
}

bool ReservedSchedules::DecodeHop(const pb::ReservedSchedule& schedule, const Title* title,
                                  Hop& hop) const {
  const StoredSchedule* stored = FindStoredSchedule(*reservation_, schedule, title);
  if (stored == nullptr) return false;
  hop.points = ListPoints(schedule, *stored, *reservation_->splices().rbegin());
  const Rate min_rate = reservation_->reserves_curve_rate() ? stored->curve_rate() : Rate();
  hop.rates.reserve(hop.points.size());
  for (size_t index = 1; index < hop.points.size(); ++index) {
    const Duration duration = hop.points[index].time - hop.points[index - 1].time;
    const Bytes size = hop.points[index].offset - hop.points[index - 1].offset;
    const int64_t slope =
        duration > 0s ? MultiplyDivideFloor(size.count(), kBytePerMicrosecond, duration.count())
                      : 0;
    hop.rates.push_back(std::max(slope, min_rate.count()));
  }
  return true;
}

ReservedRates ReservedSchedules::SampleRates(std::span<const Duration> times,
                                             Duration interval) const {
  return {SampleHop(send_, reservation_->send_floor_bps(), times, interval),
          SampleHop(fetch_, reservation_->fetch_floor_bps(), times, interval)};
}

std::vector<int64_t> ReservedSchedules::SampleHop(const Hop& hop, int64_t floor,
                                                  std::span<const Duration> times,
                                                  Duration interval) const {
  std::vector<int64_t> rates(times.size(), floor);
  const Duration origin(reservation_->clock_origin_us());
  const auto round_down = [&](Duration time) {
    return interval > 1us ? time - time % interval : time;
  };
  size_t first_index = 0;
  for (size_t segment = 1; segment < hop.points.size() && first_index < times.size(); ++segment) {
    const SchedulePoint& start = hop.points[segment - 1];
    const SchedulePoint& end = hop.points[segment];
    if (end.time <= start.time) continue;
    const Duration start_clock =
        reservation_->reserves_remaining_peak() ? hop.points[0].time : start.time;
    const Duration start_time = round_down(origin + start_clock + (interval > 1us ? 0us : 1us));
    while (first_index < times.size() && times[first_index] < start_time) ++first_index;
    const Duration end_time = round_down(origin + end.time + kStartTolerance + interval - 1us);
    const int64_t rate = hop.rates[segment - 1];
    for (size_t index = first_index; index < times.size() && times[index] < end_time; ++index) {
      rates[index] = std::max(rates[index], rate);
    }
  }
  return rates;
}

BurstSizes ReservedSchedules::ComputeBurstSizes() const {
  return {ComputeBurstSize(reservation_->send_schedule(), send_),
          ComputeBurstSize(reservation_->fetch_schedule(), fetch_)};
}

Bytes ReservedSchedules::ComputeBurstSize(const pb::ReservedSchedule& schedule,
                                          const Hop& hop) const {
  if (hop.points.empty() || schedule.prefix_time_deltas_us().empty()) return 0_B;
  const Duration duration(reservation_->skipped_delay_us() + reservation_->startup_delay_us());
  const SchedulePoint& start = hop.points.front();
  return EvaluatePolyline(hop.points, start.time + duration) - start.offset;
}

}  // namespace wavelength
