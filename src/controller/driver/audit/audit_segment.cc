#include "controller/driver/audit/audit_segment.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <span>

#include "base/file.h"
#include "controller/driver/audit/audit_index_file.h"

namespace wavelength {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view kDataMagic = "WLAUDIT1";  // It ends in the format version.
constexpr Bytes kMagicSize = 8_B;
constexpr uint32_t kMaxBatchSize = 16 << 20;

struct BatchHeader {
  uint32_t size = 0;
  uint32_t checksum = 0;
};

uint32_t ComputeChecksum(std::string_view data) {
  return static_cast<uint32_t>(XXH3_64bits(data.data(), data.size()));
}

Status CheckMagic(const FileDescriptor& file) {
  std::string magic(kDataMagic.size(), '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, 0_B, magic));
  if (magic == kDataMagic) return {};
  return MakeError(ErrorCode::kDataLoss, "the file does not start with {}", kDataMagic);
}

Status WriteAt(const FileDescriptor& file, Bytes offset, std::string_view data) {
  lseek(file.get(), offset.count(), SEEK_SET);
  return WriteAll(file.get(), data);
}

std::string FormatDataFileName(uint64_t begin_sequence) {
  return fmt::format("{:020}.log", begin_sequence);
}

std::vector<AuditSegment::IndexEntry> SelectEntries(
    std::span<const AuditSegment::IndexEntry> entries, AuditKey key) {
  std::vector<AuditSegment::IndexEntry> selection;
  std::ranges::copy_if(entries, std::back_inserter(selection),
                       [key](const auto& entry) { return entry.key == key; });
  return selection;
}

}  // namespace

Bytes AuditSegment::Summary::GetTotalSize() const {
  return data_size + GetIndexFileSize(entry_count);
}

Result<std::shared_ptr<AuditSegment>> AuditSegment::Create(const std::filesystem::path& directory,
                                                           const pb::LogBatch& first_batch) {
  auto segment = std::make_shared<AuditSegment>();
  segment->data_path_ = directory / FormatDataFileName(first_batch.sequence());
  segment->index_.summary.data_size = kMagicSize;
  segment->RemoveIndex();  // It may have outlasted a deleted data file.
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
  WL_RETURN_IF_ERROR(CheckMagic(segment->file_));
  segment->index_ = ScanBatches(segment->file_);
  if (segment->index_.entries.empty()) {
    return MakeError(ErrorCode::kDataLoss, "the file has no batch");
  }
  return segment;
}

AuditSegment::Index AuditSegment::ScanBatches(const FileDescriptor& file) {
  Index index{.summary = {.data_size = kMagicSize}};
  Bytes offset = kMagicSize;
  while (const Result<pb::LogBatch> batch = ReadBatch(file, offset)) index.AddBatch(*batch, offset);
  return index;
}

Status AuditSegment::Append(const pb::LogBatch& batch) {
  std::string data = batch.SerializeAsString();
  const BatchHeader header{static_cast<uint32_t>(data.size()), ComputeChecksum(data)};
  data.insert(0, reinterpret_cast<const char*>(&header), sizeof header);
  // Overwrites what a failed append left.
  WL_RETURN_IF_ERROR(WriteAt(file_, index_.summary.data_size, data));
  const std::lock_guard lock(mutex_);
  index_.AddBatch(batch, index_.summary.data_size + Bytes(std::ssize(data)));
  return {};
}

Status AuditSegment::Sync() {
  if (!file_) return {};
  if (has_failed_sync_) WL_RETURN_IF_ERROR(RewriteData());
  has_failed_sync_ = fdatasync(file_.get()) != 0;
  return has_failed_sync_ ? MakeSystemError("fdatasync") : Status();
}

// The kernel reports a failed write-back once, and marks the pages clean. It may have dropped them.
Status AuditSegment::RewriteData() {
  const Summary former = index_.summary;
  std::string data(former.data_size.count(), '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file_, 0_B, data));
  WL_RETURN_IF_ERROR(WriteAt(file_, 0_B, data.replace(0, kDataMagic.size(), kDataMagic)));
  Index index = ScanBatches(file_);
  if (index.entries.empty()) {
    index.summary.begin_sequence = index.summary.end_sequence = former.begin_sequence;
  }
  if (index.summary.end_sequence >= former.end_sequence) return {};
  const std::lock_guard lock(mutex_);
  index_ = std::move(index);
  return MakeError(ErrorCode::kDataLoss, "the disk has lost batches {} to {}",
                   index_.summary.end_sequence, former.end_sequence - 1);
}

Status AuditSegment::Seal() {
  WL_RETURN_IF_ERROR(Sync());
  WL_RETURN_IF_ERROR(WriteIndexFile(GetIndexPath(), index_.summary, index_.entries));
  const std::lock_guard lock(mutex_);
  file_.reset();
  index_.entries = std::vector<IndexEntry>();
  return {};
}

void AuditSegment::RemoveFiles() {
  const std::lock_guard lock(rebuild_mutex_);
  is_removed_ = true;
  RemoveIndex();
  std::error_code error;
  std::filesystem::remove(data_path_, error);
}

void AuditSegment::RemoveIndex() {
  std::error_code error;
  std::filesystem::remove(GetIndexPath(), error);
}

bool AuditSegment::is_sealed() const {
  const std::lock_guard lock(mutex_);
  return !file_;
}

AuditSegment::Summary AuditSegment::summary() const {
  const std::lock_guard lock(mutex_);
  return index_.summary;
}

Result<std::vector<AuditSegment::IndexEntry>> AuditSegment::FindEntries(AuditKey key) const {
  if (const std::lock_guard lock(mutex_); file_) return SelectEntries(index_.entries, key);
  const auto entries = ReadEntries(key);
  return entries ? entries : RebuildEntries(key);
}

Result<std::vector<AuditSegment::IndexEntry>> AuditSegment::ReadEntries(AuditKey key) const {
  WL_ASSIGN_OR_RETURN(const auto index_file, IndexFileReader::Open(GetIndexPath(), summary()));
  return index_file.FindEntries(key);
}

Result<std::vector<AuditSegment::IndexEntry>> AuditSegment::RebuildEntries(AuditKey key) const {
  const std::lock_guard rebuild_lock(rebuild_mutex_);
  auto entries = ReadEntries(key);  // Another thread may have rebuilt them.
  if (entries) return entries;
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(data_path_, O_RDONLY));
  const Index index = ScanBatches(file);
  if (index.summary.end_sequence != summary().end_sequence) {
    return MakeError(ErrorCode::kDataLoss, "the batch at offset {} is damaged",
                     index.summary.data_size.count());
  }
  spdlog::info("Rebuilding {}: {}", GetIndexPath().string(), entries.error().message);
  // With a full disk, the next query scans the batches again.
  std::ignore = WriteIndexFile(GetIndexPath(), index.summary, index.entries);
  const std::lock_guard lock(mutex_);
  index_.summary = index.summary;
  return SelectEntries(index.entries, key);
}

Result<pb::LogBatch> AuditSegment::FindBatch(uint64_t sequence) const {
  const uint64_t batch_index = sequence - summary().begin_sequence;
  Bytes offset;
  if (std::unique_lock lock(mutex_); file_) {
    offset =
        Bytes(std::ranges::lower_bound(index_.entries, batch_index, {}, &IndexEntry::batch_index)
                  ->offset);
  } else {
    lock.unlock();
    static_assert(kEveryBatchKey == 0, "its entries must be the first of an index file");
    const auto index_file = IndexFileReader::Open(GetIndexPath(), summary());
    auto entries = index_file ? index_file->ReadEntries(batch_index, 1) : index_file.error();
    const size_t entry_index = entries ? 0 : batch_index;
    if (!entries) entries = RebuildEntries(kEveryBatchKey);
    if (!entries) return entries.error();
    offset = Bytes(entries->at(entry_index).offset);
  }
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(data_path_, O_RDONLY));
  return ReadBatch(file, offset);
}

Result<pb::LogBatch> AuditSegment::ReadBatch(const FileDescriptor& file, Bytes& offset) {
  BatchHeader header;
  WL_RETURN_IF_ERROR(ReadExactly(file, offset, {reinterpret_cast<char*>(&header), sizeof header}));
  std::string data(std::min(header.size, kMaxBatchSize), '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, offset + Bytes(sizeof header), data));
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
  WL_ASSIGN_OR_RETURN(const Summary summary, ReadIndexSummary(GetIndexPath()));
  std::error_code error;
  if (data_path_.filename() != FormatDataFileName(summary.begin_sequence) ||
      std::cmp_greater(summary.data_size.count(), std::filesystem::file_size(data_path_, error))) {
    return MakeError(ErrorCode::kDataLoss, "the summary contradicts the data file");
  }
  index_.summary = summary;
  return {};
}

void AuditSegment::Index::AddBatch(const pb::LogBatch& batch, Bytes end_offset) {
  const Duration time(batch.unix_time_us());
  if (entries.empty()) summary.begin_sequence = batch.sequence();
  for (const AuditKey key : ListAuditKeys(batch)) {
    entries.push_back({key, static_cast<uint32_t>(batch.sequence() - summary.begin_sequence),
                       static_cast<uint32_t>(summary.data_size.count()),
                       static_cast<uint32_t>(time / 1s)});
  }
  summary.end_sequence = batch.sequence() + 1;
  summary.min_time = std::min(summary.min_time, time);
  summary.max_time = std::max(summary.max_time, time);
  summary.data_size = end_offset;
  summary.entry_count = entries.size();
  summary.ledger_time = Duration(batch.ledger_time_us());
}

}  // namespace wavelength
