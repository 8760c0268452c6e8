#pragma once

#include <span>

#include "controller/driver/audit/audit_peer.h"
#include "store/shard_log.h"

namespace wavelength {

// The shard's log in the store. Every function blocks.
struct AuditLog {
  std::function<Result<std::string>()> read_id;
  BatchSource read_batches;
  std::function<Status(uint64_t sequence)> set_replay_start;
  std::function<Status(uint64_t sequence)> trim_before;
  // Whether the store needs the space of the log, because a full one would stop all admissions.
  std::function<Result<bool>()> is_store_nearly_full;
};

// `log` must outlive the result. `store_quota` is the least of the store's members.
AuditLog MakeAuditLog(ShardLog& log, Bytes store_quota);

struct TrimRequest {
  uint64_t snapshot_sequence = 0;        // Replay needs no earlier batch.
  SequenceRange synced_sequences;        // As in ArchiveState, for this controller.
  uint64_t first_retained_sequence = 1;  // Earlier batches are past the audit retention.
};

enum class TrimOutcome {
  kComplete,  // The log starts at the snapshot or later.
  kWaiting,   // The store keeps batches that are not on two disks yet.
  kForced,    // Batches that are on one disk were trimmed, because the store is nearly full.
};

// Deletes the batches before the snapshot that are on this controller's disk and on a peer's. If
// the store is nearly full, this controller's disk suffices. Blocks.
Result<TrimOutcome> TrimLog(const AuditLog& log, std::span<const AuditPeer> peers,
                            const TrimRequest& request);

}  // namespace wavelength
