#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "media/ts_packet.h"

// The names of the files in a stream's CMAF directory, such as "audio1.m3u8".
namespace wavelength {

enum class TrackKind { kVideo, kAudio, kText };

struct CmafTrackName {
  // Accepts only what Format returns.
  static std::optional<CmafTrackName> Parse(std::string_view text);
  std::string Format() const;
  bool operator==(const CmafTrackName&) const = default;

  TrackKind kind = TrackKind::kVideo;
  uint32_t index = 0;  // Among the tracks of its kind; 0 for video.
};

inline constexpr std::string_view kPlaylistExtension = ".m3u8";
inline constexpr std::string_view kInitSegmentExtension = ".mp4";
inline constexpr std::string_view kSubtitlesExtension = ".vtt";
// The same subtitles with the X-TIMESTAMP-MAP of HLS.
inline constexpr std::string_view kSubtitleSegmentExtension = ".webvtt";
inline constexpr std::string_view kCmafSegmentExtension = ".m4s";

inline constexpr const char* kCmafVideoContentType = "video/mp4";
inline constexpr const char* kCmafAudioContentType = "audio/mp4";

// What precedes the index in the name of a segment, such as "video-1920-". It states
// CmafTracks::time_offset, because a relay has no catalog.
struct CmafSegmentPrefix {
  // Accepts only what Format returns for video or audio.
  static std::optional<CmafSegmentPrefix> Parse(std::string_view text);
  std::string Format() const;

  CmafTrackName track;
  TsTicks time_offset{};
};

}  // namespace wavelength
