#include "ingest/audio_tracks.h"

#include <algorithm>
#include <set>

#include "base/file.h"
#include "ingest/audio_outputs.h"
#include "media/ts_packet.h"

namespace wavelength {
namespace {

// A browser starts at the first picture only if every track has begun within this time.
constexpr Duration kMaxUnpaddedDelay = 1s;
constexpr Duration kMaxUnpaddedEnd = 200ms;

constexpr Rate kStereoRate = 96_kbps;
constexpr Rate kSurroundChannelRate = 64_kbps;

bool StartsLate(const SourceTrack& track, const SourceTrack& video) {
  return track.start > video.start + kMaxUnpaddedDelay;
}

bool EndsEarly(const SourceTrack& track, const SourceTrack& video) {
  return track.end + kMaxUnpaddedEnd < video.end;
}

// A browser stalls or skips where a track has no samples, so silence fills those parts. FFmpeg
// restarts the filters where the channels or the sample rate change, so they count no samples.
std::string BuildPaddingFilters(const SourceTrack& track, const SourceTrack& video) {
  std::string filters;
  if (StartsLate(track, video)) {
    // The first frame moves to the start, muted, and the resampler fills the gap after it.
    const double threshold = ToSeconds(track.start + kMaxUnpaddedEnd);
    filters =
        fmt::format("asetpts='if(not(N)*lt(T,{}),{}/TB,PTS)',volume=0:enable='lt(t,{})',",
                    threshold, ToSeconds(video.start), ToSeconds(video.start + kMaxUnpaddedEnd));
  }
  filters += fmt::format("aresample={}:async=1", kTitleSampleRate);
  if (EndsEarly(track, video)) filters += fmt::format(",apad,atrim=end={}", ToSeconds(video.end));
  return filters;
}

// Whether each ADTS frame of a copy states its channels. Otherwise only the first has the program
// config element that does, and playback from any other position has no sound. It must also state
// the LC profile, as HE-AAC does too, because the viewer page decodes every frame as that.
Result<bool> IsCopyableAac(const SourceMedia& source, const SourceTrack& track) {
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
  const std::filesystem::path path = directory.path() / "frame.aac";
  const Result<std::string> result =
      FfmpegCommand("ffmpeg")
          .AddInput(source.path, source.probe_size)
          .AddArguments({"-nostdin", "-map", fmt::format("0:{}", track.stream_index)})
          .AddArguments({"-c", "copy", "-frames:a", "1"})
          .AddOutput(path)
          .Run();
  if (!result) return false;  // ADTS cannot carry every kind of AAC.
  WL_ASSIGN_OR_RETURN(const std::string frame, ReadFile(path));
  return frame.size() > 3 && (frame[2] & 0xC0) == 0x40 &&
         ((frame[2] & 0x01) != 0 || (frame[3] & 0xC0) != 0);
}

// Adds the title's audio track `index`.
Result<TitleAudioTrack> AddAudioOutput(FfmpegCommand& command, const AudioInput& input,
                                       const AudioOutput& output, size_t index,
                                       const AudioOptions& options,
                                       const IngestObserver& observer) {
  const SourceTrack& track = output.track;
  const SourceTrack& video = options.video;
  const bool starts_late = StartsLate(track, video);
  const bool ends_early = EndsEarly(track, video);
  TitleAudioTrack title_track{AudioTrackTag{track.language, track.role}.Format(),
                              track.stream_index, starts_late ? video.start : track.start,
                              ends_early ? video.end : track.end};
  const auto add_option = [&](std::string_view name, const auto& value) {
    command.AddArguments({fmt::format("-{}:a:{}", name, index), fmt::to_string(value)});
  };
  const bool keeps_channels = options.may_copy && track.codec == "aac" && !output.is_assembled() &&
                              !starts_late && !ends_early &&
                              track.gaps.longest_interval <= kMaxUnpaddedDelay;
  std::string filters = BuildPaddingFilters(track, video);
  if (keeps_channels) {
    WL_ASSIGN_OR_RETURN(const bool is_copied, IsCopyableAac(input.source, track));
    if (is_copied) {
      add_option("c", "copy");
      command.AddArguments({"-map", fmt::format("{}:{}", input.index, track.stream_index)});
      return title_track;
    }
    filters += ",aformat=channel_layouts=mono|stereo|3.0|4.0|5.0|5.1|7.1";
    add_option("b", std::max(kStereoRate, kSurroundChannelRate * track.channel_count).count());
    observer.report_warning(fmt::format(
        "audio stream {} is encoded again, because a player could not decode, or seek in, a copy "
        "of its AAC",
        track.stream_index));
  } else {
    add_option("b", kStereoRate.count());
    add_option("ac", 2);
  }
  add_option("c", "aac");
  const bool has_bursts = !output.burst_file.empty();
  const size_t input_index =
      has_bursts ? command.InsertInput(output.burst_file, "spdif") : input.index;
  command.AddArguments(
      {"-filter_complex",
       fmt::format("{},{}[a{}]", output.FormatSourceFilter(input_index), filters, index), "-map",
       fmt::format("[a{}]", index)});
  const int64_t channel_count =
      has_bursts ? track.channel_count : std::ssize(output.ListChannels());
  if (channel_count > 2 && !keeps_channels) {
    observer.report_warning(fmt::format(
        "the {} channels of audio stream {} ({}) are mixed down to stereo; to keep surround "
        "sound, use --ladder with AAC that starts and ends with the video",
        channel_count, track.stream_index, track.codec));
  }
  return title_track;
}

}  // namespace

Status OmitUndecodableAudio(SourceMedia& source, const IngestObserver& observer) {
  std::vector<std::string> problems;
  std::erase_if(source.audio_tracks, [&](const SourceTrack& track) {
    FfmpegCommand command("ffmpeg");
    command.AddInput(source.path, source.probe_size)
        .AddArguments({"-map", fmt::format("0:{}", track.stream_index), "-frames:a", "1"});
    const Result<std::set<size_t>> outputs = ListNonEmptyOutputs(command);
    if (outputs && !outputs->empty()) return false;
    problems.push_back(fmt::format("audio stream {} (codec {}) cannot be decoded",
                                   track.stream_index, track.codec));
    return true;
  });
  if (!problems.empty() && source.audio_tracks.empty()) {
    return MakeInvalidArgument("{}; export the file with AAC or PCM audio", problems.front());
  }
  for (const std::string& problem : problems) observer.report_warning(problem + ", and is omitted");
  return {};
}

Result<std::vector<TitleAudioTrack>> AddAudioOutputs(FfmpegCommand& command,
                                                     std::span<const AudioInput> inputs,
                                                     const AudioOptions& options,
                                                     const IngestObserver& observer) {
  std::vector<TitleAudioTrack> title_tracks;
  for (const AudioInput& input : inputs) {
    const auto directory = options.scratch_directory / fmt::format("audio-{}", input.index);
    WL_RETURN_IF_ERROR(CreateDirectories(directory));
    WL_ASSIGN_OR_RETURN(const auto outputs, PlanAudioOutputs(input.source, directory, observer));
    for (const AudioOutput& output : outputs) {
      WL_ASSIGN_OR_RETURN(
          TitleAudioTrack track,
          AddAudioOutput(command, input, output, title_tracks.size(), options, observer));
      title_tracks.push_back(std::move(track));
    }
  }
  if (title_tracks.size() > kMaxAudioTrackCount) {
    return MakeInvalidArgument("the source has {} audio tracks; the limit is {}",
                               title_tracks.size(), kMaxAudioTrackCount);
  }
  return title_tracks;
}

}  // namespace wavelength
