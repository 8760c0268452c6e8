#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/file_descriptor.h"
#include "replication/block_checksums.h"

namespace wavelength {

class ReplicaFile;

// Bytes of a file that matched their checksums. They are a copy, so no later write changes them.
struct VerifiedRange {
  std::unique_ptr<char[]> blocks;  // NOLINT(modernize-avoid-c-arrays): not initialized.
  std::string_view bytes;          // Points into `blocks`.
};

// An open ReplicaFile. Thread-safe.
class VerifyingReader {
 public:
  VerifyingReader(std::shared_ptr<ReplicaFile> file, FileDescriptor descriptor,
                  BlockChecksums checksums);

  Bytes size() const;
  const ReplicaFile& file() const { return *file_; }
  int descriptor() const { return descriptor_.get(); }

  // The offset and the end of the blocks that a read of the range reads.
  std::pair<Bytes, Bytes> AlignToBlocks(Bytes offset, Bytes size) const;

  // Returns the range up to its first damaged block, and marks the file if there is one. The range
  // must lie within size(). May block on the disk.
  VerifiedRange ReadIntactPrefix(Bytes offset, Bytes size) const;

 private:
  std::shared_ptr<ReplicaFile> file_;
  FileDescriptor descriptor_;
  BlockChecksums checksums_;
};

// One file of a replica, through which every read of it passes. A method that finds the file
// missing, unreadable or different from its manifest marks it as damaged, and returns kDataLoss. A
// repair creates another object. Thread-safe; methods that return a Status or a Result block.
class ReplicaFile : public std::enable_shared_from_this<ReplicaFile> {
 public:
  // The file had the `expected` contents at `verification_time`. `on_damage` is called at most
  // once, on any thread, and must not block.
  ReplicaFile(
      const std::filesystem::path& path, pb::TitleFile expected,
      std::filesystem::file_time_type verification_time = {},
      std::function<void(const Error&)> on_damage = [](const Error&) {});

  const pb::TitleFile& expected() const { return expected_; }
  const std::string& path() const { return path_; }
  bool is_damaged() const { return is_damaged_; }
  // Whether Open reads the whole file: release 0.1.1 stored media without block checksums.
  bool LacksBlockChecksums() const;

  // A damaged file still yields its intact blocks. kUnavailable while another call derives the
  // block checksums of media.
  Result<VerifyingReader> Open();
  Result<std::string> ReadContents();

  // Reads every byte, and stores the block checksums of media unless they are correct.
  Status VerifyContents(const ReadPacer& pace_read = {});
  // Reads nothing. Returns whether the file was modified after its last verification.
  Result<bool> CheckAttributes();

  // The same by the inode's change time, which no writer can preserve. A change of the owner or a
  // copy of the disk also sets that, so the scrubber does not use it.
  bool HasChangedInode() const;

  Error MarkDamaged(const Error& cause);

 private:
  Result<FileDescriptor> OpenDescriptor();
  Result<BlockChecksums> DeriveBlockChecksums(int descriptor, const ReadPacer& pace_read);

  const std::string path_;  // A std::filesystem::path takes several times the memory.
  const pb::TitleFile expected_;
  const std::function<void(const Error&)> on_damage_;
  std::atomic<std::filesystem::file_time_type> verification_time_;
  std::atomic<std::filesystem::file_time_type> verified_change_time_;
  std::atomic<bool> is_damaged_ = false;
  std::atomic<bool> is_deriving_checksums_ = false;
};

// Lets the scrub and the copies read a disk only while no viewer waits for it. Thread-safe.
class BackgroundReadGate {
 public:
  // Blocks until a range is in the page cache, or until that has failed.
  using RangeLoader = std::function<void(const ReplicaFile&, Bytes offset, Bytes size)>;

  // Call it at most once. Until then, LoadRange returns at once.
  void SetLoader(RangeLoader loader) {
    loader_ = std::move(loader);
    has_loader_ = true;
  }
  // Call it before reading the range.
  void LoadRange(const ReplicaFile& file, Bytes offset, Bytes size) const {
    if (has_loader_) loader_(file, offset, size);
  }

 private:
  RangeLoader loader_;
  std::atomic<bool> has_loader_ = false;
};

}  // namespace wavelength
