#include "ingest/source_probe.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>
#include <ranges>
#include <regex>
#include <set>

#include "ingest/ffmpeg_process.h"
#include "ingest/truncation_check.h"

namespace wavelength {
namespace {

// A container's stated duration may exceed its last packet's time by this much.
constexpr Duration kDurationTolerance = 1s;

// FFmpeg examines 5 MB and 5 s by default, in which a track must also have a complete frame.
constexpr Bytes kDefaultProbeSize = 5_MiB;
constexpr Duration kMaxEarlyTrackStart = 3s;
constexpr Bytes kMaxProbeSize = 1_GiB;  // FFmpeg holds it in memory.

constexpr const char* kProbedEntries =
    "packet=stream_index,codec_type,pts_time,dts_time,duration_time,size,pos,flags:"
    "stream=index,id,codec_name,codec_type,codec_tag_string,width,height,field_order,pix_fmt,"
    "sample_aspect_ratio,profile,sample_rate,r_frame_rate,"
    "color_primaries,color_transfer,color_space,color_range,channels,channel_layout,start_time,"
    "duration,nb_frames,time_base,has_b_frames:stream_tags=language,timecode,data_type:"
    "stream_disposition=default,attached_pic,visual_impaired,descriptions,hearing_impaired,comment:"
    "stream_side_data=displaymatrix,dv_profile,dv_bl_signal_compatibility_id:"
    "format=format_name,start_time,duration:format_tags=timecode";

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

// Of an entry such as "30000/1001".
double GetFraction(std::string_view line, std::string_view key) {
  const std::string_view value = GetEntry(line, key);
  return GetNumber(line, key) /
         std::max(1.0, ParseFfmpegNumber(value.substr(value.find('/') + 1)).value_or(1));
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
  // These two are by stream index too.
  std::map<int, std::vector<Duration>> presentation_times;
  std::map<int, Bytes> first_keyframe_offsets;
  std::string format_line;
  std::string messages;
  Duration max_packet_interval{};  // Of packets that state no duration.
  std::vector<PacketTiming> packet_timings;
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
    const std::string_view flags = GetEntry(line, "flags");
    const bool is_hidden = flags.find('D') != std::string_view::npos;
    if (const std::string_view type = GetEntry(line, "codec_type");
        type == "video" || type == "audio") {
      const std::optional<double> time = ParseFfmpegNumber(GetEntry(line, "dts_time"));
      const Duration duration = FromSeconds(GetNumber(line, "duration_time"));
      // After each cut of an edit list, hidden packets repeat earlier times.
      PacketTiming& timing = packet_timings.emplace_back(PacketTiming{stream_index});
      if (!is_hidden) timing.duration = duration;
      if (!is_hidden && time) timing.time = FromSeconds(*time);
      if (const auto pts = ParseFfmpegNumber(GetEntry(line, "pts_time")); pts || time)
        gap_finder.AddPacket(stream_index, type == "audio", FromSeconds(pts ? *pts : *time),
                             duration);
    }
    SourceTrack& track = tracks[stream_index];
    if (const std::optional<double> offset = ParseFfmpegNumber(GetEntry(line, "pos"))) {
      track.last_offset = Bytes(static_cast<int64_t>(*offset));
      if (!track.first_offset) track.first_offset = track.last_offset;
    }
    const double time =
        ParseFfmpegNumber(GetEntry(line, "pts_time")).value_or(GetNumber(line, "dts_time"));
    const Duration end = FromSeconds(time + GetNumber(line, "duration_time"));
    if (track.size > 0_B && GetNumber(line, "duration_time") == 0) {
      max_packet_interval = std::max(max_packet_interval, end - track.end);
    }
    const bool is_first_keyframe =
        flags.starts_with('K') &&
        first_keyframe_offsets.try_emplace(stream_index, track.last_offset.value_or(0_B)).second;
    if (track.size == 0_B) {
      track.first_packet_time = FromSeconds(time);
      track.first_decode_time =
          FromSeconds(ParseFfmpegNumber(GetEntry(line, "dts_time")).value_or(time));
    }
    if (track.size == 0_B || is_first_keyframe) {
      track.start = FromSeconds(time);
      track.has_first_pts = !GetProperty(line, "pts_time").empty();
      track.packet_count = 0;
      track.total_packet_duration = {};
      presentation_times[stream_index].clear();
    }
    track.size += Bytes(GetNumber(line, "size"));
    if (is_hidden) {
      track.has_preroll = true;
      return;
    }
    if (end > track.end) track.last_packet_duration = end - FromSeconds(time);
    track.end = std::max(track.end, end);
    ++track.packet_count;
    track.total_packet_duration += end - FromSeconds(time);
    if (!GetProperty(line, "pts_time").empty() || !GetProperty(line, "dts_time").empty())
      presentation_times[stream_index].push_back(FromSeconds(time));
  }
};

bool IsVideoStream(std::string_view line) {
  return GetEntry(line, "codec_type") == "video" &&
         GetNumber(line, "disposition:attached_pic") == 0;
}

bool IsMediaStream(std::string_view line) {
  return IsVideoStream(line) || GetEntry(line, "codec_type") == "audio";
}

Duration GetStatedDuration(const ProbeOutput& output) {
  double seconds = GetNumber(output.format_line, "duration");
  const std::string_view format = GetEntry(output.format_line, "format_name");
  if (format.starts_with("mov") || format == "asf") {
    // A QuickTime file's duration includes timecode and chapter tracks, which can be longer. To
    // that of an ASF file, FFmpeg adds the latest start of a track.
    seconds = 0;
    for (const std::string& line : output.stream_lines | std::views::values) {
      if (IsMediaStream(line)) seconds = std::max(seconds, GetNumber(line, "duration"));
    }
  }
  if (format != "avi") return FromSeconds(seconds);
  // FFmpeg scales the duration of an AVI file to its size, but not the frame count.
  for (const std::string& line : output.stream_lines | std::views::values) {
    if (GetEntry(line, "codec_type") != "video") continue;
    if (GetNumber(line, "nb_frames") == kUnknownAviFrameCount) return {};
    seconds = GetNumber(line, "nb_frames") * GetFraction(line, "time_base");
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
  static const std::set<std::string_view> kEstimatedFormats{"aac", "ac3",  "eac3",
                                                            "mp3", "mpeg", "mpegvideo"};
  const bool is_estimated = kEstimatedFormats.contains(format);
  if (!is_estimated && end + output.max_packet_interval + kDurationTolerance < stated_duration) {
    return MakeInvalidArgument("the file is truncated: it states {:.1f} s but ends after {:.1f} s",
                               ToSeconds(stated_duration), ToSeconds(end));
  }
  // FFmpeg stops at the second link of a chain that has video.
  if (format == "ogg" && boost::contains(messages, "failed to create or replace stream")) {
    return MakeInvalidArgument(
        "another Ogg file is chained to this one after {:.1f} s; export them as one",
        ToSeconds(end));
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

// A demultiplexer skips what it cannot read, such as the zeros of an unfinished download. That must
// not pass for a pause of the recording.
Status CheckNoPartIsSkipped(const ProbeOutput& output, const SourceMedia& media) {
  const size_t error_offset = output.messages.find(fmt::format("[{} @", media.format));
  if (media.IsConcatenable() || error_offset == std::string::npos ||
      media.video.gaps.total_excess <= kDurationTolerance) {
    return {};
  }
  return MakeInvalidArgument("the file is damaged: it has no picture for {:.1f} s: {}",
                             ToSeconds(media.video.gaps.longest_interval),
                             SummarizeFfmpegErrors(output.messages.substr(error_offset)));
}

// Nothing tells which service of a multiplex is meant, and tracks of different ones do not match.
Status CheckOneProgram(const ProbeOutput& output, const SourceMedia& media) {
  if (media.format != "mpegts") return {};
  std::map<int, std::set<int>> stream_indexes_by_program;
  int program = 0;
  WL_RETURN_IF_ERROR(FfmpegCommand("ffprobe")
                         .AddArguments({"-of", "default=nw=1"})
                         .AddArguments({"-show_entries", "program=program_id:program_stream=index"})
                         .AddInput(media.path, media.probe_size)
                         .Run([&](std::string_view line) {
                           const auto number = static_cast<int>(
                               ParseFfmpegNumber(line.substr(line.find('=') + 1)).value_or(0));
                           if (line.starts_with("program_id=")) program = number;
                           if (line.starts_with("index=") && output.tracks.contains(number) &&
                               output.stream_lines.contains(number) &&
                               IsMediaStream(output.stream_lines.at(number))) {
                             stream_indexes_by_program[program].insert(number);
                           }
                         }));
  std::set<int> foreign_indexes;
  for (const auto& indexes : stream_indexes_by_program | std::views::values)
    foreign_indexes.insert(indexes.begin(), indexes.end());
  for (const auto& indexes : stream_indexes_by_program | std::views::values) {
    if (!indexes.contains(media.video.stream_index)) continue;
    for (const int index : indexes) foreign_indexes.erase(index);
  }
  if (stream_indexes_by_program.size() < 2 || foreign_indexes.empty()) return {};
  return MakeInvalidArgument(
      "the file has the programs {}; export one, as with `ffmpeg -i FILE -map 0:p:{} -c copy "
      "OUT.ts`",
      fmt::join(stream_indexes_by_program | std::views::keys, ", "),
      stream_indexes_by_program.begin()->first);
}

// MPEG-TS can state a language for each channel, which FFmpeg joins with commas. People who tag
// other containers use other separators too.
void SetChannelLanguages(std::string_view tag, SourceTrack& track) {
  std::vector<std::string> languages;
  boost::split(languages, tag, boost::is_any_of(",+/"));
  for (std::string& language : languages)
    language = NormalizeLanguageTag(boost::trim_copy(language));
  if (std::ranges::count(languages, languages[0]) == std::ssize(languages)) {
    track.language = languages[0];
  } else {
    track.channel_languages = std::move(languages);
  }
}

AudioRole GetAudioRole(std::string_view line) {
  if (GetNumber(line, "disposition:visual_impaired") != 0 ||
      GetNumber(line, "disposition:descriptions") != 0) {
    return kAudioDescription;
  }
  if (GetNumber(line, "disposition:hearing_impaired") != 0) return kHearingImpairedAudio;
  return GetNumber(line, "disposition:comment") != 0 ? kCommentaryAudio : kMainAudio;
}

// The matrix maps (x, y) to (a x + c y, b x + d y).
Orientation ParseOrientation(const std::string& matrix) {
  static const std::regex kRows(R"(0: +(-?\d+) +(-?\d+) .*1: +(-?\d+) +(-?\d+))");
  std::smatch match;
  if (!std::regex_search(matrix, match, kRows)) return {};
  const auto get_entry = [&](int group) { return ParseFfmpegNumber(match.str(group)).value_or(0); };
  const double a = get_entry(1), b = get_entry(2), c = get_entry(3), d = get_entry(4);
  return {.is_transposed = a == 0, .reverses_x = a + c < 0, .reverses_y = b + d < 0};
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
          .is_rotated_or_mirrored = !matrix.empty() && !std::regex_search(matrix, kUprightMatrix),
          .orientation = ParseOrientation(matrix)};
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

int64_t GetPixelCount(std::string_view line) {
  return static_cast<int64_t>(GetNumber(line, "width") * GetNumber(line, "height"));
}

// The largest picture wins, but not that of a poster or of thumbnails, which have few frames.
void SelectVideo(SourceMedia& media, const std::vector<SourceTrack>& tracks,
                 const ProbeOutput& output) {
  constexpr int kMaxFrameCountRatio = 10;
  if (tracks.empty()) return;
  const auto get_line = [&](const SourceTrack& track) -> const std::string& {
    return output.stream_lines.at(track.stream_index);
  };
  const auto count_frames = [&](const SourceTrack& track) {
    return GetPixelCount(get_line(track)) > 0 && track.codec != "unknown" ? track.packet_count : 0;
  };
  const int64_t max_frame_count = std::ranges::max(tracks | std::views::transform(count_frames));
  media.video = std::ranges::max(tracks, {}, [&](const SourceTrack& track) {
    const int64_t count = count_frames(track);
    return std::tuple(count * kMaxFrameCountRatio >= max_frame_count, count > 1,
                      GetPixelCount(get_line(track)));
  });
  for (const SourceTrack& track : tracks) {
    if (track.stream_index != media.video.stream_index && track.packet_count > 1)
      media.omitted_video_indexes.push_back(track.stream_index);
  }
  const std::string& line = get_line(media.video);
  const std::string_view field_order = GetEntry(line, "field_order");
  media.picture_size = {static_cast<int>(GetNumber(line, "width")),
                        static_cast<int>(GetNumber(line, "height"))};
  // FFmpeg writes and reads "tb" as top field first, and "bt" as bottom field first.
  if (field_order.starts_with('t')) media.field_order = FieldOrder::kTopFirst;
  if (field_order.starts_with('b')) media.field_order = FieldOrder::kBottomFirst;
  media.frame_rate = GetFraction(line, "r_frame_rate");
  media.reorders_frames = GetNumber(line, "has_b_frames") > 0;
  media.pixel_format = GetProperty(line, "pix_fmt");
  media.display = GetDisplayProperties(line);
}

SourceMedia DescribeSource(const ProbeOutput& output) {
  SourceMedia media{.format = std::string(GetEntry(output.format_line, "format_name"))};
  const Duration file_start = FromSeconds(GetNumber(output.format_line, "start_time"));
  media.file_start = file_start;
  if (TimelineJoiner timeline(output.packet_timings);
      media.IsConcatenable() || timeline.has_backward_jump()) {
    media.timeline = std::move(timeline);
  } else {
    media.gaps = output.gap_finder.ListGaps(file_start);
  }
  std::vector<SourceTrack> video_tracks;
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
    track.first_packet_time -= file_start;
    track.first_decode_time -= file_start;
    const std::vector<Duration>& times = output.presentation_times.at(stream_index);
    track.gaps = MeasureGaps(times);
    track.has_timestamps = !times.empty();
    if (IsVideoStream(line)) {
      video_tracks.push_back(track);
    } else if (GetEntry(line, "codec_tag_string") == "stpp") {  // FFmpeg calls it data.
      track.codec = "ttml";
      media.subtitle_tracks.push_back(track);
    } else if (GetEntry(line, "codec_tag_string") == "wvtt") {  // FFmpeg does not know it.
      track.codec = "WebVTT in MP4";
      media.subtitle_tracks.push_back(track);
    } else if (GetEntry(line, "tag:data_type") == "vbi_vanc_smpte_436M") {
      track.codec = kAncillaryDataCodec;
      media.subtitle_tracks.push_back(track);
    } else if (GetEntry(line, "codec_type") == "subtitle") {
      for (const Duration time : times) track.packet_times.push_back(time - file_start);
      media.subtitle_tracks.push_back(track);
    } else if (GetEntry(line, "codec_type") == "audio") {
      track.role = GetAudioRole(line);
      track.profile = GetProperty(line, "profile");
      track.sample_rate = static_cast<int>(GetNumber(line, "sample_rate"));
      SetChannelLanguages(GetEntry(line, "tag:language"), track);
      track.channel_count = static_cast<int>(GetNumber(line, "channels"));
      track.channel_layout = GetProperty(line, "channel_layout");
      media.audio_tracks.push_back(track);
    }
  }
  SelectVideo(media, video_tracks, output);
  media.timecode = GetEntry(output.format_line, "tag:timecode");
  for (const std::string& line : output.stream_lines | std::views::values) {
    if (media.timecode.empty()) media.timecode = GetEntry(line, "tag:timecode");
  }
  std::ranges::stable_sort(media.audio_tracks, {}, [&](const SourceTrack& track) {
    return std::pair(
        GetNumber(output.stream_lines.at(track.stream_index), "disposition:default") == 0,
        track.role.name != kMainAudio.name);
  });
  return media;
}

// SMPTE ST 356 (D-10, or IMX) codes lines of the vertical blanking interval above the picture, also
// in a container that states no visible area.
std::optional<VisibleArea> FindD10VisibleArea(const SourceMedia& media) {
  if (media.video.codec != "mpeg2video" || media.pixel_format != "yuv422p") return std::nullopt;
  if (media.picture_size == PictureSize{720, 608}) return VisibleArea{0, 32, {720, 576}, true};
  if (media.picture_size == PictureSize{720, 512}) return VisibleArea{0, 26, {720, 486}, true};
  return std::nullopt;
}

Result<ProbeOutput> RunProbe(const std::filesystem::path& path, std::optional<Bytes> probe_size) {
  ProbeOutput output;
  const Result<std::string> messages =
      FfmpegCommand("ffprobe")
          .AddArguments({"-of", "compact"})
          .AddArguments({"-show_entries", kProbedEntries})
          .AddInput(path, probe_size)
          .Run([&](std::string_view line) { output.AddLine(line); });
  if (!messages) {
    if (!boost::contains(messages.error().message, "exited with status")) return messages.error();
    return messages.error().WithContext("the file is truncated or is not a supported media file");
  }
  WL_RETURN_IF_ERROR(CheckFileEnd(path, GetEntry(output.format_line, "format_name")));
  WL_RETURN_IF_ERROR(CheckComplete(output, *messages));
  output.messages = *messages;
  return output;
}

// Absent if every track begins within the part that FFmpeg examines by default.
std::optional<Bytes> ChooseProbeSize(const ProbeOutput& output) {
  const Duration file_start = FromSeconds(GetNumber(output.format_line, "start_time"));
  std::optional<Bytes> size;
  for (const auto& [index, offset] : output.first_keyframe_offsets) {
    const auto line = output.stream_lines.find(index);
    if (line == output.stream_lines.end() || !IsMediaStream(line->second)) continue;
    const bool is_undescribed =
        GetProperty(line->second, "pix_fmt").empty() && GetNumber(line->second, "channels") == 0;
    if (is_undescribed || offset > kDefaultProbeSize / 2 ||
        output.tracks.at(index).start > file_start + kMaxEarlyTrackStart) {
      size = std::max(size.value_or(0_B), std::min(offset + kDefaultProbeSize, kMaxProbeSize));
    }
  }
  return size;
}

}  // namespace

bool SourceMedia::HasLateVideo() const {
  return std::ranges::any_of(
      audio_tracks, [this](const SourceTrack& track) { return track.start + 1s < video.start; });
}

Duration SourceMedia::GetEndTime() const {
  Duration end = video.end;
  for (const SourceTrack& track : audio_tracks) end = std::max(end, track.end);
  return end;
}

bool SourceMedia::IsRgb() const {
  static const std::regex kRgbFormat("rgb|bgr|gbr|pal8");
  return std::regex_search(pixel_format, kRgbFormat);
}

Result<SourceMedia> ProbeSource(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(ProbeOutput output, RunProbe(path, std::nullopt));
  const std::optional<Bytes> probe_size = ChooseProbeSize(output);
  if (probe_size) {
    WL_ASSIGN_OR_RETURN(output, RunProbe(path, probe_size));
  }
  SourceMedia media = DescribeSource(output);
  media.path = path;
  media.probe_size = probe_size;
  if (!media.has_video()) return media;
  WL_ASSIGN_OR_RETURN(media.is_fragmented, IsFragmentedMp4(path, media.format));
  WL_ASSIGN_OR_RETURN(media.visible_area, ReadVisibleArea(path, media.format, media.picture_size));
  if (!media.visible_area) media.visible_area = FindD10VisibleArea(media);
  WL_RETURN_IF_ERROR(CheckDolbyVision(output.stream_lines.at(media.video.stream_index)));
  WL_RETURN_IF_ERROR(CheckVideoSpansAllParts(output, media));
  WL_RETURN_IF_ERROR(CheckNoPartIsSkipped(output, media));
  WL_RETURN_IF_ERROR(CheckOneProgram(output, media));
  return media;
}

Result<Duration> SkipUndecodablePictures(SourceMedia& source) {
  if (!source.video.has_timestamps) return Duration();
  FrameListParser parser;
  std::optional<FrameListParser::Frame> first_frame;
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .AddArguments({"-map", fmt::format("0:{}", source.video.stream_index), "-frames:v", "1"})
          .AddArguments({"-copyts", "-fps_mode", "passthrough", "-enc_time_base", "1:90000"})
          .AddArguments({"-nostdin", "-f", "framecrc", "pipe:1"})
          .Run([&](std::string_view line) {
            if (!first_frame) first_frame = parser.ParseLine(line);
          }));
  if (!first_frame) return Duration();
  const Duration start = std::max(
      source.video.start, std::min(first_frame->time - source.file_start, source.video.end));
  return start - std::exchange(source.video.start, start);
}

std::string NormalizeLanguageTag(std::string_view tag) {
  static const std::regex kPattern("[a-z]{2,3}(-[a-z0-9]{2,8}){0,2}");
  std::string language = boost::to_lower_copy(std::string(tag));
  std::ranges::replace_if(language, boost::is_any_of("_."), '-');
  return std::regex_match(language, kPattern) ? language : "und";
}

}  // namespace wavelength
