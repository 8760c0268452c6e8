#include "admission/reservation_codec.h"

#include <algorithm>

#include "admission/playback_position.h"
#include "base/check.h"

namespace wavelength {
namespace {

void EncodeSchedule(const HopSchedule& schedule, const Rendition& rendition,
                    pb::ReservedSchedule& message) {
  SchedulePoint previous;
  for (const SchedulePoint point : schedule.prefix) {
    message.add_prefix_time_deltas_us((point.time - previous.time).count());
    message.add_prefix_offset_deltas((point.offset - previous.offset).count());
    previous = point;
  }
  message.set_stored_schedule_index(schedule.stored - rendition.schedules().data());
  message.set_lead_us(schedule.lead.count());
}

HopSchedule DecodeSchedule(const pb::ReservedSchedule& message, RenditionLadder ladder,
                           const StreamSplice& last_splice) {
  const auto schedules = ladder[last_splice.rendition].schedules();
  WL_CHECK(message.stored_schedule_index() < schedules.size());
  HopSchedule schedule{.stored = &schedules[message.stored_schedule_index()],
                       .lead = Duration(message.lead_us()),
                       .offset_shift = GetOffsetShift(ladder, last_splice)};
  SchedulePoint point;
  for (int i = 0; i < message.prefix_time_deltas_us_size(); ++i) {
    point.time += Duration(message.prefix_time_deltas_us(i));
    point.offset += Bytes(message.prefix_offset_deltas(i));
    schedule.prefix.push_back(point);
  }
  return schedule;
}

void EncodeRequest(const PlannedStream& stream, pb::StreamRequest& request) {
  request.set_title_version(stream.title_version());
  request.set_region(stream.region->name);
  request.set_client_buffer_bytes(stream.client_buffer_size.count());
  request.set_max_rate_bps(stream.access_rate.value_or(Rate()).count());
  request.set_position_us(stream.requested_position.count());
  request.set_is_stock_player(stream.is_stock_player);
  request.set_cannot_reconnect(stream.cannot_reconnect);
  request.set_can_reconnect(stream.is_stock_player && !stream.cannot_reconnect);
  request.set_awaits_burst(stream.awaits_burst);
  request.set_guard_margin_us(stream.guard_margin.count());
  request.set_is_dash(stream.is_dash);
  request.set_segment_window_us(stream.segment_window.count());
}

void EncodePath(const StreamPath& path, pb::Path& message) {
  message.set_relay(path.relay);
  message.set_origin(path.origin);
  if (path.backup_relay) message.set_backup_relay(*path.backup_relay);
  if (path.backup_origin) message.set_backup_origin(*path.backup_origin);
}

StreamPath DecodePath(const pb::Path& message) {
  StreamPath path{message.relay(), message.origin()};
  if (message.has_backup_relay()) path.backup_relay = message.backup_relay();
  if (message.has_backup_origin()) path.backup_origin = message.backup_origin();
  return path;
}

}  // namespace

pb::Splice EncodeSplice(RenditionLadder ladder, const StreamSplice& splice) {
  const Keyframe keyframe = GetSpliceKeyframe(ladder, splice);
  pb::Splice message;
  message.set_stream_offset(splice.stream_offset.count());
  message.set_rendition(splice.rendition);
  message.set_source_offset(keyframe.offset.count());
  message.set_frame_index(keyframe.frame_index);
  message.set_time_us(keyframe.time.count());
  return message;
}

StreamSplice DecodeSplice(RenditionLadder ladder, const pb::Splice& splice) {
  const auto rendition = std::min<uint32_t>(splice.rendition(), ladder.size() - 1);
  const size_t index = ladder[rendition].keyframes().FindAtOrBeforeTime(Duration(splice.time_us()));
  return {Bytes(splice.stream_offset()), rendition, static_cast<uint32_t>(index)};
}

void EncodeReservation(const PlannedStream& stream, pb::Reservation& message) {
  const Reservation& reservation = stream.reservation;
  const Rendition& rendition = stream.ladder[reservation.rendition()];
  message.Clear();
  message.set_state(reservation.state);
  EncodeRequest(stream, *message.mutable_request());
  if (reservation.has_path()) EncodePath(reservation.path, *message.mutable_path());
  EncodeSplices(stream, message);
  message.set_clock_origin_us(reservation.clock_origin.count());
  if (reservation.send) {
    EncodeSchedule(*reservation.send, rendition, *message.mutable_send_schedule());
  }
  if (reservation.fetch) {
    EncodeSchedule(*reservation.fetch, rendition, *message.mutable_fetch_schedule());
  }
  message.set_reserves_curve_rate(reservation.policy == AdmissionPolicy::kPeak);
  message.set_reserves_remaining_peak(reservation.policy == AdmissionPolicy::kRemainingPeak);
  message.set_has_floor_backup(reservation.has_floor_backup);
  message.set_send_floor_bps(reservation.send_floor.count());
  message.set_fetch_floor_bps(reservation.fetch_floor.count());
  message.set_floor_fraction(reservation.varying_floor.fraction);
  message.set_max_floor_bps(reservation.varying_floor.max_rate.count());
  message.set_relay_buffer_bytes(reservation.relay_buffer_size.count());
  message.set_backup_buffer_bytes(reservation.backup_buffer_size.count());
  message.set_planned_at_us(reservation.planned_at.count());
  message.set_startup_delay_us(reservation.startup_delay.count());
  message.set_skipped_delay_us(reservation.skipped_delay.count());
  EncodeInitialGuard(reservation.initial_guard, message);
  message.set_cache_fill_id(reservation.cache_fill_id);
  message.set_has_uncached_backup(reservation.has_uncached_backup);
  message.set_cohort_start_us(reservation.cohort.start_time.count());
  message.set_cohort_span_us(reservation.cohort.span.count());
  if (reservation.window_size_fractions) {
    message.set_window_size_fractions(*reservation.window_size_fractions);
  }
  message.set_stopped_clock_us(reservation.stopped_position.time.count());
  message.set_stopped_offset(reservation.stopped_position.offset.count());
  message.set_queue_deadline_us(reservation.queue_deadline.count());
  message.set_fill_rate_bps(reservation.fill_rate.count());
}

Reservation DecodeReservation(RenditionLadder ladder, const pb::Reservation& message) {
  Reservation reservation{
      .state = message.state(),
      .path = DecodePath(message.path()),
      .clock_origin = LedgerTime(message.clock_origin_us()),
      .has_floor_backup = message.has_floor_backup(),
      .send_floor = Rate(message.send_floor_bps()),
      .fetch_floor = Rate(message.fetch_floor_bps()),
      .varying_floor = {message.floor_fraction(), Rate(message.max_floor_bps())},
      .relay_buffer_size = Bytes(message.relay_buffer_bytes()),
      .backup_buffer_size = Bytes(message.backup_buffer_bytes()),
      .planned_at = LedgerTime(message.planned_at_us()),
      .startup_delay = Duration(message.startup_delay_us()),
      .initial_guard = {Duration(message.initial_guard_us()),
                        Duration(message.guard_growth_clock_us())},
      .cache_fill_id = message.cache_fill_id(),
      .has_uncached_backup = message.has_uncached_backup(),
      .cohort = {Duration(message.cohort_span_us()), LedgerTime(message.cohort_start_us())},
      .stopped_position = {Duration(message.stopped_clock_us()), Bytes(message.stopped_offset())},
      .queue_deadline = LedgerTime(message.queue_deadline_us()),
      .fill_rate = Rate(message.fill_rate_bps()),
  };
  if (!message.window_size_fractions().empty()) {
    reservation.window_size_fractions =
        std::make_shared<const std::string>(message.window_size_fractions());
  }
  if (message.reserves_curve_rate()) reservation.policy = AdmissionPolicy::kPeak;
  if (message.reserves_remaining_peak()) reservation.policy = AdmissionPolicy::kRemainingPeak;
  std::vector<StreamSplice>& splices = reservation.splices;
  for (const pb::Splice& splice : message.splices())
    splices.push_back(DecodeSplice(ladder, splice));
  if (message.has_send_schedule()) {
    reservation.send = DecodeSchedule(message.send_schedule(), ladder, splices.back());
    reservation.skipped_delay = Duration(message.skipped_delay_us());
  }
  if (message.has_fetch_schedule()) {
    reservation.fetch = DecodeSchedule(message.fetch_schedule(), ladder, splices.back());
  }
  return reservation;
}

}  // namespace wavelength
