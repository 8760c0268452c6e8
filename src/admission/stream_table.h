#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>
#include <vector>

#include "admission/ledger/ledger.h"

namespace wavelength {

// Maintains an index of the reservations. It sees pending changes and their reversal.
class ReservationObserver {
 public:
  // Called with sign -1 before stream.reservation is replaced, and with 1 afterwards.
  virtual void CountReservation(const PlannedStream& stream, int sign) = 0;

 protected:
  ~ReservationObserver() = default;
};

// What background scans need to know of a stream, stored contiguously.
struct StreamTableEntry {
  std::unique_ptr<PlannedStream> stream;
  StreamPath path;
  uint64_t title_version = 0;
  bool has_path = false;
  bool is_playing = false;   // It has a send schedule.
  bool is_degraded = false;  // See IsDegraded.
  bool is_cached = false;
  bool is_cache_fill = false;
  bool uses_origin = false;
  bool is_pending = false;
  // The earliest times of the next background attempts.
  LedgerTime next_repair_time{};
  LedgerTime next_replan_time{};
};

// True if a failover left the stream without its origin lead, and perhaps with less guard time.
bool LacksLead(const Reservation& reservation);
// True if the stream lacks its lead or plays below its best rendition.
bool IsDegraded(const PlannedStream& stream);

// Owns the streams, and keeps the ledger equal to the sum of their reservations.
class StreamTable {
 public:
  // `ledger` and the observers must outlive this object.
  explicit StreamTable(Ledger& ledger) : ledger_(ledger) {}
  void AddObserver(ReservationObserver& observer) { observers_.push_back(&observer); }

  // Adds a stream that has no reservation. The result is valid until the stream is erased.
  const PlannedStream& Insert(PlannedStream stream);
  // Releases the stream's reservation at once, with any pending change.
  void Erase(StreamId id);
  const PlannedStream* Find(StreamId id) const;
  const PlannedStream& Get(StreamId id) const;
  StreamTableEntry& GetEntry(StreamId id);
  // Ignores unknown IDs.
  void PrefetchStreams(std::span<const StreamId> ids) const;
  // Insert and Erase invalidate the result.
  std::span<StreamTableEntry> entries() { return entries_; }

  // Sets a reservation with no capacity check, as a pending change.
  void ReplaceReservation(const PlannedStream& stream, Reservation reservation);
  // Sets a reservation that is already in the log.
  void RestoreReservation(StreamId id, Reservation reservation);

  // End a pending change. Each erases a stream that is left in STREAM_ENDED.
  CapacityHold ConfirmChange(StreamId id);
  void AbortChange(StreamId id);

 private:
  friend class ReservationEdit;

  struct PendingChange {
    Reservation confirmed;
    CapacityHold hold;
    CapacityHold backup_hold;  // Ends with the change: a backup node has nothing to stop.
  };

  // Adds the stream's reservation with `sign`. Leaves its load in load_, unless the ledger's worker
  // takes the update.
  void AddToLedger(const PlannedStream& stream, int sign);
  const StreamLoad& ComputeLoad(const Reservation& reservation);
  // Sets the holds of a change whose confirmed reservation has a path.
  void SetHolds(const Reservation& next, const StreamLoad* next_load, PendingChange& change) const;
  // Returns the former reservation. Leaves the ledger unchanged.
  Reservation ExchangeReservation(StreamTableEntry& entry, Reservation reservation);
  void RecordChange(StreamId id, Reservation reservation, const StreamLoad* load);
  PendingChange TakePendingChange(StreamId id);

  Ledger& ledger_;
  std::vector<ReservationObserver*> observers_;
  std::vector<StreamTableEntry> entries_;
  boost::unordered_flat_map<StreamId, uint32_t> entry_indices_;
  boost::unordered_flat_map<StreamId, PendingChange> pending_changes_;
  StreamLoad load_;
  bool has_load_ = false;
};

// Takes a stream's load out of the ledger, so that a replacement can be checked against the rest.
// Without a Commit, the destructor puts it back. The table must not be changed meanwhile.
class ReservationEdit {
 public:
  ReservationEdit(StreamTable& table, const PlannedStream& stream);
  ReservationEdit(const ReservationEdit&) = delete;
  ReservationEdit& operator=(const ReservationEdit&) = delete;
  ~ReservationEdit();

  const PlannedStream& stream() const { return stream_; }
  const StreamLoad& former_load() const {
    return table_.has_load_ ? table_.load_ : table_.ComputeLoad(stream_.reservation);
  }

  // Makes `reservation`, whose load is `load`, a pending change. A null `load` defers the ledger's
  // update. Call it at most once.
  void Commit(Reservation reservation, const StreamLoad* load);

 private:
  StreamTable& table_;
  const PlannedStream& stream_;
  bool is_committed_ = false;
};

// Yields the entries of a table in portions, so that each is seen about twice a second.
class StreamScan {
 public:
  // Calls `visit` with each due entry that has a path and no pending change, until it returns
  // false. `visit` must not insert or erase a stream.
  void VisitEntries(StreamTable& table, LedgerTime now, auto visit,
                    ptrdiff_t max_count_per_period = PTRDIFF_MAX) {
    const std::span<StreamTableEntry> entries = table.entries();
    const Duration elapsed = std::min(kPeriod, now - std::exchange(last_time_, now));
    const ptrdiff_t count_per_period = std::min(std::ssize(entries), max_count_per_period);
    due_count_ = std::min<size_t>(entries.size(),
                                  due_count_ + count_per_period * elapsed / kPeriod + kMinCount);
    while (due_count_ > 0) {
      --due_count_;
      if (++index_ >= entries.size()) index_ = 0;
      StreamTableEntry& entry = entries[index_];
      if (entry.has_path && !entry.is_pending && !visit(entry)) return;
    }
  }

 private:
  static constexpr Duration kPeriod = 500ms;
  static constexpr size_t kMinCount = 256;

  size_t index_ = 0;
  size_t due_count_ = 0;
  LedgerTime last_time_{};
};

}  // namespace wavelength
