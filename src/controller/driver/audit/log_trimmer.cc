#include "controller/driver/audit/log_trimmer.h"

namespace wavelength {
namespace {

// The rest is for the batches since the last snapshots, etcd's history and its free pages.
constexpr double kMaxQuotaFraction = 0.5;

// The log has no gap, so it has a batch before `sequence` only if it has the preceding one.
Result<bool> HasBatchesBefore(const AuditLog& log, uint64_t sequence) {
  if (sequence <= 1) return false;
  WL_ASSIGN_OR_RETURN(const LogPage page, log.read_batches({sequence - 1, sequence}));
  return !page.batches.empty() && page.batches.front()->sequence() < sequence;
}

// Returns the end of the log's longest prefix that is on two disks or past the retention.
Result<uint64_t> FindTrimmableEnd(const AuditLog& log, std::span<const AuditPeer> peers,
                                  const TrimRequest& request) {
  uint64_t end = request.first_retained_sequence;
  for (const AuditPeer& peer : peers) {
    const Result<ArchiveState> state = peer.fetch_state();
    if (!state) continue;
    const SequenceRange own = request.synced_sequences;
    const SequenceRange shared{std::max(own.begin, state->synced_sequences.begin),
                               std::min(own.end, state->synced_sequences.end)};
    if (shared.end <= std::max(end, shared.begin)) continue;
    WL_ASSIGN_OR_RETURN(const bool has_unshared_batches, HasBatchesBefore(log, shared.begin));
    if (!has_unshared_batches) end = shared.end;
  }
  return std::min(end, request.snapshot_sequence);
}

}  // namespace

AuditLog MakeAuditLog(ShardLog& log, Bytes store_quota) {
  return {
      .read_id = [&log] { return RunBlocking(log.ReadId()); },
      .read_batches =
          [&log](SequenceRange range) {
            return RunBlocking(range.end == SequenceRange().end
                                   ? log.Read(range.begin)
                                   : log.ReadRange(range.begin, range.end));
          },
      .set_replay_start = [&log](uint64_t start) { return RunBlocking(log.SetReplayStart(start)); },
      .trim_before = [&log](uint64_t end) { return RunBlocking(log.TrimBefore(end)); },
      .is_store_nearly_full = [&log, store_quota]() -> Result<bool> {
        WL_ASSIGN_OR_RETURN(const Bytes size, RunBlocking(log.etcd().ReadUsedSize()));
        return size > store_quota.ScaleBy(kMaxQuotaFraction);
      }};
}

Result<TrimOutcome> TrimLog(const AuditLog& log, std::span<const AuditPeer> peers,
                            const TrimRequest& request) {
  const uint64_t snapshot_sequence = request.snapshot_sequence;
  WL_ASSIGN_OR_RETURN(const bool is_untrimmed, HasBatchesBefore(log, snapshot_sequence));
  if (!is_untrimmed) return TrimOutcome::kComplete;
  WL_ASSIGN_OR_RETURN(const uint64_t end, FindTrimmableEnd(log, peers, request));
  WL_ASSIGN_OR_RETURN(const bool has_trimmable_batches, HasBatchesBefore(log, end));
  if (has_trimmable_batches) WL_RETURN_IF_ERROR(log.trim_before(end));
  if (end == snapshot_sequence) return TrimOutcome::kComplete;

  WL_ASSIGN_OR_RETURN(const bool is_nearly_full, log.is_store_nearly_full());
  if (!is_nearly_full) return TrimOutcome::kWaiting;
  // A controller with a full disk leaves the trim to another. If all are full, admissions stop.
  const SequenceRange own = request.synced_sequences;
  WL_ASSIGN_OR_RETURN(const bool has_unarchived_batches, HasBatchesBefore(log, own.begin));
  if (has_unarchived_batches || own.end <= end) return TrimOutcome::kWaiting;
  WL_ASSIGN_OR_RETURN(const bool has_archived_batches, HasBatchesBefore(log, own.end));
  if (!has_archived_batches) return TrimOutcome::kWaiting;
  WL_RETURN_IF_ERROR(log.trim_before(own.end));
  return TrimOutcome::kForced;
}

}  // namespace wavelength
