#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <unordered_map>

#include "base/file.h"
#include "catalog/title.h"
#include "protocol/title.pb.h"

namespace wavelength {

// A file that is being received. Destruction deletes it unless it was staged.
struct IncomingFile {
  std::filesystem::path GetPath() const { return directory.path() / "file"; }

  TemporaryDirectory directory;
  FileDescriptor descriptor;
};

// The title versions on one node's disk. A version's files are received, verified and staged one by
// one, and then installed with one rename, so an installed version is complete. Thread-safe.
// Manifests and file names must have been validated.
class ReplicaDirectory {
 public:
  // A directory that is not durable is a cache, and syncs nothing.
  ReplicaDirectory(const std::filesystem::path& data_directory, bool is_durable);

  // Finds the installed versions, and omits those with a missing or modified file. Call first.
  Status LoadVersions();

  // Null unless the version is installed. Does no I/O.
  std::shared_ptr<const Title> FindTitle(uint64_t version) const;
  std::filesystem::path GetPath(uint64_t version) const;

  // The files that InstallVersion still needs.
  std::vector<pb::TitleFile> ListMissingFiles(const pb::TitleManifest& manifest) const;
  Result<IncomingFile> CreateIncomingFile() const;
  // kDataLoss unless `incoming` has the checksum of `expected`.
  Status StageFile(const IncomingFile& incoming, uint64_t version, const pb::TitleFile& expected);
  // For an installed version, only cancels its expiry.
  Status InstallVersion(const pb::TitleManifest& manifest);

  // Sets the time from which RemoveIfExpired deletes a version, unless one is set. Returns whether
  // that time has come.
  bool ScheduleExpiry(uint64_t version, Instant time);
  void CancelExpiry(uint64_t version);
  Status RemoveIfExpired(uint64_t version);

  // Deletes what abandoned transfers left behind.
  void RemoveStaleIncomingFiles() const;

 private:
  struct Replica {
    std::shared_ptr<const Title> title;
    std::optional<Instant> expiry;
  };

  std::filesystem::path GetStagedPath(uint64_t version, const pb::TitleFile& file) const;
  Status AssembleReplica(const pb::TitleManifest& manifest,
                         const std::filesystem::path& path) const;
  Status RegisterReplica(const std::filesystem::path& path);

  const std::filesystem::path titles_path_;
  const std::filesystem::path incoming_path_;
  const bool is_durable_;
  std::mutex installation_mutex_;    // Serializes changes of titles_path_. Locked before mutex_.
  mutable std::shared_mutex mutex_;  // Guards replicas_; never held during I/O.
  std::unordered_map<uint64_t, Replica> replicas_;
};

}  // namespace wavelength
