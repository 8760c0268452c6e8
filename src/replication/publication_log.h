#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/result.h"
#include "protocol/title.pb.h"

namespace wavelength {

// An origin's durable copy of the newest record that it has seen of each title, whether or not it
// holds that title. A restore recovers from it what changed after a backup; docs/store.md has the
// format. Thread-safe.
class PublicationLog {
 public:
  // Reads the entries before the first damaged one. The store supplies the others again.
  explicit PublicationLog(const std::filesystem::path& data_directory);

  // Ignores a record that changes only the origins, or is older than the logged one. Does no I/O.
  void AddRecord(const pb::TitleRecord& record);
  // Returns once the added records are durable. Writes a deleted or truncated file again.
  Status Sync();

  // The logged record of the title, if it is newer than `record`.
  std::optional<pb::TitleRecord> FindNewerRecord(const pb::TitleRecord& record) const;
  void CopyRecords(pb::OriginInventory& inventory) const;

 private:
  bool HasExpectedSize() const;
  Status WritePendingEntries();

  const std::filesystem::path path_;
  mutable std::mutex mutex_;                                  // Guards the following members.
  std::unordered_map<std::string, pb::TitleRecord> records_;  // By title ID.
  std::string pending_entries_;
  size_t file_size_ = 0;  // Of the valid entries. A file of another size is written again.
};

}  // namespace wavelength
