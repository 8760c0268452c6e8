#pragma once

#include <filesystem>

#include "ingest/ingest_job.h"
#include "ingest/subtitle_origin.h"
#include "ingest/transcoder.h"
#include "media/trace.h"

namespace wavelength {

struct TitleBuildOptions {
  EncoderSettings encoder;
  TraceOptions trace;
  bool allows_silent = false;  // Of a ladder of fragmented MP4 files.
};

struct BuiltSubtitles {
  std::vector<std::string> languages;
  SubtitleTimeline timeline;
};

// Fills the empty `output_directory` with the files that PublishTitle takes.
Result<BuiltSubtitles> BuildTitleFiles(const IngestJob& job, const TitleBuildOptions& options,
                                       const std::filesystem::path& output_directory,
                                       const IngestObserver& observer = {});

// Writes only the subtitle files among those, and encodes nothing. The job is not a trace.
Result<BuiltSubtitles> BuildSubtitleFiles(const IngestJob& job,
                                          const std::filesystem::path& output_directory,
                                          const IngestObserver& observer = {});

}  // namespace wavelength
