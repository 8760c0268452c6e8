#pragma once

#include <atomic>
#include <stop_token>
#include <thread>

#include "replication/replica_directory.h"

namespace wavelength {

// Finds the damage that no reader has met, on two threads of its own. One checks each file's size
// and modification time every few seconds. The other reads every byte, slowly; before that, it
// derives the block checksums that are missing. Thread-safe. `directory` must outlive it.
class ReplicaScrubber {
 public:
  explicit ReplicaScrubber(ReplicaDirectory& directory);

  int64_t scrubbed_byte_count() const { return scrubbed_byte_count_; }
  // Media files whose first read would wait until they are verified whole. 0 until the first count.
  int64_t unverified_file_count() const { return unverified_file_count_; }

 private:
  using FileList = std::vector<std::shared_ptr<ReplicaFile>>;

  // Each makes one pass over the files, and returns the delay before the next.
  Duration CheckAttributes(const std::stop_token& stop);
  Duration VerifyContents(const std::stop_token& stop);

  FileList ListIntactFiles() const;
  // Without `rate`, it reads as fast as the disk allows.
  void VerifyFile(ReplicaFile& file, std::optional<Rate> rate, const std::stop_token& stop);

  ReplicaDirectory& directory_;
  std::atomic<int64_t> scrubbed_byte_count_ = 0;
  std::atomic<int64_t> unverified_file_count_ = 0;
  std::jthread attribute_thread_;
  std::jthread content_thread_;
};

}  // namespace wavelength
