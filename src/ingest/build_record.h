#pragma once

#include <filesystem>
#include <optional>

#include "ingest/source_hashes.h"

namespace wavelength {

// What the latest build in a work directory has produced. It lets an interrupted upload continue,
// and is the only record of the sources of a title that release 0.3.0 has published.
struct BuildRecord {
  // Absent if the file is missing or malformed.
  static std::optional<BuildRecord> Read(const std::filesystem::path& path);
  static Status Write(const std::filesystem::path& path, const SourceAttributes& attributes,
                      const pb::TitleManifest& manifest);

  bool MatchesSources(const SourceAttributes& attributes) const;
  // Whether at most the subtitle files differ. False for a playlist.
  bool MatchesMedia(const SourceAttributes& attributes) const;
  bool MatchesManifest(const pb::TitleManifest& manifest) const;

  std::string description;  // Ends with SourceAttributes::ToString.
  uint64_t version = 0;
  std::optional<uint64_t> manifest_hash;  // Release 0.2.0 recorded none.
};

}  // namespace wavelength
