#pragma once

#include <filesystem>

#include "ingest/ingest_observer.h"
#include "ingest/source_probe.h"

namespace wavelength {

// Leaves `source` with decodable tracks that each have one codec, on one continuous timeline. It
// may then refer to a file in `scratch_directory`, and have no subtitle tracks.
Status JoinSourceParts(SourceMedia& source, const std::filesystem::path& scratch_directory,
                       const IngestObserver& observer);

}  // namespace wavelength
