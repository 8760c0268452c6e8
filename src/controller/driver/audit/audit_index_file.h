#pragma once

#include "controller/driver/audit/audit_segment.h"

// The file of a sealed segment's index; docs/audit.md has the format. A wrong checksum is
// kDataLoss.
namespace wavelength {

Bytes GetIndexFileSize(uint64_t entry_count);

Status WriteIndexFile(const std::filesystem::path& path, const AuditSegment::Summary& summary,
                      std::vector<AuditSegment::IndexEntry> entries);

// Also reads format version 1, which has no checksum.
Result<AuditSegment::Summary> ReadIndexSummary(const std::filesystem::path& path);

// Reads entries of the current format version.
class IndexFileReader {
 public:
  static Result<IndexFileReader> Open(const std::filesystem::path& path,
                                      const AuditSegment::Summary& summary);

  Result<std::vector<AuditSegment::IndexEntry>> ReadEntries(uint64_t begin, uint64_t count) const;
  Result<std::vector<AuditSegment::IndexEntry>> FindEntries(AuditKey key) const;

 private:
  IndexFileReader(FileDescriptor file, const AuditSegment::Summary& summary)
      : file_(std::move(file)), summary_(summary) {}

  FileDescriptor file_;
  AuditSegment::Summary summary_;
};

}  // namespace wavelength
