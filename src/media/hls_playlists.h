#pragma once

#include <span>
#include <string>
#include <string_view>

#include "smoothing/rendition.h"

// The HLS playlists (RFC 8216) of one stream. They contain no text of a title or of a viewer.
namespace wavelength {

inline constexpr const char* kHlsContentType = "application/vnd.apple.mpegurl";

// One variant with the rates of the top rendition. Each of `media_playlist_urls` after the first is
// a redundant copy of it.
std::string FormatMasterPlaylist(RenditionLadder ladder,
                                 std::span<const std::string> media_playlist_urls);

// One segment for each entry of the keyframe table, whose URL is `url_prefix`, its index and
// `url_suffix`. A player starts at `start_time`.
std::string FormatMediaPlaylist(RenditionLadder ladder, Duration start_time,
                                std::string_view url_prefix, std::string_view url_suffix);

}  // namespace wavelength
