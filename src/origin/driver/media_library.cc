#include "origin/driver/media_library.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <vector>

#include "media/title_files.h"

namespace wavelength {
namespace {

constexpr size_t kDiskThreadCount = 16;
constexpr size_t kMaxPendingLoadCount = 8192;
constexpr size_t kMaxOpenFileCount = 8192;
// Closing a file lets the file system reclaim it if its title has been removed.
constexpr Duration kFileIdleTimeout = 60s;

bool IsWithin(const MediaSource& source, const RangeRead& read) {
  return read.offset >= 0_B && read.offset <= source.size() - read.size;
}

}  // namespace

bool MediaLibrary::NeedsLoad(const RangeRead& read, Instant now) {
  const auto title = FindTitle(read);
  if (!title || title->is_synthetic()) return false;
  const auto file = FindOpenFile(read, now);
  return !file || (IsWithin(file->source(), read) && !file->IsInPageCache(read.offset, read.size));
}

void MediaLibrary::LoadRange(const RangeRead& read, std::function<void(bool)> on_done) {
  const std::lock_guard lock(mutex_);
  if (is_stopped_) return;
  if (pending_load_count_ >= kMaxPendingLoadCount) return on_done(false);
  ++pending_load_count_;
  if (!disk_threads_) disk_threads_.emplace(kDiskThreadCount);
  boost::asio::post(*disk_threads_, [this, read, on_done = std::move(on_done)] {
    const Status status = LoadBlocking(read);
    if (!status) spdlog::error("title {:016x}: {}", read.title_version, status.error().message);
    on_done(status.has_value());
    const std::lock_guard count_lock(mutex_);
    --pending_load_count_;
  });
}

std::shared_ptr<const MediaSource> MediaLibrary::FindSource(const RangeRead& read, Instant now) {
  auto title = FindTitle(read);
  if (!title) return nullptr;
  std::shared_ptr<const MediaSource> source;
  if (title->is_synthetic()) {
    auto synthetic =
        MakeSyntheticSource(title->recipe(), read.title_version, static_cast<int>(read.rendition));
    // The deleter keeps the title, and so its trace, alive.
    source.reset(synthetic.release(),
                 [title = std::move(title)](const MediaSource* pointer) { delete pointer; });
  } else if (const auto file = FindOpenFile(read, now)) {
    source = {file, &file->source()};
  }
  return source && IsWithin(*source, read) ? source : nullptr;
}

void MediaLibrary::Stop() {
  if (const std::lock_guard lock(mutex_); std::exchange(is_stopped_, true)) return;
  disk_threads_.reset();
}

std::shared_ptr<const Title> MediaLibrary::FindTitle(const RangeRead& read) const {
  auto title = titles_.FindTitle(read.title_version);
  if (!title || std::cmp_greater_equal(read.rendition, title->rendition_count())) return nullptr;
  return title;
}

std::shared_ptr<const MediaFile> MediaLibrary::FindOpenFile(const RangeRead& read, Instant now) {
  const std::lock_guard lock(mutex_);
  const auto entry = files_.find({read.title_version, read.rendition});
  if (entry == files_.end()) return nullptr;
  entry->second.use_time = now;
  return entry->second.file;
}

Result<std::shared_ptr<const MediaFile>> MediaLibrary::OpenMediaFile(const RangeRead& read) {
  const Instant now = ReadClock();
  if (auto file = FindOpenFile(read, now)) return file;
  WL_ASSIGN_OR_RETURN(auto file,
                      MediaFile::Open(titles_.GetTitleDirectory(read.title_version) /
                                      GetRenditionFileName(static_cast<int>(read.rendition))));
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
  files_.try_emplace({read.title_version, read.rendition}, OpenFileEntry{file, now});
  return file;
}

Status MediaLibrary::LoadBlocking(const RangeRead& read) {
  WL_ASSIGN_OR_RETURN(const auto file, OpenMediaFile(read));
  if (!IsWithin(file->source(), read)) {
    return MakeInvalidArgument("rendition {} has no {} bytes at offset {}", read.rendition,
                               read.size.count(), read.offset.count());
  }
  return file->LoadIntoPageCache(read.offset, read.size);
}

}  // namespace wavelength
