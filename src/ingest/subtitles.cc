#include "ingest/subtitles.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "base/file.h"
#include "ingest/ass_markup.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/subtitle_cues.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr auto kTextCodecs =
    std::to_array<std::string_view>({"ass", "mov_text", "ssa", "subrip", "text", "webvtt"});
constexpr Bytes kMaxSubtitleFileSize = 64_MiB;

Result<std::string> ExtractText(const std::filesystem::path& path, std::optional<Bytes> probe_size,
                                int stream_index, const std::string& codec,
                                const std::string& format) {
  std::string text;
  WL_ASSIGN_OR_RETURN(const std::string messages,
                      FfmpegCommand("ffmpeg")
                          .AddInput(path, probe_size)
                          .AddArguments({"-nostdin", "-map", fmt::format("0:{}", stream_index)})
                          .AddArguments({"-c", codec, "-f", format, "pipe:1"})
                          .Run([&](std::string_view line) { text.append(line).append("\n"); }));
  // FFmpeg omits a cue that it cannot decode, and still exits with status 0.
  if (messages.empty()) return text;
  return MakeInvalidArgument("the subtitles are invalid or not UTF-8: {}",
                             SummarizeFfmpegErrors(messages));
}

Result<std::vector<SubtitleCue>> ExtractCues(const std::filesystem::path& path,
                                             std::optional<Bytes> probe_size, int stream_index,
                                             std::string_view codec) {
  const auto extract_text = std::bind_front(ExtractText, path, probe_size, stream_index);
  Result<std::string> text;
  if (codec == "subrip" || codec == "webvtt") {
    // FFmpeg's decoders of these two drop the text that resembles an unknown tag.
    text = extract_text("copy", codec == "subrip" ? "srt" : "webvtt");
  } else if (codec == "ass" || codec == "ssa") {
    WL_ASSIGN_OR_RETURN(const std::string script, extract_text("ass", "ass"));
    WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
    const std::filesystem::path script_file = directory.path() / "script.ass";
    WL_RETURN_IF_ERROR(WriteFileAtomically(script_file, RemoveAssMarkup(script), {.sync = false}));
    text = ExtractText(script_file, std::nullopt, 0, "webvtt", "webvtt");
  } else {
    text = extract_text("webvtt", "webvtt");
  }
  if (!text) return text.error();
  return ParseSubtitles(*text);
}

// In a fragmented MP4, FFmpeg states no duration of a cue. The track's next packet ends it.
void ExtendEmptyCues(const SourceMedia& source, const SourceTrack& track,
                     std::vector<SubtitleCue>& cues) {
  constexpr Duration kRoundingError = 1ms;
  for (SubtitleCue& cue : cues) {
    if (cue.end != cue.start) continue;
    const auto next = std::ranges::upper_bound(track.packet_times, cue.start + kRoundingError);
    cue.end = next != track.packet_times.end() ? *next : std::max(cue.start, source.video.end);
  }
}

Result<std::vector<SubtitleCue>> ReadSubtitleFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path, kMaxSubtitleFileSize));
  const bool is_ass = boost::iends_with(path.native(), ".ass") ||
                      boost::iends_with(path.native(), ".ssa") ||
                      boost::contains(contents, "[Script Info]");
  if (!is_ass || contents.empty()) return ParseSubtitles(contents);
  // FFmpeg does not end a line at a carriage return.
  WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
  const std::filesystem::path script_file = directory.path() / path.filename();
  WL_RETURN_IF_ERROR(
      WriteFileAtomically(script_file, NormalizeSubtitleText(contents), {.sync = false}));
  return ExtractCues(script_file, std::nullopt, 0, "ass");
}

}  // namespace

Result<std::vector<std::string>> ConvertSubtitles(std::span<const SourceMedia> sources,
                                                  std::span<const SubtitleFile> subtitle_files,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer) {
  std::vector<std::string> languages;
  const auto write_cues = [&](const SourceMedia& source, const std::string& description,
                              const std::string& language,
                              std::vector<SubtitleCue> cues) -> Status {
    if (cues.empty()) {
      observer.report_warning(description + " is omitted: it is empty or has no cues");
      return {};
    }
    for (SubtitleCue& cue : cues) {
      cue.start = SubtractGaps(cue.start, source.gaps);
      cue.end = SubtractGaps(cue.end, source.gaps);
    }
    // Codec delays start the video imperceptibly late.
    const Duration start = source.video.start > 200ms ? source.video.start : 0us;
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
    WL_RETURN_IF_ERROR(write_cues(sources[0], file.path.filename(), file.language, *cues));
  }
  std::set<std::string> track_languages;
  for (const SourceMedia& source : sources) {
    const std::set<std::string> earlier_languages = track_languages;
    for (const SourceTrack& track : source.subtitle_tracks) {
      if (earlier_languages.contains(track.language)) continue;
      const std::string description = fmt::format("subtitle stream {}", track.stream_index);
      auto cues =
          std::ranges::count(kTextCodecs, track.codec) > 0
              ? ExtractCues(source.path, source.probe_size, track.stream_index, track.codec)
              : MakeInvalidArgument("{} is not a text format that FFmpeg decodes", track.codec);
      if (!cues) {
        observer.report_warning(
            fmt::format("{} is omitted: {}", description, cues.error().message));
        continue;
      }
      if (track.codec == "mov_text") ExtendEmptyCues(source, track, *cues);
      WL_RETURN_IF_ERROR(write_cues(source, description, track.language, *cues));
      if (!cues->empty()) track_languages.insert(track.language);
    }
  }
  return languages;
}

}  // namespace wavelength
