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

// The words before the index. The last is the index's length.
inline constexpr size_t kCatalogHeaderWordCount = 4;

// A title, and the words of its file that hold its ladder.
struct LocatedTitle {
  TitleIndexEntry entry;
  size_t ladder_offset = 0;
  size_t ladder_word_count = 0;
};

// Checks the header and the index, with which `words` begins. The traces point into `words`.
Result<std::vector<LocatedTitle>> DecodeCatalogIndex(WordSpan words, size_t file_word_count);

// The same for a whole file. The titles point into `words`, which `storage` owns.
Result<TitleList> DecodeCatalog(WordSpan words, const std::shared_ptr<const void>& storage);

}  // namespace wavelength
