#include "ingest/subtitles.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>

#include "base/file.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/subtitle_cues.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr auto kTextCodecs =
    std::to_array<std::string_view>({"ass", "mov_text", "ssa", "subrip", "text", "webvtt"});
constexpr Bytes kMaxSubtitleFileSize = 64_MiB;

Result<std::vector<SubtitleCue>> ExtractCues(const std::filesystem::path& path, int stream_index,
                                             std::string_view codec) {
  FfmpegCommand command("ffmpeg");
  command.AddInput(path).AddArguments({"-nostdin", "-map", fmt::format("0:{}", stream_index)});
  // FFmpeg's decoders of these two drop the text that resembles an unknown tag.
  const bool is_copied = codec == "subrip" || codec == "webvtt";
  command.AddArguments(
      {"-c", is_copied ? "copy" : "webvtt", "-f", codec == "subrip" ? "srt" : "webvtt", "pipe:1"});
  std::string text;
  WL_ASSIGN_OR_RETURN(const std::string messages,
                      command.Run([&](std::string_view line) { text.append(line).append("\n"); }));
  // FFmpeg omits a cue that it cannot decode, and still exits with status 0.
  if (messages.empty()) return ParseSubtitles(text);
  return MakeInvalidArgument("the subtitles are invalid or not UTF-8: {}",
                             SummarizeFfmpegErrors(messages));
}

Result<std::vector<SubtitleCue>> ReadSubtitleFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path, kMaxSubtitleFileSize));
  const bool is_ass = boost::iends_with(path.native(), ".ass") ||
                      boost::iends_with(path.native(), ".ssa") ||
                      boost::contains(contents, "[Script Info]");
  return is_ass && !contents.empty() ? ExtractCues(path, 0, "ass") : ParseSubtitles(contents);
}

}  // namespace

Result<std::vector<std::string>> ConvertSubtitles(const SourceMedia& source,
                                                  std::span<const SubtitleFile> subtitle_files,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer) {
  // Codec delays start the video imperceptibly late.
  const Duration start = source.video.start > 200ms ? source.video.start : 0us;
  std::vector<std::string> languages;
  const auto write_cues = [&](const std::string& description, const std::string& language,
                              std::vector<SubtitleCue> cues) -> Status {
    if (cues.empty()) {
      observer.report_warning(description + " is omitted: it is empty or has no cues");
      return {};
    }
    for (SubtitleCue& cue : cues) {
      cue.start = SubtractGaps(cue.start, source.gaps);
      cue.end = SubtractGaps(cue.end, source.gaps);
    }
    std::string name = language;
    for (int suffix = 2; std::ranges::count(languages, name) > 0; ++suffix) {
      name = fmt::format("{}-{}", language, suffix);
    }
    languages.push_back(name);
    return WriteFileAtomically(output_directory / GetSubtitleFileName(name),
                               FormatWebVtt(cues, start), {.sync = false});
  };
  for (const SubtitleFile& file : subtitle_files) {
    const auto cues = ReadSubtitleFile(file.path);
    if (!cues) return cues.error().WithContext(file.path.filename().string());
    WL_RETURN_IF_ERROR(write_cues(file.path.filename(), file.language, *cues));
  }
  for (const SourceTrack& track : source.subtitle_tracks) {
    const std::string description = fmt::format("subtitle stream {}", track.stream_index);
    const auto cues = std::ranges::count(kTextCodecs, track.codec) > 0
                          ? ExtractCues(source.path, track.stream_index, track.codec)
                          : MakeInvalidArgument("{} is not a text format", track.codec);
    if (cues) {
      WL_RETURN_IF_ERROR(write_cues(description, track.language, *cues));
    } else {
      observer.report_warning(fmt::format("{} is omitted: {}", description, cues.error().message));
    }
  }
  return languages;
}

}  // namespace wavelength
