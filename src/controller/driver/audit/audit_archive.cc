#include "controller/driver/audit/audit_archive.h"

#include <spdlog/spdlog.h>

#include <ranges>
#include <set>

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
constexpr Duration kCompactionRetryInterval = 10min;
constexpr const char* kFirstSequenceFileName = "first-sequence";
constexpr const char* kLogIdFileName = "log-id";

// Two leaders never write the same header.
bool HaveSameHeader(const pb::LogBatch& first, const pb::LogBatch& second) {
  return first.epoch() == second.epoch() && first.unix_time_us() == second.unix_time_us() &&
         first.ledger_time_us() == second.ledger_time_us();
}

}  // namespace

AuditArchive::AuditArchive(std::filesystem::path directory, const AuditConfig& config)
    : directory_(std::move(directory)), config_(config) {
  if (const Result<std::string> text = ReadFile(directory_ / kFirstSequenceFileName)) {
    first_retained_sequence_ = std::max<int64_t>(ParseNumber<int64_t>(*text).value_or(1), 1);
  }
  if (const Result<std::string> text = ReadFile(directory_ / kLogIdFileName);
      text && ParseHexWord(*text)) {
    log_id_ = *text;
  }
  const auto paths = ListDirectory(directory_);
  if (!paths) return;
  std::set<std::filesystem::path> opened_stems;
  for (const std::filesystem::path& path : *paths) {
    // A crash within WriteFileAtomically has left it.
    if (path.extension().string().starts_with(".tmp-")) std::ignore = RemoveRecursively(path);
    const bool has_batches = path.extension() == AuditSegment::kPlainExtension ||
                             path.extension() == AuditSegment::kCompactExtension;
    if (!has_batches || !opened_stems.insert(path.stem()).second) continue;
    if (const auto segment = AuditSegment::Open(path)) {
      segments_[(*segment)->summary().begin_sequence] = *segment;
    } else {
      spdlog::warn("Skipping {}: {}", path.string(), segment.error().message);
    }
  }
}

Status AuditArchive::SetLogId(const std::string& log_id) {
  if (log_id == log_id_) return {};
  if (!log_id_.empty()) WL_RETURN_IF_ERROR(StartNewHistory(ReadUnixTime()));
  log_id_ = log_id;
  is_log_id_saved_ = false;
  std::ignore = SaveLogId();  // A new segment or a sync repeats it.
  return {};
}

Status AuditArchive::SaveLogId() {
  if (is_log_id_saved_) return {};
  WL_RETURN_IF_ERROR(WriteFileAtomically(directory_ / kLogIdFileName, log_id_));
  is_log_id_saved_ = true;
  return {};
}

Status AuditArchive::Append(const pb::LogBatch& batch) {
  if (const auto next = segments_.upper_bound(batch.sequence()); next != segments_.begin()) {
    AuditSegment& segment = *std::prev(next)->second;
    const AuditSegment::Summary summary = segment.summary();
    if (batch.sequence() < summary.end_sequence) {
      // A log leaves its history only with a new leader, so a replay decodes few archived batches.
      bool is_match = std::exchange(last_match_, std::nullopt) ==
                          std::pair(batch.sequence() - 1, batch.epoch()) &&
                      batch.sequence() + 1 < summary.end_sequence;
      if (!is_match) {
        WL_ASSIGN_OR_RETURN(const pb::LogBatch archived,
                            segment.FindBatch(batch.sequence(), table_cache_));
        is_match = HaveSameHeader(batch, archived);
      }
      if (is_match) {
        last_match_ = {batch.sequence(), batch.epoch()};
        return {};
      }
      WL_RETURN_IF_ERROR(StartNewHistory(Duration(batch.unix_time_us())));
      return Append(batch);
    }
    if (batch.sequence() == summary.end_sequence && !segment.is_sealed()) {
      WL_RETURN_IF_ERROR(segment.Append(batch));
      const bool closes_gap = segments_.contains(batch.sequence() + 1);
      return closes_gap || IsFull(segment.summary()) ? segment.Seal() : Status();
    }
  }
  WL_RETURN_IF_ERROR(CreateDirectories(directory_));
  WL_RETURN_IF_ERROR(SaveLogId());
  WL_ASSIGN_OR_RETURN(auto segment, AuditSegment::Create(directory_, batch));
  const std::lock_guard lock(mutex_);
  segments_[batch.sequence()] = std::move(segment);
  return {};
}

Status AuditArchive::Sync() {
  for (const auto& segment : std::views::values(segments_)) WL_RETURN_IF_ERROR(segment->Sync());
  WL_RETURN_IF_ERROR(SaveLogId());
  WL_RETURN_IF_ERROR(SyncPath(directory_));
  return SyncPath(directory_.parent_path());
}

Status AuditArchive::EnforceRetention(Duration unix_time, Duration ledger_time,
                                      bool awaits_compaction) {
  // The open segment of the log's end, that of a fetch, and the one that is being compacted.
  constexpr int kMaxPlainSegmentCount = 3;
  const Bytes max_size =
      config_.max_size + GetMaxSegmentSize() * (awaits_compaction ? kMaxPlainSegmentCount : 0);
  const uint64_t former_first_sequence = first_retained_sequence_;
  Bytes size;
  // A segment is older than every later one, even if its own time is unknown or in the future.
  uint64_t unix_expiry_end = 0;
  uint64_t ledger_expiry_end = 0;
  for (const auto& segment : std::views::values(segments_)) {
    const AuditSegment::Summary summary = segment->summary();
    size += summary.GetTotalSize();
    if (summary.max_time < unix_time - config_.retention) unix_expiry_end = summary.end_sequence;
    if (summary.ledger_time < ledger_time - config_.retention) {
      ledger_expiry_end = summary.end_sequence;
    }
  }
  while (segments_.size() > 1) {
    const AuditSegment::Summary oldest = segments_.begin()->second->summary();
    const bool is_expired = oldest.end_sequence <= std::min(unix_expiry_end, ledger_expiry_end);
    if (size <= max_size && !is_expired) break;
    size -= oldest.GetTotalSize();
    first_retained_sequence_ = std::max(GetFirstRetainedSequence(), oldest.end_sequence);
    segments_.begin()->second->RemoveFiles();
    const std::lock_guard lock(mutex_);
    segments_.erase(segments_.begin());
  }
  if (first_retained_sequence_ == former_first_sequence) return {};
  return SetFirstRetainedSequence(first_retained_sequence_);
}

Status AuditArchive::SetFirstRetainedSequence(uint64_t sequence) {
  first_retained_sequence_ = sequence;
  return WriteFileAtomically(directory_ / kFirstSequenceFileName, std::to_string(sequence));
}

Status AuditArchive::UpgradeNextIndex() {
  for (auto entry = segments_.lower_bound(next_upgrade_sequence_); entry != segments_.end();
       ++entry) {
    next_upgrade_sequence_ = entry->first + 1;
    if (entry->second->summary().ledger_time != SegmentSummary::kUnknownTime) continue;
    WL_RETURN_IF_ERROR(entry->second->FindEntries(kAnyEventKey));
    break;
  }
  return {};
}

std::shared_ptr<const AuditSegment> AuditArchive::SelectSegmentToCompact(Instant now) {
  std::erase_if(compaction_times_,
                [&](const auto& entry) { return now - entry.second >= kCompactionRetryInterval; });
  for (const auto& [begin, segment] : segments_) {
    if (segment->is_compact() || !segment->is_sealed()) continue;
    if (compaction_times_.try_emplace(begin, now).second) return segment;
  }
  return nullptr;
}

Status AuditArchive::FinishCompaction(const AuditSegment& segment,
                                      const Result<std::string>& contents) {
  const auto entry = segments_.find(segment.summary().begin_sequence);
  if (entry == segments_.end() || entry->second.get() != &segment) return {};
  const Status status = contents ? entry->second->ReplacePlainFiles(*contents) : contents.error();
  if (status) return {};
  return status.error().WithContext(fmt::format("compacting {}", segment.GetFileName().string()));
}

std::optional<Duration> AuditArchive::FindShortenedRetention(Duration unix_time) const {
  const std::lock_guard lock(mutex_);
  if (GetFirstRetainedSequence() == 1 || segments_.empty()) return std::nullopt;
  // A deletion frees one segment, which can exceed its limit by its last batch.
  const bool is_full = SumSegmentSizes() + GetMaxSegmentSize() * 2 > config_.max_size;
  const Duration age = unix_time - segments_.begin()->second->summary().min_time;
  return is_full && age < config_.retention ? std::optional(age) : std::nullopt;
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

Status AuditArchive::VisitBatches(const BatchQuery& query, const BatchVisitor& visit) const {
  for (const auto& segment : SelectSegments(query)) {
    const Result<bool> continues = segment->VisitBatches(query, table_cache_, visit);
    if (!continues && segment->is_removed()) continue;
    if (!continues) {
      Error error = continues.error().WithContext(segment->GetFileName().string());
      if (error.code == ErrorCode::kNotFound) error.code = ErrorCode::kDataLoss;
      return error;
    }
    if (!*continues) break;
  }
  return {};
}

bool AuditArchive::ExceedsMaxSize() const {
  const std::lock_guard lock(mutex_);
  return SumSegmentSizes() > config_.max_size;
}

Bytes AuditArchive::SumSegmentSizes() const {
  Bytes size;
  for (const auto& segment : std::views::values(segments_)) {
    size += segment->summary().GetTotalSize();
  }
  return size;
}

Bytes AuditArchive::GetMaxSegmentSize() const {
  return std::min(kMaxSegmentSize, config_.max_size / kMinSegmentCount);
}

bool AuditArchive::IsFull(const AuditSegment::Summary& summary) const {
  return summary.entry_count >= kMaxIndexEntryCount ||
         summary.GetTotalSize() >= GetMaxSegmentSize() ||
         summary.max_time - summary.min_time >=
             std::min(kMaxSegmentDuration, config_.retention / kMinSegmentCount);
}

Status AuditArchive::StartNewHistory(Duration unix_time) {
  const std::string old_directory =
      fmt::format("{}.before-{}", directory_.string(), unix_time.count());
  WL_RETURN_IF_ERROR(RenameDurably(directory_, old_directory));
  spdlog::warn("The log differs from the archived one; the old archive is now {}", old_directory);
  first_retained_sequence_ = 1;
  is_log_id_saved_ = false;
  const std::lock_guard lock(mutex_);
  segments_.clear();
  return {};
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
