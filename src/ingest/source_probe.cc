#include "ingest/source_probe.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <ranges>
#include <regex>

#include "ingest/ffmpeg_process.h"
#include "ingest/truncation_check.h"

namespace wavelength {
namespace {

// A container's stated duration may exceed its last packet's time by this much.
constexpr Duration kDurationTolerance = 1s;

constexpr const char* kProbedEntries =
    "packet=stream_index,codec_type,pts_time,dts_time,duration_time,size,pos,flags:"
    "stream=index,id,codec_name,codec_type,width,height,field_order,pix_fmt,sample_aspect_ratio,"
    "color_primaries,color_transfer,color_space,color_range,channels,channel_layout,start_time,"
    "nb_frames,time_base:stream_tags=language:"
    "stream_disposition=default,attached_pic,visual_impaired,descriptions,hearing_impaired,comment:"
    "stream_side_data=displaymatrix,dv_profile,dv_bl_signal_compatibility_id:"
    "format=format_name,start_time,duration";

// The value of `key` in a line of ffprobe's compact format; empty if absent.
std::string_view GetEntry(std::string_view line, std::string_view key) {
  const size_t position = line.find(fmt::format("|{}=", key));
  if (position == std::string_view::npos) return {};
  line.remove_prefix(position + key.size() + 2);
  return line.substr(0, line.find('|'));
}

double GetNumber(std::string_view line, std::string_view key) {
  return ParseFfmpegNumber(GetEntry(line, key)).value_or(0);
}

// Empty if the file does not specify it.
std::string GetProperty(std::string_view line, std::string_view key) {
  const std::string_view value = GetEntry(line, key);
  return value == "unknown" || value == "reserved" || value == "N/A" ? "" : std::string(value);
}

// What ffprobe reports. Times are still those of the container.
struct ProbeOutput {
  std::map<int, SourceTrack> tracks;  // Only streams that have packets.
  std::map<int, std::string> stream_lines;
  std::string format_line;
  Duration max_packet_interval{};  // Of packets that state no duration.
  TimelineJoiner timeline;
  GapFinder gap_finder;

  void AddLine(std::string_view line) {
    if (line.starts_with("packet|")) {
      AddPacket(line);
    } else if (line.starts_with("format|")) {
      format_line = line;
    } else if (line.starts_with("stream|")) {
      stream_lines[GetNumber(line, "index")] = line;
    } else if (!stream_lines.empty()) {  // Side data continues on further lines.
      stream_lines.rbegin()->second.append("|").append(line);
    }
  }

  void AddPacket(std::string_view line) {
    const auto stream_index = static_cast<int>(GetNumber(line, "stream_index"));
    if (const std::string_view type = GetEntry(line, "codec_type");
        type == "video" || type == "audio") {
      const std::optional<double> time = ParseFfmpegNumber(GetEntry(line, "dts_time"));
      const Duration duration = FromSeconds(GetNumber(line, "duration_time"));
      timeline.AddPacket(stream_index, time ? std::optional(FromSeconds(*time)) : std::nullopt,
                         duration);
      if (const auto pts = ParseFfmpegNumber(GetEntry(line, "pts_time")); pts || time)
        gap_finder.AddPacket(stream_index, type == "audio", FromSeconds(pts ? *pts : *time),
                             duration);
    }
    SourceTrack& track = tracks[stream_index];
    if (const std::optional<double> offset = ParseFfmpegNumber(GetEntry(line, "pos"))) {
      track.last_offset = Bytes(static_cast<int64_t>(*offset));
      if (!track.first_offset) track.first_offset = track.last_offset;
    }
    const double time = std::max(GetNumber(line, "pts_time"), GetNumber(line, "dts_time"));
    const Duration end = FromSeconds(time + GetNumber(line, "duration_time"));
    if (track.size > 0_B && GetNumber(line, "duration_time") == 0) {
      max_packet_interval = std::max(max_packet_interval, end - track.end);
    }
    if (track.size == 0_B) track.start = FromSeconds(time);
    track.end = std::max(track.end, end);
    track.size += Bytes(GetNumber(line, "size"));
    track.has_preroll |= GetEntry(line, "flags").find('D') != std::string_view::npos;
  }
};

Duration GetStatedDuration(const ProbeOutput& output) {
  double seconds = GetNumber(output.format_line, "duration");
  if (GetEntry(output.format_line, "format_name") != "avi") return FromSeconds(seconds);
  // FFmpeg scales the duration of an AVI file to its size, but not the frame count.
  for (const std::string& line : output.stream_lines | std::views::values) {
    if (GetEntry(line, "codec_type") != "video") continue;
    const std::string_view time_base = GetEntry(line, "time_base");
    seconds = GetNumber(line, "nb_frames") * GetNumber(line, "time_base") /
              ParseFfmpegNumber(time_base.substr(time_base.find('/') + 1)).value_or(1);
  }
  return FromSeconds(seconds);
}

// FFmpeg exits with status 0 at the end of a truncated file.
Status CheckComplete(const ProbeOutput& output, const std::string& messages) {
  const std::string_view format = GetEntry(output.format_line, "format_name");
  if (format == "mpegts") return {};
  Duration end{};
  for (const SourceTrack& track : output.tracks | std::views::values)
    end = std::max(end, track.end);
  const Duration stated_duration = GetStatedDuration(output);
  // FFmpeg estimates the duration of these formats, which state none.
  const bool is_estimated = format == "mpeg" || format == "mpegvideo";
  if (!is_estimated && end + output.max_packet_interval + kDurationTolerance < stated_duration) {
    return MakeInvalidArgument("the file is truncated: it states {:.1f} s but ends after {:.1f} s",
                               ToSeconds(stated_duration), ToSeconds(end));
  }
  if (ReportsIncompleteInput(messages)) {
    return MakeInvalidArgument("the file is truncated within a packet at {:.1f} s", ToSeconds(end));
  }
  return {};
}

// A title has one video stream, so it would lack the pictures of the parts with another PID.
Status CheckVideoSpansAllParts(const ProbeOutput& output, const SourceMedia& media) {
  if (!media.IsConcatenable()) return {};
  const int video_index = media.video.stream_index;
  for (const auto& [index, track] : output.tracks) {
    const auto line = output.stream_lines.find(index);
    if (line == output.stream_lines.end() || GetEntry(line->second, "codec_type") != "video")
      continue;
    const bool is_still_picture = track.first_offset == track.last_offset;
    if (is_still_picture || track.IsInterleavedWith(media.video)) continue;
    return MakeInvalidArgument(
        "video streams {} and {} follow one another, as where recordings with different PIDs are "
        "concatenated; export the file with one video stream",
        std::min(index, video_index), std::max(index, video_index));
  }
  return {};
}

AudioRole GetAudioRole(std::string_view line) {
  if (GetNumber(line, "disposition:visual_impaired") != 0 ||
      GetNumber(line, "disposition:descriptions") != 0) {
    return kAudioDescription;
  }
  if (GetNumber(line, "disposition:hearing_impaired") != 0) return kHearingImpairedAudio;
  return GetNumber(line, "disposition:comment") != 0 ? kCommentaryAudio : kMainAudio;
}

DisplayProperties GetDisplayProperties(std::string_view line) {
  // The first two rows of a matrix that at most scales and translates.
  static const std::regex kUprightMatrix(R"(0: +[1-9]\d* +0 .*1: +0 +[1-9])");
  const std::string matrix(GetEntry(line, "displaymatrix"));
  return {.sample_aspect_ratio = GetProperty(line, "sample_aspect_ratio"),
          .primaries = GetProperty(line, "color_primaries"),
          .transfer = GetProperty(line, "color_transfer"),
          .matrix = GetProperty(line, "color_space"),
          .range = GetProperty(line, "color_range"),
          .is_rotated_or_mirrored = !matrix.empty() && !std::regex_search(matrix, kUprightMatrix)};
}

// Such a base layer is in Dolby's IPT color space, and looks green and purple as YCbCr.
Status CheckDolbyVision(std::string_view line) {
  if (GetEntry(line, "dv_profile").empty() || GetNumber(line, "dv_bl_signal_compatibility_id") != 0)
    return {};
  return MakeInvalidArgument(
      "the video is Dolby Vision profile {} with no HDR10, HLG or SDR base layer, so its colors "
      "cannot be converted; export it as HDR10 or SDR",
      GetEntry(line, "dv_profile"));
}

void AddTrack(SourceMedia& media, SourceTrack track, std::string_view line) {
  const std::string_view type = GetEntry(line, "codec_type");
  const auto pixel_count =
      static_cast<int64_t>(GetNumber(line, "width") * GetNumber(line, "height"));
  const auto rank_video = [](const SourceTrack& video, int64_t count) {
    return std::pair(count > 0 && video.codec != "unknown", count);
  };
  if (type == "audio") {
    track.role = GetAudioRole(line);
    track.channel_count = static_cast<int>(GetNumber(line, "channels"));
    track.has_channel_layout = !GetProperty(line, "channel_layout").empty();
    media.audio_tracks.push_back(track);
  } else if (type == "subtitle") {
    media.subtitle_tracks.push_back(track);
  } else if (type == "video" && GetNumber(line, "disposition:attached_pic") == 0 &&
             rank_video(track, pixel_count) > rank_video(media.video, media.pixel_count)) {
    const std::string_view field_order = GetEntry(line, "field_order");
    media.video = track;
    media.pixel_count = pixel_count;
    media.is_interlaced = field_order.starts_with('t') || field_order.starts_with('b');
    media.pixel_format = GetProperty(line, "pix_fmt");
    media.display = GetDisplayProperties(line);
  }
}

SourceMedia DescribeSource(const ProbeOutput& output) {
  SourceMedia media{.format = std::string(GetEntry(output.format_line, "format_name"))};
  const Duration file_start = FromSeconds(GetNumber(output.format_line, "start_time"));
  if (media.IsConcatenable()) {
    media.timeline = output.timeline;
  } else {
    media.gaps = output.gap_finder.ListGaps(file_start);
  }
  for (const auto& [stream_index, line] : output.stream_lines) {
    if (!output.tracks.contains(stream_index)) continue;
    SourceTrack track = output.tracks.at(stream_index);
    track.stream_index = stream_index;
    track.pid =
        static_cast<int>(std::strtol(std::string(GetEntry(line, "id")).c_str(), nullptr, 0));
    track.codec = GetEntry(line, "codec_name");
    track.language = NormalizeLanguageTag(GetEntry(line, "tag:language"));
    // FFmpeg states the file's start time for a track that begins after the part that it examines.
    track.start = std::max({FromSeconds(GetNumber(line, "start_time")), track.start, file_start}) -
                  file_start;
    track.end -= file_start;
    AddTrack(media, track, line);
  }
  std::ranges::stable_sort(media.audio_tracks, {}, [&](const SourceTrack& track) {
    return std::pair(
        GetNumber(output.stream_lines.at(track.stream_index), "disposition:default") == 0,
        track.role.name != kMainAudio.name);
  });
  return media;
}

}  // namespace

bool SourceMedia::HasLateVideo() const {
  return std::ranges::any_of(
      audio_tracks, [this](const SourceTrack& track) { return track.start + 1s < video.start; });
}

bool SourceMedia::IsRgb() const {
  static const std::regex kRgbFormat("rgb|bgr|gbr|pal8");
  return std::regex_search(pixel_format, kRgbFormat);
}

Result<SourceMedia> ProbeSource(const std::filesystem::path& path) {
  ProbeOutput output;
  const Result<std::string> messages =
      FfmpegCommand("ffprobe")
          .AddArguments({"-of", "compact"})
          .AddArguments({"-show_entries", kProbedEntries})
          .AddInput(path)
          .Run([&](std::string_view line) { output.AddLine(line); });
  if (!messages) {
    if (!boost::contains(messages.error().message, "exited with status")) return messages.error();
    return messages.error().WithContext("the file is truncated or is not a supported media file");
  }
  WL_RETURN_IF_ERROR(CheckFileEnd(path, GetEntry(output.format_line, "format_name")));
  WL_RETURN_IF_ERROR(CheckComplete(output, *messages));
  SourceMedia media = DescribeSource(output);
  if (media.pixel_count == 0) return MakeInvalidArgument("the file has no video track");
  WL_RETURN_IF_ERROR(CheckDolbyVision(output.stream_lines.at(media.video.stream_index)));
  WL_RETURN_IF_ERROR(CheckVideoSpansAllParts(output, media));
  media.path = path;
  return media;
}

std::string NormalizeLanguageTag(std::string_view tag) {
  static const std::regex kPattern("[a-z]{2,3}(-[a-z0-9]{2,8}){0,2}");
  std::string language = boost::to_lower_copy(std::string(tag));
  std::ranges::replace_if(language, boost::is_any_of("_."), '-');
  return std::regex_match(language, kPattern) ? language : "und";
}

}  // namespace wavelength
