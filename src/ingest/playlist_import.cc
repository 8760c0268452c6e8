#include "ingest/playlist_import.h"

#include <fcntl.h>
#include <unicode/uloc.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <regex>
#include <set>

#include "base/file.h"
#include "ingest/file_range.h"
#include "ingest/playlist.h"
#include "ingest/segment_check.h"
#include "ingest/subtitle_cues.h"
#include "ingest/subtitle_files.h"
#include "media/ts_packet.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

// A manifest states the duration of its longest track, and old playlists round each segment's.
constexpr Duration kMinToleratedShortfall = 2s;
constexpr double kToleratedShortfallFraction = 0.02;

Status JoinSegments(const PlaylistTrack& track, const fs::path& output_file) {
  WL_ASSIGN_OR_RETURN(const auto output, OpenFile(output_file, O_WRONLY | O_CREAT | O_TRUNC));
  for (const auto& [path, offset, size, follows_discontinuity] : track.segments) {
    std::error_code error;
    const Bytes file_size(static_cast<int64_t>(fs::file_size(path, error)));
    if (error) return MakeInvalidArgument("{}: {}", path.string(), error.message());
    if (file_size <= offset || size > file_size - offset)
      return MakeInvalidArgument("{} is truncated: it has {} bytes", path.string(),
                                 file_size.count());
    WL_RETURN_IF_ERROR(
        AppendFileRange(path, offset, size ? offset + *size : file_size, output.get()));
  }
  return {};
}

Result<SourceMedia> ImportMediaTrack(const PlaylistTrack& track, const fs::path& directory) {
  const fs::path file = directory / boost::replace_all_copy(track.name, "/", "-");
  // FFmpeg would take a playlist's extension for the format.
  const fs::path media_file =
      fs::path(file).replace_extension(IsPlaylist(file) ? "" : file.extension());
  WL_RETURN_IF_ERROR(JoinSegments(track, media_file));
  WL_ASSIGN_OR_RETURN(SourceMedia source, ProbeSource(media_file));
  if (source.format == "mpegts") WL_RETURN_IF_ERROR(CheckTsSegments(track));
  if (const std::string language = NormalizeLanguageTag(track.language); language != "und") {
    // MPEG-TS has only three-letter codes.
    const std::string code = language.size() == 2 ? uloc_getISO3Language(language.c_str()) : "";
    if (source.audio_tracks.size() == 1)
      source.audio_tracks[0].language = code.empty() ? language : code;
    if (source.subtitle_tracks.size() == 1) source.subtitle_tracks[0].language = language;
  }
  for (SourceTrack& audio : source.audio_tracks) {
    if (track.role.name != kMainAudio.name) audio.role = track.role;
  }
  const Duration tolerance = std::max(
      kMinToleratedShortfall, FromSeconds(ToSeconds(track.duration) * kToleratedShortfallFraction));
  if (source.has_video() && source.timeline.discontinuity_count() == 0 &&
      source.GetEndTime() + tolerance < track.duration) {
    return MakeInvalidArgument("its segments last {:.1f} s, but the playlist states {:.1f} s",
                               ToSeconds(source.GetEndTime()), ToSeconds(track.duration));
  }
  return source;
}

// What X-TIMESTAMP-MAP adds to the cues of a WebVTT segment, to count from the start of `video`.
Duration GetCueOffset(const std::string& segment, const SourceMedia& video) {
  static const std::regex kTicks(R"(MPEGTS:(\d{1,12}))");
  static const std::regex kLocalTime(R"(LOCAL:(?:(\d{1,3}):)?(\d\d):(\d\d\.\d{3}))");
  constexpr size_t kMaxHeaderSize = 256;
  const std::string header = segment.substr(0, kMaxHeaderSize);
  std::smatch ticks;
  std::smatch local;
  if (!std::regex_search(header, ticks, kTicks) || !std::regex_search(header, local, kLocalTime))
    return 0s;
  const double local_s =
      (std::stod("0" + local.str(1)) * 60 + std::stod(local[2])) * 60 + std::stod(local[3]);
  return duration_cast<Duration>(TsTicks(std::stoll(ticks[1]))) - FromSeconds(local_s) -
         video.file_start;
}

// A cue that spans several segments is repeated in each.
Status JoinWebVttSegments(const PlaylistTrack& track, const SourceMedia& video,
                          const fs::path& output_file) {
  std::vector<SubtitleCue> cues;
  std::set<std::tuple<Duration, Duration, std::string>> known_cues;
  for (const PlaylistSegment& segment : track.segments) {
    WL_ASSIGN_OR_RETURN(std::string text, ReadFile(segment.path));
    text.erase(0, segment.offset.count());
    if (segment.size) text = text.substr(0, segment.size->count());
    const auto segment_cues = ParseSubtitles(text);
    if (!segment_cues) return segment_cues.error().WithContext(segment.path.filename().string());
    const Duration offset = GetCueOffset(text, video);
    for (SubtitleCue cue : *segment_cues) {
      cue.start += offset;
      cue.end += offset;
      if (known_cues.emplace(cue.start, cue.end, cue.text).second) AppendCue(cues, std::move(cue));
    }
  }
  return WriteFileAtomically(output_file, FormatWebVtt(cues, 0s), {.sync = false});
}

bool IsTextTrack(const PlaylistTrack& track) {
  return track.kind == PlaylistTrack::Kind::kSubtitles && !track.segments.empty() &&
         GetSubtitleFileKind(track.segments[0].path) != SubtitleFileKind::kNone;
}

Result<SubtitleFile> ImportTextTrack(const PlaylistTrack& track, const SourceMedia& video,
                                     const fs::path& directory) {
  SubtitleFile file{track.segments[0].path, NormalizeLanguageTag(track.language)};
  if (GetSubtitleFileKind(file.path) != SubtitleFileKind::kWeb) {
    if (track.segments.size() == 1) return file;
    return MakeInvalidArgument("its text segments are not WebVTT; package them as MP4");
  }
  file.path = directory / file.path.filename();
  WL_RETURN_IF_ERROR(JoinWebVttSegments(track, video, file.path));
  return file;
}

}  // namespace

Result<TitleSources> ImportPlaylist(const fs::path& path, const fs::path& scratch_directory,
                                    const IngestObserver& observer) {
  WL_ASSIGN_OR_RETURN(Playlist playlist, ReadPlaylist(path));
  std::ranges::for_each(playlist.warnings, observer.report_warning);
  // Text needs the timeline of the video.
  std::ranges::stable_partition(playlist.tracks, std::not_fn(IsTextTrack));
  TitleSources sources;
  std::vector<SourceMedia> audio_variants;
  const auto add_track = [&](const PlaylistTrack& track, const fs::path& directory) -> Status {
    WL_RETURN_IF_ERROR(CreateDirectories(directory));
    if (IsTextTrack(track)) {
      if (sources.videos.empty()) return {};
      WL_ASSIGN_OR_RETURN(sources.subtitle_files.emplace_back(),
                          ImportTextTrack(track, sources.videos[0], directory));
      return {};
    }
    WL_ASSIGN_OR_RETURN(SourceMedia source, ImportMediaTrack(track, directory));
    if (source.has_video() || track.kind != PlaylistTrack::Kind::kVariant)
      return sources.AddMedia(std::move(source));
    audio_variants.push_back(std::move(source));
    return {};
  };
  for (size_t index = 0; const PlaylistTrack& track : playlist.tracks) {
    const Status status = add_track(track, scratch_directory / fmt::format("track-{}", index++));
    if (!status) return status.error().WithContext(track.name);
  }
  // A variant without video repeats the sound for slow networks.
  if (!sources.HasAudio() && !audio_variants.empty())
    WL_RETURN_IF_ERROR(sources.AddMedia(audio_variants[0]));
  return sources;
}

}  // namespace wavelength
