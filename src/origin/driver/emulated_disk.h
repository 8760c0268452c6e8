#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "base/units.h"

namespace wavelength {

// Makes an origin of a local cluster wait as if it read each byte from a disk with one device and
// no page cache. kEmulatedDiskVariable names the file with its rate. Thread-safe.
class EmulatedDisk {
 public:
  // Without that variable, the emulation is never active.
  Status MapRateFile();

  bool IsActive() const { return GetRate() > Rate(); }
  // Blocks until the disk has read `size` bytes after those of all earlier calls.
  void WaitForRead(Bytes size);

 private:
  Rate GetRate() const { return Rate(rate_bps_ ? rate_bps_->load() : 0); }

  std::shared_ptr<const std::atomic<int64_t>> rate_bps_;
  std::mutex mutex_;
  Instant idle_time_{};
};

}  // namespace wavelength
