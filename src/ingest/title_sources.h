#pragma once

#include <filesystem>
#include <vector>

#include "ingest/ingest_job.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

namespace wavelength {

struct TitleSources {
  // Fails if the file has no track that a title can use, or is one rendition too many.
  Status AddMedia(SourceMedia source);
  bool HasAudio() const;

  std::vector<SourceMedia> videos;       // In descending order of their video's size.
  std::vector<SourceMedia> other_files;  // A ladder's separate audio and subtitle tracks.
  std::vector<SubtitleFile> subtitle_files;
};

// The result has a video, and may refer to files in `scratch_directory`. Unless `allows_silent`,
// refuses a ladder that seems to lack its audio track files.
Result<TitleSources> ProbeTitleSources(const IngestJob& job, bool allows_silent,
                                       const std::filesystem::path& scratch_directory,
                                       const IngestObserver& observer);

}  // namespace wavelength
