#include "controller/driver/audit/audit_archive.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/file.h"
#include "base/number_text.h"

namespace wavelength {
namespace {

// Retention deletes whole segments, so these bound its granularity.
constexpr Bytes kMaxSegmentSize = 32_MiB;
constexpr Duration kMaxSegmentDuration = 1h;
constexpr int kMinSegmentCount = 8;
// An open segment's index is in memory. This keeps it under 2 MiB.
constexpr uint64_t kMaxIndexEntryCount = 120'000;
constexpr const char* kFirstSequenceFileName = "first-sequence";

// Returns false once `visit` does.
Result<bool> VisitSegment(const AuditSegment& segment, const BatchQuery& query,
                          const std::function<bool(const pb::LogBatch&)>& visit) {
  WL_ASSIGN_OR_RETURN(auto entries, segment.FindEntries(query.key));
  if (entries.empty()) return true;
  if (query.is_newest_first) std::ranges::reverse(entries);
  WL_ASSIGN_OR_RETURN(const FileDescriptor file, OpenFile(segment.data_path(), O_RDONLY));
  const uint64_t begin_sequence = segment.summary().begin_sequence;
  for (const AuditSegment::IndexEntry& entry : entries) {
    const uint64_t sequence = begin_sequence + entry.batch_index;
    if (sequence < query.sequences.begin || sequence >= query.sequences.end) continue;
    if (entry.unix_seconds < query.since / 1s || entry.unix_seconds > query.until / 1s) continue;
    Bytes offset(entry.offset);
    WL_ASSIGN_OR_RETURN(const pb::LogBatch batch, AuditSegment::ReadBatch(file, offset));
    const Duration time(batch.unix_time_us());
    if (time >= query.since && time <= query.until && !visit(batch)) return false;
  }
  return true;
}

}  // namespace

AuditArchive::AuditArchive(std::filesystem::path directory, const AuditConfig& config)
    : directory_(std::move(directory)), config_(config) {
  if (const Result<std::string> text = ReadFile(directory_ / kFirstSequenceFileName)) {
    first_retained_sequence_ = std::max<int64_t>(ParseNumber<int64_t>(*text).value_or(1), 1);
  }
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator(directory_, error)) {
    if (file.path().extension() != ".log") continue;
    if (const auto segment = AuditSegment::Open(file.path())) {
      segments_[(*segment)->summary().begin_sequence] = *segment;
    } else {
      spdlog::warn("Skipping {}: {}", file.path().string(), segment.error().message);
    }
  }
}

Status AuditArchive::Append(const pb::LogBatch& batch) {
  if (const auto next = segments_.upper_bound(batch.sequence()); next != segments_.begin()) {
    AuditSegment& segment = *std::prev(next)->second;
    const AuditSegment::Summary summary = segment.summary();
    if (batch.sequence() < summary.end_sequence) {
      return Duration(batch.unix_time_us()) > summary.max_time ? StartNewHistory(batch) : Status();
    }
    if (batch.sequence() == summary.end_sequence && !segment.is_sealed()) {
      WL_RETURN_IF_ERROR(segment.Append(batch));
      const bool closes_gap = segments_.contains(batch.sequence() + 1);
      return closes_gap || IsFull(segment.summary()) ? segment.Seal() : Status();
    }
  }
  WL_RETURN_IF_ERROR(CreateDirectories(directory_));
  WL_ASSIGN_OR_RETURN(auto segment, AuditSegment::Create(directory_, batch));
  const std::lock_guard lock(mutex_);
  segments_[batch.sequence()] = std::move(segment);
  return {};
}

Status AuditArchive::Sync() {
  for (const auto& segment : std::views::values(segments_)) WL_RETURN_IF_ERROR(segment->Sync());
  return SyncPath(directory_);
}

Status AuditArchive::EnforceRetention(Duration unix_time) {
  const uint64_t former_first_sequence = first_retained_sequence_;
  Bytes size;
  for (const auto& segment : std::views::values(segments_)) {
    size += segment->summary().GetTotalSize();
  }
  while (segments_.size() > 1) {
    const AuditSegment::Summary oldest = segments_.begin()->second->summary();
    if (size <= config_.max_size && unix_time - oldest.max_time <= config_.retention) break;
    size -= oldest.GetTotalSize();
    first_retained_sequence_ = std::max(GetFirstRetainedSequence(), oldest.end_sequence);
    segments_.begin()->second->RemoveFiles();
    const std::lock_guard lock(mutex_);
    segments_.erase(segments_.begin());
  }
  if (first_retained_sequence_ == former_first_sequence) return {};
  return WriteFileAtomically(directory_ / kFirstSequenceFileName,
                             std::to_string(GetFirstRetainedSequence()));
}

std::vector<SequenceRange> AuditArchive::ListGaps(SequenceRange range) const {
  std::vector<SequenceRange> gaps;
  const std::lock_guard lock(mutex_);
  range.begin = std::max(range.begin, GetFirstRetainedSequence());
  for (const auto& [begin, segment] : segments_) {
    if (begin >= range.end) break;
    if (begin > range.begin) gaps.push_back({range.begin, begin});
    range.begin = std::max(range.begin, segment->summary().end_sequence);
  }
  if (range.begin < range.end) gaps.push_back(range);
  return gaps;
}

Status AuditArchive::VisitBatches(const BatchQuery& query,
                                  const std::function<bool(const pb::LogBatch&)>& visit) const {
  for (const auto& segment : SelectSegments(query)) {
    const Result<bool> continues = VisitSegment(*segment, query, visit);
    // A missing file was deleted by EnforceRetention.
    if (!continues && continues.error().code == ErrorCode::kNotFound) continue;
    if (!continues) return continues.error().WithContext(segment->data_path().filename().string());
    if (!*continues) break;
  }
  return {};
}

bool AuditArchive::IsFull(const AuditSegment::Summary& summary) const {
  return summary.entry_count >= kMaxIndexEntryCount ||
         summary.GetTotalSize() >= std::min(kMaxSegmentSize, config_.max_size / kMinSegmentCount) ||
         summary.max_time - summary.min_time >=
             std::min(kMaxSegmentDuration, config_.retention / kMinSegmentCount);
}

Status AuditArchive::StartNewHistory(const pb::LogBatch& batch) {
  const std::string old_directory =
      fmt::format("{}.before-{}", directory_.string(), batch.unix_time_us());
  if (std::rename(directory_.c_str(), old_directory.c_str()) != 0) return MakeSystemError("rename");
  spdlog::warn("Batch {} of the log differs from the archived one; the old archive is now {}",
               batch.sequence(), old_directory);
  first_retained_sequence_ = 1;
  {
    const std::lock_guard lock(mutex_);
    segments_.clear();
  }
  return Append(batch);
}

std::vector<std::shared_ptr<const AuditSegment>> AuditArchive::SelectSegments(
    const BatchQuery& query) const {
  std::vector<std::shared_ptr<const AuditSegment>> segments;
  const std::lock_guard lock(mutex_);
  for (const auto& [begin, segment] : segments_) {
    const AuditSegment::Summary summary = segment->summary();
    if (begin < query.sequences.end && summary.end_sequence > query.sequences.begin &&
        summary.min_time <= query.until && summary.max_time >= query.since) {
      segments.push_back(segment);
    }
  }
  if (query.is_newest_first) std::ranges::reverse(segments);
  return segments;
}

}  // namespace wavelength
