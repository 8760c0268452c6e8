#pragma once

#include <span>
#include <string>
#include <string_view>

#include "media/cmaf/presentation.h"

// The HLS playlists (RFC 8216) of one stream. Their only text of a title is its tracks' labels.
namespace wavelength {

inline constexpr const char* kHlsContentType = "application/vnd.apple.mpegurl";

// One variant with the rates of the top rendition. Each of `media_playlist_urls` after the first is
// a redundant copy of it. See media/position_track.h for `has_position_track`.
std::string FormatMasterPlaylist(RenditionLadder ladder,
                                 std::span<const std::string> media_playlist_urls,
                                 bool has_position_track);

// One segment for each entry of the keyframe table, whose URL is `url_prefix`, its index and
// `url_suffix`. A player starts at `start_time`.
std::string FormatMediaPlaylist(RenditionLadder ladder, Duration start_time,
                                std::string_view url_prefix, std::string_view url_suffix);

// A copy of the variant: the URL of its stream's CMAF directory, and the query of its playlists.
struct CmafVariantCopy {
  std::string directory_url;
  std::string query;
};

// The same variant in CMAF. Each copy has its own groups of audio and subtitle tracks.
std::string FormatCmafMasterPlaylist(const CmafPresentation& presentation,
                                     std::span<const CmafVariantCopy> copies,
                                     bool has_position_track = false);

// It does not read the labels of `presentation`. A subtitle track has one segment.
std::string FormatCmafMediaPlaylist(const CmafPresentation& presentation, CmafTrackName track,
                                    Duration start_time, std::string_view url_prefix);

// States in a WebVTT file that its time 0 is `media_time`.
void AddTimestampMap(TsTicks media_time, std::string& subtitles);

// FormatMediaPlaylist and FormatCmafMediaPlaylist return a compact form, which crosses the leader's
// link. This returns the playlist for a player, and any other playlist unchanged.
std::string ExpandMediaPlaylist(std::string playlist);

}  // namespace wavelength
