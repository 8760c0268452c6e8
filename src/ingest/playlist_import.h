#pragma once

#include <filesystem>

#include "ingest/ingest_observer.h"
#include "ingest/title_sources.h"

namespace wavelength {

// Joins the segments of each track of an HLS or DASH playlist into a file in `scratch_directory`,
// and describes those. Refuses a track that is shorter than the playlist states.
Result<TitleSources> ImportPlaylist(const std::filesystem::path& path,
                                    const std::filesystem::path& scratch_directory,
                                    const IngestObserver& observer);

}  // namespace wavelength
