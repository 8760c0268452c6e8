#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "protocol/plan.pb.h"
#include "protocol/stream_id.h"
#include "protocol/window_size.h"
#include "relay/core/splice_map.h"
#include "relay/core/transfer_schedule.h"
#include "smoothing/busy_scenes.h"
#include "smoothing/guard_time.h"

namespace wavelength {

// A validated pb::StreamPlan, which documents the fields.
struct RelayPlan {
  // Absent if `plan` is malformed.
  static std::optional<RelayPlan> Parse(const pb::StreamPlan& plan, Instant arrival_time);

  // The most that a cache fill keeps.
  Bytes GetCacheSize() const { return is_cache_window ? relay_buffer_size : end_offset; }
  // What it keeps at the stream clock `clock`.
  Bytes GetCacheSize(Duration clock) const {
    return GetWindowSize(GetCacheSize(), window_size_fractions, clock + cohort_clock_shift);
  }

  Instant arrival_time{};
  uint64_t generation = 0;
  uint64_t min_token_generation = 0;
  uint64_t title_version = 0;
  std::string content_type;
  SpliceMap splice_map;
  Bytes end_offset;
  Bytes max_end_offset;
  pb::ClockMode clock_mode = pb::CLOCK_STOPPED;
  Duration clock{};
  TransferSchedule send_schedule;
  TransferSchedule fetch_schedule;
  TransferSchedule decoded_bound;
  std::vector<BusyScene> busy_scenes;
  Bytes lead_end_offset;
  Bytes burst_end_offset;
  Bytes first_frame_end_offset;
  Bytes max_first_frame_end_offset;
  Bytes relay_buffer_size;
  Bytes client_buffer_size;
  std::string origin;
  std::string backup_origin;
  bool is_backup_origin_unreserved = false;
  bool is_cache_fill = false;
  bool is_cache_window = false;
  std::string window_size_fractions;
  Duration cohort_clock_shift{};
  StreamId cache_fill_id = 0;
  InitialGuard initial_guard;
  bool is_stock_player = false;
  bool is_paused_by_call = false;
  Rate access_limit;
  // The stream offset at which each segment starts, and then end_offset. Empty unless the viewer
  // requests segments.
  std::vector<Bytes> segment_offsets;
  uint32_t first_segment_index = 0;
  std::vector<Duration> segment_times;  // Likewise, the decode times.
  // The plan serves a few bytes of another stream to a player that probes it. It exists only in
  // the relay, and ends with its request.
  bool is_range_probe = false;
  // The plan reads another stream's burst before its commit; see BurstPrefetcher.
  bool is_prefetch = false;

  bool is_known_to_controller() const { return !is_range_probe && !is_prefetch; }
};

}  // namespace wavelength
