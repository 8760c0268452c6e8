#pragma once

#include <filesystem>
#include <string>

#include "catalog/title.h"

// The files that nginx serves, and their request targets at a relay.
namespace wavelength {

// Writes each title's playlists, and its renditions as sparse files.
Status CreateMediaFiles(const TitleList& titles, const std::filesystem::path& directory);

std::string FormatMasterPlaylistTarget(const Title& title);
std::string FormatMediaPlaylistTarget(const Title& title, int rendition);
// A segment is one keyframe interval. The target names its byte range in the rendition's file.
std::string FormatSegmentTarget(const Title& title, int rendition, size_t segment_index);

}  // namespace wavelength
