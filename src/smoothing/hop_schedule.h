#pragma once

#include "smoothing/polyline.h"
#include "smoothing/stored_schedule.h"

namespace wavelength {

// What one hop of one stream transfers: a stream offset as a polyline over the stream clock. Its
// points are those of `prefix`, then those of `stored` that come later, each moved `lead` earlier
// and `offset_shift` higher. To persist it, store the fields and the stored buffer_size().
struct HopSchedule {
  // From the position at which the stream was planned to a stored point or the stream's end.
  Polyline prefix;
  const StoredSchedule* stored = nullptr;  // Owned by the title's Rendition.
  Duration lead{};                         // Zero on the last hop.
  Bytes offset_shift;                      // Stream offset less rendition offset.

  // The points after the prefix are GetStoredPoint(i), FindFirstStoredIndex() <= i < point_count().
  size_t FindFirstStoredIndex() const;
  SchedulePoint GetStoredPoint(size_t index) const {
    const SchedulePoint point = stored->GetPoint(index);
    return {point.time - lead, point.offset + offset_shift};
  }

  // When the last byte is transferred, and the stream's end offset.
  SchedulePoint GetEndPoint() const;
  // The offset at `clock`, rounded down. Takes logarithmic time.
  Bytes EvaluateOffset(Duration clock) const;
  // An upper bound of every segment's rate: the prefix's peak or the stored curve rate.
  Rate ComputeMaxRate() const;
  // Every point up to and including the first one at or after `end_time`, and the whole prefix.
  Polyline ListPoints(Duration end_time = Duration::max()) const;

  bool operator==(const HopSchedule&) const = default;
};

}  // namespace wavelength
