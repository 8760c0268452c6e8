#include "origin/driver/media_library.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr size_t kMaxOpenFileCount = 8192;
// Closing a file lets the file system reclaim it if its title has been removed.
constexpr Duration kFileIdleTimeout = 60s;

bool IsWithin(Bytes rendition_size, const RangeRead& read) {
  return read.offset >= 0_B && read.offset <= rendition_size - read.size;
}

}  // namespace

auto MediaLibrary::LocateRange(const RangeRead& read, Instant now) -> RangeLocation {
  const auto title = FindTitle(read);
  if (!title || title->is_synthetic()) return RangeLocation::kNoFile;
  const auto file = FindOpenFile(FindReplicaFile(read), now);
  if (!file) return RangeLocation::kDisk;
  if (!IsWithin(file->size(), read)) return RangeLocation::kNoFile;
  return file->IsInPageCache(read.offset, read.size) ? RangeLocation::kPageCache
                                                     : RangeLocation::kDisk;
}

std::shared_ptr<const MediaSource> MediaLibrary::FindSource(const RangeRead& read, Instant now) {
  auto title = FindTitle(read);
  if (!title) return nullptr;
  if (!title->is_synthetic()) {
    const auto file = FindOpenFile(FindReplicaFile(read), now);
    return file && IsWithin(file->size(), read) ? file->ReadRange(read.offset, read.size) : nullptr;
  }
  auto source =
      MakeSyntheticSource(title->recipe(), read.title_version, static_cast<int>(read.rendition));
  if (!IsWithin(source->size(), read)) return nullptr;
  // The deleter keeps the title, and so its trace, alive.
  return {source.release(),
          [title = std::move(title)](const MediaSource* pointer) { delete pointer; }};
}

std::shared_ptr<const Title> MediaLibrary::FindTitle(const RangeRead& read) const {
  auto title = titles_.FindTitle(read.title_version);
  if (!title || std::cmp_greater_equal(read.rendition, title->rendition_count())) return nullptr;
  return taken_down_titles_.Contains(title->id()) ? nullptr : title;
}

std::shared_ptr<ReplicaFile> MediaLibrary::FindReplicaFile(const RangeRead& read) const {
  return titles_.FindFile(read.title_version,
                          GetRenditionFileName(static_cast<int>(read.rendition)));
}

std::shared_ptr<const MediaFile> MediaLibrary::FindOpenFile(const std::shared_ptr<ReplicaFile>& key,
                                                            Instant now) {
  const std::lock_guard lock(mutex_);
  const auto entry = files_.find(key);
  if (entry == files_.end()) return nullptr;
  entry->second.use_time = now;
  return entry->second.file;
}

Result<std::shared_ptr<const MediaFile>> MediaLibrary::OpenMediaFile(
    const std::shared_ptr<ReplicaFile>& key) {
  const Instant now = ReadClock();
  if (auto file = FindOpenFile(key, now)) return file;
  WL_ASSIGN_OR_RETURN(auto file, MediaFile::Open(*key));
  // A close may wait for the disk, so this is destroyed after the lock.
  std::vector<decltype(files_)::node_type> evicted_entries;
  const std::lock_guard lock(mutex_);
  while (!files_.empty() && evicted_entries.size() < 2) {
    const auto oldest = std::ranges::min_element(
        files_, {}, [](const auto& entry) { return entry.second.use_time; });
    const bool is_idle = now - oldest->second.use_time > kFileIdleTimeout;
    if (!is_idle && files_.size() < kMaxOpenFileCount) break;
    evicted_entries.push_back(files_.extract(oldest));
  }
  files_.try_emplace(key, OpenFileEntry{file, now});
  return file;
}

std::optional<Bytes> MediaLibrary::LoadRange(const RangeRead& read, Bytes load_size) {
  if (const auto title = FindTitle(read); title && title->is_synthetic()) return 0_B;
  const std::shared_ptr<ReplicaFile> replica_file = FindReplicaFile(read);
  if (!replica_file) return std::nullopt;
  const auto file = OpenMediaFile(replica_file);
  if (file) {
    if (!IsWithin((*file)->size(), read)) return std::nullopt;
    return (*file)->LoadIntoPageCache(read.offset, read.size, load_size);
  }
  // Damage is logged once, where it is found.
  if (file.error().code == ErrorCode::kIo) {
    spdlog::error("title {:016x}: {}", read.title_version, file.error().message);
  }
  return std::nullopt;
}

}  // namespace wavelength
