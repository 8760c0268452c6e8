#include "ingest/title_check.h"

#include <algorithm>
#include <numeric>

#include "media/title_files.h"

namespace wavelength {
namespace {

// Of a damaged recording. The losses that are tolerated give a warning.
constexpr double kMaxLostFraction = 0.02;
constexpr Duration kMinToleratedLoss = 2s;
// A decoder drops the leading frames of an open GOP.
constexpr int64_t kMinToleratedFrameLoss = 16;
// Covers codec delays, and frame reordering in files that have only decode times.
constexpr Duration kStartTolerance = 500ms;
constexpr Duration kEndTolerance = 1s;
// Half the difference between the closest standard sample rates, 44.1 and 48 kHz.
constexpr double kMaxRateError = 0.04;
constexpr Duration kMinRateMismatchDuration = 1s;

Duration GetToleratedLoss(Duration duration) {
  return std::max(kMinToleratedLoss, FromSeconds(ToSeconds(duration) * kMaxLostFraction));
}

template <typename... Args>
Error MakeMismatchError(fmt::format_string<Args...> format, Args&&... args) {
  return MakeInvalidArgument(
      "the title would differ from its source: {}; the file is damaged or has irregular "
      "timestamps, so export it again",
      fmt::format(format, std::forward<Args>(args)...));
}

Status CompareVideo(const std::vector<Duration>& times, const ExpectedTitle& expected) {
  const auto tolerated_count =
      std::max(kMinToleratedFrameLoss,
               static_cast<int64_t>(static_cast<double>(expected.frame_count) * kMaxLostFraction));
  if (std::ssize(times) + tolerated_count < expected.frame_count)
    return MakeMismatchError("it has {} of {} frames", times.size(), expected.frame_count);
  const SourceTrack& video = expected.video;
  if (!video.has_timestamps) return {};

  const auto [first, last] = std::ranges::minmax(times);
  const Duration duration = video.end - video.start;
  // The source's duration includes that of its last frame, which a title does not keep.
  const Duration max_shortfall = video.gaps.longest_interval + video.last_packet_duration;
  if (last - first > duration + video.gaps.longest_interval + kEndTolerance) {
    return MakeMismatchError("its video lasts {:.1f} s instead of {:.1f} s",
                             ToSeconds(last - first), ToSeconds(duration));
  }
  const Duration loss =
      expected.skipped_duration +
      std::max<Duration>(duration - (last - first) - max_shortfall, 0s) +
      std::max<Duration>(MeasureGaps(times).total_excess - video.gaps.total_excess, 0s);
  // Held pictures have the source's frame interval, which can exceed that which counts as a gap.
  const Duration held_gaps = video.gaps.longest_interval > 1s ? expected.held_duration : 0s;
  if (loss <= GetToleratedLoss(duration) + held_gaps) return {};
  return MakeMismatchError("{:.1f} s of its {:.1f} s have no picture", ToSeconds(loss),
                           ToSeconds(duration));
}

Status CompareAudio(const std::vector<Duration>& times, Duration first_picture_time,
                    const TitleAudioTrack& track, const SourceTrack& video) {
  const int index = track.source_stream_index;
  if (times.empty()) return MakeMismatchError("audio stream {} has no sound", index);
  if (!video.has_timestamps) return {};
  const Duration offset = video.start - first_picture_time;
  const Duration start_error = times.front() + offset - track.start;
  const Duration end_error = times.back() + offset - track.end;
  if (abs(start_error) > kStartTolerance) {
    return MakeMismatchError("audio stream {} starts {:+.1f} s from its time", index,
                             ToSeconds(start_error));
  }
  if (abs(end_error) > kEndTolerance) {
    return MakeMismatchError("audio stream {} ends {:+.1f} s from its time", index,
                             ToSeconds(end_error));
  }
  return {};
}

// Whether the stream has a frame that decodes without the bytes before `offset`.
bool DecodesFrom(const std::filesystem::path& path, Bytes offset, const std::string& stream) {
  FrameListParser parser;
  bool has_frame = false;
  const Result<std::string> result =
      FfmpegCommand("ffmpeg")
          .AddArguments({"-skip_initial_bytes", std::to_string(offset.count()), "-f", "mpegts"})
          .AddInput(path)
          .AddArguments({"-map", stream, "-frames", "1", "-nostdin", "-f", "framecrc", "pipe:1"})
          .Run([&](std::string_view line) { has_frame |= parser.ParseLine(line).has_value(); });
  return result && has_frame;
}

}  // namespace

void DecodedTrack::AddFrame(const FrameListParser::Frame& frame) {
  const FrameListParser::Frame previous = std::exchange(last_frame_, frame);
  const double gap = ToSeconds(frame.time - previous.time - previous.duration);
  const double tolerance = kMaxRateError * ToSeconds(previous.duration);
  const int sign = frame_times.empty() || std::abs(gap) <= tolerance ? 0 : (gap > 0 ? 1 : -1);
  frame_times.push_back(frame.time);
  duration += frame.duration;
  // Counting from the end of the first gap ignores an isolated one.
  if (std::exchange(mismatch_sign_, sign) != sign || sign == 0) {
    mismatch_start_ = frame.time;
  } else if (!rate_mismatch_time && previous.time - mismatch_start_ >= kMinRateMismatchDuration) {
    rate_mismatch_time = mismatch_start_;
  }
}

Status CheckDecodedAudio(const SourceMedia& source, const SourceTrack& track,
                         const DecodedTrack& decoded) {
  // Other sound has such timestamps after a network delay, or where a codec omits silence.
  const bool is_dv = source.video.codec == "dvvideo" && track.codec.starts_with("pcm_");
  if ((is_dv || track.codec == "pcm_dvd") && decoded.rate_mismatch_time) {
    return MakeInvalidArgument(
        "audio stream {} changes its sample rate at {:.1f} s, or its timestamps contradict that "
        "rate; split the file there",
        track.stream_index, ToSeconds(*decoded.rate_mismatch_time));
  }
  // A container can extend the packet before a gap.
  const Duration duration =
      std::min(track.total_packet_duration, track.end - track.start - track.gaps.total_excess);
  if (decoded.duration + GetToleratedLoss(duration) >= duration) return {};
  return MakeMismatchError("only {:.1f} s of the {:.1f} s of audio stream {} can be decoded",
                           ToSeconds(decoded.duration), ToSeconds(duration), track.stream_index);
}

Status CheckDecodedVideo(const SourceTrack& video, const DecodedTrack& decoded) {
  if (decoded.frame_times.empty()) return MakeMismatchError("no picture can be decoded");
  return CompareVideo(decoded.frame_times, {.video = video});
}

Status CompareWithSource(const PackagedLadder& ladder, const ExpectedTitle& expected) {
  WL_RETURN_IF_ERROR(CompareVideo(ladder.video_times, expected));
  const Duration first_picture_time = std::ranges::min(ladder.video_times);
  for (size_t index = 0; index < expected.audio_tracks.size(); ++index) {
    WL_RETURN_IF_ERROR(CompareAudio(ladder.audio_times.at(index), first_picture_time,
                                    expected.audio_tracks[index], expected.video));
  }
  return {};
}

Status CheckSeeking(const PackagedLadder& ladder, const std::filesystem::path& directory) {
  const auto& keyframes = ladder.renditions[0].keyframes;
  const auto frame_index = keyframes[keyframes.size() / 2];
  const auto check_stream = [&](size_t rendition, const std::string& stream,
                                std::string_view description) -> Status {
    const FrameIndex& frames = ladder.renditions[rendition];
    const Bytes offset(std::accumulate(frames.frame_sizes.begin(),
                                       frames.frame_sizes.begin() + frame_index, int64_t{0}));
    if (DecodesFrom(directory / GetRenditionFileName(static_cast<int>(rendition)), offset, stream))
      return {};
    return MakeInvalidArgument(
        "{} cannot be decoded after a seek to {:.1f} s; export the file again", description,
        ToSeconds(frames.decode_times[frame_index]));
  };
  for (size_t index = 0; index < ladder.renditions.size(); ++index)
    WL_RETURN_IF_ERROR(check_stream(index, "0:v", fmt::format("the video of rendition {}", index)));
  for (size_t index = 0; index < ladder.audio_times.size(); ++index) {
    if (ladder.audio_times[index].back() < ladder.video_times[frame_index] + kEndTolerance)
      continue;
    WL_RETURN_IF_ERROR(check_stream(ladder.renditions.size() - 1, fmt::format("0:a:{}", index),
                                    fmt::format("audio track {}", index)));
  }
  return {};
}

}  // namespace wavelength
