#pragma once

#include <filesystem>
#include <span>
#include <string_view>

#include "catalog/title.h"
#include "smoothing/precompute.h"

// Writes and opens catalog files; see docs/catalog-format.md. A file holds any number of titles.
namespace wavelength {

inline constexpr std::string_view kCatalogFileExtension = ".catalog";

// A title that is ready to be written. It does not own the trace of its recipe.
struct PrecomputedTitle {
  TitleIndexEntry entry;  // entry.version is the version of the title in any file.
  std::vector<uint64_t> ladder_words;
};

// `renditions` starts with the top rendition. See PrecomputeLadder for the requirements.
Result<PrecomputedTitle> PrecomputeTitle(TitleMetadata metadata,
                                         std::span<const FrameIndex> renditions,
                                         const PrecomputeOptions& options = {});

// Replaces `path` atomically, and returns once the file is durable.
Status WriteCatalogFile(const std::filesystem::path& path,
                        std::span<const PrecomputedTitle> titles);

// Reads and checks a file's index; Title::VerifyChecksums reads and checks the rest. The titles
// keep the file open. A change of it affects only titles that have not been verified yet.
Result<TitleList> OpenCatalogFile(const std::filesystem::path& path);

// Opens each file in `directory` that has kCatalogFileExtension, in the order of their names.
Result<TitleList> OpenCatalogDirectory(const std::filesystem::path& directory);

// The same titles as writing and opening a file, but held in memory.
TitleList LoadTitlesInMemory(std::span<const PrecomputedTitle> titles);

}  // namespace wavelength
