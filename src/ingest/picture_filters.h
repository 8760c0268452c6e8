#pragma once

#include <filesystem>
#include <string>

#include "ingest/source_probe.h"

// Keeps the colors and the shape of a source's pictures.
namespace wavelength {

// FFmpeg filters that give 8-bit 4:2:0 YCbCr. They convert HDR and RGB to BT.709, and tag it.
std::string BuildColorFilters(const SourceMedia& source);

// MPEG-TS has no display properties. Returns the bitstream filter that moves those of the source's
// container into its H.264, or "null" if that has them. Overwrites `scratch_file`.
Result<std::string> BuildDisplayBitstreamFilter(const SourceMedia& source,
                                                const std::filesystem::path& scratch_file);

}  // namespace wavelength
