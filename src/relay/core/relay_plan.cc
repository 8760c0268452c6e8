#include "relay/core/relay_plan.h"

#include <algorithm>

#include "protocol/segments.h"

namespace wavelength {
namespace {

// Keeps conversions to ticks and samples far from overflow.
constexpr Duration kMaxSegmentTime = 1000h;

// An unknown guard time is treated like that of a stream that starts.
InitialGuard GetInitialGuard(const pb::StreamPlan& plan) {
  constexpr Duration kStartupEstimate = 800ms;
  if (plan.initial_guard_us() <= 0)
    return {kMinGuardTime, Duration(plan.clock_us()) + kStartupEstimate};
  return {Duration(plan.initial_guard_us()), Duration(plan.guard_growth_clock_us())};
}

std::vector<BusyScene> GetBusyScenes(const pb::StreamPlan& plan) {
  const auto& values = plan.busy_scenes();
  std::vector<BusyScene> scenes;
  for (int index = 0; index + 2 < values.size(); index += 3) {
    scenes.push_back({Bytes(values[index]), Bytes(values[index + 1]), Duration(values[index + 2])});
  }
  return scenes;
}

// Absent unless the sizes are positive and add up to the plan's end_offset.
std::optional<std::vector<Bytes>> ParseSegmentOffsets(const pb::StreamPlan& plan) {
  std::vector<Bytes> offsets;
  if (plan.segment_sizes().empty()) return offsets;
  offsets.reserve(plan.segment_sizes_size() + 1);
  offsets.push_back(0_B);
  for (const int64_t size : plan.segment_sizes()) {
    if (size <= 0 || size > plan.end_offset() - offsets.back().count()) return std::nullopt;
    offsets.push_back(offsets.back() + Bytes(size));
  }
  if (offsets.back() != Bytes(plan.end_offset())) return std::nullopt;
  return offsets;
}

std::vector<Duration> ParseSegmentTimes(const pb::StreamPlan& plan) {
  std::vector<Duration> times;
  if (plan.segment_duration_deltas_us().empty()) return times;
  times.reserve(plan.segment_duration_deltas_us_size() + 1);
  times.emplace_back(std::clamp<int64_t>(plan.first_segment_time_us(), 0, kMaxSegmentTime.count()));
  Duration duration{};
  for (const int32_t delta_us : plan.segment_duration_deltas_us()) {
    duration = std::clamp<Duration>(duration + Duration(delta_us), 0us, kMaxSegmentDuration);
    times.push_back(times.back() + duration);
  }
  return times;
}

}  // namespace

std::optional<RelayPlan> RelayPlan::Parse(const pb::StreamPlan& plan, Instant arrival_time) {
  auto splice_map = SpliceMap::Parse(plan.splices());
  auto send_schedule = TransferSchedule::Parse(plan.send_schedule());
  auto fetch_schedule = TransferSchedule::Parse(plan.fetch_schedule());
  auto decoded_bound = TransferSchedule::Parse(plan.decoded_bound());
  if (!splice_map || !send_schedule || !fetch_schedule || !decoded_bound || plan.end_offset() < 0 ||
      !pb::ClockMode_IsValid(plan.clock_mode())) {
    return std::nullopt;
  }
  if (plan.clock_mode() != pb::CLOCK_STOPPED && plan.splices().empty()) return std::nullopt;
  if (plan.is_cache_fill() && (plan.splices_size() != 1 || !splice_map->LocateOffset(0_B))) {
    return std::nullopt;
  }
  auto segment_offsets = ParseSegmentOffsets(plan);
  if (!segment_offsets) return std::nullopt;
  return RelayPlan{
      .arrival_time = arrival_time,
      .generation = plan.generation(),
      .min_token_generation = plan.min_token_generation(),
      .title_version = plan.title_version(),
      .content_type = plan.content_type(),
      .splice_map = std::move(*splice_map),
      .end_offset = Bytes(plan.end_offset()),
      .max_end_offset = Bytes(std::max(plan.end_offset(), plan.max_end_offset())),
      .clock_mode = plan.clock_mode(),
      .clock = Duration(plan.clock_us()),
      .send_schedule = std::move(*send_schedule),
      .fetch_schedule = std::move(*fetch_schedule),
      .decoded_bound = std::move(*decoded_bound),
      .busy_scenes = GetBusyScenes(plan),
      .lead_end_offset = Bytes(plan.lead_end_offset()),
      .burst_end_offset = Bytes(plan.burst_end_offset()),
      .first_frame_end_offset = Bytes(plan.first_frame_end_offset()),
      .max_first_frame_end_offset = Bytes(plan.max_first_frame_end_offset()),
      .relay_buffer_size = Bytes(plan.relay_buffer_bytes()),
      .client_buffer_size = Bytes(plan.client_buffer_bytes()),
      .origin = plan.origin(),
      .backup_origin = plan.backup_origin(),
      .is_backup_origin_unreserved = plan.is_backup_origin_unreserved(),
      .is_cache_fill = plan.is_cache_fill(),
      .is_cache_window = plan.is_cache_window(),
      .window_size_fractions = plan.window_size_fractions(),
      .cohort_clock_shift = Duration(plan.cohort_clock_shift_us()),
      .cache_fill_id = plan.cache_fill_id(),
      .initial_guard = GetInitialGuard(plan),
      .is_stock_player = plan.is_stock_player(),
      .is_paused_by_call = plan.is_paused_by_call(),
      .access_limit = Rate(std::max<int64_t>(plan.access_limit_bps(), 0)),
      .segment_offsets = std::move(*segment_offsets),
      .first_segment_index = plan.first_segment_index(),
      .segment_times = ParseSegmentTimes(plan),
  };
}

}  // namespace wavelength
