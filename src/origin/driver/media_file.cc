#include "origin/driver/media_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <vector>

#include "node/core/range_read.h"

namespace wavelength {
namespace {

// Streams share the descriptor, so the kernel cannot see that each of them reads sequentially.
constexpr Bytes kReadaheadSize = 2_MiB;

// cachestat(2) examines whole folios, unlike mincore(2). Absent before Linux 6.5, or if the process
// may not query the file.
std::optional<int64_t> CountCachedPages(int descriptor, int64_t offset, int64_t size) {
  constexpr int kCachestatNumber = 451;
  const std::array<int64_t, 2> range{offset, size};
  std::array<int64_t, 5> page_counts{};
  if (syscall(kCachestatNumber, descriptor, range.data(), page_counts.data(), 0) != 0)
    return std::nullopt;
  return page_counts.front();
}

}  // namespace

Result<std::shared_ptr<const MediaFile>> MediaFile::Open(const std::filesystem::path& path) {
  auto file = std::make_shared<MediaFile>();
  WL_ASSIGN_OR_RETURN(file->source_, OpenFileSource(path));
  const size_t size = file->source_->size().count();
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file->source_->file_descriptor(), 0);
  if (address == MAP_FAILED) return MakeSystemError("map " + path.string());
  file->mapping_.reset(static_cast<char*>(address), [size](char* start) { munmap(start, size); });
  return file;
}

bool MediaFile::IsInPageCache(Bytes offset, Bytes size) const {
  const int64_t page_size = getpagesize();
  const int64_t start = offset.count() / page_size * page_size;
  const int64_t length = (offset + size).count() - start;
  const int64_t page_count = (length + page_size - 1) / page_size;
  if (const auto cached_count = CountCachedPages(source_->file_descriptor(), start, length)) {
    return *cached_count >= page_count;
  }
  std::array<unsigned char, kMaxReadSize.count() / 4096 + 1> flags{};
  if (mincore(mapping_.get() + start, length, flags.data()) != 0) return false;
  return std::ranges::all_of(std::span(flags).first(page_count),
                             [](unsigned char flag) { return (flag & 1) != 0; });
}

Status MediaFile::LoadIntoPageCache(Bytes offset, Bytes size) const {
  posix_fadvise(source_->file_descriptor(), offset.count(), kReadaheadSize.count(),
                POSIX_FADV_WILLNEED);
  std::vector<std::byte> buffer(size.count());
  return source_->Read(offset, buffer);
}

}  // namespace wavelength
