#include "origin/driver/media_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "origin/driver/page_cache.h"

namespace wavelength {
namespace {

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
  // A worker's read of cached pages must not start a readahead, which can wait for the disk.
  posix_fadvise(file->reader_.descriptor(), 0, 0, POSIX_FADV_RANDOM);
  return file;
}

bool MediaFile::IsInPageCache(Bytes offset, Bytes size) const {
  const auto [start, end] = reader_.AlignToBlocks(offset, size);
  return CountUncachedBytes(mapping_.get(), start, end - start) == 0_B;
}

std::optional<Bytes> MediaFile::LoadIntoPageCache(Bytes offset, Bytes size, Bytes load_size) const {
  const auto [start, end] = reader_.AlignToBlocks(offset, std::max(size, load_size));
  const Bytes read_size = CountUncachedBytes(mapping_.get(), start, end - start);
  RequestPages(reader_.descriptor(), start, end - start);
  if (ReadRange(offset, size) == nullptr) return std::nullopt;
  WaitForPages(reader_.descriptor(), start, end - start);
  return read_size;
}

std::shared_ptr<const MediaSource> MediaFile::ReadRange(Bytes offset, Bytes size) const {
  VerifiedRange range = reader_.ReadIntactPrefix(offset, size);
  if (std::ssize(range.bytes) != size.count()) return nullptr;
  return std::make_shared<const RangeSource>(offset, std::move(range));
}

}  // namespace wavelength
