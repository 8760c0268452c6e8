#pragma once

#include <memory>
#include <string>

#include "admission/cache/cohort.h"
#include "smoothing/polyline.h"
#include "smoothing/rendition.h"

// A window is a cache fill of which the relay keeps only the newest bytes. Its head stays ahead of
// the earliest stream of its cohort, and its tail behind the latest. See journal/cache-windows.md.
namespace wavelength {

struct Reservation;

// The multiple of a rendition's mean rate below which the startups of most streams overtake a fill.
inline constexpr double kMinFillSpeed = 2.5;
// The multiple of its rendition's mean rate that a window reserves once it has caught up.
inline constexpr double kSteadyWindowSpeed = 1.5;
// How much later than its cohort's end a stream's clock origin may become through stalls.
inline constexpr Duration kMaxCohortOverrun = 10s;
// How much earlier than its cohort's start it may become, plus the lag that a window may have.
inline constexpr Duration kCohortLead = 3s;

// The first keyframe that a cohort of `span` may need once its earliest stream has reached `clock`.
uint32_t FindTailKeyframe(const Rendition& rendition, Duration span, Duration clock);

// The buffer of a window over its life.
struct WindowSizes {
  Bytes max_size;
  Bytes mean_size;
  std::shared_ptr<const std::string> fractions;  // See protocol/window_size.h.
};

// What a window of one rendition must hold for a cohort, at each time.
class WindowBounds {
 public:
  // Takes time in proportion to the title's duration. `ladder` must outlive this object.
  WindowBounds(RenditionLadder ladder, uint32_t rendition, double byte_scale);

  // The least buffer in which a fetch at kSteadyWindowSpeed keeps the bytes of a cohort of `span`.
  WindowSizes ComputeSizes(Duration span) const;
  // The largest client buffer that the window can fill for the earliest stream of the cohort.
  Bytes client_buffer_size() const { return client_buffer_size_; }
  // The rendition offset from which a steady fetch never falls behind. `clock` is that of the
  // earliest stream, and a whole number of steps.
  Bytes GetMinHeadOffset(Duration clock) const;

  static constexpr Duration kStepDuration = 8s;

 private:
  const Rendition& rendition_;
  Bytes client_buffer_size_;
  std::vector<Bytes> min_head_offsets_;  // By step.
};

struct WindowSchedule {
  Polyline head;  // The fill's stream offset over its own clock.
  // From this point on, the window supplies its whole cohort at kSteadyWindowSpeed. It is the last
  // point if the fill's rate is too low for that.
  SchedulePoint steady_point;
  Bytes client_buffer_size;  // As in WindowBounds.
};

// The schedule that the reservation of a window implies: its fill_rate until it has caught up, and
// never so far that the relay would discard a byte that the cohort needs.
WindowSchedule ComputeWindowSchedule(RenditionLadder ladder, const Reservation& window,
                                     double byte_scale);

}  // namespace wavelength
