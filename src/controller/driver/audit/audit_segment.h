#pragma once

#include <atomic>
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
  static constexpr Duration kUnknownTime = Duration::max();

  struct Summary {
    uint64_t begin_sequence = 0;
    uint64_t end_sequence = 0;
    Duration min_time = Duration::max();  // Unix times of the batches.
    Duration max_time = Duration::min();
    Bytes data_size;
    uint64_t entry_count = 0;
    // Of the last batch. Absent from an index of format version 1.
    Duration ledger_time = kUnknownTime;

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
  // The call after a failure writes the file again, and fails if that shows lost batches. The
  // segment then ends before them.
  Status Sync();
  // Makes the segment durable and read-only.
  Status Seal();
  void RemoveFiles();
  bool is_sealed() const;
  bool is_removed() const { return is_removed_; }

  Summary summary() const;
  const std::filesystem::path& data_path() const { return data_path_; }
  // In sequence order. Rebuilds an index that is missing, damaged or of format version 1.
  Result<std::vector<IndexEntry>> FindEntries(AuditKey key) const;
  // `sequence` must be in the segment.
  Result<pb::LogBatch> FindBatch(uint64_t sequence) const;

  // Reads the batch at `offset` of a data file, and advances `offset` past it.
  static Result<pb::LogBatch> ReadBatch(const FileDescriptor& file, Bytes& offset);

 private:
  struct Index {
    // `end_offset` follows the batch in the data file.
    void AddBatch(const pb::LogBatch& batch, Bytes end_offset);

    Summary summary;
    std::vector<IndexEntry> entries;
  };

  // Reads the batches up to the first damaged one.
  static Index ScanBatches(const FileDescriptor& file);

  std::filesystem::path GetIndexPath() const;
  void RemoveIndex();
  Status LoadSummary();
  Status RewriteData();
  Result<std::vector<IndexEntry>> ReadEntries(AuditKey key) const;
  Result<std::vector<IndexEntry>> RebuildEntries(AuditKey key) const;

  std::filesystem::path data_path_;
  mutable std::mutex mutex_;
  mutable Index index_;  // It has entries until the segment is sealed.
  FileDescriptor file_;  // Until the segment is sealed.
  bool has_failed_sync_ = false;
  mutable std::mutex rebuild_mutex_;  // Keeps a rebuild from recreating a removed file.
  std::atomic<bool> is_removed_ = false;
};

}  // namespace wavelength
