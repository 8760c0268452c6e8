#include "ingest/source_joiner.h"

#include <fcntl.h>

#include <algorithm>

#include "base/file.h"
#include "ingest/audio_tracks.h"
#include "ingest/file_range.h"
#include "ingest/program_changes.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr Bytes kEndOfFile = 1024_GiB * 1024;

// The video, and then the audio tracks.
std::vector<SourceTrack> ListMediaTracks(const SourceMedia& source) {
  std::vector<SourceTrack> tracks{source.video};
  tracks.insert(tracks.end(), source.audio_tracks.begin(), source.audio_tracks.end());
  return tracks;
}

// Maps and copies those tracks.
FfmpegCommand MakeCopyCommand(const SourceMedia& source) {
  FfmpegCommand command("ffmpeg");
  command.AddInput(source.path, source.probe_size)
      .AddArguments({"-nostdin", "-c", "copy", "-copyinkf"});
  for (const SourceTrack& track : ListMediaTracks(source))
    command.AddArguments({"-map", fmt::format("0:{}", track.stream_index)});
  return command;
}

Result<SourceMedia> ExtractPart(const SourceMedia& source, Bytes begin, Bytes end,
                                const fs::path& output_file, const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(const auto output, OpenFile(output_file, O_WRONLY | O_CREAT | O_TRUNC));
  WL_RETURN_IF_ERROR(AppendFileRange(source.path, begin, end, output.get()));
  WL_ASSIGN_OR_RETURN(SourceMedia part, ProbeSource(output_file));
  WL_RETURN_IF_ERROR(OmitUndecodableAudio(part, observer));
  return part;
}

// Gives the parts between `offsets` the same PIDs, and their audio one lossless codec. Their
// timestamps may overlap, so each change becomes a discontinuity.
Result<SourceMedia> JoinPrograms(const SourceMedia& source, std::vector<Bytes> offsets,
                                 const fs::path& directory, const IngestObserver& observer) {
  const fs::path output_file = directory / "programs.ts";
  const fs::path converted_file = directory / "converted.ts";
  WL_ASSIGN_OR_RETURN(const auto output, OpenFile(output_file, O_WRONLY | O_CREAT));
  offsets.push_back(kEndOfFile);
  std::optional<SourceMedia> first_part;
  for (size_t index = 0; index < offsets.size(); ++index) {
    const Bytes begin = index == 0 ? 0_B : offsets[index - 1];
    const auto part = ExtractPart(source, begin, offsets[index], directory / "part.ts", observer);
    if (!part) return part.error().WithContext(fmt::format("the part at byte {}", begin.count()));
    if (!first_part) first_part = *part;
    if (part->video.codec != first_part->video.codec ||
        part->audio_tracks.size() != first_part->audio_tracks.size()) {
      return MakeInvalidArgument(
          "at byte {}, {} video with {} audio tracks changes to {} video with {}; export the file "
          "with one set of tracks",
          begin.count(), first_part->video.codec, first_part->audio_tracks.size(),
          part->video.codec, part->audio_tracks.size());
    }
    WL_RETURN_IF_ERROR(
        MakeCopyCommand(*part)
            .AddArguments({"-c:a", "s302m", "-strict", "experimental", "-ac", "2", "-ar", "48000"})
            .AddArguments({"-copyts", "-output_ts_offset", index % 2 == 0 ? "0" : "1000"})
            .AddOutput(converted_file)
            .Run());
    WL_RETURN_IF_ERROR(AppendFileRange(converted_file, 0_B, kEndOfFile, output.get()));
  }
  return ProbeSource(output_file);
}

// Whether each track of `joined` is as long as the parts of one of `source` together.
bool HasJoinedDurations(const SourceMedia& source, const SourceMedia& joined) {
  const bool has_gaps = !source.gaps.empty();
  std::vector<Duration> expected_durations;
  for (const SourceTrack& track : ListMediaTracks(source)) {
    expected_durations.push_back(
        has_gaps ? SubtractGaps(track.end, source.gaps) - SubtractGaps(track.start, source.gaps)
                 : source.timeline.ComputeJoinedDuration(track.stream_index));
  }
  std::vector<Duration> durations;
  for (const SourceTrack& track : ListMediaTracks(joined))
    durations.push_back(track.end - (has_gaps ? track.start : track.first_packet_time));
  // A container can reorder the tracks, and give the last frame another duration.
  std::ranges::sort(expected_durations);
  std::ranges::sort(durations);
  return std::ranges::equal(durations, expected_durations, [&](Duration left, Duration right) {
    return abs(left - right) <= 1s + joined.video.gaps.longest_interval;
  });
}

// FFmpeg gives a bitstream filter the time base of the input, but packets in that of the muxer.
void SetMuxerTimeBase(FfmpegCommand& command, const fs::path& output_file) {
  const fs::path extension = output_file.extension();
  if (extension == ".mp4" || extension == ".mov") {
    command.AddArguments({"-time_base:v", "1/90000", "-video_track_timescale", "90000"});
  } else {
    command.AddArguments(
        {"-time_base", extension == ".mkv" || extension == ".flv" ? "1/1000" : "1/90000"});
  }
}

// Adds the offset in seconds that `format_offset` returns, for a track and the expression of a
// timestamp.
Result<SourceMedia> ShiftTimestamps(const SourceMedia& source, FfmpegCommand command,
                                    const fs::path& output_file, const auto& format_offset) {
  for (size_t index = 0; const SourceTrack& track : ListMediaTracks(source)) {
    const auto shift = [&](std::string_view name) {
      return fmt::format("if(eq({0},NOPTS),NOPTS,{0}+({1})/TB)", name, format_offset(track, name));
    };
    const std::string duration =
        fmt::format("if(eq(DTS,NOPTS),DURATION,{}-{})", shift("(DTS+DURATION)"), shift("DTS"));
    command.AddArguments(
        {fmt::format("-bsf:{}", index++), fmt::format("setts=pts='{}':dts='{}':duration='{}'",
                                                      shift("PTS"), shift("DTS"), duration)});
  }
  SetMuxerTimeBase(command, output_file);
  WL_RETURN_IF_ERROR(command.AddOutput(output_file).Run());
  Result<SourceMedia> joined = ProbeSource(output_file);
  if (joined && joined->timeline.discontinuity_count() == 0 && joined->gaps.empty() &&
      HasJoinedDurations(source, *joined)) {
    return joined;
  }
  return MakeInvalidArgument(
      "its parts cannot be joined at the timestamp discontinuities; export it as one continuous "
      "file");
}

// The names of the containers to try for a copy of the source's tracks.
std::vector<std::string_view> ListJoinedFileNames(const SourceMedia& source) {
  const auto has_audio_codec = [&](std::string_view codec) {
    return std::ranges::count(source.audio_tracks, codec, &SourceTrack::codec) > 0;
  };
  if (has_audio_codec("pcm_dvd")) return {"joined.vob"};
  if (has_audio_codec("pcm_bluray")) return {"joined.m2ts"};
  if (source.IsConcatenable()) return {"joined.ts"};
  // Only MP4 and QuickTime keep a rotation and an edit list, and each lacks some codecs.
  if (source.format.starts_with("mov")) return {"joined.mp4", "joined.mov"};
  // FLV can change a codec's configuration, as where a live stream has reconnected.
  if (source.format == "flv") return {"joined.flv", "joined.mkv"};
  return {"joined.mkv"};
}

// FFmpeg's own correction depends on which track it reads first, and ignores short jumps.
Result<SourceMedia> JoinSegments(const SourceMedia& source, const fs::path& output_file) {
  return ShiftTimestamps(source, MakeCopyCommand(source).AddArguments({"-copyts"}), output_file,
                         [&](const SourceTrack& track, std::string_view) {
                           return source.timeline.FormatOffsetExpression(track.stream_index);
                         });
}

Result<SourceMedia> CloseGaps(const SourceMedia& source, const fs::path& output_file) {
  return ShiftTimestamps(
      source, MakeCopyCommand(source), output_file, [&](const SourceTrack&, std::string_view name) {
        return FormatGapOffsetExpression(fmt::format("{}*TB", name), source.gaps);
      });
}

Result<std::vector<Bytes>> ListProgramChanges(const SourceMedia& source) {
  if (source.format != "mpegts") return std::vector<Bytes>();
  std::set<int> pids;
  for (const SourceTrack& track : ListMediaTracks(source)) pids.insert(track.pid);
  return FindProgramChanges(source.path, pids);
}

// The default track would be silent in the parts whose audio is in another stream.
Status CheckAudioSpansAllParts(const SourceMedia& source) {
  if (!source.IsConcatenable()) return {};
  for (const SourceTrack& track : source.audio_tracks) {
    const SourceTrack& main_track = source.audio_tracks.front();
    if (track.first_offset == track.last_offset || track.IsInterleavedWith(main_track)) continue;
    return MakeInvalidArgument(
        "audio streams {} ({}) and {} ({}) follow one another, as where different recordings are "
        "concatenated; export the file with one audio stream",
        main_track.stream_index, main_track.codec, track.stream_index, track.codec);
  }
  return {};
}

}  // namespace

Status JoinSourceParts(SourceMedia& source, const fs::path& scratch_directory,
                       const IngestObserver& observer) {
  const std::string name = source.path.filename();
  WL_RETURN_IF_ERROR(CreateDirectories(scratch_directory));
  WL_ASSIGN_OR_RETURN(const std::vector<Bytes> offsets, ListProgramChanges(source));
  if (!offsets.empty()) {
    WL_ASSIGN_OR_RETURN(source, JoinPrograms(source, offsets, scratch_directory, observer));
    observer.report_warning(
        fmt::format("{} has {} discontinuities of its audio's codec or PID, so the audio is stereo",
                    name, offsets.size()));
  }
  WL_RETURN_IF_ERROR(OmitUndecodableAudio(source, observer));
  WL_RETURN_IF_ERROR(CheckAudioSpansAllParts(source));
  const size_t count = source.timeline.discontinuity_count() + source.gaps.size();
  if (count == 0) return {};
  observer.report_warning(
      fmt::format("{} has {} timestamp discontinuities; its parts are joined", name, count));
  Result<SourceMedia> joined = Error();
  for (const std::string_view file_name : ListJoinedFileNames(source)) {
    joined =
        (source.gaps.empty() ? JoinSegments : CloseGaps)(source, scratch_directory / file_name);
    if (joined) break;
  }
  if (joined) joined->visible_area = source.visible_area;  // FFmpeg does not copy it.
  WL_ASSIGN_OR_RETURN(source, std::move(joined));
  return {};
}

}  // namespace wavelength
