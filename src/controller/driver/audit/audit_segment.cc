#include "controller/driver/audit/audit_segment.h"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <ranges>
#include <span>

#include "base/file.h"

namespace wavelength {
namespace {

static_assert(std::endian::native == std::endian::little);

// Each ends in the format version.
constexpr std::string_view kDataMagic = "WLAUDIT1";
constexpr std::string_view kIndexMagic = "WLINDEX1";
constexpr Bytes kMagicSize = 8_B;
constexpr uint32_t kMaxBatchSize = 16 << 20;

struct BatchHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

uint32_t ComputeChecksum(std::string_view data) {
  return static_cast<uint32_t>(XXH3_64bits(data.data(), data.size()));
}

template <typename T>
std::string_view ViewBytes(const T* values, size_t count) {
  return {reinterpret_cast<const char*>(values), count * sizeof(T)};
}

template <typename T>
Status ReadAt(const FileDescriptor& file, Bytes offset, T* values, size_t count) {
  const ssize_t size = pread(file.get(), values, count * sizeof(T), offset.count());
  if (size < 0) return MakeSystemError("pread");
  if (std::cmp_equal(size, count * sizeof(T))) return {};
  return MakeError(ErrorCode::kDataLoss, "the file is truncated after offset {}", offset.count());
}

Status CheckMagic(const FileDescriptor& file, std::string_view expected) {
  std::string magic(expected.size(), '\0');
  WL_RETURN_IF_ERROR(ReadAt(file, 0_B, magic.data(), magic.size()));
  if (magic == expected) return {};
  return MakeError(ErrorCode::kDataLoss, "the file does not start with {}", expected);
}

std::string FormatDataFileName(uint64_t begin_sequence) {
  return fmt::format("{:020}.log", begin_sequence);
}

Bytes GetEntryOffset(size_t index) {
  return kMagicSize +
         1_B * (sizeof(AuditSegment::Summary) + index * sizeof(AuditSegment::IndexEntry));
}

}  // namespace

Bytes AuditSegment::Summary::GetTotalSize() const {
  return data_size + GetEntryOffset(entry_count);
}

Result<std::shared_ptr<AuditSegment>> AuditSegment::Create(const std::filesystem::path& directory,
                                                           const pb::LogBatch& first_batch) {
  auto segment = std::make_shared<AuditSegment>();
  segment->data_path_ = directory / FormatDataFileName(first_batch.sequence());
  segment->summary_.data_size = kMagicSize;
  const auto write_file = [&]() -> Status {
    WL_ASSIGN_OR_RETURN(segment->file_,
                        OpenFile(segment->data_path_, O_CREAT | O_TRUNC | O_RDWR, 0600));
    WL_RETURN_IF_ERROR(WriteAll(segment->file_.get(), kDataMagic));
    return segment->Append(first_batch);
  };
  const Status status = write_file();
  if (status) return segment;
  segment->RemoveFiles();
  return status.error();
}

Result<std::shared_ptr<AuditSegment>> AuditSegment::Open(const std::filesystem::path& data_path) {
  auto segment = std::make_shared<AuditSegment>();
  segment->data_path_ = data_path;
  if (segment->LoadSummary()) return segment;

  WL_ASSIGN_OR_RETURN(segment->file_, OpenFile(data_path, O_RDWR));
  WL_RETURN_IF_ERROR(CheckMagic(segment->file_, kDataMagic));
  segment->summary_ = {.data_size = kMagicSize};
  Bytes offset = kMagicSize;
  while (const Result<pb::LogBatch> batch = ReadBatch(segment->file_, offset)) {
    segment->IndexBatch(*batch, offset);
  }
  if (segment->entries_.empty()) return MakeError(ErrorCode::kDataLoss, "the file has no batch");
  return segment;
}

Status AuditSegment::Append(const pb::LogBatch& batch) {
  std::string data = batch.SerializeAsString();
  const BatchHeader header{static_cast<uint32_t>(data.size()), ComputeChecksum(data)};
  data.insert(0, ViewBytes(&header, 1));
  // Overwrites what a failed append left.
  lseek(file_.get(), summary_.data_size.count(), SEEK_SET);
  WL_RETURN_IF_ERROR(WriteAll(file_.get(), data));
  IndexBatch(batch, summary_.data_size + Bytes(std::ssize(data)));
  return {};
}

Status AuditSegment::Sync() {
  if (file_ && fdatasync(file_.get()) != 0) return MakeSystemError("fdatasync");
  return {};
}

Status AuditSegment::Seal() {
  WL_RETURN_IF_ERROR(Sync());
  std::vector<IndexEntry> entries = entries_;
  std::ranges::sort(entries);
  std::string contents(kIndexMagic);
  contents.append(ViewBytes(&summary_, 1)).append(ViewBytes(entries.data(), entries.size()));
  WL_RETURN_IF_ERROR(WriteFileAtomically(GetIndexPath(), contents));
  const std::lock_guard lock(mutex_);
  file_.reset();
  entries_ = std::vector<IndexEntry>();
  return {};
}

void AuditSegment::RemoveFiles() {
  std::error_code error;
  std::filesystem::remove(GetIndexPath(), error);
  std::filesystem::remove(data_path_, error);
}

bool AuditSegment::is_sealed() const {
  const std::lock_guard lock(mutex_);
  return !file_;
}

AuditSegment::Summary AuditSegment::summary() const {
  const std::lock_guard lock(mutex_);
  return summary_;
}

Result<std::vector<AuditSegment::IndexEntry>> AuditSegment::FindEntries(AuditKey key) const {
  std::vector<IndexEntry> entries;
  if (const std::lock_guard lock(mutex_); file_) {
    std::ranges::copy_if(entries_, std::back_inserter(entries),
                         [key](const IndexEntry& entry) { return entry.key == key; });
    return entries;
  }
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(GetIndexPath(), O_RDONLY));
  Status status;
  const auto read_key = [&](uint32_t index) {
    IndexEntry entry;
    if (status) status = ReadAt(file, GetEntryOffset(index), &entry, 1);
    return entry.key;
  };
  const auto indices = std::ranges::equal_range(
      std::views::iota(0U, static_cast<uint32_t>(summary_.entry_count)), key, {}, read_key);
  WL_RETURN_IF_ERROR(status);
  if (indices.empty()) return entries;
  entries.resize(indices.size());
  WL_RETURN_IF_ERROR(ReadAt(file, GetEntryOffset(indices.front()), entries.data(), entries.size()));
  return entries;
}

Result<pb::LogBatch> AuditSegment::ReadBatch(const FileDescriptor& file, Bytes& offset) {
  BatchHeader header;
  WL_RETURN_IF_ERROR(ReadAt(file, offset, &header, 1));
  std::string data(std::min(header.size, kMaxBatchSize), '\0');
  WL_RETURN_IF_ERROR(ReadAt(file, offset + Bytes(sizeof header), data.data(), data.size()));
  pb::LogBatch batch;
  if (ComputeChecksum(data) != header.checksum || !batch.ParseFromString(data)) {
    return MakeError(ErrorCode::kDataLoss, "the batch at offset {} is damaged", offset.count());
  }
  offset += 1_B * (sizeof header + data.size());
  return batch;
}

std::filesystem::path AuditSegment::GetIndexPath() const {
  return std::filesystem::path(data_path_).replace_extension(".index");
}

Status AuditSegment::LoadSummary() {
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(GetIndexPath(), O_RDONLY));
  WL_RETURN_IF_ERROR(CheckMagic(file, kIndexMagic));
  WL_RETURN_IF_ERROR(ReadAt(file, kMagicSize, &summary_, 1));
  // The summary has no checksum. A wrong one would hide batches, or make retention delete them.
  std::error_code error;
  const uintmax_t data_size = std::filesystem::file_size(data_path_, error);
  const uintmax_t entries_size =
      std::filesystem::file_size(GetIndexPath(), error) - GetEntryOffset(0).count();
  if (data_path_.filename() != FormatDataFileName(summary_.begin_sequence) ||
      summary_.entry_count != entries_size / sizeof(IndexEntry) ||
      summary_.end_sequence <= summary_.begin_sequence ||
      summary_.end_sequence - summary_.begin_sequence > summary_.entry_count ||
      summary_.min_time > summary_.max_time || summary_.data_size < kMagicSize ||
      std::cmp_greater(summary_.data_size.count(), data_size)) {
    return MakeError(ErrorCode::kDataLoss, "the summary contradicts the segment's files");
  }
  return {};
}

void AuditSegment::IndexBatch(const pb::LogBatch& batch, Bytes end_offset) {
  const std::vector<AuditKey> keys = ListAuditKeys(batch);
  const Duration time(batch.unix_time_us());
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) summary_.begin_sequence = batch.sequence();
  for (const AuditKey key : keys) {
    entries_.push_back({key, static_cast<uint32_t>(batch.sequence() - summary_.begin_sequence),
                        static_cast<uint32_t>(summary_.data_size.count()),
                        static_cast<uint32_t>(time / 1s)});
  }
  summary_.end_sequence = batch.sequence() + 1;
  summary_.min_time = std::min(summary_.min_time, time);
  summary_.max_time = std::max(summary_.max_time, time);
  summary_.data_size = end_offset;
  summary_.entry_count = entries_.size();
}

}  // namespace wavelength
