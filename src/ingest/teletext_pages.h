#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "ingest/source_probe.h"

namespace wavelength {

// The language of each subtitle page of a DVB teletext track, by page number, such as 888. It reads
// the pages' headers, because a program map need not list them; the language is then "und".
Result<std::map<int, std::string>> ListTeletextSubtitlePages(
    const SourceMedia& source, const SourceTrack& track,
    const std::filesystem::path& scratch_directory);

}  // namespace wavelength
