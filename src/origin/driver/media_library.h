#pragma once

#include <boost/asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>

#include "node/core/range_read.h"
#include "node/driver/denylist.h"
#include "origin/driver/media_file.h"
#include "replication/origin_titles.h"

namespace wavelength {

// Gives an origin's workers the bytes of its titles without ever making them wait for the disk.
// Thread-safe. `titles` must outlive it.
class MediaLibrary {
 public:
  explicit MediaLibrary(const OriginTitles& titles) : titles_(titles) {}
  ~MediaLibrary() { Stop(); }

  // True if `read` must be loaded before it is answered.
  bool NeedsLoad(const RangeRead& read, Instant now);

  // Opens the file and reads the range into the page cache on another thread, which then calls
  // `on_done`. If the queue is full, it calls `on_done` at once.
  void LoadRange(const RangeRead& read, std::function<void(bool is_loaded)> on_done);

  // Null if the origin cannot serve `read`, or its bytes are damaged.
  std::shared_ptr<const MediaSource> FindSource(const RangeRead& read, Instant now);

  // By title ID. Refusing their reads stops a relay that no controller can tell of a takedown.
  Denylist& taken_down_titles() { return taken_down_titles_; }

  // Waits for the running loads. The others, and later ones, never complete.
  void Stop();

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
  bool LoadBlocking(const RangeRead& read);

  const OriginTitles& titles_;
  Denylist taken_down_titles_;
  std::mutex mutex_;                                             // Guards the remaining members.
  std::map<std::shared_ptr<ReplicaFile>, OpenFileEntry> files_;  // A repaired file has a new key.
  size_t pending_load_count_ = 0;
  bool is_stopped_ = false;
  std::optional<boost::asio::thread_pool> disk_threads_;  // Started by the first load.
};

}  // namespace wavelength
