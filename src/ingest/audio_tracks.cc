#include "ingest/audio_tracks.h"

#include <algorithm>
#include <set>

#include "media/ts_packet.h"

namespace wavelength {
namespace {

constexpr int kSampleRate = 48'000;
constexpr int kSurroundChannelCount = 6;
// A browser starts at the first picture only if every track has begun within this time.
constexpr Duration kMaxUnpaddedDelay = 1s;
constexpr Duration kMaxUnpaddedEnd = 200ms;

// One audio track of the title.
struct AudioOutput {
  std::string FormatSourceFilter(size_t input_index) const {
    const std::string input = fmt::format("[{}:{}]", input_index, track.stream_index);
    if (right_stream_index) {
      return fmt::format("{}[{}:{}]join=inputs=2:channel_layout=stereo:map=0.0-FL|1.0-FR", input,
                         input_index, *right_stream_index);
    }
    if (!left_channel) return input + "anull";
    return fmt::format("{}pan=stereo|c0=c{}|c1=c{}", input, *left_channel, *left_channel + 1);
  }

  bool is_channel_pair() const { return right_stream_index || left_channel; }

  SourceTrack track;
  std::optional<int> right_stream_index;  // Of a second mono track.
  std::optional<int> left_channel;        // The first of two channels of `track`.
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

// Broadcast masters hold PCM as mono tracks or as channels without a layout: left, right, left...
std::vector<AudioOutput> PairChannels(const std::vector<SourceTrack>& tracks) {
  const auto is_pcm = [](const SourceTrack& track) { return track.codec.starts_with("pcm_"); };
  const auto is_mono_pcm = [&](const SourceTrack& track) {
    return is_pcm(track) && track.channel_count == 1;
  };
  std::vector<AudioOutput> outputs;
  for (auto track = tracks.begin(); track != tracks.end(); ++track) {
    const auto next = track + 1;
    if (next != tracks.end() && is_mono_pcm(*track) && is_mono_pcm(*next) &&
        next->language == track->language && next->role.name == track->role.name) {
      outputs.push_back({.track = *track++, .right_stream_index = next->stream_index});
    } else if (is_pcm(*track) && !track->has_channel_layout && track->channel_count > 2 &&
               track->channel_count != kSurroundChannelCount) {
      for (int channel = 0; channel + 1 < track->channel_count; channel += 2) {
        outputs.push_back({.track = *track, .left_channel = channel});
      }
    } else {
      outputs.push_back({*track});
    }
  }
  return outputs;
}

// A master has a fixed number of channels, and the unused ones would add to every viewer's rate.
Result<std::vector<AudioOutput>> OmitSilentPairs(const SourceMedia& source,
                                                 std::vector<AudioOutput> outputs) {
  if (outputs.size() < 2 || std::ranges::none_of(outputs, &AudioOutput::is_channel_pair))
    return outputs;
  FfmpegCommand command("ffmpeg");
  command.AddInput(source.path);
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
    if (audible_indexes.contains(index) || !outputs[index].is_channel_pair())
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

}  // namespace

Status OmitUndecodableAudio(SourceMedia& source, const IngestObserver& observer) {
  std::vector<std::string> problems;
  std::erase_if(source.audio_tracks, [&](const SourceTrack& track) {
    FfmpegCommand command("ffmpeg");
    command.AddInput(source.path)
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

Result<std::vector<std::string>> AddAudioOutputs(FfmpegCommand& command, const SourceMedia& source,
                                                 size_t input_index, bool may_copy,
                                                 const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const auto outputs,
                      OmitSilentPairs(source, PairChannels(source.audio_tracks)));
  if (outputs.size() > kMaxAudioTrackCount) {
    return MakeInvalidArgument("the file has {} audio tracks; the limit is {}", outputs.size(),
                               kMaxAudioTrackCount);
  }
  std::vector<std::string> tags;
  for (const AudioOutput& output : outputs) {
    const SourceTrack& track = output.track;
    const size_t index = tags.size();
    tags.push_back(AudioTrackTag{track.language, track.role}.Format());
    const bool is_copied = may_copy && track.codec == "aac" && !StartsLate(track, source.video) &&
                           !EndsEarly(track, source.video);
    command.AddArguments({fmt::format("-c:a:{}", index), is_copied ? "copy" : "aac"});
    if (is_copied) {
      command.AddArguments({"-map", fmt::format("{}:{}", input_index, track.stream_index)});
      continue;
    }
    command.AddArguments({"-filter_complex",
                          fmt::format("{},{}[a{}]", output.FormatSourceFilter(input_index),
                                      BuildPaddingFilters(track, source.video), index),
                          "-map", fmt::format("[a{}]", index)});
    if (track.channel_count > 2 && !output.is_channel_pair()) {
      observer.report_warning(fmt::format(
          "the {} channels of audio stream {} ({}) are mixed down to stereo; to keep surround "
          "sound, use --ladder with AAC that starts and ends with the video",
          track.channel_count, track.stream_index, track.codec));
    }
  }
  command.AddArguments({"-b:a", "96k", "-ac", "2"});
  return tags;
}

}  // namespace wavelength
