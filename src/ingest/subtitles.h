#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "ingest/ingest_job.h"
#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

namespace wavelength {

// Writes a WebVTT file to `output_directory` for each of `subtitle_files` and each text track of
// `sources`, timed from the first video frame. Omits one without cues, and one whose language an
// earlier source has. Returns their languages; a repeated language gets a suffix, as in "eng-2".
Result<std::vector<std::string>> ConvertSubtitles(std::span<const SourceMedia> sources,
                                                  std::span<const SubtitleFile> subtitle_files,
                                                  const std::filesystem::path& output_directory,
                                                  const IngestObserver& observer);

}  // namespace wavelength
