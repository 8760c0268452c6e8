#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <shared_mutex>
#include <unordered_map>

#include "base/file.h"
#include "replication/replica.h"

namespace wavelength {

// A file that is being received. Destruction deletes it unless it was staged.
struct IncomingFile {
  std::filesystem::path GetPath() const { return directory.path() / "file"; }

  TemporaryDirectory directory;
  FileDescriptor descriptor;
};

// The title versions on one node's disk. A version's files are received, verified and staged one by
// one, and then installed with the manifest last, so an installed version is complete. A repair
// takes the same steps for the damaged files. Thread-safe. Manifests and file names must have been
// validated.
class ReplicaDirectory {
 public:
  // A directory that is not durable is a cache, and syncs nothing.
  ReplicaDirectory(const std::filesystem::path& data_directory, bool is_durable);

  // Finds the installed versions. Call first. Fails if another node uses the directory.
  Status LoadVersions();

  // These do no I/O. A pointer is null unless the version is installed.
  std::shared_ptr<const Replica> FindReplica(uint64_t version) const;
  std::shared_ptr<const Title> FindTitle(uint64_t version) const;
  std::shared_ptr<ReplicaFile> FindFile(uint64_t version, std::string_view name) const;
  ReplicaState GetState(const pb::TitleManifest& manifest) const;
  std::vector<std::shared_ptr<const Replica>> ListReplicas() const;
  // The media file that `random_bits` select. Null if their version has none, or there is none.
  std::shared_ptr<ReplicaFile> DrawMediaFile(uint64_t random_bits) const;
  std::filesystem::path GetPath(uint64_t version) const;
  // The titles of which a version was installed or found damaged since the previous call.
  std::set<std::string> TakeChangedTitleIds();
  BackgroundReadGate& read_gate() { return read_gate_; }
  // Totals since the start.
  int64_t damaged_file_count() const { return damaged_file_count_; }
  int64_t repair_count() const { return repair_count_; }

  // The files that InstallVersion still needs.
  std::vector<pb::TitleFile> ListMissingFiles(const pb::TitleManifest& manifest) const;
  // Stages each missing media file that another version of the title has too, as a hard link. It
  // reads the file, and skips one that is damaged.
  void StageSharedMedia(const pb::TitleManifest& manifest);
  Result<IncomingFile> CreateIncomingFile() const;
  // kDataLoss unless `incoming` has the checksum of `expected`.
  Status StageFile(const IncomingFile& incoming, uint64_t version, const pb::TitleFile& expected);
  // For an intact version, only cancels its expiry.
  Status InstallVersion(const pb::TitleManifest& manifest);

  // Sets the time from which RemoveIfExpired deletes a version, unless one is set. Returns whether
  // that time has come.
  bool ScheduleExpiry(uint64_t version, Instant time);
  void CancelExpiry(uint64_t version);
  // Returns whether the version is intact, and then cancels its expiry.
  bool RetainIfIntact(const pb::TitleManifest& manifest);
  Status RemoveIfExpired(uint64_t version);

  // Deletes what abandoned transfers left behind.
  void RemoveStaleIncomingFiles() const;

 private:
  struct Entry {
    std::shared_ptr<const Replica> replica;
    std::optional<Instant> expiry;
  };

  std::filesystem::path GetStagedPath(uint64_t version, const pb::TitleFile& file) const;
  Status StageLink(const std::filesystem::path& path, uint64_t version, const pb::TitleFile& file);
  Status RegisterReplica(uint64_t version);
  void RecordDamage(uint64_t version, const std::string& title_id, const Error& damage);

  const std::filesystem::path titles_path_;
  const std::filesystem::path incoming_path_;
  const bool is_durable_;
  FileDescriptor directory_lock_;
  BackgroundReadGate read_gate_;
  std::atomic<int64_t> damaged_file_count_ = 0;
  std::atomic<int64_t> repair_count_ = 0;
  // Serializes changes of titles_path_. Locked before mutex_.
  mutable std::mutex installation_mutex_;
  mutable std::shared_mutex mutex_;  // Guards the following members; never held during I/O.
  std::unordered_map<uint64_t, Entry> entries_;
  std::set<std::string> changed_title_ids_;
};

}  // namespace wavelength
