#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"
#include "ingest/gap_finder.h"
#include "ingest/timeline_joiner.h"
#include "ingest/visible_area.h"
#include "media/audio_track.h"

namespace wavelength {

// The codec of a subtitle track that is MXF's ancillary data, which can carry captions.
inline constexpr std::string_view kAncillaryDataCodec = "smpte_436m";

struct SourceTrack {
  // Whether each begins before the other ends, in the order of the file.
  bool IsInterleavedWith(const SourceTrack& other) const {
    return first_offset < other.last_offset && other.first_offset < last_offset;
  }
  bool IsPcm() const { return codec.starts_with("pcm_"); }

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
  std::string profile;  // FFmpeg's name.
  int sample_rate = 0;
  int channel_count = 0;
  std::vector<std::string> channel_languages;  // Empty unless it states several different ones.
  std::string channel_layout;  // FFmpeg's description; empty if the file specifies none.
};

// A rotation by a multiple of 90 degrees, or a mirroring. The transposition comes first.
struct Orientation {
  bool is_transposed = false;
  bool reverses_x = false;
  bool reverses_y = false;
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
  Orientation orientation;
};

enum class FieldOrder { kProgressive, kTopFirst, kBottomFirst };

// What the keyframes of a video track have, in FFmpeg's terms.
struct PictureFormats {
  bool HasChange() const {
    return widths.size() > 1 || heights.size() > 1 || pixel_formats.size() > 1;
  }

  std::set<std::string> widths;
  std::set<std::string> heights;
  std::set<std::string> pixel_formats;
  std::set<std::string> sample_aspect_ratios;
  bool has_display_matrix = false;
  bool has_captions = false;
  bool has_interlaced_picture = false;
  bool are_fields = false;  // Each picture is one field.
  std::optional<bool> starts_with_top_field;
};

// What ingest needs to know about one media file.
struct SourceMedia {
  // Whether an audio track begins over 1 s before the video.
  bool HasLateVideo() const;
  Duration GetEndTime() const;  // Of the video or the audio, whichever is later.
  bool IsRgb() const;
  bool has_video() const { return picture_size.width > 0; }
  // The timestamps of these formats may jump, and their streams may end or begin anywhere.
  bool IsConcatenable() const { return format == "mpegts" || format == "mpeg"; }

  std::filesystem::path path;
  std::optional<Bytes> probe_size;  // For FfmpegCommand::AddInput, if a track begins late.
  Duration file_start{};            // In the container's timestamps.
  // Added to the file's own times, to put a separate audio file on the timeline of its video.
  Duration time_offset{};
  std::string format;          // FFmpeg's name.
  bool is_fragmented = false;  // An MP4 file, such as a CMAF track.
  std::string timecode;        // Of the first picture; empty if the file states none.
  double frame_rate = 0;       // The nominal one, at which `timecode` counts.
  SourceTrack video;
  std::vector<int> omitted_video_indexes;  // Of the other streams with moving pictures.
  PictureSize picture_size;
  std::optional<VisibleArea> visible_area;  // Absent if it is the whole picture.
  FieldOrder field_order = FieldOrder::kProgressive;
  PictureFormats pictures;  // ProbeSource leaves it empty; see ListPictureFormats.
  bool reorders_frames = false;
  std::string pixel_format;  // FFmpeg's name.
  DisplayProperties display;
  std::vector<SourceTrack> audio_tracks;  // The default track first.
  std::vector<SourceTrack> subtitle_tracks;
  // With a discontinuity, the times of the tracks are meaningless; see JoinSourceParts.
  TimelineJoiner timeline;
  std::vector<TimelineGap> gaps;  // In a format that has no discontinuities.
};

// Reads every packet without decoding. Refuses a file that is truncated, has
// several programs, or has colors that FFmpeg cannot convert.
Result<SourceMedia> ProbeSource(const std::filesystem::path& path);

// Moves the start of the video to the first picture that FFmpeg decodes. Returns how far.
Result<Duration> SkipUndecodablePictures(SourceMedia& source);

// Returns `tag` in lower case if it has the form of a language tag, and "und" otherwise.
std::string NormalizeLanguageTag(std::string_view tag);

}  // namespace wavelength
