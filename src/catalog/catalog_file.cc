#include "catalog/catalog_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <iterator>

#include "base/file.h"
#include "base/quoted_text.h"
#include "catalog/catalog_format.h"
#include "catalog/checksum.h"

namespace wavelength {
namespace {

Result<TitleList> MapCatalog(int descriptor) {
  struct stat attributes{};
  if (::fstat(descriptor, &attributes) != 0) return MakeSystemError("fstat");
  const size_t size = attributes.st_size;
  if (size == 0) return MakeError(ErrorCode::kDataLoss, "the file is empty");
  void* address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return MakeSystemError("mmap");
  const std::shared_ptr<void> mapping(address, [size](void* start) { ::munmap(start, size); });
  return DecodeCatalog({static_cast<const uint64_t*>(address), size / sizeof(uint64_t)}, mapping);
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
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  Result<TitleList> titles = MapCatalog(file.get());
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
