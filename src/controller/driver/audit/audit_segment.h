#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "controller/driver/audit/compact/compact_segment.h"

namespace wavelength {

// Consecutive log batches in one file, with an index by AuditKey; docs/audit.md has the format.
// The index is in memory until the segment is sealed. A CompactSegment can then replace both files.
// One thread may call the mutating methods while any others call the const ones.
class AuditSegment {
 public:
  static constexpr std::string_view kPlainExtension = ".log";
  static constexpr std::string_view kCompactExtension = ".compact";

  using Summary = SegmentSummary;

  struct IndexEntry {
    AuditKey key = 0;
    uint32_t batch_index = 0;  // The batch's sequence number less begin_sequence.
    uint32_t offset = 0;       // In the data file.
    uint32_t unix_seconds = 0;

    auto operator<=>(const IndexEntry&) const = default;
  };

  static Result<std::shared_ptr<AuditSegment>> Create(const std::filesystem::path& directory,
                                                      const pb::LogBatch& first_batch);
  // Without a valid index file, reads the batches up to the first damaged one. `path` has
  // either extension. If both files exist, as after a crash, it deletes the plain one only if the
  // compact one is intact and has all of its batches.
  static Result<std::shared_ptr<AuditSegment>> Open(const std::filesystem::path& path);

  // `batch` must follow the last one. A failure leaves the segment unchanged.
  Status Append(const pb::LogBatch& batch);
  // The call after a failure writes the file again, and fails if that shows lost batches. The
  // segment then ends before them.
  Status Sync();
  // Makes the segment durable and read-only.
  Status Seal();
  // Returns the compact file of a sealed segment, and writes nothing. It takes about a second.
  Result<std::string> BuildCompactFile() const;
  // Makes `contents` durable and reads it back, and only then deletes the plain files.
  Status ReplacePlainFiles(std::string_view contents);
  void RemoveFiles();
  bool is_sealed() const;
  bool is_compact() const { return GetCompactSegment() != nullptr; }
  bool is_removed() const { return is_removed_; }

  Summary summary() const;
  const std::filesystem::path& data_path() const { return data_path_; }
  std::filesystem::path GetFileName() const;  // Of the file that has the batches now.
  // Returns false once `visit` does.
  Result<bool> VisitBatches(const BatchQuery& query, CompactTableCache& cache,
                            const BatchVisitor& visit) const;
  // Of a plain file, in sequence order. Rebuilds an index that is missing, damaged or of format
  // version 1.
  Result<std::vector<IndexEntry>> FindEntries(AuditKey key) const;
  // `sequence` must be in the segment.
  Result<pb::LogBatch> FindBatch(uint64_t sequence, CompactTableCache& cache) const;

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
  std::filesystem::path GetCompactPath() const;
  std::shared_ptr<const CompactSegment> GetCompactSegment() const;
  Status OpenPlainFile();
  // Requires that `compact` is durable.
  void UseCompactSegment(CompactSegment compact);
  void RemovePlainFiles();
  void RemoveIndex();
  Status LoadSummary();
  Status RewriteData();
  Result<std::vector<IndexEntry>> ReadEntries(AuditKey key) const;
  Result<std::vector<IndexEntry>> RebuildEntries(AuditKey key) const;

  std::filesystem::path data_path_;
  mutable std::mutex mutex_;
  mutable Index index_;                            // It has entries until the segment is sealed.
  FileDescriptor file_;                            // Until the segment is sealed.
  std::shared_ptr<const CompactSegment> compact_;  // Null while the batches are in data_path_.
  bool has_failed_sync_ = false;
  mutable std::mutex rebuild_mutex_;  // Keeps a rebuild from recreating a removed file.
  std::atomic<bool> is_removed_ = false;
};

}  // namespace wavelength
