#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "media/audio_track.h"

// Lists the files of a ladder that is packaged for HLS or DASH. FFmpeg never reads a playlist, so
// nothing outside the playlist's directory is opened.
namespace wavelength {

struct PlaylistSegment {
  std::filesystem::path path;
  Bytes offset;
  std::optional<Bytes> size;  // Absent for the rest of the file.
  bool follows_discontinuity = false;
};

struct PlaylistTrack {
  enum class Kind {
    kVariant,  // Normally video, possibly with audio.
    kAudio,
    kSubtitles,  // In MP4, or as text.
  };

  Kind kind = Kind::kVariant;
  std::string name;      // For messages.
  std::string language;  // Empty if the playlist states none.
  AudioRole role = kMainAudio;
  std::vector<PlaylistSegment> segments;  // Any initialization segment first.
  Duration duration{};                    // As stated.
};

struct Playlist {
  std::vector<PlaylistTrack> tracks;  // The default audio precedes the other audio.
  std::vector<std::filesystem::path> media_playlists;
  std::vector<std::string> warnings;
};

// By the extension.
bool IsPlaylist(const std::filesystem::path& path);

// Selects the H.264 variants, one rate of each audio track, and the subtitles. Refuses a live or
// encrypted playlist. Errors name the file and the line.
Result<Playlist> ReadPlaylist(const std::filesystem::path& path);

// Every file below its directory that an HLS playlist refers to, also through the variants that
// ReadPlaylist omits or refuses. Absent if `path` is a plain list of files, without an HLS tag.
std::optional<std::set<std::string>> ListHlsFiles(const std::filesystem::path& path);

// The rest is for the parsers of the two formats.

Result<Playlist> ReadHlsPlaylist(const std::filesystem::path& path);
Result<Playlist> ReadDashManifest(const std::filesystem::path& path);

// Resolves the relative URL `reference` in `directory`, which lies in `root_directory`. Fails if
// the result does not.
Result<std::filesystem::path> ResolveReference(const std::filesystem::path& root_directory,
                                               const std::filesystem::path& directory,
                                               std::string_view reference);

// Whether a list of RFC 6381 codecs names a video codec other than H.264.
bool HasOtherVideoCodec(std::string_view codecs);

}  // namespace wavelength
