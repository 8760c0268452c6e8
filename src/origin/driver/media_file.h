#pragma once

#include <memory>
#include <optional>

#include "media/media_source.h"
#include "replication/replica_file.h"

namespace wavelength {

// An open rendition file that can tell whether a read would wait for the disk. Thread-safe.
class MediaFile {
 public:
  // Blocks on the disk.
  static Result<std::shared_ptr<const MediaFile>> Open(ReplicaFile& replica_file);

  Bytes size() const { return reader_.size(); }

  // For the following, the range must lie within the file and not exceed kMaxReadSize.
  bool IsInPageCache(Bytes offset, Bytes size) const;
  // Blocks until `load_size` bytes from `offset`, and at least the range, are in the page cache.
  // Returns how many the disk has read, or nothing if the range is damaged.
  std::optional<Bytes> LoadIntoPageCache(Bytes offset, Bytes size, Bytes load_size = 0_B) const;
  // A source of only that range, or null if it is damaged. It holds the copy that was verified:
  // sendfile(2) would send what the file holds later.
  std::shared_ptr<const MediaSource> ReadRange(Bytes offset, Bytes size) const;

 private:
  explicit MediaFile(VerifyingReader reader) : reader_(std::move(reader)) {}

  VerifyingReader reader_;
  std::shared_ptr<char> mapping_;  // Never accessed; mincore(2) needs it.
};

}  // namespace wavelength
