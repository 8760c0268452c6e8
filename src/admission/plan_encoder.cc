#include "admission/plan_encoder.h"

#include <algorithm>

#include "admission/playback_position.h"
#include "admission/reservation_codec.h"
#include "admission/segments.h"
#include "smoothing/stream_bounds.h"

namespace wavelength {
namespace {

void AppendPoint(SchedulePoint point, pb::Polyline& polyline) {
  polyline.add_time_us(point.time.count());
  polyline.add_offset(point.offset.count());
}

void EncodeDecodedBound(const PlannedStream& stream, pb::StreamPlan& plan) {
  constexpr Duration kMaxDeferralDuration = 16s;
  // The plan's busy scenes cover its scene downgrades.
  const auto splices =
      std::span(stream.reservation.splices)
          .first(CountSplicesWithoutScenes(stream.ladder, stream.reservation.splices,
                                           stream.reservation.GetStartPoint().offset));
  const Duration begin_time = std::max(stream.reservation.GetStartPoint().time,
                                       GetSpliceKeyframe(stream.ladder, splices.front()).time);
  const Duration end_time = std::max(
      GetSpliceKeyframe(stream.ladder, splices.back()).time,
      std::min(stream.reservation.initial_guard.growth_clock, begin_time + kMaxDeferralDuration));
  if (begin_time >= end_time) return;
  for (const SchedulePoint point :
       StreamBounds(stream.ladder, stream.reservation.splices)
           .BuildMaxDecodedBytes(begin_time, end_time + kFullGuardTime)) {
    AppendPoint(point, *plan.mutable_decoded_bound());
  }
}

void EncodePolyline(const HopSchedule& schedule, pb::Polyline& polyline) {
  const size_t first_index = schedule.FindFirstStoredIndex();
  const size_t end_index = schedule.stored->point_count();
  const auto size = static_cast<int>(schedule.prefix.size() + end_index - first_index);
  polyline.mutable_time_us()->Reserve(size);
  polyline.mutable_offset()->Reserve(size);
  int64_t* time = polyline.mutable_time_us()->AddNAlreadyReserved(size);
  int64_t* offset = polyline.mutable_offset()->AddNAlreadyReserved(size);
  const auto write_point = [&](SchedulePoint point) {
    *time++ = point.time.count();
    *offset++ = point.offset.count();
  };
  std::ranges::for_each(schedule.prefix, write_point);
  for (size_t i = first_index; i < end_index; ++i) write_point(schedule.GetStoredPoint(i));
}

// Renditions are not ordered by size within every group of pictures, so the bound is their sum.
Bytes ComputeMaxEndOffset(RenditionLadder ladder) {
  Bytes sum;
  for (const Rendition& rendition : ladder) sum += rendition.size();
  return sum;
}

void EncodeLead(const PlannedStream& stream, const StreamChange& change, pb::StreamPlan& plan) {
  // A viewer that has lost its connection waits for its next frame.
  const bool is_interrupted = change.clock_mode == pb::CLOCK_RUNNING ||
                              change.cause == pb::CAUSE_RELAY_FAILOVER ||
                              change.cause == pb::CAUSE_RECONNECT;
  if (stream.reservation.send && change.clock_mode != pb::CLOCK_UNCHANGED &&
      (is_interrupted || stream.reservation.startup_delay > 0s)) {
    plan.set_lead_end_offset(ComputeLeadEndOffset(stream).count());
    const Bytes offset = std::max(stream.reservation.GetStartPoint().offset, change.viewer_offset);
    if (offset > 0_B) {
      const FrameEnd end = EstimateFirstFrameEnd(stream, offset);
      plan.set_first_frame_end_offset(end.expected_offset.count());
      plan.set_max_first_frame_end_offset(end.max_offset.count());
    }
  }
}

}  // namespace

void PlanEncoder::EncodePlan(const PlanSource& source, pb::StreamPlan& plan) {
  const PlannedStream& stream = source.stream;
  const Reservation& reservation = stream.reservation;
  const Bytes end_offset = ComputeEndOffset(stream.ladder, reservation.splices.back());
  plan.Clear();
  plan.set_stream_id(stream.id);
  plan.set_title_version(stream.title_version());
  plan.set_content_type(stream.title->title->is_synthetic() ? "application/octet-stream"
                                                            : "video/mp2t");
  EncodeSplices(stream, plan);
  plan.set_end_offset(end_offset.count());
  plan.set_max_end_offset(ComputeMaxEndOffset(stream.ladder).count());
  plan.set_clock_mode(source.change.clock_mode);
  plan.set_generation(source.generation);
  plan.set_min_token_generation(source.min_token_generation);
  plan.set_is_paused_by_call(source.is_paused_by_call);

  const SchedulePoint start = reservation.GetStartPoint();
  plan.set_clock_us(start.time.count());
  if (reservation.send) {
    EncodePolyline(*reservation.send, *plan.mutable_send_schedule());
    EncodePolyline(reservation.fetch ? *reservation.fetch : *reservation.send,
                   *plan.mutable_fetch_schedule());
    EncodeDecodedBound(stream, plan);
    plan.set_burst_end_offset(reservation.GetBurstEndOffset().count());
  } else {
    AppendPoint(start, *plan.mutable_send_schedule());
    AppendPoint(start, *plan.mutable_fetch_schedule());
  }
  if (stream.window_schedule) {
    for (const SchedulePoint point : std::span(stream.window_schedule->head).subspan(1)) {
      AppendPoint(point, *plan.mutable_fetch_schedule());
    }
  } else if (reservation.is_cache_fill()) {
    AppendPoint({start.time + (end_offset - start.offset) / reservation.fill_rate, end_offset},
                *plan.mutable_fetch_schedule());
  }
  plan.set_relay_buffer_bytes(reservation.relay_buffer_size.count());
  if (reservation.send)
    plan.set_client_buffer_bytes(reservation.send->stored->buffer_size().count());
  plan.set_origin(source.origin);
  plan.set_backup_origin(source.backup_origin);
  plan.set_is_backup_origin_unreserved(!source.backup_origin.empty() &&
                                       !reservation.path.backup_origin);
  plan.set_is_stock_player(stream.is_stock_player);
  if (stream.segment_window > 0s) EncodeSegments(stream, plan);
  plan.set_is_cache_fill(reservation.is_cache_fill());
  plan.set_is_cache_window(stream.window_schedule != nullptr);
  if (reservation.window_size_fractions) {
    plan.set_window_size_fractions(*reservation.window_size_fractions);
    plan.set_cohort_clock_shift_us(
        (reservation.clock_origin - reservation.cohort.start_time).count());
  }
  EncodeInitialGuard(reservation.initial_guard, plan);
  plan.set_cache_fill_id(reservation.cache_fill_id);
  if (reservation.send && !reservation.is_cache_fill()) {
    busy_scenes_.WriteBusyScenes(stream, plan);
    plan.set_access_limit_bps(source.access_limit.count());
  }
  EncodeLead(stream, source.change, plan);
}

void PlanEncoder::AppendPlans(std::span<const PlanSource> sources, pb::NodeCommand& command) {
  for (const PlanSource& source : sources) EncodePlan(source, *command.add_prepares());
}

}  // namespace wavelength
