#pragma once

#include "admission/stream.h"

namespace wavelength {

// The state from which a new send schedule starts.
struct PlaybackPosition {
  std::vector<StreamSplice> splices;  // Not empty.
  Duration clock{};
  Bytes offset;  // The next byte to send.
  // For a running clock, the ledger time at which it read 0.
  std::optional<LedgerTime> clock_origin;
  // The relay keeps its connection, and its buffer up to fetched_offset.
  bool is_connected = false;
  Bytes fetched_offset;
  Bytes min_switch_offset;  // Earlier bytes are sent, or may be before a new plan is committed.

  uint32_t rendition() const { return splices.back().rendition; }
  pb::ClockMode GetClockMode() const;
};

// A start at the last keyframe at or before `time`, in the stream's best rendition.
PlaybackPosition MakeStartPosition(const PlannedStream& stream, Duration time);

// The position that `progress` reports, with estimates for what it omits.
PlaybackPosition ResolvePosition(const PlannedStream& stream, const StreamProgress& progress,
                                 LedgerTime now);

// The position from which the viewer of a connected stream would continue on another relay.
PlaybackPosition ResolveReconnectPosition(const PlannedStream& stream, StreamProgress progress,
                                          LedgerTime now);

// Each log record of a stream has all its splices since the last seek, and must fit a batch. From
// this many on it gets no upgrade, so only a downgrade to each lower rendition can follow.
inline constexpr size_t kMaxSpliceCount = 2000;

// The same position, continuing in `rendition` from the first keyframe that can still be changed.
// Empty if there is no such keyframe, or for an upgrade past kMaxSpliceCount.
std::optional<PlaybackPosition> SwitchRendition(const PlannedStream& stream,
                                                PlaybackPosition position, uint32_t rendition);

// A scene downgrade is a switch to the lowest rendition and a later one back, both planned far
// ahead. The second is more than this after the first; any other upgrade is nearer to the sent
// offset.
inline constexpr Duration kMinSceneDuration = 30s;

// The number of `splices` without those of the scene downgrades from `offset` on.
size_t CountSplicesWithoutScenes(RenditionLadder ladder, std::span<const StreamSplice> splices,
                                 Bytes offset);

// The decode time at which the present or next scene downgrade of a playing stream begins, if any.
std::optional<Duration> FindSceneDowngradeTime(const PlannedStream& stream, LedgerTime now);

// Removes the splices after the next keyframe, for a viewer that has returned to an earlier offset.
// They would keep a lower rendition from starting at that keyframe.
void DropLaterSplices(RenditionLadder ladder, PlaybackPosition& position);

// How much video the client has, if it has every byte before position.offset.
Duration EstimateBufferedTime(RenditionLadder ladder, const PlaybackPosition& position);

// During a startup the stream clock precedes the playout position, which is then this. A plan that
// continues that clock keeps the value in its stopped_position.
Duration GetMinPlayoutPosition(const Reservation& reservation);

// Where the reservation says that the stream is at `now`.
SchedulePoint EstimatePosition(const Reservation& reservation, LedgerTime now);

// The most that a relay may have sent at `clock`, with its startup lead. Requires a send schedule.
Bytes ComputeMaxSentOffset(const Reservation& reservation, Duration clock);

// The stream offset after the last byte.
Bytes ComputeEndOffset(RenditionLadder ladder, const StreamSplice& last_splice);

// See pb::StreamPlan. Both require a send schedule that starts at the client's clock.
Bytes ComputeLeadEndOffset(const PlannedStream& stream);
FrameEnd EstimateFirstFrameEnd(const PlannedStream& stream, Bytes offset);

}  // namespace wavelength
