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

// Reads the serialized batch at `offset` of a data file, and advances `offset` past it.
Result<std::string> ReadBatchData(const FileDescriptor& file, Bytes& offset) {
  BatchHeader header;
  WL_RETURN_IF_ERROR(ReadExactly(file, offset, {reinterpret_cast<char*>(&header), sizeof header}));
  std::string data(std::min(header.size, kMaxBatchSize), '\0');
  WL_RETURN_IF_ERROR(ReadExactly(file, offset + Bytes(sizeof header), data));
  if (ComputeChecksum(data) != header.checksum) {
    return MakeError(ErrorCode::kDataLoss, "the batch at offset {} is damaged", offset.count());
  }
  offset += 1_B * (sizeof header + data.size());
  return data;
}

std::vector<AuditSegment::IndexEntry> SelectEntries(
    std::span<const AuditSegment::IndexEntry> entries, AuditKey key) {
  std::vector<AuditSegment::IndexEntry> selection;
  std::ranges::copy_if(entries, std::back_inserter(selection),
                       [key](const auto& entry) { return entry.key == key; });
  return selection;
}

}  // namespace

Bytes SegmentSummary::GetTotalSize() const {
  return data_size + (entry_count == 0 ? 0_B : GetIndexFileSize(entry_count));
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
  segment->RemovePlainFiles();
  return status.error();
}

Result<std::shared_ptr<AuditSegment>> AuditSegment::Open(const std::filesystem::path& path) {
  auto segment = std::make_shared<AuditSegment>();
  segment->data_path_ = std::filesystem::path(path).replace_extension(kPlainExtension);
  const Status plain_status = segment->OpenPlainFile();
  const bool has_plain_file = plain_status || plain_status.error().code != ErrorCode::kNotFound;
  Result<CompactSegment> compact = CompactSegment::Open(segment->GetCompactPath());
  if (compact &&
      segment->data_path_.filename() != FormatDataFileName(compact->summary().begin_sequence)) {
    compact = MakeError(ErrorCode::kDataLoss, "the file starts with batch {}",
                        compact->summary().begin_sequence);
  }
  if (!has_plain_file) {
    if (!compact) return compact.error();
  } else if (!compact || compact->summary().end_sequence < segment->summary().end_sequence ||
             !compact->VerifyChecksum() || !SyncPath(path.parent_path())) {
    WL_RETURN_IF_ERROR(plain_status);
    return segment;
  }
  segment->UseCompactSegment(std::move(*compact));
  return segment;
}

Status AuditSegment::OpenPlainFile() {
  if (LoadSummary()) return {};
  WL_ASSIGN_OR_RETURN(file_, OpenFile(data_path_, O_RDWR));
  WL_RETURN_IF_ERROR(CheckMagic(file_));
  index_ = ScanBatches(file_);
  if (!index_.entries.empty()) return {};
  return MakeError(ErrorCode::kDataLoss, "the file has no batch");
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

Result<std::string> AuditSegment::BuildCompactFile() const {
  const Summary plain = summary();
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(data_path_, O_RDONLY));
  std::vector<std::string> batches;
  for (Bytes offset = kMagicSize; batches.size() < plain.end_sequence - plain.begin_sequence;) {
    WL_ASSIGN_OR_RETURN(std::string batch, ReadBatchData(file, offset));
    batches.push_back(std::move(batch));
  }
  return BuildCompactSegment(std::move(batches));
}

Status AuditSegment::ReplacePlainFiles(std::string_view contents) {
  WL_RETURN_IF_ERROR(WriteFileAtomically(GetCompactPath(), contents, {.mode = 0600}));
  WL_ASSIGN_OR_RETURN(CompactSegment compact, CompactSegment::Open(GetCompactPath()));
  WL_RETURN_IF_ERROR(compact.VerifyChecksum());
  const Summary plain = summary();
  if (compact.summary().begin_sequence != plain.begin_sequence ||
      compact.summary().end_sequence != plain.end_sequence) {
    return MakeError(ErrorCode::kDataLoss, "the file does not have batches {} to {}",
                     plain.begin_sequence, plain.end_sequence - 1);
  }
  UseCompactSegment(std::move(compact));
  return {};
}

void AuditSegment::UseCompactSegment(CompactSegment compact) {
  const std::lock_guard rebuild_lock(rebuild_mutex_);
  std::unique_lock lock(mutex_);
  index_ = {.summary = compact.summary()};
  file_.reset();
  compact_ = std::make_shared<const CompactSegment>(std::move(compact));
  lock.unlock();
  RemovePlainFiles();
}

std::shared_ptr<const CompactSegment> AuditSegment::GetCompactSegment() const {
  const std::lock_guard lock(mutex_);
  return compact_;
}

void AuditSegment::RemoveFiles() {
  const std::lock_guard lock(rebuild_mutex_);
  is_removed_ = true;
  RemovePlainFiles();
  std::error_code error;
  std::filesystem::remove(GetCompactPath(), error);
}

void AuditSegment::RemovePlainFiles() {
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

Result<bool> AuditSegment::VisitBatches(const BatchQuery& query, CompactTableCache& cache,
                                        const BatchVisitor& visit) const {
  if (const auto compact = GetCompactSegment()) return compact->VisitBatches(query, cache, visit);
  auto entries = FindEntries(query.key);
  const bool needs_file = entries && !entries->empty();
  const auto file = needs_file ? OpenFile(data_path_, O_RDONLY) : FileDescriptor();
  // A compaction may have replaced the files and the summary meanwhile.
  if (const auto compact = GetCompactSegment()) return compact->VisitBatches(query, cache, visit);
  if (!entries) return entries.error();
  if (!file) return file.error();
  if (query.is_newest_first) std::ranges::reverse(*entries);
  const uint64_t begin_sequence = summary().begin_sequence;
  for (const IndexEntry& entry : *entries) {
    if (!query.sequences.Contains(begin_sequence + entry.batch_index)) continue;
    if (entry.unix_seconds < query.since / 1s || entry.unix_seconds > query.until / 1s) continue;
    Bytes offset(entry.offset);
    WL_ASSIGN_OR_RETURN(const pb::LogBatch batch, ReadBatch(*file, offset));
    if (query.MatchesTime(batch) && !visit(batch)) return false;
  }
  return true;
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
  if (is_compact()) return MakeError(ErrorCode::kNotFound, "the segment has no plain file");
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

Result<pb::LogBatch> AuditSegment::FindBatch(uint64_t sequence, CompactTableCache& cache) const {
  if (const auto compact = GetCompactSegment()) {
    Result<pb::LogBatch> found = MakeError(ErrorCode::kDataLoss, "batch {} is missing", sequence);
    const BatchQuery query{.sequences = {sequence, sequence + 1}, .since = Duration::min()};
    WL_RETURN_IF_ERROR(compact->VisitBatches(query, cache, [&](const pb::LogBatch& batch) {
      found = batch;
      return false;
    }));
    return found;
  }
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
  const Bytes batch_offset = offset;
  WL_ASSIGN_OR_RETURN(const std::string data, ReadBatchData(file, offset));
  pb::LogBatch batch;
  if (batch.ParseFromString(data)) return batch;
  return MakeError(ErrorCode::kDataLoss, "the batch at offset {} is damaged", batch_offset.count());
}

std::filesystem::path AuditSegment::GetFileName() const {
  return (is_compact() ? GetCompactPath() : data_path_).filename();
}

std::filesystem::path AuditSegment::GetCompactPath() const {
  return std::filesystem::path(data_path_).replace_extension(kCompactExtension);
}

std::filesystem::path AuditSegment::GetIndexPath() const {
  return std::filesystem::path(data_path_).replace_extension(".index");
}

Status AuditSegment::LoadSummary() {
  WL_ASSIGN_OR_RETURN(const Summary summary, ReadIndexSummary(GetIndexPath()));
  std::error_code error;
  if (data_path_.filename() != FormatDataFileName(summary.begin_sequence) ||
      std::cmp_greater(summary.data_size.count(), std::filesystem::file_size(data_path_, error)) ||
      error) {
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
  summary.AddBatch(batch);
  summary.data_size = end_offset;
  summary.entry_count = entries.size();
}

}  // namespace wavelength
