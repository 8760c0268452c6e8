#pragma once

#include <algorithm>
#include <functional>

#include "base/units.h"
#include "controller/driver/audit/audit_keys.h"

namespace wavelength {

// The sequence numbers in [begin, end).
struct SequenceRange {
  uint64_t begin = 0;
  uint64_t end = UINT64_MAX;

  bool Contains(uint64_t sequence) const { return begin <= sequence && sequence < end; }
  bool operator==(const SequenceRange&) const = default;
};

struct BatchQuery {
  AuditKey key = kEveryBatchKey;
  SequenceRange sequences;
  Duration since = Duration::zero();  // Inclusive Unix times.
  Duration until = Duration::max();
  bool is_newest_first = false;

  bool MatchesTime(const pb::LogBatch& batch) const {
    return batch.unix_time_us() >= since.count() && batch.unix_time_us() <= until.count();
  }
};

// Returns false to end the query.
using BatchVisitor = std::function<bool(const pb::LogBatch&)>;

// Files store this structure as it is.
struct SegmentSummary {
  static constexpr Duration kUnknownTime = Duration::max();

  uint64_t begin_sequence = 0;
  uint64_t end_sequence = 0;
  Duration min_time = Duration::max();  // Unix times of the batches.
  Duration max_time = Duration::min();
  Bytes data_size;
  uint64_t entry_count = 0;  // Of a separate index.
  // Of the last batch. Absent from an index of format version 1.
  Duration ledger_time = kUnknownTime;

  // Updates end_sequence and the times.
  void AddBatch(const pb::LogBatch& batch) {
    end_sequence = batch.sequence() + 1;
    min_time = std::min(min_time, Duration(batch.unix_time_us()));
    max_time = std::max(max_time, Duration(batch.unix_time_us()));
    ledger_time = Duration(batch.ledger_time_us());
  }
  Bytes GetTotalSize() const;
};

}  // namespace wavelength
