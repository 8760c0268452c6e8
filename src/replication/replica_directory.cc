#include "replication/replica_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

namespace fs = std::filesystem;

constexpr char kManifestName[] = ".manifest";  // Not a valid name for a title's own file.
constexpr Duration kIncomingFileRetention = 24h;
constexpr size_t kLoadThreadCount = 8;

// The files were verified before the manifest was written, so only a newer one is read again.
Status CheckInstalledFiles(const fs::path& directory) {
  WL_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(directory / kManifestName));
  pb::TitleManifest manifest;
  if (!manifest.ParseFromString(bytes))
    return MakeError(ErrorCode::kDataLoss, "malformed manifest");
  WL_RETURN_IF_ERROR(ValidateManifest(manifest));
  std::error_code ignored;
  const auto verification_time = fs::last_write_time(directory / kManifestName, ignored);
  for (const pb::TitleFile& expected : manifest.files()) {
    const fs::path path = directory / expected.name();
    if (std::cmp_equal(fs::file_size(path, ignored), expected.size_bytes()) &&
        fs::last_write_time(path, ignored) <= verification_time) {
      continue;
    }
    WL_RETURN_IF_ERROR(VerifyTitleFile(path, expected));
  }
  return {};
}

}  // namespace

ReplicaDirectory::ReplicaDirectory(const fs::path& data_directory, bool is_durable)
    : titles_path_(data_directory / "titles"),
      incoming_path_(data_directory / "incoming"),
      is_durable_(is_durable) {}

Status ReplicaDirectory::LoadVersions() {
  WL_RETURN_IF_ERROR(CreateDirectories(titles_path_));
  WL_RETURN_IF_ERROR(CreateDirectories(incoming_path_));
  if (is_durable_) {
    WL_RETURN_IF_ERROR(SyncPath(titles_path_ / ".."));
    WL_RETURN_IF_ERROR(SyncPath(titles_path_ / "../.."));
  }
  WL_ASSIGN_OR_RETURN(const auto paths, ListDirectory(titles_path_));
  RunInParallel(paths.size(), kLoadThreadCount, [&](size_t index) {
    const fs::path& path = paths[index];
    Status status = CheckInstalledFiles(path);
    if (status) status = RegisterReplica(path);
    // The files stay until an intact copy replaces them, because this may be the last one.
    if (!status) spdlog::error("Ignoring replica {}: {}", path.native(), status.error().message);
  });
  return {};
}

std::shared_ptr<const Title> ReplicaDirectory::FindTitle(uint64_t version) const {
  const std::shared_lock lock(mutex_);
  const auto replica = replicas_.find(version);
  return replica != replicas_.end() ? replica->second.title : nullptr;
}

fs::path ReplicaDirectory::GetPath(uint64_t version) const {
  return titles_path_ / FormatHexWord(version);
}

std::vector<pb::TitleFile> ReplicaDirectory::ListMissingFiles(
    const pb::TitleManifest& manifest) const {
  std::vector<pb::TitleFile> files;
  if (FindTitle(manifest.version())) return files;
  for (const pb::TitleFile& file : manifest.files()) {
    std::error_code ignored;
    if (!fs::exists(GetStagedPath(manifest.version(), file), ignored)) files.push_back(file);
  }
  return files;
}

Result<IncomingFile> ReplicaDirectory::CreateIncomingFile() const {
  WL_ASSIGN_OR_RETURN(TemporaryDirectory directory, TemporaryDirectory::Create(incoming_path_));
  IncomingFile file{std::move(directory)};
  WL_ASSIGN_OR_RETURN(file.descriptor, OpenFile(file.GetPath(), O_WRONLY | O_CREAT));
  return file;
}

Status ReplicaDirectory::StageFile(const IncomingFile& incoming, uint64_t version,
                                   const pb::TitleFile& expected) {
  WL_RETURN_IF_ERROR(VerifyTitleFile(incoming.GetPath(), expected));
  if (is_durable_) WL_RETURN_IF_ERROR(SyncPath(incoming.GetPath()));
  if (::rename(incoming.GetPath().c_str(), GetStagedPath(version, expected).c_str()) == 0)
    return {};
  return MakeSystemError("rename");
}

Status ReplicaDirectory::InstallVersion(const pb::TitleManifest& manifest) {
  const std::scoped_lock lock(installation_mutex_);
  CancelExpiry(manifest.version());
  if (FindTitle(manifest.version())) return {};
  WL_ASSIGN_OR_RETURN(const auto assembly, TemporaryDirectory::Create(incoming_path_));
  WL_RETURN_IF_ERROR(AssembleReplica(manifest, assembly.path()));
  const fs::path path = GetPath(manifest.version());
  WL_RETURN_IF_ERROR(RemoveRecursively(path));  // A damaged copy.
  if (::rename(assembly.path().c_str(), path.c_str()) != 0) return MakeSystemError("rename");
  if (is_durable_) WL_RETURN_IF_ERROR(SyncPath(titles_path_));
  return RegisterReplica(path);
}

bool ReplicaDirectory::ScheduleExpiry(uint64_t version, Instant time) {
  const std::scoped_lock lock(mutex_);
  const auto replica = replicas_.find(version);
  if (replica == replicas_.end()) return false;
  replica->second.expiry = replica->second.expiry.value_or(time);
  return replica->second.expiry <= ReadClock();
}

void ReplicaDirectory::CancelExpiry(uint64_t version) {
  const std::scoped_lock lock(mutex_);
  const auto replica = replicas_.find(version);
  if (replica != replicas_.end()) replica->second.expiry.reset();
}

Status ReplicaDirectory::RemoveIfExpired(uint64_t version) {
  const std::scoped_lock installation_lock(installation_mutex_);
  {
    const std::scoped_lock lock(mutex_);
    const auto replica = replicas_.find(version);
    if (replica == replicas_.end() ||
        replica->second.expiry.value_or(Instant::max()) > ReadClock()) {
      return {};
    }
    replicas_.erase(replica);
  }
  return RemoveRecursively(GetPath(version));
}

void ReplicaDirectory::RemoveStaleIncomingFiles() const {
  const auto paths = ListDirectory(incoming_path_);
  if (!paths) return;
  const auto cutoff = fs::file_time_type::clock::now() - kIncomingFileRetention;
  for (const fs::path& path : *paths) {
    std::error_code ignored;
    if (fs::last_write_time(path, ignored) < cutoff) fs::remove_all(path, ignored);
  }
}

fs::path ReplicaDirectory::GetStagedPath(uint64_t version, const pb::TitleFile& file) const {
  return incoming_path_ / fmt::format("{}-{}-{}", FormatHexWord(version),
                                      FormatHexWord(file.checksum()), file.name());
}

Status ReplicaDirectory::AssembleReplica(const pb::TitleManifest& manifest,
                                         const fs::path& path) const {
  for (const pb::TitleFile& file : manifest.files()) {
    if (::rename(GetStagedPath(manifest.version(), file).c_str(), (path / file.name()).c_str()) !=
        0) {
      return MakeSystemError(file.name());
    }
  }
  return WriteFileAtomically(path / kManifestName, manifest.SerializeAsString(),
                             {.sync = is_durable_});
}

Status ReplicaDirectory::RegisterReplica(const fs::path& path) {
  WL_ASSIGN_OR_RETURN(const auto title, OpenTitleDirectory(path));
  if (path != GetPath(title->version())) {
    return MakeError(ErrorCode::kDataLoss, "the catalog file has version {} instead of {}",
                     FormatHexWord(title->version()), path.filename().native());
  }
  const std::scoped_lock lock(mutex_);
  replicas_[title->version()] = {title};
  return {};
}

}  // namespace wavelength
