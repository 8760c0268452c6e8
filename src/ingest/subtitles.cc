#include "ingest/subtitles.h"

#include <algorithm>
#include <array>

#include "ingest/ffmpeg_process.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr auto kTextCodecs =
    std::to_array<std::string_view>({"ass", "mov_text", "ssa", "subrip", "text", "webvtt"});

Status ConvertToWebVtt(const std::filesystem::path& input_file, int stream_index, Duration start,
                       const std::filesystem::path& output_file) {
  WL_ASSIGN_OR_RETURN(const std::string messages,
                      FfmpegCommand("ffmpeg")
                          .AddInput(input_file)
                          .AddArguments({"-map", fmt::format("0:{}", stream_index)})
                          .AddArguments({"-ss", fmt::format("{}us", start.count()), "-f", "webvtt"})
                          .AddOutput(output_file)
                          .Run());
  // FFmpeg omits a cue that it cannot decode, and still exits with status 0.
  if (messages.empty()) return {};
  return MakeInvalidArgument("the subtitles are invalid or not UTF-8: {}",
                             SummarizeFfmpegErrors(messages));
}

}  // namespace

Result<std::vector<std::string>> ConvertSubtitles(const SourceMedia& source,
                                                  std::span<const SubtitleFile> subtitle_files,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer) {
  // A shift drops the cues that begin before it, so an imperceptible one is not applied.
  const Duration start = source.video.start > 200ms ? source.video.start : 0us;
  std::vector<std::string> languages;
  const auto convert_track = [&](const std::filesystem::path& path, int stream_index,
                                 const std::string& language) -> Status {
    std::string name = language;
    for (int suffix = 2; std::ranges::count(languages, name) > 0; ++suffix) {
      name = fmt::format("{}-{}", language, suffix);
    }
    languages.push_back(name);
    const Status status =
        ConvertToWebVtt(path, stream_index, start, output_directory / GetSubtitleFileName(name));
    return status ? status : status.error().WithContext(path.filename().string());
  };
  for (const SubtitleFile& file : subtitle_files) {
    WL_RETURN_IF_ERROR(convert_track(file.path, 0, file.language));
  }
  for (const SourceTrack& track : source.subtitle_tracks) {
    if (std::ranges::count(kTextCodecs, track.codec) > 0) {
      WL_RETURN_IF_ERROR(convert_track(source.path, track.stream_index, track.language));
    } else {
      observer.report_warning(fmt::format("subtitle stream {} is omitted: {} is not a text format",
                                          track.stream_index, track.codec));
    }
  }
  return languages;
}

}  // namespace wavelength
