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
  Duration start{};      // From the start of the file; of video, from its first keyframe.
  Duration end{};
  Duration first_packet_time{};
  Duration first_decode_time{};
  Bytes size;
  // These five omit the packets before `start`, and those that an edit list hides.
  int64_t packet_count = 0;
  Duration total_packet_duration{};
  Duration last_packet_duration{};
  GapStatistics gaps;
  bool has_timestamps = false;
  bool has_first_pts = false;
  // In the file, of its first and last packet that state one.
  std::optional<Bytes> first_offset;
  std::optional<Bytes> last_offset;
  bool has_preroll = false;            // An edit list hides some of its packets.
  std::vector<Duration> packet_times;  // Subtitles only.
  // Audio only.
  AudioRole role = kMainAudio;
  int channel_count = 0;
  std::string channel_layout;  // FFmpeg's description; empty if the file specifies none.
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
  // The timestamps of these formats may jump, and their streams may end or begin anywhere.
  bool IsConcatenable() const { return format == "mpegts" || format == "mpeg"; }

  std::filesystem::path path;
  std::optional<Bytes> probe_size;  // For FfmpegCommand::AddInput, if a track begins late.
  Duration file_start{};            // In the container's timestamps.
  std::string format;               // FFmpeg's name.
  SourceTrack video;
  std::vector<int> omitted_video_indexes;  // Of the other streams with moving pictures.
  int64_t pixel_count = 0;
  bool is_interlaced = false;
  bool reorders_frames = false;
  std::string pixel_format;  // FFmpeg's name.
  DisplayProperties display;
  std::vector<SourceTrack> audio_tracks;  // The default track first.
  std::vector<SourceTrack> subtitle_tracks;
  // With a discontinuity, the times of the tracks are meaningless; see JoinSourceParts.
  TimelineJoiner timeline;
  std::vector<TimelineGap> gaps;  // In a format that has no discontinuities.
};

// Reads every packet without decoding. Refuses a file that has no video, is truncated, has
// several programs, or has colors that FFmpeg cannot convert.
Result<SourceMedia> ProbeSource(const std::filesystem::path& path);

// Moves the start of the video to the first picture that FFmpeg decodes. Returns how far.
Result<Duration> SkipUndecodablePictures(SourceMedia& source);

// Returns `tag` in lower case if it has the form of a language tag, and "und" otherwise.
std::string NormalizeLanguageTag(std::string_view tag);

}  // namespace wavelength
