#include "admission/replanning/deadline_check.h"

#include <algorithm>

#include "smoothing/stream_bounds.h"

namespace wavelength {
namespace {

// A frame must have crossed the link this long before its decode time, for the relay's next write.
constexpr Duration kDeliveryMargin = kFirstFrameGuardTime;
constexpr Duration kCheckInterval = 250ms;
constexpr size_t kCheckCount = kFullGuardTime / kCheckInterval + 1;

// At each check, the bytes that a stream has beyond those that are due.
using Surpluses = std::array<Bytes, kCheckCount>;

Surpluses ComputeSurpluses(const ReportedStream& reported, ResourceId link, Duration queue_delay,
                           LedgerTime now) {
  const RenditionLadder ladder = reported.stream->ladder;
  const Reservation& reservation = reported.stream->reservation;
  const HopSchedule& schedule = GetHopSchedule(reservation, link);
  const Duration clock = now - reservation.clock_origin;
  const Bytes fetched_offset =
      IsLastHop(reservation, link) ? 0_B : reported.position.fetched_offset;
  const Bytes transferred_offset =
      std::min(std::max(reported.position.offset, fetched_offset), schedule.EvaluateOffset(clock));
  // The last decode time that is due when the queue has drained.
  const Duration due_time = clock + queue_delay + kDeliveryMargin;
  const Duration begin_time =
      std::clamp(due_time, reported.stream->first_keyframe.time, ladder[0].duration());
  const Polyline decoded =
      ClipPolyline(StreamBounds(ladder, reservation.splices)
                       .BuildMaxDecodedBytes(begin_time, begin_time + kFullGuardTime),
                   begin_time);
  Surpluses surpluses;
  for (Duration elapsed{}; Bytes & surplus : surpluses) {
    // Other streams can use only the bytes that cross the link until the check.
    surplus = schedule.EvaluateOffset(clock + elapsed) - schedule.EvaluateOffset(clock);
    if (due_time + elapsed >= begin_time) {
      surplus += std::min(0_B, transferred_offset - EvaluatePolyline(decoded, due_time + elapsed));
    }
    elapsed += kCheckInterval;
  }
  return surpluses;
}

}  // namespace

std::vector<ReportedStream*> SelectLateStreams(std::span<ReportedStream* const> streams,
                                               ResourceId link, Duration queue_delay,
                                               LedgerTime now) {
  std::vector<std::pair<ReportedStream*, Surpluses>> entries;
  for (ReportedStream* reported : streams) {
    entries.emplace_back(reported, ComputeSurpluses(*reported, link, queue_delay, now));
  }
  std::vector<ReportedStream*> late_streams;
  for (size_t i = 0; i < kCheckCount; ++i) {
    Bytes total_surplus;
    for (const auto& [reported, surpluses] : entries) total_surplus += surpluses[i];
    if (total_surplus >= 0_B) continue;
    std::ranges::stable_sort(entries, std::greater(), [i](auto& entry) { return entry.second[i]; });
    for (; total_surplus < 0_B; entries.pop_back()) {
      total_surplus -= entries.back().second[i];
      late_streams.push_back(entries.back().first);
    }
  }
  return late_streams;
}

}  // namespace wavelength
