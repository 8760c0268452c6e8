#pragma once

#include <filesystem>
#include <optional>
#include <stop_token>
#include <vector>

#include "store/etcd_client.h"

// Hashes of the keys and values that one etcd member has at a revision. Intact members have equal
// ones, whether they run or not. etcd's database has no checksum of its own.
namespace wavelength {

using EtcdDigest = uint64_t;

// As etcd reads a range: an `end` of one zero byte is no bound.
bool ContainsKey(const EtcdKeyRange& keys, std::string_view key);

// The history in the database of a stopped member. Immutable.
class EtcdHistory {
 public:
  struct LastChange {
    std::string key;
    std::optional<std::string> value;  // Absent for a deletion.
  };

  // The history is empty if the directory has no database.
  static Result<EtcdHistory> Load(const std::filesystem::path& etcd_directory);

  EtcdRevision last_revision() const { return last_revision_; }
  uint64_t applied_index() const { return applied_index_; }  // In the Raft log.
  bool has_alarm() const { return has_alarm_; }              // etcd then refuses puts.
  // One of the keys that the last revision has changed. Absent if that is compacted.
  const std::optional<LastChange>& last_change() const { return last_change_; }
  // The revisions of the keys of `keys` that exist.
  std::vector<EtcdRevision> ListRevisions(const EtcdKeyRange& keys) const;
  // Absent if `revision` is compacted or in the future.
  std::optional<EtcdDigest> ComputeDigest(EtcdRevision revision) const;

 private:
  struct Change {
    std::string key;
    uint64_t key_hash = 0;
    EtcdRevision revision = 0;
    EtcdDigest entry_hash = 0;  // 0 for a deletion.
  };

  Status AddBoltEntry(std::string_view bucket, std::string_view key, std::string_view value);

  std::vector<Change> changes_;  // By key_hash, and then oldest first.
  EtcdRevision compacted_revision_ = 0;
  EtcdRevision finished_compaction_revision_ = 0;
  EtcdRevision last_revision_ = 0;
  uint64_t applied_index_ = 0;
  bool has_alarm_ = false;
  std::optional<LastChange> last_change_;
};

// Reads every key of the one running member that `member` reaches, in short pages. Blocks. Fails if
// `revision` is in the future, or is compacted before the last page.
Result<EtcdDigest> ReadEtcdDigest(const EtcdClient& member, EtcdRevision revision,
                                  const std::stop_token& stop);

}  // namespace wavelength
