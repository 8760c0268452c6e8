#include "controller/driver/audit/audit_index_file.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>

#include "base/file.h"

namespace wavelength {
namespace {

using Summary = AuditSegment::Summary;
using IndexEntry = AuditSegment::IndexEntry;
using Magic = std::array<char, 8>;

// Each ends in the format version.
constexpr Magic kMagic{'W', 'L', 'I', 'N', 'D', 'E', 'X', '2'};
constexpr Magic kVersion1Magic{'W', 'L', 'I', 'N', 'D', 'E', 'X', '1'};

struct FileHeader {
  Magic magic = kMagic;
  Summary summary;
  uint64_t checksum = 0;
};

constexpr size_t kVersion1HeaderSize = sizeof(Magic) + offsetof(Summary, ledger_time);

struct StoredEntry {
  IndexEntry entry;
  uint32_t checksum = 0;
};

uint64_t ComputeChecksum(const Summary& summary) { return XXH3_64bits(&summary, sizeof summary); }

// The seed reveals a block that belongs to another offset or file.
uint32_t ComputeChecksum(const IndexEntry& entry, const Summary& summary, uint64_t index) {
  const uint64_t seed = (summary.begin_sequence << 24) + index;
  return static_cast<uint32_t>(XXH3_64bits_withSeed(&entry, sizeof entry, seed));
}

Result<FileHeader> ReadHeader(const FileDescriptor& file) {
  FileHeader header;
  WL_RETURN_IF_ERROR(ReadExactly(file, 0_B, {reinterpret_cast<char*>(&header), sizeof header}));
  if (header.magic == kVersion1Magic) {
    header.summary.ledger_time = Summary::kUnknownTime;
  } else if (header.magic != kMagic || header.checksum != ComputeChecksum(header.summary)) {
    return MakeError(ErrorCode::kDataLoss, "the index has a damaged header");
  }
  return header;
}

}  // namespace

Bytes GetIndexFileSize(uint64_t entry_count) {
  return 1_B * (sizeof(FileHeader) + entry_count * sizeof(StoredEntry));
}

Status WriteIndexFile(const std::filesystem::path& path, const Summary& summary,
                      std::vector<IndexEntry> entries) {
  std::ranges::sort(entries);
  const FileHeader header{.summary = summary, .checksum = ComputeChecksum(summary)};
  std::string contents(reinterpret_cast<const char*>(&header), sizeof header);
  for (size_t index = 0; index < entries.size(); ++index) {
    const StoredEntry stored{entries[index], ComputeChecksum(entries[index], summary, index)};
    contents.append(reinterpret_cast<const char*>(&stored), sizeof stored);
  }
  return WriteFileAtomically(path, contents);
}

Result<Summary> ReadIndexSummary(const std::filesystem::path& path) {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(path, O_RDONLY));
  WL_ASSIGN_OR_RETURN(const FileHeader header, ReadHeader(file));
  if (header.magic == kMagic) return header.summary;
  const Summary& summary = header.summary;
  std::error_code error;
  const uintmax_t entries_size = std::filesystem::file_size(path, error) - kVersion1HeaderSize;
  if (summary.entry_count != entries_size / sizeof(IndexEntry) ||
      summary.end_sequence <= summary.begin_sequence ||
      summary.end_sequence - summary.begin_sequence > summary.entry_count ||
      summary.min_time > summary.max_time || summary.data_size <= 0_B) {
    return MakeError(ErrorCode::kDataLoss, "the index has a contradictory summary");
  }
  return summary;
}

Result<IndexFileReader> IndexFileReader::Open(const std::filesystem::path& path,
                                              const Summary& summary) {
  WL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(path, O_RDONLY));
  WL_ASSIGN_OR_RETURN(const FileHeader header, ReadHeader(file));
  if (header.magic == kMagic) return IndexFileReader(std::move(file), summary);
  return MakeError(ErrorCode::kDataLoss, "the index has format version 1");
}

Result<std::vector<IndexEntry>> IndexFileReader::ReadEntries(uint64_t begin, uint64_t count) const {
  std::vector<StoredEntry> stored(count);
  WL_RETURN_IF_ERROR(
      ReadExactly(file_, GetIndexFileSize(begin),
                  {reinterpret_cast<char*>(stored.data()), count * sizeof stored[0]}));
  std::vector<IndexEntry> entries;
  entries.reserve(count);
  for (const auto& [entry, checksum] : stored) {
    const uint64_t index = begin + entries.size();
    if (checksum != ComputeChecksum(entry, summary_, index)) {
      return MakeError(ErrorCode::kDataLoss, "entry {} of the index is damaged", index);
    }
    entries.push_back(entry);
  }
  return entries;
}

Result<std::vector<IndexEntry>> IndexFileReader::FindEntries(AuditKey key) const {
  Status status;
  const auto read_key = [&](uint32_t index) -> AuditKey {
    const auto entries = ReadEntries(index, 1);
    if (entries) return entries->front().key;
    status = entries.error();
    return 0;
  };
  const auto indices = std::ranges::equal_range(
      std::views::iota(0U, static_cast<uint32_t>(summary_.entry_count)), key, {}, read_key);
  WL_RETURN_IF_ERROR(status);
  if (indices.empty()) return std::vector<IndexEntry>();
  return ReadEntries(indices.front(), indices.size());
}

}  // namespace wavelength
