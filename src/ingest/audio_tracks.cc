#include "ingest/audio_tracks.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/file.h"
#include "media/ts_packet.h"

namespace wavelength {
namespace {

constexpr int kSampleRate = 48'000;
constexpr int kSurroundChannelCount = 6;
// A browser starts at the first picture only if every track has begun within this time.
constexpr Duration kMaxUnpaddedDelay = 1s;
constexpr Duration kMaxUnpaddedEnd = 200ms;

constexpr Rate kStereoRate = 96_kbps;
constexpr Rate kSurroundChannelRate = 64_kbps;
// FFmpeg's names, in its order.
constexpr auto kChannelNames = std::to_array<std::string_view>(
    {"FL", "FR", "FC", "LFE", "BL", "BR", "FLC", "FRC", "BC", "SL", "SR"});

// One audio track of the title.
struct AudioOutput {
  std::string FormatSourceFilter(size_t input_index) const {
    if (!mono_streams.empty()) {
      std::string alignments;
      std::string inputs;
      std::vector<std::string_view> names;
      std::vector<std::string> mappings;
      for (const auto& [channel, stream_index] : mono_streams) {
        // `join` ignores timestamps, and ends with its shortest input.
        alignments += fmt::format(
            "[{}:{}]aresample={},aresample=async=1:first_pts={},apad=whole_dur={:.6f}[c{}];",
            input_index, stream_index, kSampleRate, track.start * kSampleRate / 1s,
            ToSeconds(track.end - track.start), channel);
        inputs += fmt::format("[c{}]", channel);
        names.push_back(kChannelNames.at(channel));
        mappings.push_back(fmt::format("{}.0-{}", mappings.size(), names.back()));
      }
      return fmt::format("{}{}join=inputs={}:channel_layout={}:map={}", alignments, inputs,
                         names.size(), fmt::join(names, "+"), fmt::join(mappings, "|"));
    }
    const std::string input = fmt::format("[{}:{}]", input_index, track.stream_index);
    if (!left_channel) return input + "anull";
    return fmt::format("{}pan=stereo|c0=c{}|c1=c{}", input, *left_channel,
                       std::min(*left_channel + 1, track.channel_count - 1));
  }

  bool is_assembled() const { return !mono_streams.empty() || left_channel; }
  int channel_count() const {
    if (!mono_streams.empty()) return static_cast<int>(mono_streams.size());
    return left_channel ? 2 : track.channel_count;
  }

  SourceTrack track;  // With `mono_streams`, the first one, extended to span them all.
  std::map<size_t, int> mono_streams;  // Stream indexes, by the index in kChannelNames.
  std::optional<int> left_channel;     // The first of two channels of `track`, or its last.
};

// The indexes of the outputs for which `command` produces a packet.
Result<std::set<size_t>> ListNonEmptyOutputs(FfmpegCommand& command) {
  std::set<size_t> indexes;
  WL_RETURN_IF_ERROR(command.AddArguments({"-nostdin", "-f", "framecrc", "pipe:1"})
                         .Run([&](std::string_view line) {
                           if (const auto index = ParseFfmpegNumber(line))
                             indexes.insert(static_cast<size_t>(*index));
                         }));
  return indexes;
}

bool IsPcm(const SourceTrack& track) { return track.codec.starts_with("pcm_"); }

// Whether both are mono PCM tracks that may be channels of one mix.
bool MayShareMix(const SourceTrack& first, const SourceTrack& other) {
  return IsPcm(first) && IsPcm(other) && first.channel_count == 1 && other.channel_count == 1 &&
         first.language == other.language && first.role.name == other.role.name;
}

// The leading tracks that are labelled as different channels of one mix.
std::map<size_t, int> FindLabelledChannels(std::span<const SourceTrack> tracks) {
  std::map<size_t, int> streams;
  for (const SourceTrack& track : tracks) {
    const auto name = std::ranges::find_if(kChannelNames, [&](std::string_view candidate) {
      return track.channel_layout == "mono"
                 ? candidate == "FC"
                 : track.channel_layout.ends_with(fmt::format("({})", candidate));
    });
    if (name == kChannelNames.end() || !MayShareMix(tracks[0], track) ||
        !streams.emplace(name - kChannelNames.begin(), track.stream_index).second) {
      break;
    }
  }
  return streams;
}

// Broadcast masters hold PCM as mono tracks or as channels without a layout. Unless they are
// labelled, they are left, right, left...
std::vector<AudioOutput> AssembleChannels(std::span<const SourceTrack> tracks) {
  std::vector<AudioOutput> outputs;
  while (!tracks.empty()) {
    const SourceTrack& track = tracks[0];
    std::map<size_t, int> streams = FindLabelledChannels(tracks);
    if (!streams.contains(0) || !streams.contains(1)) {
      streams.clear();
      if (tracks.size() > 1 && MayShareMix(track, tracks[1]))
        streams = {{0, track.stream_index}, {1, tracks[1].stream_index}};
    }
    if (IsPcm(track) && track.channel_layout.empty() && track.channel_count > 2 &&
        track.channel_count != kSurroundChannelCount) {
      for (int channel = 0; channel < track.channel_count; channel += 2)
        outputs.push_back({.track = track, .left_channel = channel});
    } else {
      SourceTrack& spanning = outputs.emplace_back(AudioOutput{track, streams}).track;
      for (const SourceTrack& channel : tracks.first(streams.size())) {
        spanning.start = std::min(spanning.start, channel.start);
        spanning.end = std::max(spanning.end, channel.end);
      }
    }
    tracks = tracks.subspan(std::max<size_t>(streams.size(), 1));
  }
  return outputs;
}

// A master has a fixed number of channels, and the unused ones would add to every viewer's rate.
Result<std::vector<AudioOutput>> OmitSilentPairs(const SourceMedia& source,
                                                 std::vector<AudioOutput> outputs) {
  if (outputs.size() < 2 || std::ranges::none_of(outputs, &AudioOutput::is_assembled))
    return outputs;
  FfmpegCommand command("ffmpeg");
  command.AddInput(source.path, source.probe_size);
  for (size_t index = 0; index < outputs.size(); ++index) {
    command.AddArguments({"-filter_complex",
                          fmt::format("{},silenceremove=start_periods=1:start_threshold=-70dB[a{}]",
                                      outputs[index].FormatSourceFilter(0), index),
                          "-map", fmt::format("[a{}]", index)});
  }
  WL_ASSIGN_OR_RETURN(std::set<size_t> audible_indexes, ListNonEmptyOutputs(command));
  if (audible_indexes.empty()) audible_indexes.insert(0);
  std::vector<AudioOutput> kept;
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (audible_indexes.contains(index) || !outputs[index].is_assembled())
      kept.push_back(outputs[index]);
  }
  return kept;
}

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
  filters += fmt::format("aresample={}:async=1", kSampleRate);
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
                                                     const SourceMedia& source, size_t input_index,
                                                     bool may_copy,
                                                     const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const auto outputs,
                      OmitSilentPairs(source, AssembleChannels(source.audio_tracks)));
  if (outputs.size() > kMaxAudioTrackCount) {
    return MakeInvalidArgument("the file has {} audio tracks; the limit is {}", outputs.size(),
                               kMaxAudioTrackCount);
  }
  std::vector<TitleAudioTrack> title_tracks;
  for (const AudioOutput& output : outputs) {
    const SourceTrack& track = output.track;
    const size_t index = title_tracks.size();
    const bool starts_late = StartsLate(track, source.video);
    const bool ends_early = EndsEarly(track, source.video);
    title_tracks.push_back({AudioTrackTag{track.language, track.role}.Format(), track.stream_index,
                            starts_late ? source.video.start : track.start,
                            ends_early ? source.video.end : track.end});
    const auto add_option = [&](std::string_view name, const auto& value) {
      command.AddArguments({fmt::format("-{}:a:{}", name, index), fmt::to_string(value)});
    };
    const bool keeps_channels = may_copy && track.codec == "aac" && !starts_late && !ends_early &&
                                track.gaps.longest_interval <= kMaxUnpaddedDelay;
    std::string filters = BuildPaddingFilters(track, source.video);
    if (keeps_channels) {
      WL_ASSIGN_OR_RETURN(const bool is_copied, IsCopyableAac(source, track));
      if (is_copied) {
        add_option("c", "copy");
        command.AddArguments({"-map", fmt::format("{}:{}", input_index, track.stream_index)});
        continue;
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
    command.AddArguments(
        {"-filter_complex",
         fmt::format("{},{}[a{}]", output.FormatSourceFilter(input_index), filters, index), "-map",
         fmt::format("[a{}]", index)});
    if (output.channel_count() > 2 && !keeps_channels) {
      observer.report_warning(fmt::format(
          "the {} channels of audio stream {} ({}) are mixed down to stereo; to keep surround "
          "sound, use --ladder with AAC that starts and ends with the video",
          output.channel_count(), track.stream_index, track.codec));
    }
  }
  return title_tracks;
}

}  // namespace wavelength
