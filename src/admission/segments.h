#pragma once

#include "admission/playback_position.h"

// Schedules for a player that requests segments. Such a player can decode a segment only once it
// has all of it, so its stream clock runs ahead of its playout position by the stream's
// segment_lead. A schedule that meets each frame's deadline on that clock completes each segment
// with the same guard time, and the planner treats the stream like any other.
namespace wavelength {

// The duration of the title's longest segment, and the time for which a player waits before it
// repeats a failed request.
Duration ComputeSegmentLead(RenditionLadder ladder);

// Why the stream's player cannot play segments as long as its title's, if so.
std::optional<Refusal> CheckSegmentDuration(const PlannedStream& stream);

// How far beyond its stream clock the stream's player holds video once its buffer is full.
Duration ComputeFullBufferTime(const PlannedStream& stream);

// The stream clock at which a player with an empty buffer starts to play the frame at `time`.
Duration ComputeSegmentStartClock(RenditionLadder ladder, Duration segment_lead, Duration time);

// `position` with the later clock that restores the stream's lead, if its clock has stopped without
// buffered video. The player cannot be told to wait, and may have played every complete segment.
std::optional<PlaybackPosition> RestoreSegmentLead(const PlannedStream& stream,
                                                   const PlaybackPosition& position);

// How much longer than usual a startup at `position` takes without a burst, since the player lacks
// the video up to its clock.
Duration ComputeSegmentStartupDelay(const PlannedStream& stream, const PlaybackPosition& position);

// Whether the stream's player would start long before the end of such a startup, if that took
// `delay`, and so lose its lead.
bool ExceedsSegmentStartup(const PlannedStream& stream, const PlaybackPosition& position,
                           Duration delay);

// Lowers the `index` of a stored schedule of `rendition`, or of the largest that the client's
// buffer holds, to one whose buffer the stream's player fills at the mean rate.
std::optional<size_t> LimitToSegmentWindow(const PlannedStream& stream, const Rendition& rendition,
                                           std::optional<size_t> index);

// The stream offset at which a segment starts. Absent if it precedes the first splice.
std::optional<Bytes> FindSegmentOffset(RenditionLadder ladder,
                                       std::span<const StreamSplice> splices,
                                       uint32_t segment_index);

// Sets the segment fields of `plan`.
void EncodeSegments(const PlannedStream& stream, pb::StreamPlan& plan);

}  // namespace wavelength
