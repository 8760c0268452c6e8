#include "origin/driver/page_cache.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/file_descriptor.h"

namespace wavelength {
namespace {

// Linux truncates a POSIX_FADV_WILLNEED to the device's readahead size, whose default this is.
constexpr Bytes kRequestSize = 128_KiB;

}  // namespace

// cachestat(2) is unsuitable: it also counts the pages whose disk read is still in progress.
Bytes CountUncachedBytes(char* mapping, Bytes offset, Bytes size) {
  const int64_t page_size = getpagesize();
  const int64_t end = (offset + size).count();
  std::array<unsigned char, 512> flags{};
  int64_t uncached_count = 0;
  for (int64_t start = offset.count() / page_size * page_size; start < end;
       start += std::ssize(flags) * page_size) {
    const int64_t length = std::min(end - start, std::ssize(flags) * page_size);
    if (mincore(mapping + start, length, flags.data()) != 0) return size;
    uncached_count +=
        std::ranges::count_if(std::span(flags).first((length + page_size - 1) / page_size),
                              [](unsigned char flag) { return (flag & 1) == 0; });
  }
  return std::min(Bytes(uncached_count * page_size), size);
}

void RequestPages(int descriptor, Bytes offset, Bytes size) {
  for (Bytes start = offset; start < offset + size; start += kRequestSize) {
    posix_fadvise(descriptor, start.count(), std::min(kRequestSize, offset + size - start).count(),
                  POSIX_FADV_WILLNEED);
  }
}

void WaitForPages(int descriptor, Bytes offset, Bytes size) {
  for (Bytes start = offset; start < offset + size; start += kRequestSize) {
    char byte = 0;
    const Bytes end = std::min(start + kRequestSize, offset + size);
    if (pread(descriptor, &byte, 1, end.count() - 1) != 1) return;
  }
}

Bytes LoadFileRange(const std::filesystem::path& path, Bytes offset, Bytes size,
                    PageRetention retention) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  size = std::min(size, Bytes(file ? lseek(file.get(), 0, SEEK_END) : 0) - offset);
  if (size <= 0_B) return 0_B;
  const size_t mapped_size = (offset + size).count();
  void* mapping = mmap(nullptr, mapped_size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return 0_B;
  const Bytes read_size = CountUncachedBytes(static_cast<char*>(mapping), offset, size);
  munmap(mapping, mapped_size);
  const bool evicts = retention == PageRetention::kEvict;
  if (read_size == 0_B || (evicts && read_size < size)) return 0_B;
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
  RequestPages(file.get(), offset, size);
  WaitForPages(file.get(), offset, size);
  if (evicts) posix_fadvise(file.get(), offset.count(), size.count(), POSIX_FADV_DONTNEED);
  return read_size;
}

}  // namespace wavelength
