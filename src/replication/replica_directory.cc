#include "replication/replica_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "base/quoted_text.h"
#include "base/random.h"
#include "replication/file_type.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr Duration kIncomingFileRetention = 24h;
constexpr size_t kLoadThreadCount = 8;

Status RenameFile(const fs::path& source, const fs::path& target) {
  WL_RETURN_IF_ERROR(RemoveIfOtherType(target, fs::file_type::regular));
  if (::rename(source.c_str(), target.c_str()) == 0) return {};
  return MakeSystemError("rename to " + target.native());
}

}  // namespace

ReplicaDirectory::ReplicaDirectory(const fs::path& data_directory, bool is_durable)
    : titles_path_(data_directory / "titles"),
      incoming_path_(data_directory / "incoming"),
      is_durable_(is_durable) {}

Status ReplicaDirectory::LoadVersions() {
  WL_RETURN_IF_ERROR(CreateDirectories(titles_path_));
  // Two origins would each take the other's files for a second replica, and delete their own.
  Result<FileDescriptor> lock = TryLockDirectory(titles_path_);
  if (!lock) return lock.error().WithContext("each node needs a data_directory of its own");
  directory_lock_ = std::move(*lock);
  WL_RETURN_IF_ERROR(CreateDirectories(incoming_path_));
  if (is_durable_) {
    WL_RETURN_IF_ERROR(SyncPath(titles_path_ / ".."));
    WL_RETURN_IF_ERROR(SyncPath(titles_path_ / "../.."));
  }
  WL_ASSIGN_OR_RETURN(const auto paths, ListDirectory(titles_path_));
  RunInParallel(paths.size(), kLoadThreadCount, [&](size_t index) {
    const fs::path& path = paths[index];
    const Result<uint64_t> version = ParseHash(path.filename().native());
    const Status status = version ? RegisterReplica(*version) : version.error();
    // The files stay, and a copy of the version reuses those that are intact.
    if (!status) spdlog::error("Ignoring replica {}: {}", path.native(), status.error().message);
  });
  return {};
}

std::shared_ptr<const Replica> ReplicaDirectory::FindReplica(uint64_t version) const {
  const std::shared_lock lock(mutex_);
  const auto entry = entries_.find(version);
  return entry != entries_.end() ? entry->second.replica : nullptr;
}

std::shared_ptr<const Title> ReplicaDirectory::FindTitle(uint64_t version) const {
  const auto replica = FindReplica(version);
  return replica ? replica->title : nullptr;
}

std::shared_ptr<ReplicaFile> ReplicaDirectory::FindFile(uint64_t version,
                                                        std::string_view name) const {
  const auto replica = FindReplica(version);
  return replica ? replica->FindFile(name) : nullptr;
}

ReplicaState ReplicaDirectory::GetState(const pb::TitleManifest& manifest) const {
  const auto replica = FindReplica(manifest.version());
  return replica ? replica->GetState(manifest) : ReplicaState::kAbsent;
}

std::vector<std::shared_ptr<const Replica>> ReplicaDirectory::ListReplicas() const {
  const std::shared_lock lock(mutex_);
  std::vector<std::shared_ptr<const Replica>> replicas;
  replicas.reserve(entries_.size());
  for (const auto& [version, entry] : entries_) replicas.push_back(entry.replica);
  return replicas;
}

std::shared_ptr<ReplicaFile> ReplicaDirectory::DrawMediaFile(uint64_t random_bits) const {
  Random random(random_bits);
  const std::shared_lock lock(mutex_);
  if (entries_.empty()) return nullptr;
  size_t bucket = random.DrawIndex(entries_.bucket_count());
  while (entries_.bucket_size(bucket) == 0) bucket = (bucket + 1) % entries_.bucket_count();
  std::vector<std::shared_ptr<ReplicaFile>> files;
  for (auto entry = entries_.begin(bucket); entry != entries_.end(bucket); ++entry) {
    for (const auto& file : entry->second.replica->files) {
      if (IsMediaFileName(file->expected().name()) && !file->is_damaged()) files.push_back(file);
    }
  }
  return files.empty() ? nullptr : files[random.DrawIndex(files.size())];
}

fs::path ReplicaDirectory::GetPath(uint64_t version) const {
  return titles_path_ / FormatHexWord(version);
}

std::set<std::string> ReplicaDirectory::TakeChangedTitleIds() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(changed_title_ids_, {});
}

std::vector<pb::TitleFile> ReplicaDirectory::ListMissingFiles(
    const pb::TitleManifest& manifest) const {
  // During an installation, a file is neither staged nor part of the registered replica.
  const std::scoped_lock lock(installation_mutex_);
  const auto replica = FindReplica(manifest.version());
  std::vector<pb::TitleFile> files;
  for (const pb::TitleFile& file : manifest.files()) {
    if (replica && replica->HasIntactFile(file)) continue;
    std::error_code ignored;
    if (!fs::exists(GetStagedPath(manifest.version(), file), ignored)) files.push_back(file);
  }
  return files;
}

void ReplicaDirectory::StageSharedMedia(const pb::TitleManifest& manifest) {
  std::vector<std::shared_ptr<const Replica>> others = ListReplicas();
  std::erase_if(others, [&](const auto& replica) {
    return replica->title_id != manifest.title_id() || replica->version == manifest.version();
  });
  if (others.empty()) return;
  for (const pb::TitleFile& file : ListMissingFiles(manifest)) {
    if (!IsMediaFileName(file.name())) continue;
    for (const auto& other : others) {
      if (!other->HasIntactFile(file)) continue;
      const Status status =
          StageLink(GetPath(other->version) / file.name(), manifest.version(), file);
      if (status) break;
      spdlog::warn("{} cannot share a file: {}", DescribeVersion(manifest), status.error().message);
    }
  }
}

Status ReplicaDirectory::StageLink(const fs::path& path, uint64_t version,
                                   const pb::TitleFile& file) {
  WL_RETURN_IF_ERROR(CreateDirectories(incoming_path_));
  WL_ASSIGN_OR_RETURN(TemporaryDirectory directory, TemporaryDirectory::Create(incoming_path_));
  IncomingFile incoming{std::move(directory)};
  std::error_code error;
  fs::create_hard_link(path, incoming.GetPath(), error);
  if (error) fs::copy_file(path, incoming.GetPath(), error);  // The file system has no hard links.
  if (error) return MakeError(ErrorCode::kIo, "{}: {}", path.native(), error.message());
  // Without O_NONBLOCK, a FIFO that has replaced the file would block the call.
  WL_ASSIGN_OR_RETURN(incoming.descriptor, OpenFile(incoming.GetPath(), O_RDONLY | O_NONBLOCK));
  return StageFile(incoming, version, file);
}

Result<IncomingFile> ReplicaDirectory::CreateIncomingFile() const {
  WL_RETURN_IF_ERROR(CreateDirectories(incoming_path_));
  WL_ASSIGN_OR_RETURN(TemporaryDirectory directory, TemporaryDirectory::Create(incoming_path_));
  IncomingFile file{std::move(directory)};
  WL_ASSIGN_OR_RETURN(file.descriptor, OpenFile(file.GetPath(), O_RDWR | O_CREAT));
  return file;
}

Status ReplicaDirectory::StageFile(const IncomingFile& incoming, uint64_t version,
                                   const pb::TitleFile& expected) {
  const Result<BlockChecksums> checksums = VerifyFileContents(incoming.descriptor.get(), expected);
  if (!checksums) return checksums.error().WithContext(expected.name());
  const fs::path path = GetStagedPath(version, expected);
  if (IsMediaFileName(expected.name())) WL_RETURN_IF_ERROR(SaveBlockChecksums(path, *checksums));
  if (is_durable_) WL_RETURN_IF_ERROR(SyncPath(incoming.GetPath()));
  return RenameFile(incoming.GetPath(), path);
}

Status ReplicaDirectory::InstallVersion(const pb::TitleManifest& manifest) {
  const uint64_t version = manifest.version();
  const std::scoped_lock lock(installation_mutex_);
  CancelExpiry(version);
  const auto former = FindReplica(version);
  if (former && former->GetState(manifest) == ReplicaState::kIntact) return {};
  WL_RETURN_IF_ERROR(RemoveIfOtherType(GetPath(version), fs::file_type::directory));
  WL_RETURN_IF_ERROR(CreateDirectories(GetPath(version)));
  for (const pb::TitleFile& file : manifest.files()) {
    if (former && former->HasIntactFile(file)) continue;
    const fs::path staged_path = GetStagedPath(version, file);
    const fs::path path = GetPath(version) / file.name();
    WL_RETURN_IF_ERROR(RenameFile(staged_path, path));
    // Only media has block checksums, and missing ones are derived again.
    std::ignore = RenameFile(GetBlockChecksumPath(staged_path), GetBlockChecksumPath(path));
  }
  WL_RETURN_IF_ERROR(WriteReplicaManifest(GetPath(version), manifest, is_durable_));
  if (is_durable_) WL_RETURN_IF_ERROR(SyncPath(titles_path_));
  WL_RETURN_IF_ERROR(RegisterReplica(version));
  if (!FindTitle(version)) {
    return MakeError(ErrorCode::kDataLoss, "no catalog file has version {}",
                     FormatHexWord(version));
  }
  repair_count_ += former != nullptr;
  return {};
}

bool ReplicaDirectory::RetainIfIntact(const pb::TitleManifest& manifest) {
  // The caller relies on this replica, and the scrubber finds a changed file only later.
  if (const auto replica = FindReplica(manifest.version())) {
    for (const auto& file : replica->files) {
      const Result<bool> is_modified = file->CheckAttributes();
      if (is_modified && (*is_modified || file->HasChangedInode()) && !file->is_damaged())
        std::ignore = file->VerifyContents();
    }
  }
  const std::scoped_lock lock(installation_mutex_);
  if (GetState(manifest) != ReplicaState::kIntact) return false;
  CancelExpiry(manifest.version());
  return true;
}

bool ReplicaDirectory::ScheduleExpiry(uint64_t version, Instant time) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(version);
  if (entry == entries_.end()) return false;
  entry->second.expiry = entry->second.expiry.value_or(time);
  return entry->second.expiry <= ReadClock();
}

void ReplicaDirectory::CancelExpiry(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find(version);
  if (entry != entries_.end()) entry->second.expiry.reset();
}

Status ReplicaDirectory::RemoveIfExpired(uint64_t version) {
  const std::scoped_lock installation_lock(installation_mutex_);
  {
    const std::scoped_lock lock(mutex_);
    const auto entry = entries_.find(version);
    if (entry == entries_.end() || entry->second.expiry.value_or(Instant::max()) > ReadClock()) {
      return {};
    }
    entries_.erase(entry);
  }
  return RemoveRecursively(GetPath(version));
}

void ReplicaDirectory::RemoveStaleIncomingFiles() const {
  const auto paths = ListDirectory(incoming_path_);
  if (!paths) return;
  const auto cutoff = fs::file_time_type::clock::now() - kIncomingFileRetention;
  for (const fs::path& path : *paths) {
    // A staged hard link has the modification time of its former version, so only the change time
    // tells when it was staged.
    struct stat status{};
    std::error_code ignored;
    const bool is_new_link =
        ::stat(path.c_str(), &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 1 &&
        std::chrono::seconds(std::time(nullptr) - status.st_ctime) < kIncomingFileRetention;
    if (!is_new_link && fs::last_write_time(path, ignored) < cutoff) fs::remove_all(path, ignored);
  }
}

fs::path ReplicaDirectory::GetStagedPath(uint64_t version, const pb::TitleFile& file) const {
  return incoming_path_ / fmt::format("{}-{}-{}", FormatHexWord(version),
                                      FormatHexWord(file.checksum()), file.name());
}

Status ReplicaDirectory::RegisterReplica(uint64_t version) {
  WL_ASSIGN_OR_RETURN(auto replica,
                      OpenReplica(GetPath(version), FindReplica(version).get(),
                                  std::bind_front(&ReplicaDirectory::RecordDamage, this, version)));
  const std::scoped_lock lock(mutex_);
  changed_title_ids_.insert(replica->title_id);
  entries_[version] = {std::move(replica)};
  return {};
}

void ReplicaDirectory::RecordDamage(uint64_t version, const std::string& title_id,
                                    const Error& damage) {
  // A reader of a version that has just been deleted finds no file.
  if (std::error_code ignored; !FindReplica(version) && !fs::exists(GetPath(version), ignored))
    return;
  spdlog::error("Version {} of title {}: {}", FormatHexWord(version), QuoteText(title_id),
                damage.message);
  ++damaged_file_count_;
  const std::scoped_lock lock(mutex_);
  changed_title_ids_.insert(title_id);
}

}  // namespace wavelength
