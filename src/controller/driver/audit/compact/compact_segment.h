#pragma once

#include <deque>
#include <filesystem>
#include <memory>
#include <mutex>

#include "base/file_descriptor.h"
#include "controller/driver/audit/compact/column_model.h"
#include "controller/driver/audit/segment_types.h"

// A sealed audit segment in one compressed file with its index; docs/audit.md has the format.
// Damage is kDataLoss.
namespace wavelength {

// Returns the file of `batches`, which are serialized and consecutive. Fails unless it decodes to
// exactly those bytes.
Result<std::string> BuildCompactSegment(std::vector<std::string> batches);

struct CompactSegmentTables;

// Keeps the decoded tables of the files that were read last. Thread-safe.
class CompactTableCache {
 public:
  // `checksum` is that of the file's header.
  std::shared_ptr<const CompactSegmentTables> FindTables(uint64_t checksum);
  void AddTables(uint64_t checksum, std::shared_ptr<const CompactSegmentTables> tables);

 private:
  std::mutex mutex_;
  std::deque<std::pair<uint64_t, std::shared_ptr<const CompactSegmentTables>>> entries_;
};

// Immutable. It keeps no file open.
class CompactSegment {
 public:
  static Result<CompactSegment> Open(std::filesystem::path path);

  // Its data_size is the size of the file, and its entry_count is 0.
  const SegmentSummary& summary() const { return header_.summary; }
  // Reads the whole file.
  Status VerifyChecksum() const;
  // Returns false once `visit` does. Where the index is damaged, it reads every batch.
  Result<bool> VisitBatches(const BatchQuery& query, CompactTableCache& cache,
                            const BatchVisitor& visit) const;

  struct Header {
    std::array<char, 8> magic{};
    SegmentSummary summary;
    uint32_t block_count = 0;
    uint32_t bucket_bit_count = 0;
    uint32_t tables_offset = 0;
    uint32_t tables_size = 0;
    uint64_t tables_checksum = 0;
    uint64_t body_checksum = 0;  // Of all that follows the header.
    uint64_t checksum = 0;       // Of the preceding fields.
  };

 private:
  CompactSegment(std::filesystem::path path, const Header& header)
      : path_(std::move(path)), header_(header) {}

  // In ascending order.
  std::vector<uint32_t> ListBlocks(const FileDescriptor& file, AuditKey key) const;
  Result<std::shared_ptr<const CompactSegmentTables>> LoadTables(const FileDescriptor& file,
                                                                 CompactTableCache& cache) const;

  std::filesystem::path path_;
  Header header_;
};

}  // namespace wavelength
