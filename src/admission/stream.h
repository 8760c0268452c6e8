#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "admission/cache/window_schedule.h"
#include "admission/stream_types.h"
#include "admission/topology.h"
#include "base/admission_config.h"
#include "catalog/title_registry.h"
#include "protocol/window_size.h"
#include "smoothing/hop_schedule.h"
#include "smoothing/splice.h"

namespace wavelength {

// A floor that follows a stream's schedules; see docs/admission.md. Both are 0 for a constant
// floor.
struct VaryingFloor {
  float fraction = 0;  // The lowest rendition's mean rate over that of the stream's rendition.
  Rate max_rate;
};

// The decoded form of pb::Reservation, which documents the fields and the load that they imply.
struct Reservation {
  pb::StreamState state = pb::STREAM_ENDED;
  StreamPath path;  // Meaningful only if has_path().
  std::vector<StreamSplice> splices;

  LedgerTime clock_origin{};
  std::optional<HopSchedule> send;
  std::optional<HopSchedule> fetch;
  AdmissionPolicy policy = AdmissionPolicy::kProfile;
  bool has_floor_backup = false;
  Rate send_floor;
  Rate fetch_floor;
  VaryingFloor varying_floor;
  Bytes relay_buffer_size;
  Bytes backup_buffer_size;
  LedgerTime planned_at{};
  Duration startup_delay{};
  Duration skipped_delay{};
  InitialGuard initial_guard;
  StreamId cache_fill_id = 0;
  bool has_uncached_backup = false;  // The backup relay of a cached stream would use path.origin.
  Cohort cohort;                     // Of a cache fill, or of the one that supplies the stream.
  std::shared_ptr<const std::string> window_size_fractions;  // Null unless this is a window.

  SchedulePoint stopped_position;
  LedgerTime queue_deadline{};
  Rate fill_rate;

  bool has_path() const { return state == pb::STREAM_ADMITTED || state == pb::STREAM_PAUSED; }
  bool is_cache_fill() const { return fill_rate > Rate(); }
  bool is_cached() const { return cache_fill_id != 0; }
  bool has_varying_floor() const { return varying_floor.max_rate > Rate(); }
  bool uses_origin() const { return fetch_floor > Rate(); }
  bool needs_origin() const { return uses_origin() || has_uncached_backup; }
  bool is_protected() const {
    return (path.backup_relay || is_cache_fill()) && (path.backup_origin || !uses_origin());
  }
  uint32_t rendition() const { return splices.empty() ? 0 : splices.back().rendition; }
  // The part of relay_buffer_size that the relay uses at `time`.
  Bytes GetBufferSize(LedgerTime time) const {
    if (!window_size_fractions) return relay_buffer_size;
    return GetWindowSize(relay_buffer_size, *window_size_fractions, time - cohort.start_time);
  }
  // What a window reserves in the interval from `time`, in which its relay's clock may be late.
  Bytes GetReservedBufferSize(LedgerTime time) const {
    return std::max(GetBufferSize(time - kWindowSizeInterval), GetBufferSize(time));
  }
  // From then on, GetReservedBufferSize is constant.
  LedgerTime GetFinalBufferTime() const {
    return cohort.start_time +
           (window_size_fractions ? std::ssize(*window_size_fractions) : 0) * kWindowSizeInterval;
  }
  // The stream clock and the viewer's offset when the plan begins.
  SchedulePoint GetStartPoint() const {
    if (!send) return stopped_position;
    return {send->prefix.front().time + skipped_delay, send->prefix.front().offset};
  }
  // A stream that is not playing would have this one if it started at `time`.
  LedgerTime GetClockOriginAt(LedgerTime time) const {
    return send ? clock_origin : time - stopped_position.time;
  }
  // These two require a send schedule.
  Duration GetStartupEndClock() const { return GetStartPoint().time + startup_delay; }
  LedgerTime GetStartupEndTime() const { return clock_origin + GetStartupEndClock(); }
  bool has_burst() const { return skipped_delay > 0s; }
  Bytes GetBurstEndOffset() const {
    return has_burst() ? send->EvaluateOffset(GetStartupEndClock()) : 0_B;
  }
};

// The renditions that a client's buffer and access rate permit. Index 0 is the top rendition.
struct RenditionRange {
  uint32_t best = 0;
  uint32_t lowest = 0;
};

// What a relay last reported of a cache fill.
struct FillProgress {
  LedgerTime time{};
  Bytes offset;
};

// A series of changes of one stream that were aborted because they exceeded a measured capacity.
class UnmeasuredAborts {
 public:
  void RecordAbort(LedgerTime planned_at, LedgerTime now) {
    if (now >= expiry_) start_time_ = planned_at;
    expiry_ = now + kMaxRetryInterval;
  }
  // Whether the series has lasted for so long that no probe is likely to confirm that capacity.
  bool IsProbeOverdue(LedgerTime now) const {
    return now < expiry_ && now >= start_time_ + kProbeTimeout;
  }

 private:
  static constexpr Duration kProbeTimeout = 1s;
  static constexpr Duration kMaxRetryInterval = 2s;

  LedgerTime start_time_{};
  LedgerTime expiry_ = LedgerTime::min();
};

// A request and its current reservation. The schedules point into `title`.
struct PlannedStream {
  StreamId id = 0;
  std::shared_ptr<const PlacedTitle> title;
  RenditionLadder ladder;
  const Region* region = nullptr;  // Owned by the Topology.
  Bytes client_buffer_size;
  std::optional<Rate> access_rate;
  Duration requested_position{};
  bool is_stock_player = false;
  bool cannot_reconnect = false;  // As in pb::StreamRequest.
  bool awaits_burst = false;      // Likewise.
  Duration guard_margin{};        // See protocol/guard_margin.h.
  bool is_dash = false;           // As in pb::StreamRequest.
  Duration segment_window{};      // As in pb::StreamRequest.
  Duration segment_lead{};        // See admission/segments.h; 0 without a segment_window.
  RenditionRange renditions;
  // renditions.best when the stream entered the StreamTable. Caches count it as a viewer of this.
  uint32_t demanded_rendition = 0;
  std::optional<NodeIndex> preferred_relay;  // The relay that took the play. Not in the log.

  Reservation reservation;
  Keyframe first_keyframe;  // Of reservation.splices; StreamTable keeps it, for every reply.
  std::optional<FillProgress> fill_progress;
  Duration fill_lag{};  // The result of ComputeLag; StreamTable keeps it.
  std::shared_ptr<const WindowSchedule> window_schedule;  // Of a window; StreamTable keeps it.
  UnmeasuredAborts unmeasured_aborts;
  bool is_displaced = false;  // A pinned title needs this cache fill's buffer.

  uint64_t title_version() const { return title->title->version(); }
  // The change that a new reservation with the same send schedule is.
  StreamChange MakePathChange(pb::ChangeCause cause) const {
    const bool is_admitted = reservation.state == pb::STREAM_ADMITTED;
    return {id, cause, is_admitted ? pb::CLOCK_UNCHANGED : pb::CLOCK_STOPPED};
  }
  Rate GetMeanRate() const { return ladder[reservation.rendition()].mean_rate(); }
  // The last hop's curve rate. The client's buffer must hold `rendition`.
  Rate GetCurveRate(uint32_t rendition) const {
    const size_t index = *ladder[rendition].FindScheduleIndex(client_buffer_size);
    return ladder[rendition].schedules()[index].curve_rate();
  }
  Rate GetFloor() const { return GetCurveRate(renditions.lowest); }
  // What the window `plan` reserves above kMinFillSpeed. A drop takes that back before it suspends
  // a stream, so it is no part of a link's floors.
  Rate GetCatchUpRate(const Reservation& plan) const {
    if (!plan.is_cache_fill() || plan.cohort.is_whole()) return {};
    return std::max(plan.fetch_floor - ladder[plan.rendition()].mean_rate().ScaleBy(kMinFillSpeed),
                    Rate());
  }
  // By how much the mean of a varying floor exceeds the constant part that `plan` reserves.
  Rate GetUnreservedFloor(const Reservation& plan) const {
    if (!plan.has_varying_floor()) return {};
    return std::max(ladder[renditions.lowest].mean_rate() - plan.send_floor, Rate());
  }
};

}  // namespace wavelength
