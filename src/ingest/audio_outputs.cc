#include "ingest/audio_outputs.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "ingest/ffmpeg_process.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr int kSurroundChannelCount = 6;
// FFmpeg's names, in its order.
constexpr auto kChannelNames = std::to_array<std::string_view>(
    {"FL", "FR", "FC", "LFE", "BL", "BR", "FLC", "FRC", "BC", "SL", "SR"});

// Whether both are mono PCM tracks that may be channels of one mix.
bool MayShareMix(const SourceTrack& first, const SourceTrack& other) {
  return first.IsPcm() && other.IsPcm() && first.channel_count == 1 && other.channel_count == 1 &&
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

// The width of each language's group of channels; absent if they do not divide into mono or stereo.
std::optional<int> GetChannelsPerLanguage(const SourceTrack& track) {
  for (const int count : {1, 2}) {
    if (track.channel_count == count * std::ssize(track.channel_languages)) return count;
  }
  return std::nullopt;
}

// Divides `track` into consecutive groups of `group_size` channels.
void AppendChannelGroups(const SourceTrack& track, int group_size,
                         std::vector<AudioOutput>& outputs) {
  for (int channel = 0; channel < track.channel_count; channel += group_size) {
    AudioOutput& output = outputs.emplace_back(AudioOutput{track, {}, {channel}});
    if (group_size == 2 && channel + 1 < track.channel_count)
      output.channel_indexes.push_back(channel + 1);
    if (GetChannelsPerLanguage(track) == group_size)
      output.track.language = track.channel_languages[channel / group_size];
  }
}

// Broadcast masters hold PCM as mono tracks or as channels without a layout. Unless they are
// labelled, they are left, right, left... A track with data in a channel is no surround mix.
std::vector<AudioOutput> AssembleChannels(std::span<const SourceTrack> tracks,
                                          const std::map<SourceChannel, DataBursts>& bursts) {
  const auto has_data = [&](const SourceTrack& track) {
    return std::ranges::count(bursts | std::views::keys, track.stream_index,
                              &SourceChannel::stream_index) > 0;
  };
  std::vector<AudioOutput> outputs;
  while (!tracks.empty()) {
    const SourceTrack& track = tracks[0];
    std::map<size_t, int> streams = FindLabelledChannels(tracks);
    if (!streams.contains(0) || !streams.contains(1) ||
        std::ranges::any_of(tracks.first(streams.size()), has_data)) {
      streams.clear();
      if (tracks.size() > 1 && MayShareMix(track, tracks[1]) &&
          has_data(track) == has_data(tracks[1])) {
        streams = {{0, track.stream_index}, {1, tracks[1].stream_index}};
      }
    }
    const bool has_no_layout = track.IsPcm() && track.channel_layout.empty() &&
                               track.channel_count != kSurroundChannelCount;
    if (track.channel_count > 2 &&
        (GetChannelsPerLanguage(track) || has_no_layout || has_data(track))) {
      AppendChannelGroups(track, GetChannelsPerLanguage(track).value_or(2), outputs);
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

// The indexes of the filter chains whose output exceeds `threshold_db` anywhere. FFmpeg's
// `silenceremove` cannot tell: it drops a sound that is above the threshold from its first sample.
Result<std::set<size_t>> ListAudibleChains(const SourceMedia& source,
                                           std::span<const std::string> chains, int threshold_db) {
  FfmpegCommand command("ffmpeg");
  command.AddInput(source.path, source.probe_size);
  for (size_t index = 0; index < chains.size(); ++index) {
    command.AddArguments(
        {"-filter_complex",
         fmt::format(
             "{},astats=metadata=1:reset=1:measure_perchannel=none:measure_overall=RMS_level,"
             "ametadata=select:key=lavfi.astats.Overall.RMS_level:function=greater:value={}[a{}]",
             chains[index], threshold_db, index),
         "-map", fmt::format("[a{}]", index)});
  }
  return ListNonEmptyOutputs(command);
}

// A master has a fixed number of channels, and the unused ones would add to every viewer's rate.
// With `has_data`, a whole track is omitted too, so that silence does not pass for the sound.
Result<std::vector<AudioOutput>> OmitSilentOutputs(const SourceMedia& source,
                                                   std::vector<AudioOutput> outputs,
                                                   bool has_data) {
  constexpr int kSilenceDb = -70;
  const auto may_omit = [&](const AudioOutput& output) {
    return has_data || output.is_assembled();
  };
  if (outputs.size() < 2 || std::ranges::none_of(outputs, may_omit)) return outputs;
  std::vector<std::string> chains(outputs.size());
  std::ranges::transform(outputs, chains.begin(),
                         [](const AudioOutput& output) { return output.FormatSourceFilter(0); });
  WL_ASSIGN_OR_RETURN(auto audible_indexes, ListAudibleChains(source, chains, kSilenceDb));
  if (audible_indexes.empty()) audible_indexes.insert(0);
  std::vector<AudioOutput> kept;
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (audible_indexes.contains(index) || !may_omit(outputs[index]))
      kept.push_back(outputs[index]);
  }
  return kept;
}

// An FFmpeg expression of the time `t`. No range stands for the whole track.
std::string FormatRangeExpression(std::span<const TimeRange> ranges) {
  std::string expression = ranges.empty() ? "1" : "0";
  // A filter tests the start of each frame, whose timestamp the container has rounded.
  for (const auto& [start, end] : ranges) {
    expression +=
        fmt::format("+between(t,{:.3f},{:.3f})", ToSeconds(start - 5ms), ToSeconds(end - 5ms));
  }
  return expression;
}

// Returns one output for each program in the two channels of `output`.
Result<std::vector<AudioOutput>> SplitDualMono(const SourceMedia& source, AudioOutput output,
                                               const fs::path& scratch_directory,
                                               const IngestObserver& observer) {
  constexpr int kEqualChannelsDb = -50;  // Above the noise of coding one sound twice.
  const SourceTrack& track = output.track;
  if (output.is_assembled()) return std::vector{output};
  WL_ASSIGN_OR_RETURN(const auto ranges, FindDualMonoRanges(source, track, scratch_directory));
  if (ranges.empty() && !GetChannelsPerLanguage(track)) {
    if (!track.channel_languages.empty()) {
      observer.report_warning(fmt::format(
          "audio stream {} states the languages {}, but not which of its {} channels have each, so "
          "it stays one track",
          track.stream_index, fmt::join(track.channel_languages, ", "), track.channel_count));
    }
    return std::vector{output};
  }
  const std::array difference{fmt::format(
      "{},aformat=flt:channel_layouts=stereo,pan=mono|c0=c0-c1,volume=0:enable='not({})'",
      output.FormatSourceFilter(0), FormatRangeExpression(ranges))};
  WL_ASSIGN_OR_RETURN(const auto audible, ListAudibleChains(source, difference, kEqualChannelsDb));
  if (audible.empty()) {
    if (!track.channel_languages.empty()) output.track.language = track.channel_languages[0];
    return std::vector{output};
  }
  std::vector<AudioOutput> outputs;
  AppendChannelGroups(track, 1, outputs);
  for (AudioOutput& program : outputs) program.dual_mono_ranges = ranges;
  if (!GetChannelsPerLanguage(track)) {
    outputs[1].track.language = "und";
    observer.report_warning(fmt::format(
        "audio stream {} is dual mono, so each channel becomes a track; it states no language for "
        "the second",
        track.stream_index));
  }
  return outputs;
}

// Makes `output` the AC-3 that its two channels carry.
Status ExtractAc3(const SourceMedia& source, const DataBursts& bursts, const fs::path& burst_file,
                  AudioOutput& output) {
  WL_RETURN_IF_ERROR(FfmpegCommand("ffmpeg")
                         .AddInput(source.path, source.probe_size)
                         .AddArguments({"-nostdin", "-filter_complex", output.FormatSourceFilter(0),
                                        "-f", "s16le"})
                         .AddOutput(burst_file)
                         .Run());
  output.burst_file = burst_file;
  output.track.codec = "ac3";
  output.track.start = bursts.start;
  WL_RETURN_IF_ERROR(
      FfmpegCommand("ffprobe")
          .AddArguments({"-of", "csv=p=0", "-show_entries", "stream=channels", "-f", "spdif"})
          .AddInput(burst_file)
          .Run([&](std::string_view line) {
            if (const auto count = ParseFfmpegNumber(line))
              output.track.channel_count = static_cast<int>(*count);
          }));
  return {};
}

// Decodes or omits each output that carries data.
Result<std::vector<AudioOutput>> ReplaceDataOutputs(
    const SourceMedia& source, std::vector<AudioOutput> outputs,
    const std::map<SourceChannel, DataBursts>& bursts, const fs::path& scratch_directory,
    const IngestObserver& observer) {
  std::vector<AudioOutput> kept;
  std::vector<std::string> problems;
  for (AudioOutput& output : outputs) {
    const std::vector<SourceChannel> channels = output.ListChannels();
    const auto channel = std::ranges::find_if(
        channels, [&](const SourceChannel& candidate) { return bursts.contains(candidate); });
    if (channel != channels.end()) {
      const DataBursts& data = bursts.at(*channel);
      if (!data.is_continuous_ac3 || channels.size() != 2 || channel != channels.begin()) {
        problems.push_back(
            fmt::format("audio stream {} carries {} data instead of PCM sound, from its channel {}",
                        channel->stream_index, data.format_name, channel->channel_index + 1));
        continue;
      }
      WL_RETURN_IF_ERROR(ExtractAc3(
          source, data, scratch_directory / fmt::format("bursts-{}", kept.size()), output));
    }
    kept.push_back(std::move(output));
  }
  if (!problems.empty() && kept.empty())
    return MakeInvalidArgument("{}; export the file with decoded sound", problems.front());
  for (const std::string& problem : problems) observer.report_warning(problem + ", and is omitted");
  return kept;
}

}  // namespace

std::string AudioOutput::FormatSourceFilter(size_t input_index) const {
  if (!burst_file.empty())
    return fmt::format("[{}:0]asetpts=N/SR/TB+{:.6f}/TB", input_index, ToSeconds(track.start));
  if (!mono_streams.empty()) {
    std::string alignments;
    std::string inputs;
    std::vector<std::string_view> names;
    std::vector<std::string> mappings;
    for (const auto& [channel, stream_index] : mono_streams) {
      // `join` ignores timestamps, and ends with its shortest input.
      alignments += fmt::format(
          "[{}:{}]aresample={},aresample=async=1:first_pts={},apad=whole_dur={:.6f}[c{}];",
          input_index, stream_index, kTitleSampleRate, track.start * kTitleSampleRate / 1s,
          ToSeconds(track.end - track.start), channel);
      inputs += fmt::format("[c{}]", channel);
      names.push_back(kChannelNames.at(channel));
      mappings.push_back(fmt::format("{}.0-{}", mappings.size(), names.back()));
    }
    return fmt::format("{}{}join=inputs={}:channel_layout={}:map={}", alignments, inputs,
                       names.size(), fmt::join(names, "+"), fmt::join(mappings, "|"));
  }
  const std::string input = fmt::format("[{}:{}]", input_index, track.stream_index);
  if (channel_indexes.empty()) return input + "anull";
  if (!dual_mono_ranges.empty()) {
    return fmt::format("{}stereotools=mode={}:enable='{}'", input,
                       channel_indexes[0] == 0 ? "lr>ll" : "lr>rr",
                       FormatRangeExpression(dual_mono_ranges));
  }
  return fmt::format("{}pan=stereo|c0=c{}|c1=c{}", input, channel_indexes.front(),
                     channel_indexes.back());
}

std::vector<SourceChannel> AudioOutput::ListChannels() const {
  std::vector<SourceChannel> channels;
  for (const int stream_index : mono_streams | std::views::values)
    channels.push_back({stream_index, 0});
  for (const int index : channel_indexes) channels.push_back({track.stream_index, index});
  for (int index = 0; !is_assembled() && index < track.channel_count; ++index)
    channels.push_back({track.stream_index, index});
  return channels;
}

Result<std::vector<AudioOutput>> PlanAudioOutputs(const SourceMedia& source,
                                                  const fs::path& scratch_directory,
                                                  const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const auto bursts, FindDataBursts(source));
  WL_ASSIGN_OR_RETURN(
      std::vector<AudioOutput> outputs,
      OmitSilentOutputs(source, AssembleChannels(source.audio_tracks, bursts), !bursts.empty()));
  WL_ASSIGN_OR_RETURN(
      outputs, ReplaceDataOutputs(source, std::move(outputs), bursts, scratch_directory, observer));
  std::vector<AudioOutput> programs;
  for (const AudioOutput& output : outputs) {
    if (!output.burst_file.empty()) {
      programs.push_back(output);
      continue;
    }
    WL_ASSIGN_OR_RETURN(const auto parts,
                        SplitDualMono(source, output, scratch_directory, observer));
    programs.insert(programs.end(), parts.begin(), parts.end());
  }
  return programs;
}

}  // namespace wavelength
