#include "origin/driver/media_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "node/core/range_read.h"

namespace wavelength {
namespace {

// Streams share the descriptor, so the kernel cannot see that each of them reads sequentially.
constexpr Bytes kReadaheadSize = 2_MiB;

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
  std::array<unsigned char, kMaxReadSize.count() / 4096 + 1> flags{};
  if (mincore(mapping_.get() + start, length, flags.data()) != 0) return false;
  return std::ranges::all_of(std::span(flags).first((length + page_size - 1) / page_size),
                             [](unsigned char flag) { return (flag & 1) != 0; });
}

Status MediaFile::LoadIntoPageCache(Bytes offset, Bytes size) const {
  posix_fadvise(source_->file_descriptor(), offset.count(), kReadaheadSize.count(),
                POSIX_FADV_WILLNEED);
  std::vector<std::byte> buffer(size.count());
  return source_->Read(offset, buffer);
}

}  // namespace wavelength
