#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <optional>

#include "base/cluster_config.h"
#include "controller/driver/audit/audit_segment.h"

namespace wavelength {

// The batches of one shard's log on a controller's disk. It may have gaps. One thread may call the
// mutating methods while any others call the const ones.
class AuditArchive {
 public:
  // Skips, and logs, files that it cannot read.
  AuditArchive(std::filesystem::path directory, const AuditConfig& config);

  // Names the log of the following batches. If the archive is of another log, renames the directory
  // and starts a new archive. An archive without an ID takes `log_id`.
  Status SetLogId(const std::string& log_id);
  // Accepts batches in any order, and ignores those that it has. If `batch` shows that the log was
  // replaced, as by a restore of the store, renames the directory and starts a new archive.
  Status Append(const pb::LogBatch& batch);
  Status Sync();
  // Deletes the oldest segments while a limit of the configuration is exceeded. Either clock can
  // jump, so a segment must be past the retention by both the wall clock and the log's ledger time.
  // If `awaits_compaction`, the size may exceed its limit by the plain segments of a fetch.
  Status EnforceRetention(Duration unix_time, Duration ledger_time, bool awaits_compaction = false);
  bool ExceedsMaxSize() const;
  // Records that a retention elsewhere has deleted the batches before `sequence`, which this lacks.
  Status SetFirstRetainedSequence(uint64_t sequence);
  // Rebuilds the next index of format version 1, if there is one.
  Status UpgradeNextIndex();
  // The oldest sealed segment that is not compact, or null. It returns none twice in 10 minutes.
  std::shared_ptr<const AuditSegment> SelectSegmentToCompact(Instant now);
  // `contents` is the result of segment.BuildCompactFile(), which any thread may call. Does nothing
  // if the segment has left the archive since.
  Status FinishCompaction(const AuditSegment& segment, const Result<std::string>& contents);
  // EnforceRetention has deleted the earlier batches, possibly before a restart.
  uint64_t GetFirstRetainedSequence() const { return first_retained_sequence_; }

  // The age of the oldest batch if the size limit has deleted batches within the retention.
  std::optional<Duration> FindShortenedRetention(Duration unix_time) const;

  // The parts of `range` that are missing and that EnforceRetention did not delete.
  std::vector<SequenceRange> ListGaps(SequenceRange range) const;

  // Calls `visit` for each matching batch until it returns false.
  Status VisitBatches(const BatchQuery& query, const BatchVisitor& visit) const;

 private:
  Bytes SumSegmentSizes() const;  // Requires the mutex.
  Bytes GetMaxSegmentSize() const;
  bool IsFull(const AuditSegment::Summary& summary) const;
  Status StartNewHistory(Duration unix_time);
  Status SaveLogId();
  std::vector<std::shared_ptr<const AuditSegment>> SelectSegments(const BatchQuery& query) const;

  const std::filesystem::path directory_;
  const AuditConfig config_;
  std::string log_id_;
  bool is_log_id_saved_ = true;
  // The sequence and the epoch of the last batch that Append has found in the archive.
  std::optional<std::pair<uint64_t, uint64_t>> last_match_;
  uint64_t next_upgrade_sequence_ = 0;
  std::map<uint64_t, Instant> compaction_times_;  // Of recent attempts, by begin_sequence.
  mutable CompactTableCache table_cache_;
  std::atomic<uint64_t> first_retained_sequence_ = 1;
  mutable std::mutex mutex_;  // The writing thread needs it only to modify segments_.
  std::map<uint64_t, std::shared_ptr<AuditSegment>> segments_;  // By begin_sequence.
};

}  // namespace wavelength
