#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/units.h"

// The position track is a default subtitle track without cues. It is not paced, so a player
// requests each of its segments when its playout position is a constant time before that segment.
// That reveals the seeks which stay inside the player's buffer.
namespace wavelength {

// Segment N starts at N times this.
inline constexpr Duration kPositionSegmentDuration = 4s;
// A longer title has no track. This limits its playlist to 250 kB.
inline constexpr Duration kMaxPositionTrackDuration = 12h;
inline constexpr std::string_view kPositionPlaylistName = "track.m3u8";
inline constexpr std::string_view kPositionDurationParameter = "duration_s";
inline constexpr const char* kPositionSegmentText = "WEBVTT\n\n";

// The EXT-X-MEDIA line of the track in the subtitle group `group_id`, on the relay of
// `media_playlist_url`, which has the form ".../v1/streams/ID/FORMAT/[FILE]".
std::string FormatPositionTrackTag(std::string_view group_id, std::string_view media_playlist_url,
                                   Duration title_duration);

std::string FormatPositionPlaylist(Duration title_duration);

// The index of a segment that such a playlist can name.
std::optional<uint32_t> ParsePositionSegmentName(std::string_view name);

}  // namespace wavelength
