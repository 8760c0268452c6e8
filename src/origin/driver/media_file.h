#pragma once

#include <filesystem>
#include <memory>

#include "media/media_source.h"

namespace wavelength {

// An open rendition file that can tell whether a read would wait for the disk. Thread-safe.
class MediaFile {
 public:
  // Blocks on the disk.
  static Result<std::shared_ptr<const MediaFile>> Open(const std::filesystem::path& path);

  const MediaSource& source() const { return *source_; }

  // For these two, the range must lie within the file and not exceed kMaxReadSize.
  bool IsInPageCache(Bytes offset, Bytes size) const;
  // Blocks until the range is in the page cache, and starts to read what follows it.
  Status LoadIntoPageCache(Bytes offset, Bytes size) const;

 private:
  std::unique_ptr<MediaSource> source_;
  std::shared_ptr<char> mapping_;  // Never accessed; mincore(2) needs it.
};

}  // namespace wavelength
