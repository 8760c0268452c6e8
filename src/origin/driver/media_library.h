#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "node/core/range_read.h"
#include "node/driver/denylist.h"
#include "origin/driver/media_file.h"
#include "replication/origin_titles.h"

namespace wavelength {

// Gives an origin's workers the bytes of its titles. Only LoadRange waits for the disk.
// Thread-safe. `titles` must outlive it.
class MediaLibrary {
 public:
  explicit MediaLibrary(const OriginTitles& titles) : titles_(titles) {}

  enum class RangeLocation {
    kNoFile,  // The title is generated, or the origin lacks the range.
    kPageCache,
    kDisk,  // FindSource would fail or block until LoadRange has returned.
  };
  RangeLocation LocateRange(const RangeRead& read, Instant now);

  // Opens the file, and blocks as MediaFile::LoadIntoPageCache does. Empty if that fails.
  std::optional<Bytes> LoadRange(const RangeRead& read, Bytes load_size);

  // Null if the origin cannot serve `read`, or its bytes are damaged.
  std::shared_ptr<const MediaSource> FindSource(const RangeRead& read, Instant now);

  // By title ID. Refusing their reads stops a relay that no controller can tell of a takedown.
  Denylist& taken_down_titles() { return taken_down_titles_; }

 private:
  struct OpenFileEntry {
    std::shared_ptr<const MediaFile> file;
    Instant use_time{};
  };

  // Null unless the origin may serve the title and the title has the rendition.
  std::shared_ptr<const Title> FindTitle(const RangeRead& read) const;
  std::shared_ptr<ReplicaFile> FindReplicaFile(const RangeRead& read) const;
  std::shared_ptr<const MediaFile> FindOpenFile(const std::shared_ptr<ReplicaFile>& key,
                                                Instant now);
  Result<std::shared_ptr<const MediaFile>> OpenMediaFile(const std::shared_ptr<ReplicaFile>& key);

  const OriginTitles& titles_;
  Denylist taken_down_titles_;
  std::mutex mutex_;                                             // Guards files_.
  std::map<std::shared_ptr<ReplicaFile>, OpenFileEntry> files_;  // A repaired file has a new key.
};

}  // namespace wavelength
