#include "ingest/title_sources.h"

#include <algorithm>

#include "ingest/playlist.h"
#include "ingest/playlist_import.h"
#include "smoothing/precompute.h"

namespace wavelength {
namespace {

Result<TitleSources> ProbeFiles(const IngestJob& job) {
  TitleSources sources;
  for (const std::filesystem::path& file : job.files) {
    Result<SourceMedia> source = ProbeSource(file);
    const Status status = source ? sources.AddMedia(std::move(*source)) : source.error();
    if (!status)
      return file == job.files[0] ? status.error() : status.error().WithContext(file.string());
  }
  return sources;
}

// A CMAF or DASH track file has one track, so a ladder of only video files most likely lacks some.
Status ReportSilentLadder(const TitleSources& sources, const IngestObserver& observer) {
  if (std::ranges::all_of(sources.videos, &SourceMedia::is_fragmented)) {
    return MakeInvalidArgument(
        "the files are video tracks of a CMAF or DASH ladder, without audio; name its audio track "
        "files too, or its master playlist, or, if the title has no sound, add --allow-silent");
  }
  observer.report_warning(
      "no file of the ladder has audio; if its sound is in separate files, name those too");
  return {};
}

}  // namespace

Status TitleSources::AddMedia(SourceMedia source) {
  if (!source.has_video()) {
    if (source.audio_tracks.empty() && source.subtitle_tracks.empty())
      return MakeInvalidArgument("the file has no video track");
    other_files.push_back(std::move(source));
    return {};
  }
  if (videos.size() == kMaxLadderSize)
    return MakeInvalidArgument("the ladder has over {} renditions, the limit", kMaxLadderSize);
  const auto position = std::ranges::find_if(
      videos, [&](const SourceMedia& other) { return other.video.size < source.video.size; });
  videos.insert(position, std::move(source));
  return {};
}

bool TitleSources::HasAudio() const {
  const auto has_audio = [](const SourceMedia& source) { return !source.audio_tracks.empty(); };
  return std::ranges::any_of(videos, has_audio) || std::ranges::any_of(other_files, has_audio);
}

Result<TitleSources> ProbeTitleSources(const IngestJob& job, bool allows_silent,
                                       const std::filesystem::path& scratch_directory,
                                       const IngestObserver& observer) {
  const bool is_ladder = job.kind == SourceKind::kLadder;
  const bool is_playlist = is_ladder && job.files.size() == 1 && IsPlaylist(job.files[0]);
  WL_ASSIGN_OR_RETURN(
      TitleSources sources,
      is_playlist ? ImportPlaylist(job.files[0], scratch_directory, observer) : ProbeFiles(job));
  if (sources.videos.empty())
    return MakeInvalidArgument("the {} has no video track", is_ladder ? "ladder" : "file");
  if (is_ladder && !allows_silent && !sources.HasAudio())
    WL_RETURN_IF_ERROR(ReportSilentLadder(sources, observer));
  sources.subtitle_files.insert(sources.subtitle_files.begin(), job.subtitle_files.begin(),
                                job.subtitle_files.end());
  return sources;
}

}  // namespace wavelength
