#include "replication/replica_scrubber.h"

#include <algorithm>
#include <random>

#include "base/periodic_thread.h"

namespace wavelength {
namespace {

constexpr Duration kMinAttributeCheckInterval = 2s;
constexpr int kIdleToBusyRatio = 100;  // Limits the attribute checks to 1% of a core.

constexpr Duration kScrubInterval = 20s;  // From the end of one pass to the start of the next.
constexpr Duration kMaxScrubDuration = 14 * 24h;
constexpr Rate kMinScrubRate = 64_Mbps;
// A small file costs a disk about as much as reading this many bytes.
constexpr Bytes kMinReadCost = 128_KiB;
constexpr Bytes kLoadSize = 2_MiB;

}  // namespace

ReplicaScrubber::ReplicaScrubber(ReplicaDirectory& directory)
    : directory_(directory),
      attribute_thread_(
          StartPeriodicThread(std::bind_front(&ReplicaScrubber::CheckAttributes, this))),
      content_thread_(
          StartPeriodicThread(std::bind_front(&ReplicaScrubber::VerifyContents, this))) {}

Duration ReplicaScrubber::CheckAttributes(const std::stop_token& stop) {
  const Instant start = ReadClock();
  FileList files = ListIntactFiles();
  std::erase_if(files, [&](const auto& file) {
    if (stop.stop_requested()) return true;
    const Result<bool> is_modified = file->CheckAttributes();
    return !is_modified || !*is_modified;
  });
  const Duration busy_time = ReadClock() - start;
  for (const auto& file : files) VerifyFile(*file, std::nullopt, stop);
  return std::max(kMinAttributeCheckInterval, busy_time * kIdleToBusyRatio);
}

Duration ReplicaScrubber::VerifyContents(const std::stop_token& stop) {
  FileList files = ListIntactFiles();
  FileList unverified_files;
  std::ranges::copy_if(files, std::back_inserter(unverified_files),
                       &ReplicaFile::LacksBlockChecksums);
  unverified_file_count_ = std::ssize(unverified_files);
  for (const auto& file : unverified_files) {
    if (file->LacksBlockChecksums()) VerifyFile(*file, std::nullopt, stop);
    --unverified_file_count_;
  }

  // A node that restarts during each pass must still reach every file.
  std::ranges::shuffle(files, std::mt19937(std::random_device()()));
  double bit_count = 0;
  for (const auto& file : files)
    bit_count += 8.0 * static_cast<double>(file->expected().size_bytes());
  const Rate rate =
      std::max(kMinScrubRate, Rate(static_cast<int64_t>(bit_count / ToSeconds(kMaxScrubDuration))));
  for (const auto& file : files) VerifyFile(*file, rate, stop);
  return kScrubInterval;
}

ReplicaScrubber::FileList ReplicaScrubber::ListIntactFiles() const {
  FileList files;
  for (const auto& replica : directory_.ListReplicas()) {
    std::ranges::remove_copy_if(replica->files, std::back_inserter(files),
                                &ReplicaFile::is_damaged);
  }
  return files;
}

void ReplicaScrubber::VerifyFile(ReplicaFile& file, std::optional<Rate> rate,
                                 const std::stop_token& stop) {
  if (stop.stop_requested() || file.is_damaged()) return;
  Instant read_time = ReadClock();
  Bytes offset;
  Bytes loaded_offset;
  // The file reports its own damage, and the next pass repeats a read that failed otherwise.
  std::ignore = file.VerifyContents([&](Bytes size) -> Status {
    scrubbed_byte_count_ += size.count();
    if (rate) {
      std::this_thread::sleep_for(read_time + std::max(size, kMinReadCost) / *rate - ReadClock());
      read_time = ReadClock();
    }
    offset += size;
    if (loaded_offset < offset + size) {
      directory_.read_gate().LoadRange(file, offset, kLoadSize);
      loaded_offset = offset + kLoadSize;
    }
    return CheckNotStopping(stop);
  });
}

}  // namespace wavelength
