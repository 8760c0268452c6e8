#include "origin/driver/emulated_disk.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include "base/cluster_config.h"
#include "base/file.h"

namespace wavelength {

Status EmulatedDisk::MapRateFile() {
  const char* path = std::getenv(kEmulatedDiskVariable);  // NOLINT(concurrency-mt-unsafe)
  if (path == nullptr) return {};
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  constexpr off_t kSize = sizeof(int64_t);
  if (lseek(file.get(), 0, SEEK_END) != kSize) {
    return MakeInvalidArgument("{}={}: expected a file of {} bytes", kEmulatedDiskVariable, path,
                               kSize);
  }
  void* address = mmap(nullptr, kSize, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return MakeSystemError(fmt::format("map {}", path));
  rate_bps_.reset(static_cast<std::atomic<int64_t>*>(address),
                  [](std::atomic<int64_t>* start) { munmap(start, kSize); });
  return {};
}

void EmulatedDisk::WaitForRead(Bytes size) {
  const Rate rate = GetRate();
  if (rate <= Rate()) return;
  std::unique_lock lock(mutex_);
  const Instant end_time = idle_time_ = std::max(idle_time_, ReadClock()) + size / rate;
  lock.unlock();
  std::this_thread::sleep_until(end_time);
}

}  // namespace wavelength
