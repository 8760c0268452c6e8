#pragma once

#include <span>
#include <vector>

#include "catalog/catalog_file.h"

// The layout of a catalog file, with no I/O. docs/catalog-format.md specifies it.
namespace wavelength {

inline constexpr uint64_t kCatalogFormatVersion = 1;

// Hashes every field of `entry` but its version.
uint64_t ComputeTitleVersion(const TitleIndexEntry& entry);

std::vector<uint64_t> EncodeCatalog(std::span<const PrecomputedTitle> titles);

// Checks the header and the index. The titles point into `words`, which `storage` owns.
Result<TitleList> DecodeCatalog(WordSpan words, const std::shared_ptr<const void>& storage);

}  // namespace wavelength
