#include "origin/driver/media_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "node/core/range_read.h"

namespace wavelength {
namespace {

// Streams share the descriptor, so the kernel cannot see that each of them reads sequentially.
constexpr Bytes kReadaheadSize = 2_MiB;

class RangeSource final : public MediaSource {
 public:
  RangeSource(Bytes offset, VerifiedRange range) : offset_(offset), range_(std::move(range)) {}

  Bytes size() const override { return offset_ + Bytes(std::ssize(range_.bytes)); }

  Bytes Gather(Bytes offset, Bytes size, GatherList& list) const override {
    const std::string_view part = range_.bytes.substr((offset - offset_).count(), size.count());
    list.iovecs.push_back({const_cast<char*>(part.data()), part.size()});
    return size;
  }

 private:
  Bytes offset_;
  VerifiedRange range_;
};

}  // namespace

Result<std::shared_ptr<const MediaFile>> MediaFile::Open(ReplicaFile& replica_file) {
  WL_ASSIGN_OR_RETURN(VerifyingReader reader, replica_file.Open());
  std::shared_ptr<MediaFile> file(new MediaFile(std::move(reader)));
  const size_t size = file->size().count();
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file->reader_.descriptor(), 0);
  if (address == MAP_FAILED) return MakeSystemError("map " + replica_file.expected().name());
  file->mapping_.reset(static_cast<char*>(address), [size](char* start) { munmap(start, size); });
  return file;
}

// cachestat(2) is unsuitable: it also counts the pages whose disk read is still in progress.
bool MediaFile::IsInPageCache(Bytes offset, Bytes size) const {
  const auto [block_start, block_end] = reader_.AlignToBlocks(offset, size);
  const int64_t page_size = getpagesize();
  const int64_t start = block_start.count() / page_size * page_size;
  const int64_t length = block_end.count() - start;
  const int64_t page_count = (length + page_size - 1) / page_size;
  std::array<unsigned char, (kMaxReadSize + kChecksumBlockSize).count() / 4096 + 1> flags{};
  if (mincore(mapping_.get() + start, length, flags.data()) != 0) return false;
  return std::ranges::all_of(std::span(flags).first(page_count),
                             [](unsigned char flag) { return (flag & 1) != 0; });
}

bool MediaFile::LoadIntoPageCache(Bytes offset, Bytes size) const {
  posix_fadvise(reader_.descriptor(), offset.count(), kReadaheadSize.count(), POSIX_FADV_WILLNEED);
  return ReadRange(offset, size) != nullptr;
}

std::shared_ptr<const MediaSource> MediaFile::ReadRange(Bytes offset, Bytes size) const {
  VerifiedRange range = reader_.ReadIntactPrefix(offset, size);
  if (std::ssize(range.bytes) != size.count()) return nullptr;
  return std::make_shared<const RangeSource>(offset, std::move(range));
}

}  // namespace wavelength
