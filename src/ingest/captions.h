#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "ingest/source_probe.h"
#include "ingest/subtitle_cues.h"

// Reads CEA-608 captions from the files and streams that carry them. Each caption channel becomes a
// track. The times of a source's captions count from the start of its file.
namespace wavelength {

// Parses a Scenarist file. Errors name the line.
Result<std::vector<SubtitleTrack>> ParseScc(std::string_view contents);

// Of ATSC A/53, SCTE 20 or DVD user data. Decodes the whole video.
Result<std::vector<SubtitleTrack>> ExtractVideoCaptions(
    const SourceMedia& source, const std::filesystem::path& scratch_directory);

// Of a QuickTime caption track, or of MXF's ancillary data (SMPTE ST 436). Fails if the latter has
// only teletext.
Result<std::vector<SubtitleTrack>> ExtractTrackCaptions(
    const SourceMedia& source, const SourceTrack& track,
    const std::filesystem::path& scratch_directory);

}  // namespace wavelength
