#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "controller/driver/audit/audit_keys.h"

namespace wavelength {

// Consecutive log batches in one file, with an index by AuditKey; docs/audit.md has the format.
// The index is in memory until the segment is sealed. One thread may call the mutating methods
// while any others call the const ones.
class AuditSegment {
 public:
  struct Summary {
    uint64_t begin_sequence = 0;
    uint64_t end_sequence = 0;
    Duration min_time = Duration::max();  // Unix times of the batches.
    Duration max_time = Duration::min();
    Bytes data_size;
    uint64_t entry_count = 0;

    Bytes GetTotalSize() const;
  };

  struct IndexEntry {
    AuditKey key = 0;
    uint32_t batch_index = 0;  // The batch's sequence number less begin_sequence.
    uint32_t offset = 0;       // In the data file.
    uint32_t unix_seconds = 0;

    auto operator<=>(const IndexEntry&) const = default;
  };

  static Result<std::shared_ptr<AuditSegment>> Create(const std::filesystem::path& directory,
                                                      const pb::LogBatch& first_batch);
  // Without a valid index file, reads the batches up to the first damaged one.
  static Result<std::shared_ptr<AuditSegment>> Open(const std::filesystem::path& data_path);

  // `batch` must follow the last one. A failure leaves the segment unchanged.
  Status Append(const pb::LogBatch& batch);
  Status Sync();
  // Makes the segment durable and read-only.
  Status Seal();
  void RemoveFiles();
  bool is_sealed() const;

  Summary summary() const;
  const std::filesystem::path& data_path() const { return data_path_; }
  // In sequence order.
  Result<std::vector<IndexEntry>> FindEntries(AuditKey key) const;

  // Reads the batch at `offset` of a data file, and advances `offset` past it.
  static Result<pb::LogBatch> ReadBatch(const FileDescriptor& file, Bytes& offset);

 private:
  std::filesystem::path GetIndexPath() const;
  Status LoadSummary();
  void IndexBatch(const pb::LogBatch& batch, Bytes end_offset);

  std::filesystem::path data_path_;
  mutable std::mutex mutex_;
  Summary summary_;
  FileDescriptor file_;              // Until the segment is sealed.
  std::vector<IndexEntry> entries_;  // Until the segment is sealed.
};

}  // namespace wavelength
