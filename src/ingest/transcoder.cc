#include "ingest/transcoder.h"

#include <algorithm>
#include <array>
#include <fstream>

#include "ingest/audio_tracks.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/ladder_audio.h"
#include "ingest/picture_filters.h"
#include "ingest/picture_geometry.h"

namespace wavelength {
namespace {

struct LadderStep {
  int crf_increase;  // An increase of 6 roughly halves the rate.
  double max_rate_fraction;
};
constexpr std::array<LadderStep, 4> kLadderSteps{{{0, 1.0}, {3, 0.7}, {7, 0.45}, {12, 0.25}}};

// FFmpeg's last progress report may precede the end of a complete source by this much.
constexpr Duration kDurationTolerance = 1s;

constexpr Duration kMaxUnheldDuration = 1s;
constexpr double kMinHeldFrameIntervalS = 0.033;
constexpr Duration kMaxMeanFrameInterval = 600ms;
constexpr int kRepeatedFrameRate = 4;

// Bounds the top rendition's rate over a few seconds; 8.3 Mb/s at 1080p.
Rate ChooseMaxVideoRate(const SourceMedia& source) {
  const int64_t pixel_count = int64_t{source.picture_size.width} * source.picture_size.height *
                              (source.pictures.are_fields ? 2 : 1);
  return std::max(1_Mbps, Rate(4) * std::min<int64_t>(pixel_count, 1920 * 1080));
}

// Audio is delivered with the video frames, so the last picture is held until the audio ends.
Duration ComputeHoldDuration(const SourceMedia& source) {
  const Duration excess = source.GetEndTime() - source.video.end;
  return excess > kMaxUnheldDuration ? excess : 0s;
}

// At a change of the size or the pixel format, FFmpeg restarts the filters and discards the
// pictures that they hold. Returns any filters that convert all pictures to one format instead.
std::string BuildConversionFilters(const SourceMedia& source, const IngestObserver& observer) {
  PictureFormats formats = source.pictures;
  if (!formats.HasChange()) return "";
  // `scale` keeps its first output size, and states each picture's shape by multiplying its sample
  // aspect ratio. `setsar` can supply a missing ratio, but only the same one for all pictures.
  const bool lacks_ratio = formats.sample_aspect_ratios.erase("N/A") > 0;
  formats.sample_aspect_ratios.erase("1:1");
  // FFmpeg inserts the rotation ahead of the conversion, and that filter needs the restart.
  if (formats.has_display_matrix || (lacks_ratio && !formats.sample_aspect_ratios.empty())) {
    observer.report_warning(fmt::format(
        "the video {} and changes its size or pixel format, so the picture before each change is "
        "omitted; to keep it, export the file with one size",
        formats.has_display_matrix ? "is rotated or mirrored"
                                   : "states non-square pixels for only some pictures"));
    return "";
  }
  return fmt::format("{}scale=interl=-1,format={},", lacks_ratio ? "setsar=1," : "",
                     source.IsRgb() ? "gbrp" : "yuv444p10le");
}

// The size of the first picture in square pixels, after FFmpeg has rotated it, within 1920 x 1080.
Result<PictureSize> ChooseOutputSize(const SourceMedia& source) {
  FfmpegCommand command("ffmpeg");
  AddCodecCropOptions(command, source);
  command.AddInput(source.path, source.probe_size)
      .AddArguments({"-map", fmt::format("0:{}", source.video.stream_index), "-frames:v", "1"})
      .AddArguments(
          {"-vf", BuildWeaveFilters(source) + BuildCropFilter(source) +
                      "scale=w='2*round(oh*dar/2)':h='2*trunc(min(min(ih,1080),1920/dar)/2+0.01)'"})
      .AddArguments({"-nostdin", "-f", "framecrc", "pipe:1"});
  PictureSize size;
  const auto parse_dimensions = [&](std::string_view line) {
    constexpr std::string_view kPrefix = "#dimensions 0: ";
    if (!line.starts_with(kPrefix)) return;
    size.width = static_cast<int>(ParseFfmpegNumber(line.substr(kPrefix.size())).value_or(0));
    size.height = static_cast<int>(ParseFfmpegNumber(line.substr(line.find('x') + 1)).value_or(0));
  };
  WL_ASSIGN_OR_RETURN(const std::string messages, command.Run(parse_dimensions));
  if (size.width > 0 && size.height > 0) return size;
  return MakeInvalidArgument("the video track has no decodable frame: {}",
                             SummarizeFfmpegErrors(messages));
}

// Scales each picture to fit `size`. The tolerance of one pixel covers the rounding of size.width.
std::string BuildScaleFilter(PictureSize size) {
  return fmt::format(
      "scale=eval=frame:w='min({0},2*round({1}*dar/2))':"
      "h='if(lte({1}*dar,{0}+1),{1},2*round({0}/dar/2))'",
      size.width, size.height);
}

// Adds black bars where the aspect ratio has changed.
std::string BuildPadFilters(PictureSize size) {
  return fmt::format("pad={}:{}:-1:-1:eval=frame,setsar=1", size.width, size.height);
}

// Repeats the first picture from time 0, where positions count from, and the last until the end.
std::string BuildHoldFilters(const SourceMedia& source) {
  const double start = source.HasLateVideo() ? ToSeconds(source.video.start) : 0;
  // tpad delays its input by the whole frames that it adds, and a second tpad would ignore that.
  const std::string padding = fmt::format(
      "settb=AVTB,setpts='PTS-round({0}*FRAME_RATE)*round(1/FRAME_RATE/TB)',"
      "tpad=start_mode=clone:start_duration={0}:stop_mode=clone:stop_duration={1}",
      start, ToSeconds(ComputeHoldDuration(source)));
  // It uses the guessed frame rate, which is 1,000 a second for many files with a variable one.
  return fmt::format("{},select='between(t,{},{})+not(lt(t-prev_selected_t,{}))'", padding,
                     start - 0.0005, ToSeconds(source.video.end), kMinHeldFrameIntervalS);
}

// At 1 frame a second or less, Chromium shows frames up to an interval early.
bool IsSlideShow(const SourceTrack& video) {
  return video.has_timestamps &&
         video.end - video.start > video.packet_count * kMaxMeanFrameInterval;
}

// A still picture has no keyframe, so a seek into it needs repeats. An encode does not keep the
// last frame's duration. x264 sets the first DTS back by the first two frame intervals, which can
// leave the first picture almost no bits.
bool NeedsRepeats(const SourceTrack& video) {
  return IsSlideShow(video) || std::max({video.gaps.longest_interval, video.last_packet_duration,
                                         video.gaps.initial_span}) > kMaxUnheldDuration;
}

bool StartsWithStill(const SourceTrack& video) {
  const Duration mean_interval =
      (video.end - video.start) / std::max<int64_t>(video.packet_count, 1);
  return video.gaps.initial_span > 2 * mean_interval + kMaxUnheldDuration;
}

// If nothing states how long the last slide lasts, it gets the mean interval.
Duration ComputeLastSlideEnd(const SourceMedia& source) {
  const SourceTrack& video = source.video;
  if (video.last_packet_duration > 0s || !source.audio_tracks.empty() || video.packet_count < 2)
    return video.end + ComputeHoldDuration(source);
  return video.end + (video.end - video.start) / (video.packet_count - 1);
}

// Keeps every picture at its time, and repeats it on a grid until the next one or `end`. Only the
// copies have odd timestamps, so `select` drops those that closely follow any frame.
std::string BuildRepeatFilters(Duration end) {
  return fmt::format(
      "settb=AVTB,setpts=2*round(PTS/2),split[pictures][copies];"
      "[copies]tpad=stop_mode=clone:stop_duration={1},fps={0}:round=up,trim=end={1},"
      "settb=AVTB,setpts=PTS+1[grid];[pictures][grid]interleave,"
      "select='not(mod(pts,2))+gte(t-prev_selected_t,0.5/{0})'",
      kRepeatedFrameRate, ToSeconds(end));
}

// Every rendition has the same picture size, so that a switch never reconfigures a decoder.
Result<std::string> BuildFilterGraph(const SourceMedia& source, PictureSize output_size,
                                     std::string_view conversion_filters) {
  WL_ASSIGN_OR_RETURN(const std::string deinterlace_filter, BuildDeinterlaceFilter(source));
  std::string graph = fmt::format("[0:{}]{}", source.video.stream_index, conversion_filters);
  std::array filters{BuildScaleFilter(output_size), BuildColorFilters(source)};
  // The color filters need the conversion's constant size.
  if (!conversion_filters.empty()) std::ranges::reverse(filters);
  // The bars are added last, so that they are black in the output's colors.
  graph +=
      fmt::format("{}{}{}{},{}", BuildWeaveFilters(source), deinterlace_filter,
                  BuildCropFilter(source), fmt::join(filters, ","), BuildPadFilters(output_size));
  if (source.HasLateVideo() || ComputeHoldDuration(source) > 0s)
    graph += ',' + BuildHoldFilters(source);
  if (NeedsRepeats(source.video)) graph += ',' + BuildRepeatFilters(ComputeLastSlideEnd(source));
  graph += fmt::format(",split={}", kLadderSteps.size());
  for (size_t index = 0; index < kLadderSteps.size(); ++index) graph += fmt::format("[v{}]", index);
  return graph;
}

std::string BuildX264Parameters(const SourceMedia& source) {
  constexpr double kMaxNominalFrameRate = 60;  // A variable rate is often stated as 1,000.
  std::string parameters = "keyint=infinite:scenecut=0:open-gop=0:stitchable=1";
  if (!NeedsRepeats(source.video)) return parameters;
  // Repeats leave no nominal frame rate. x264 would assume that of the time base, and state level
  // 6.2, which hardware decoders refuse.
  const bool has_two_fields = source.field_order != FieldOrder::kProgressive;
  return fmt::format("{}:fps={:.3f}", parameters,
                     std::clamp<double>(source.frame_rate * (has_two_fields ? 2 : 1),
                                        kRepeatedFrameRate, kMaxNominalFrameRate));
}

Status AddVideoEncoders(FfmpegCommand& command, const SourceMedia& source,
                        const EncoderSettings& settings, std::string_view conversion_filters) {
  WL_ASSIGN_OR_RETURN(const PictureSize output_size, ChooseOutputSize(source));
  WL_ASSIGN_OR_RETURN(const std::string graph,
                      BuildFilterGraph(source, output_size, conversion_filters));
  command.AddArguments({"-filter_complex", graph})
      .AddArguments({"-c:v", "libx264", "-preset", settings.preset})
      .AddArguments({"-fps_mode", "vfr", "-enc_time_base:v", "1:90000"})
      .AddArguments({"-force_key_frames:v", "expr:not(n)+gte(t,prev_forced_t+1.999)"})
      .AddArguments({"-forced-idr", "1"})
      .AddArguments({"-x264-params", BuildX264Parameters(source)});
  for (size_t index = 0; index < kLadderSteps.size(); ++index) {
    const auto add_option = [&](std::string_view name, int64_t value) {
      command.AddArguments({fmt::format("-{}:v:{}", name, index), std::to_string(value)});
    };
    const LadderStep& step = kLadderSteps[index];
    const Rate max_rate = ChooseMaxVideoRate(source).ScaleBy(step.max_rate_fraction);
    command.AddArguments({"-map", fmt::format("[v{}]", index)});
    add_option("crf", settings.crf + step.crf_increase);
    add_option("maxrate", max_rate.count());
    add_option("bufsize", max_rate.count());
  }
  return {};
}

Status CheckCopyable(const SourceMedia& source) {
  const auto make_refusal = [&](std::string_view cause) {
    return MakeInvalidArgument(
        "{} must be encoded, not copied, because {}; ingest the largest file without --ladder",
        source.path.string(), cause);
  };
  if (source.video.codec != "h264") return make_refusal("its video is " + source.video.codec);
  if (source.reorders_frames && !source.video.has_first_pts)
    return make_refusal("its video has B-frames but no presentation times, as in raw H.264 or AVI");
  if (source.video.has_preroll) return make_refusal("its video has frames that an edit list hides");
  for (const std::string& pixel_format : source.pictures.pixel_formats) {
    if (pixel_format == "yuv420p" || pixel_format == "yuvj420p") continue;
    return make_refusal(fmt::format(
        "its pixel format is {}, and hardware decoders of H.264 need 8-bit 4:2:0", pixel_format));
  }
  if (source.display.is_rotated_or_mirrored)
    return make_refusal("its container rotates or mirrors the picture");
  if (source.visible_area) return make_refusal("its container crops the picture");
  return {};
}

// In a transport or program stream, FFmpeg takes a DTS that is over 0.1 s before the file's start
// for a discontinuity, and shifts the later timestamps. Reordered frames at a low rate have one.
void AddSource(FfmpegCommand& command, const SourceMedia& source) {
  if (source.IsConcatenable() && source.video.first_decode_time < -100ms)
    command.AddArguments({"-copyts", "-start_at_zero"});
  if (source.time_offset != 0s)
    command.AddArguments({"-itsoffset", fmt::format("{}us", source.time_offset / 1us)});
  command.AddInput(source.path, source.probe_size);
}

void AddMultiplexOutput(FfmpegCommand& command, const std::filesystem::path& output_file) {
  // -muxdelay limits an audio PES packet to 0.1 s. The offset keeps each DTS and PCR positive.
  command.AddArguments({"-f", "mpegts", "-muxdelay", "0.2", "-output_ts_offset", "1"})
      .AddArguments({"-mpegts_start_pid", std::to_string(LadderMultiplex::kFirstPid)})
      .AddArguments({"-progress", "pipe:1", "-nostdin"})
      .AddOutput(output_file);
}

// A second output of the same decoders: the video, and then each audio track.
void AddFrameListOutput(FfmpegCommand& command, const SourceMedia& source,
                        const std::filesystem::path& output_file) {
  command.AddArguments({"-map", fmt::format("0:{}", source.video.stream_index)});
  for (const SourceTrack& track : source.audio_tracks)
    command.AddArguments({"-map", fmt::format("0:{}", track.stream_index)});
  command.AddArguments({"-s", "16x16", "-sws_flags", "neighbor", "-fps_mode", "passthrough"})
      .AddArguments({"-f", "framecrc"})
      .AddOutput(output_file);
}

Result<std::map<int, DecodedTrack>> ReadFrameList(const std::filesystem::path& path) {
  std::map<int, DecodedTrack> tracks;
  FrameListParser parser;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (const auto frame = parser.ParseLine(line)) tracks[frame->stream_index].AddFrame(*frame);
  }
  if (!file.eof()) return MakeSystemError("read " + path.string());
  return tracks;
}

std::vector<std::string> ListTags(const std::vector<TitleAudioTrack>& tracks) {
  std::vector<std::string> tags(tracks.size());
  std::ranges::transform(tracks, tags.begin(), &TitleAudioTrack::tag);
  return tags;
}

Status RunMultiplexer(const FfmpegCommand& command, Duration duration,
                      const IngestObserver& observer) {
  Duration output_time{};
  const auto parse_progress = [&](std::string_view line) {
    constexpr std::string_view kPrefix = "out_time_us=";
    if (!line.starts_with(kPrefix) || duration <= 0s) return;
    const double time = ParseFfmpegNumber(line.substr(kPrefix.size())).value_or(0);
    output_time = Duration(static_cast<int64_t>(time));
    observer.report_progress(std::clamp(time / duration.count(), 0.0, 1.0));
  };
  WL_ASSIGN_OR_RETURN(const std::string messages, command.Run(parse_progress));
  if (ReportsIncompleteInput(messages) && output_time + kDurationTolerance < duration) {
    return MakeError(ErrorCode::kIo, "reading failed after {:.1f} s of {:.1f} s: {}",
                     ToSeconds(output_time), ToSeconds(duration), SummarizeFfmpegErrors(messages));
  }
  if (!messages.empty()) {
    observer.report_warning("the source has errors: " + SummarizeFfmpegErrors(messages));
  }
  return {};
}

}  // namespace

Result<TranscodedLadder> EncodeLadder(const SourceMedia& source, const EncoderSettings& settings,
                                      const std::filesystem::path& output_file,
                                      const IngestObserver& observer) {
  FfmpegCommand command("ffmpeg");
  const std::string conversion_filters = BuildConversionFilters(source, observer);
  AddCodecCropOptions(command, source);
  if (!conversion_filters.empty()) command.AddArguments({"-reinit_filter:v", "0"});
  AddSource(command, source);
  WL_RETURN_IF_ERROR(AddVideoEncoders(command, source, settings, conversion_filters));
  ExpectedTitle expected{.video = source.video};
  if (source.HasLateVideo()) expected.video.start = 0s;
  expected.video.end += ComputeHoldDuration(source);
  expected.held_duration = source.video.start - expected.video.start + ComputeHoldDuration(source);
  const AudioOptions audio_options{expected.video, /*may_copy=*/false, output_file.parent_path()};
  WL_ASSIGN_OR_RETURN(
      expected.audio_tracks,
      AddAudioOutputs(command, std::array{AudioInput{source}}, audio_options, observer));
  AddMultiplexOutput(command, output_file);
  const std::filesystem::path frame_list_file = output_file.string() + ".frames";
  AddFrameListOutput(command, source, frame_list_file);
  WL_RETURN_IF_ERROR(RunMultiplexer(command, source.GetEndTime(), observer));

  WL_ASSIGN_OR_RETURN(auto decoded_tracks, ReadFrameList(frame_list_file));
  expected.frame_count = std::ssize(decoded_tracks[0].frame_times);
  if (NeedsRepeats(source.video))
    WL_RETURN_IF_ERROR(CheckDecodedVideo(source.video, decoded_tracks[0]));
  for (int index = 1; const SourceTrack& track : source.audio_tracks)
    WL_RETURN_IF_ERROR(CheckDecodedAudio(source, track, decoded_tracks[index++]));
  return TranscodedLadder{{.path = output_file,
                           .rendition_count = kLadderSteps.size(),
                           .audio_languages = ListTags(expected.audio_tracks)},
                          expected};
}

Result<TranscodedLadder> CopyLadder(std::span<const SourceMedia> renditions,
                                    std::span<const SourceMedia> audio_files,
                                    const std::filesystem::path& output_file,
                                    const IngestObserver& observer) {
  const LadderAudio audio = SelectLadderAudio(renditions, audio_files, observer);
  FfmpegCommand command("ffmpeg");
  for (const SourceMedia& source : renditions) {
    WL_RETURN_IF_ERROR(CheckCopyable(source));
    AddSource(command, source);
  }
  const SourceMedia& reference = renditions[audio.reference_index];
  Duration end_time = reference.video.end;
  for (const AudioInput& input : audio.inputs) {
    if (input.index >= renditions.size()) AddSource(command, input.source);
    end_time = std::max(end_time, input.source.GetEndTime());
  }
  for (size_t index = 0; index < renditions.size(); ++index) {
    command.AddArguments(
        {"-map", fmt::format("{}:{}", index, renditions[index].video.stream_index)});
    WL_ASSIGN_OR_RETURN(const std::string filter,
                        BuildDisplayBitstreamFilter(renditions[index], output_file));
    command.AddArguments({fmt::format("-bsf:v:{}", index), filter});
  }
  command.AddArguments({"-c:v", "copy"});

  ExpectedTitle expected{.video = reference.video, .frame_count = reference.video.packet_count};
  const AudioOptions audio_options{reference.video, /*may_copy=*/true, output_file.parent_path()};
  WL_ASSIGN_OR_RETURN(expected.audio_tracks,
                      AddAudioOutputs(command, audio.inputs, audio_options, observer));
  AddMultiplexOutput(command, output_file);
  WL_RETURN_IF_ERROR(RunMultiplexer(command, end_time, observer));
  return TranscodedLadder{
      {output_file, renditions.size(), audio.reference_index, ListTags(expected.audio_tracks),
       reference.video.last_packet_duration, StartsWithStill(reference.video)},
      expected};
}

}  // namespace wavelength
