#include "ingest/subtitles.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/predicate.hpp>
#include <set>

#include "base/file.h"
#include "ingest/ass_markup.h"
#include "ingest/captions.h"
#include "ingest/ebu_stl.h"
#include "ingest/ffmpeg_process.h"
#include "ingest/packet_reader.h"
#include "ingest/subtitle_cues.h"
#include "ingest/subtitle_files.h"
#include "ingest/subtitle_origin.h"
#include "ingest/teletext_pages.h"
#include "ingest/ttml.h"
#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr auto kTextCodecs =
    std::to_array<std::string_view>({"ass", "mov_text", "ssa", "subrip", "text", "webvtt"});
constexpr Bytes kMaxSubtitleFileSize = 64_MiB;

// `command` has one input.
Result<std::string> ExtractText(FfmpegCommand command, int stream_index, const std::string& codec,
                                const std::string& format) {
  std::string text;
  WL_ASSIGN_OR_RETURN(const std::string messages,
                      command.AddArguments({"-nostdin", "-map", fmt::format("0:{}", stream_index)})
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
  const auto extract_text = std::bind_front(
      ExtractText, FfmpegCommand("ffmpeg").AddInput(path, probe_size), stream_index);
  Result<std::string> text;
  if (codec == "subrip" || codec == "webvtt") {
    // FFmpeg's decoders of these two drop the text that resembles an unknown tag.
    text = extract_text("copy", codec == "subrip" ? "srt" : "webvtt");
  } else if (codec == "ass" || codec == "ssa") {
    WL_ASSIGN_OR_RETURN(const std::string script, extract_text("ass", "ass"));
    WL_ASSIGN_OR_RETURN(const TemporaryDirectory directory, TemporaryDirectory::Create());
    const std::filesystem::path script_file = directory.path() / "script.ass";
    WL_RETURN_IF_ERROR(WriteFileAtomically(script_file, RemoveAssMarkup(script), {.sync = false}));
    text = ExtractText(FfmpegCommand("ffmpeg").AddInput(script_file), 0, "webvtt", "webvtt");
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

// Each MP4 sample is a document with the track's times, and repeats the cues that span its edges.
Result<std::vector<SubtitleCue>> ExtractTtmlCues(const SourceMedia& source,
                                                 const SourceTrack& track,
                                                 const std::filesystem::path& scratch_directory) {
  std::vector<std::pair<Duration, std::string>> documents;
  WL_RETURN_IF_ERROR(ReadPackets(
      source.path, source.probe_size, track.stream_index, scratch_directory,
      [&](const SourcePacket& packet) { documents.emplace_back(packet.time, packet.data); }));
  std::vector<SubtitleCue> cues;
  for (size_t index = 0; index < documents.size(); ++index) {
    WL_ASSIGN_OR_RETURN(auto tracks, ParseTtml(documents[index].second));
    if (tracks.empty()) continue;
    const Duration end = index + 1 < documents.size() ? documents[index + 1].first : kOpenEnd;
    for (SubtitleCue& cue : tracks[0].cues) {
      cue.start = std::max(cue.start, documents[index].first) - source.file_start;
      cue.end = std::min(cue.end, end) - source.file_start;
      AppendCue(cues, std::move(cue));
    }
  }
  return cues;
}

Result<std::vector<SubtitleTrack>> ExtractTeletextTracks(
    const SourceMedia& source, const SourceTrack& track,
    const std::filesystem::path& scratch_directory) {
  if (source.timeline.discontinuity_count() > 0)
    return MakeInvalidArgument("teletext cannot be joined at timestamp discontinuities");
  WL_ASSIGN_OR_RETURN(const auto pages,
                      ListTeletextSubtitlePages(source, track, scratch_directory));
  std::vector<SubtitleTrack> tracks;
  for (const auto& [page, language] : pages) {
    FfmpegCommand command("ffmpeg");
    command.AddArguments({"-txt_format", "text", "-txt_page", std::to_string(page)})
        .AddArguments({"-fix_sub_duration"})  // A page is shown until its next transmission.
        .AddInput(source.path, source.probe_size)
        .SetTimeOrigin(source.file_start);
    WL_ASSIGN_OR_RETURN(const std::string text,
                        ExtractText(command, track.stream_index, "webvtt", "webvtt"));
    WL_ASSIGN_OR_RETURN(std::vector<SubtitleCue> page_cues, ParseSubtitles(text));
    std::vector<SubtitleCue> cues;
    for (SubtitleCue& cue : page_cues) AppendCue(cues, std::move(cue));  // A page can be repeated.
    if (!cues.empty()) tracks.push_back({std::move(cues), language});
  }
  return tracks;
}

Result<std::vector<SubtitleTrack>> ExtractTracks(const SourceMedia& source,
                                                 const SourceTrack& track,
                                                 const std::filesystem::path& scratch_directory) {
  if (track.codec == "eia_608" || track.codec == kAncillaryDataCodec)
    return ExtractTrackCaptions(source, track, scratch_directory);
  if (track.codec == "dvb_teletext") return ExtractTeletextTracks(source, track, scratch_directory);
  if (track.codec != "ttml" && std::ranges::count(kTextCodecs, track.codec) == 0)
    return MakeInvalidArgument("{} is not a text format that FFmpeg decodes", track.codec);
  WL_ASSIGN_OR_RETURN(std::vector<SubtitleCue> cues,
                      track.codec == "ttml" ? ExtractTtmlCues(source, track, scratch_directory)
                                            : ExtractCues(source.path, source.probe_size,
                                                          track.stream_index, track.codec));
  if (track.codec == "mov_text") ExtendEmptyCues(source, track, cues);
  if (cues.empty()) return std::vector<SubtitleTrack>();
  return std::vector<SubtitleTrack>{{.cues = std::move(cues)}};
}

Result<std::vector<SubtitleCue>> ParseWebSubtitles(const std::filesystem::path& path,
                                                   const std::string& contents) {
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

// Returns only tracks that have cues.
Result<std::vector<SubtitleTrack>> ReadSubtitleFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const std::string contents, ReadFile(path, kMaxSubtitleFileSize));
  SubtitleTrack track;
  if (GetSubtitleFileKind(path) == SubtitleFileKind::kWeb) {
    WL_ASSIGN_OR_RETURN(track.cues, ParseWebSubtitles(path, contents));
  } else if (boost::iends_with(path.native(), ".scc")) {
    return ParseScc(contents);
  } else if (!boost::iends_with(path.native(), ".stl")) {
    return ParseTtml(contents);
  } else if (IsEbuStl(contents)) {
    WL_ASSIGN_OR_RETURN(track, ParseEbuStl(contents));
  } else if (!contents.empty()) {
    return MakeInvalidArgument("it is not EBU STL; export Spruce subtitles as SubRip");
  }
  return track.cues.empty() ? std::vector<SubtitleTrack>() : std::vector{track};
}

class SubtitleWriter {
 public:
  SubtitleWriter(const SubtitleSources& sources, const std::filesystem::path& output_directory,
                 const IngestObserver& observer)
      : sources_(sources), output_directory_(output_directory), observer_(observer) {}

  Status AddFile(const SubtitleFile& file) {
    const std::string name = file.path.filename();
    if (GetSubtitleFileKind(file.path) == SubtitleFileKind::kUnsupported) {
      WarnOfOmission(name, "its format is not supported; export it as WebVTT or TTML");
      return {};
    }
    WL_ASSIGN_OR_RETURN(std::vector<SubtitleTrack> tracks, ReadSubtitleFile(file.path));
    if (tracks.empty()) WarnOfOmission(name, kNoCues);
    const SubtitleTimeline& timeline = sources_.file_timeline;
    for (SubtitleTrack& track : tracks) {
      SubtractSourceGaps(timeline, track);
      WL_ASSIGN_OR_RETURN(
          const SubtitleOrigin origin,
          FindSubtitleOrigin(track, timeline, timeline.start + sources_.title_duration));
      if (!origin.warning.empty()) observer_.report_warning(name + ": " + origin.warning);
      // The file's name states the language of its first track, unless that and others state
      // theirs.
      const bool uses_name = &track == tracks.data() && file.language != "und" &&
                             (tracks.size() == 1 || track.language.empty());
      WL_RETURN_IF_ERROR(
          WriteTrack(uses_name ? file.language : NormalizeLanguageTag(track.language), track,
                     origin.time > 0s ? origin.time : timeline.start));
    }
    return {};
  }

  Status AddMedia(const SourceMedia& source) {
    const std::set<std::string> earlier_languages = track_languages_;
    for (const SourceTrack& track : source.subtitle_tracks) {
      if (earlier_languages.contains(track.language)) continue;
      const std::string description = fmt::format("subtitle stream {}", track.stream_index);
      auto tracks = ExtractTracks(source, track, output_directory_);
      if (!tracks) {
        WarnOfOmission(description, tracks.error().message);
      } else if (!tracks->empty()) {
        WL_RETURN_IF_ERROR(WriteSourceTracks(source, track.language, *tracks));
        track_languages_.insert(track.language);
      } else if (track.codec != kAncillaryDataCodec) {  // That has many uses besides captions.
        WarnOfOmission(description, kNoCues);
      }
    }
    return {};
  }

  Status AddVideoCaptions(const SourceMedia& source) {
    WL_ASSIGN_OR_RETURN(const auto directory, TemporaryDirectory::Create(output_directory_));
    WL_ASSIGN_OR_RETURN(auto tracks, ExtractVideoCaptions(source, directory.path()));
    if (tracks.empty())
      WarnOfOmission("the video's caption data",
                     "it is only padding or CEA-708, without CEA-608 text");
    return WriteSourceTracks(source, "und", tracks);
  }

  const std::vector<std::string>& languages() const { return languages_; }

 private:
  static constexpr std::string_view kNoCues = "it is empty or has no cues";

  static void SubtractSourceGaps(const SubtitleTimeline& source, SubtitleTrack& track) {
    for (SubtitleCue& cue : track.cues) {
      cue.start = SubtractGaps(cue.start, source.gaps);
      cue.end = SubtractGaps(cue.end, source.gaps);
    }
  }

  void WarnOfOmission(std::string_view description, std::string_view cause) const {
    observer_.report_warning(fmt::format("{} is omitted: {}", description, cause));
  }

  // `language` is that of the first track, unless it states its own.
  Status WriteSourceTracks(const SourceMedia& source, std::string language,
                           std::vector<SubtitleTrack>& tracks) {
    const SubtitleTimeline timeline = GetSubtitleTimeline(source);
    for (SubtitleTrack& track : tracks) {
      SubtractSourceGaps(timeline, track);
      if (!track.language.empty()) language = track.language;
      WL_RETURN_IF_ERROR(WriteTrack(std::exchange(language, "und"), track, timeline.start));
    }
    return {};
  }

  // `start` is the time of the cues at which the title starts.
  Status WriteTrack(const std::string& language, SubtitleTrack& track, Duration start) {
    for (SubtitleCue& cue : track.cues) {
      if (cue.end > kOpenEnd / 2) cue.end = std::max(cue.start, start + sources_.title_duration);
    }
    std::string name = language;
    for (int suffix = 2; std::ranges::count(languages_, name) > 0; ++suffix)
      name = fmt::format("{}-{}", language, suffix);
    languages_.push_back(name);
    return WriteFileAtomically(output_directory_ / GetSubtitleFileName(name),
                               FormatWebVtt(track.cues, start), {.sync = false});
  }

  const SubtitleSources& sources_;
  const std::filesystem::path& output_directory_;
  const IngestObserver& observer_;
  std::vector<std::string> languages_;
  std::set<std::string> track_languages_;
};

}  // namespace

SubtitleTimeline GetSubtitleTimeline(const SourceMedia& source) {
  // Codec delays start the video imperceptibly late.
  const Duration start = source.video.start > 200ms ? source.video.start : 0us;
  return {source.timecode, source.frame_rate, start, source.gaps};
}

Result<std::vector<std::string>> ConvertSubtitles(const SubtitleSources& sources,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer) {
  SubtitleWriter writer(sources, output_directory, observer);
  for (const SubtitleFile& file : sources.files) {
    if (const Status status = writer.AddFile(file); !status)
      return status.error().WithContext(file.path.filename().string());
  }
  for (const SourceMedia& source : sources.media) WL_RETURN_IF_ERROR(writer.AddMedia(source));
  if (sources.captioned_video)
    WL_RETURN_IF_ERROR(writer.AddVideoCaptions(*sources.captioned_video));
  return writer.languages();
}

}  // namespace wavelength
