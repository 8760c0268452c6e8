#include "ingest/source_probe.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <ranges>
#include <regex>

#include "ingest/ffmpeg_process.h"

namespace wavelength {
namespace {

// A container's stated duration may exceed its last packet's time by this much.
constexpr Duration kDurationTolerance = 1s;

constexpr const char* kProbedEntries =
    "packet=stream_index,pts_time,dts_time,duration_time,size,flags:"
    "stream=index,codec_name,codec_type,width,height,field_order,color_transfer,start_time,"
    "nb_frames,time_base:stream_tags=language:stream_disposition=default,attached_pic:"
    "format=format_name,start_time,duration,size";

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

// What ffprobe reports. Times are still those of the container.
struct ProbeOutput {
  std::map<int, SourceTrack> tracks;  // Only streams that have packets.
  std::map<int, std::string> stream_lines;
  std::string format_line;
  Duration max_packet_interval{};  // Of packets that state no duration.

  void AddLine(std::string_view line) {
    if (line.starts_with("format|")) format_line = line;
    if (line.starts_with("stream|")) stream_lines[GetNumber(line, "index")] = line;
    if (!line.starts_with("packet|")) return;
    SourceTrack& track = tracks[GetNumber(line, "stream_index")];
    const double time = std::max(GetNumber(line, "pts_time"), GetNumber(line, "dts_time"));
    const Duration end = FromSeconds(time + GetNumber(line, "duration_time"));
    if (track.size > 0_B && GetNumber(line, "duration_time") == 0) {
      max_packet_interval = std::max(max_packet_interval, end - track.end);
    }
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
  if (format == "mpegts") {
    const auto size = static_cast<int64_t>(GetNumber(output.format_line, "size"));
    if (size % 188 == 0 || size % 192 == 0 || size % 204 == 0) return {};
    return MakeInvalidArgument("the file is truncated: its {} bytes end within a packet", size);
  }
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

void AddTrack(SourceMedia& media, const SourceTrack& track, std::string_view line) {
  const std::string_view type = GetEntry(line, "codec_type");
  const auto pixel_count =
      static_cast<int64_t>(GetNumber(line, "width") * GetNumber(line, "height"));
  if (type == "audio") {
    media.audio_tracks.push_back(track);
  } else if (type == "subtitle") {
    media.subtitle_tracks.push_back(track);
  } else if (type == "video" && GetNumber(line, "disposition:attached_pic") == 0 &&
             pixel_count > media.pixel_count) {
    const std::string_view field_order = GetEntry(line, "field_order");
    const std::string_view transfer = GetEntry(line, "color_transfer");
    media.video = track;
    media.pixel_count = pixel_count;
    media.is_interlaced = field_order.starts_with('t') || field_order.starts_with('b');
    media.is_high_dynamic_range = transfer == "smpte2084" || transfer == "arib-std-b67";
  }
}

SourceMedia DescribeSource(const ProbeOutput& output) {
  SourceMedia media;
  const Duration file_start = FromSeconds(GetNumber(output.format_line, "start_time"));
  for (const auto& [stream_index, line] : output.stream_lines) {
    if (!output.tracks.contains(stream_index)) continue;
    SourceTrack track = output.tracks.at(stream_index);
    track.stream_index = stream_index;
    track.codec = GetEntry(line, "codec_name");
    track.language = NormalizeLanguageTag(GetEntry(line, "tag:language"));
    track.start = std::max(FromSeconds(GetNumber(line, "start_time")) - file_start, 0us);
    track.end -= file_start;
    AddTrack(media, track, line);
  }
  std::ranges::stable_partition(media.audio_tracks, [&](const SourceTrack& track) {
    return GetNumber(output.stream_lines.at(track.stream_index), "disposition:default") != 0;
  });
  return media;
}

}  // namespace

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
  WL_RETURN_IF_ERROR(CheckComplete(output, *messages));
  SourceMedia media = DescribeSource(output);
  if (media.pixel_count == 0) return MakeInvalidArgument("the file has no video track");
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
