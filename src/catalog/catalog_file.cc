#include "catalog/catalog_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <iterator>

#include "base/file.h"
#include "base/quoted_text.h"
#include "catalog/catalog_format.h"
#include "catalog/checksum.h"

namespace wavelength {
namespace {

// The file is read and not mapped, because a write to a mapped file would change verified titles,
// and its truncation would raise SIGBUS.
struct OpenCatalog {
  FileDescriptor file;
  std::vector<uint64_t> index_words;  // With the header.
};

// `offset` is in words.
Status ReadWordsAt(const OpenCatalog& catalog, size_t offset, std::span<uint64_t> words) {
  std::span<std::byte> bytes = std::as_writable_bytes(words);
  for (auto position = static_cast<off_t>(offset * sizeof(uint64_t)); !bytes.empty();) {
    const ssize_t size = ::pread(catalog.file.get(), bytes.data(), bytes.size(), position);
    if (size < 0) return MakeSystemError("pread");
    if (size == 0) return MakeError(ErrorCode::kDataLoss, "the file ends at offset {}", position);
    position += size;
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<TitleList> ReadCatalogIndex(FileDescriptor file) {
  struct stat attributes{};
  if (::fstat(file.get(), &attributes) != 0) return MakeSystemError("fstat");
  if (attributes.st_size == 0) return MakeError(ErrorCode::kDataLoss, "the file is empty");
  const size_t file_word_count = attributes.st_size / sizeof(uint64_t);
  const auto catalog = std::make_shared<OpenCatalog>(OpenCatalog{std::move(file)});
  std::vector<uint64_t>& words = catalog->index_words;
  words.resize(std::min(file_word_count, kCatalogHeaderWordCount));
  WL_RETURN_IF_ERROR(ReadWordsAt(*catalog, 0, words));
  if (!words.empty() && words.back() <= file_word_count - words.size()) {
    words.resize(words.size() + words.back());
    WL_RETURN_IF_ERROR(ReadWordsAt(*catalog, 0, words));
  }
  WL_ASSIGN_OR_RETURN(auto located_titles, DecodeCatalogIndex(words, file_word_count));
  TitleList titles;
  for (auto& [entry, offset, word_count] : located_titles) {
    titles.push_back(std::make_shared<const Title>(
        std::move(entry), word_count, std::bind_front(ReadWordsAt, std::cref(*catalog), offset),
        catalog));
  }
  return titles;
}

Result<std::vector<std::filesystem::path>> ListCatalogFiles(
    const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(auto paths, ListDirectory(directory));
  std::erase_if(paths, [](const auto& path) { return path.extension() != kCatalogFileExtension; });
  return paths;
}

}  // namespace

Result<PrecomputedTitle> PrecomputeTitle(TitleMetadata metadata,
                                         std::span<const FrameIndex> renditions,
                                         const PrecomputeOptions& options) {
  if (metadata.id.empty()) return MakeInvalidArgument("the title's id is empty");
  if (metadata.recipe) WL_RETURN_IF_ERROR(ValidateSyntheticRecipe(*metadata.recipe));
  auto ladder_words = PrecomputeLadder(renditions, options);
  if (!ladder_words)
    return ladder_words.error().WithContext(fmt::format("title {}", QuoteText(metadata.id)));
  TitleIndexEntry entry{.metadata = std::move(metadata),
                        .duration = renditions[0].duration,
                        .frame_count = static_cast<uint32_t>(renditions[0].frame_count()),
                        .rendition_count = static_cast<int>(renditions.size()),
                        .ladder_checksum = ComputeWordChecksum(*ladder_words)};
  entry.version = ComputeTitleVersion(entry);
  return PrecomputedTitle{std::move(entry), std::move(*ladder_words)};
}

Status WriteCatalogFile(const std::filesystem::path& path,
                        std::span<const PrecomputedTitle> titles) {
  return WriteFileAtomically(path, ViewAsBytes(EncodeCatalog(titles)));
}

Result<TitleList> OpenCatalogFile(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(path, O_RDONLY));
  Result<TitleList> titles = ReadCatalogIndex(std::move(file));
  if (!titles) return titles.error().WithContext(path.string());
  return titles;
}

Result<TitleList> OpenCatalogDirectory(const std::filesystem::path& directory) {
  WL_ASSIGN_OR_RETURN(const auto paths, ListCatalogFiles(directory));
  TitleList titles;
  for (const std::filesystem::path& path : paths) {
    WL_ASSIGN_OR_RETURN(TitleList file_titles, OpenCatalogFile(path));
    std::ranges::move(file_titles, std::back_inserter(titles));
  }
  return titles;
}

TitleList LoadTitlesInMemory(std::span<const PrecomputedTitle> titles) {
  const auto words = std::make_shared<const std::vector<uint64_t>>(EncodeCatalog(titles));
  return DecodeCatalog(*words, words).value();
}

}  // namespace wavelength
