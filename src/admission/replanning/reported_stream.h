#pragma once

#include "admission/placement/playback_planner.h"

namespace wavelength {

// True if `link` is the egress of the stream's relay, and not on its origin hop.
bool IsLastHop(const Reservation& reservation, ResourceId link);

// The schedule of a playing stream that uses `link`.
const HopSchedule& GetHopSchedule(const Reservation& reservation, ResourceId link);

// A stream whose relay has reported its progress, within one batch of replanning.
struct ReportedStream {
  const PlannedStream* stream = nullptr;
  const StreamProgress* progress = nullptr;
  PlaybackPosition position;
  std::optional<StreamChange> change;

  Duration EstimateBufferedTime() const {
    return wavelength::EstimateBufferedTime(stream->ladder, position);
  }
  bool IsPlaying() const { return position.is_connected && position.clock_origin; }
  // True if the stream has a schedule, of which its viewer has no byte yet.
  bool IsStarting() const { return stream->reservation.send && position.offset == 0_B; }
  // True if the viewer is playing, and bytes remain to be sent.
  bool CanChangeSchedule() const;
  // True if the viewer will reconnect, and has buffered enough to do so without a stall.
  bool CanChangeRelay() const;
  // True if the viewer will reconnect, and can do so before it plays its first frame.
  bool CanExtendStartup() const;
  // Records the pending change that the stream has just been given.
  void RecordChange(pb::ChangeCause cause);
  void RecordResult(const PlanResult& result) {
    if (const auto* planned = std::get_if<StreamChange>(&result)) change = *planned;
  }
  // Plans `rendition` for a new connection of the viewer, and updates `position`. Unless
  // `is_clock_running`, the viewer buffers again before it plays.
  PlacementFailure PlanReconnection(StreamPlacer& placer, LedgerTime now, uint32_t rendition,
                                    const PlacementRules& rules, const SendOptions& options = {},
                                    bool is_clock_running = true);
};

}  // namespace wavelength
