#pragma once

#include <span>
#include <vector>

#include "ingest/title_ingest.h"

namespace wavelength {

// Ingests `jobs` on `thread_count` threads; a failure stops no other job. Prints progress, warnings
// and errors to standard error. Returns one result for each job.
std::vector<Result<IngestOutcome>> IngestArchive(const ClusterAccess& cluster,
                                                 std::span<const IngestJob> jobs,
                                                 const IngestOptions& options, size_t thread_count);

// "published", "unchanged" or "failed".
std::string_view FormatIngestResult(const Result<IngestOutcome>& result);

}  // namespace wavelength
