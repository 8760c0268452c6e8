#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "ingest/gap_finder.h"
#include "ingest/timeline_joiner.h"
#include "media/audio_track.h"

namespace wavelength {

struct SourceTrack {
  // Whether each begins before the other ends, in the order of the file.
  bool IsInterleavedWith(const SourceTrack& other) const {
    return first_offset < other.last_offset && other.first_offset < last_offset;
  }

  int stream_index = 0;
  int pid = 0;  // In a transport stream.
  std::string codec;
  std::string language;  // Lower-case letters, digits and hyphens; "und" if unknown.
  Duration start{};      // From the start of the file.
  Duration end{};
  Bytes size;
  // In the file, of its first and last packet that state one.
  std::optional<Bytes> first_offset;
  std::optional<Bytes> last_offset;
  bool has_preroll = false;  // An edit list hides some of its packets.
  // Audio only.
  AudioRole role = kMainAudio;
  int channel_count = 0;
  bool has_channel_layout = false;
};

// How pictures are to be shown, by the container or else by the bitstream. The strings are FFmpeg's
// names, and are empty if the file does not specify them.
struct DisplayProperties {
  std::string sample_aspect_ratio;
  std::string primaries;
  std::string transfer;
  std::string matrix;
  std::string range;
  bool is_rotated_or_mirrored = false;
};

// What ingest needs to know about one media file.
struct SourceMedia {
  // Whether an audio track begins over 1 s before the video.
  bool HasLateVideo() const;
  bool IsRgb() const;
  // Only the timestamps of these formats may restart, and their streams may end or begin anywhere.
  bool IsConcatenable() const { return format == "mpegts" || format == "mpeg"; }

  std::filesystem::path path;
  std::string format;  // FFmpeg's name.
  SourceTrack video;
  int64_t pixel_count = 0;
  bool is_interlaced = false;
  std::string pixel_format;  // FFmpeg's name.
  DisplayProperties display;
  std::vector<SourceTrack> audio_tracks;  // The default track first.
  std::vector<SourceTrack> subtitle_tracks;
  // With a discontinuity, the times of the tracks are meaningless; see JoinSourceParts.
  TimelineJoiner timeline;
  std::vector<TimelineGap> gaps;  // In a format that has no discontinuities.
};

// Reads every packet without decoding. Refuses a file that has no video, is truncated, or has
// colors that FFmpeg cannot convert.
Result<SourceMedia> ProbeSource(const std::filesystem::path& path);

// Returns `tag` in lower case if it has the form of a language tag, and "und" otherwise.
std::string NormalizeLanguageTag(std::string_view tag);

}  // namespace wavelength
