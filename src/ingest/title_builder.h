#pragma once

#include <filesystem>

#include "ingest/ingest_job.h"
#include "ingest/transcoder.h"
#include "media/trace.h"

namespace wavelength {

struct TitleBuildOptions {
  EncoderSettings encoder;
  TraceOptions trace;
  bool allows_silent = false;  // Of a ladder of fragmented MP4 files.
};

// Fills the empty `output_directory` with the files that PublishTitle takes. Returns the title's
// version.
Result<uint64_t> BuildTitleFiles(const IngestJob& job, const TitleBuildOptions& options,
                                 const std::filesystem::path& output_directory,
                                 const IngestObserver& observer = {});

}  // namespace wavelength
