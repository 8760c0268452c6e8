#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "admission/cache/cache_index.h"
#include "admission/node_stream_lists.h"

namespace wavelength {

// What background scans need to know of a stream, stored contiguously.
struct StreamTableEntry {
  // True if the stream has a primary claim on `link`.
  bool UsesLink(const LedgerResource& link) const {
    return has_path && (link.id == ResourceId{path.relay, ResourceKind::kEgress} ||
                        (uses_origin && link.CarriesFetch(path.origin, path.relay)));
  }

  std::unique_ptr<PlannedStream> stream;
  StreamPath path;
  uint64_t title_version = 0;
  bool has_path = false;
  bool is_playing = false;   // It has a send schedule.
  bool is_degraded = false;  // See IsDegraded.
  bool is_cached = false;
  bool is_cache_fill = false;
  bool uses_origin = false;
  bool has_uncached_backup = false;
  bool is_guest = false;  // Its relay is in another region.
  bool is_pending = false;
  // The earliest times of the next background attempts.
  LedgerTime next_repair_time{};
  LedgerTime next_replan_time{};
  // Of a move from an origin to a cache on the same relay, and to one on another.
  LedgerTime next_absorption_time{};
  LedgerTime next_relay_move_time{};
  LedgerTime next_scene_upgrade_time = LedgerTime::max();  // The maximum without scene downgrades.
  // Of a stream that has found no source outside its window: the first and the last refusal.
  std::optional<std::pair<LedgerTime, LedgerTime>> window_refusal_times;
  // Until then, its seeks and resumes are refused for that link without a search.
  LedgerTime next_resume_time{};
  ResourceId awaited_link;
  std::optional<LedgerTime> upgrade_failure_time;  // For lack of that link; see UpgradeWaiters.
  LedgerTime next_move_time{};  // To another origin, for the sake of a cache fill.
  // CacheIndex::CountFillChanges when its fills last supplied this reservation, or 0.
  uint64_t supplied_change_count = 0;
  // Of a cache fill; see CachePolicy::KeepCopy and CachePolicy::DisplaceCopy.
  LedgerTime kept_until{};
  LedgerTime displaced_until{};
  // Since when its cache fill cannot supply its whole schedule, and no origin has capacity for it.
  LedgerTime fill_shortage_time = LedgerTime::max();
};

struct PendingChange {
  Reservation confirmed;
  CapacityHold hold;
  CapacityHold backup_hold;  // Ends with the change: a backup node has nothing to stop.
  bool is_shedding = false;  // It relieves an overcommitted link.
  bool is_logged = false;    // It precedes every later record in the log.
};

// True if a failover left the stream without its origin lead, and perhaps with less guard time.
bool LacksLead(const Reservation& reservation);
// True if the stream lacks its lead or plays below its best rendition.
bool IsDegraded(const PlannedStream& stream);

// Owns the streams, and keeps the ledger equal to the sum of their reservations.
class StreamTable {
 public:
  // Called with sign -1 before a stream's reservation or claims change, and with 1 afterwards.
  using Listener = std::function<void(const PlannedStream& stream, int sign)>;

  // `ledger` must outlive this object.
  StreamTable(Ledger& ledger, Listener listener)
      : ledger_(ledger), cache_(ledger), listener_(std::move(listener)) {}
  const CacheIndex& cache() const { return cache_; }
  // The sum of the floors that the suspended streams need to resume.
  Rate suspended_floor() const { return suspended_floor_; }

  // Adds a stream that has no reservation. The result is valid until the stream is erased.
  const PlannedStream& Insert(PlannedStream stream);
  // Adds a stream with a reservation that is already in the log. If `is_load_added`, the ledger's
  // series have its load; see ParallelLoadAdder.
  const PlannedStream& InsertRestored(std::unique_ptr<PlannedStream> stream, bool is_load_added);
  void ReserveEntries(size_t added_count);
  // Releases the stream's reservation at once, with any pending change.
  void Erase(StreamId id);
  const PlannedStream* Find(StreamId id) const;
  const PlannedStream& Get(StreamId id) { return *GetEntry(id).stream; }
  StreamTableEntry& GetEntry(StreamId id);
  // Ignores unknown IDs.
  void PrefetchStreams(std::span<const StreamId> ids) const;
  // Insert and Erase invalidate the result.
  std::span<StreamTableEntry> entries() { return entries_; }
  // One flag for each of entries(), which each change of its reservation sets. BatchReplanner
  // clears it if the stream needs no background change.
  std::span<uint8_t> replan_flags() { return replan_flags_; }
  void SetReplanFlag(const StreamTableEntry& entry) { replan_flags_[&entry - entries_.data()] = 1; }
  // The entries with a primary claim on `link`, in the order of entries(). It reads only those of
  // the link's nodes. Insert and Erase invalidate the result.
  std::vector<StreamTableEntry*> ListEntries(const LedgerResource& link);

  // The load of stream.reservation. It is valid until the next call of a non-const method.
  const StreamLoad& GetLoad(const PlannedStream& stream) { return ComputeLoad(stream.reservation); }

  // Sets a reservation with no capacity check, as a pending change. `load` is its load, or null.
  void ReplaceReservation(const PlannedStream& stream, Reservation reservation,
                          const StreamLoad* load = nullptr);
  // These release all of the stream's capacity in that way. A parked stream keeps its position.
  StreamChange ParkStream(const PlannedStream& stream, pb::ChangeCause cause);
  StreamChange EndStream(const PlannedStream& stream, pb::ChangeCause cause);
  // Ends a stream as a pending change without holds, so that its successor can take its capacity.
  // AbortChange or HoldReplacedLoad must follow before another stream is planned.
  void BeginReplacement(const PlannedStream& stream);
  // Holds what the stream `replaced_id` had beyond the reservation of `successor`.
  void HoldReplacedLoad(StreamId replaced_id, const PlannedStream& successor);
  // Sets a reservation that is already in the log.
  void RestoreReservation(StreamId id, Reservation reservation);
  void SetFillProgress(StreamId id, FillProgress progress);
  void SetFillDisplaced(StreamId id, bool is_displaced);
  // Sets the link in the ledger, with the claims of the present streams.
  void SetSharedLink(SharedLinkIndex index, LinkScope scope);

  const boost::unordered_flat_map<StreamId, PendingChange>& pending_changes() const {
    return pending_changes_;
  }
  void RecordSheddingChange(StreamId id) { pending_changes_.at(id).is_shedding = true; }
  void RecordLoggedChange(StreamId id) { pending_changes_.at(id).is_logged = true; }
  // End a pending change. Each erases a stream that is left in STREAM_ENDED.
  CapacityHold ConfirmChange(StreamId id);
  void AbortChange(StreamId id);

 private:
  StreamTableEntry& AppendEntry(std::unique_ptr<PlannedStream> stream);
  const StreamLoad& ComputeLoad(const Reservation& reservation);
  // Adds the stream's reservation with `sign`. Returns its load, or null if the ledger's worker
  // takes the update.
  const StreamLoad* AddToLedger(const PlannedStream& stream, int sign,
                                const ClaimList& kept_claims = {});
  // Adds the holds of a change. Without a load, upper bounds are held.
  void AddHolds(PendingChange& change, const StreamLoad* confirmed_load, const Reservation& next,
                const StreamLoad* next_load);
  // Returns the former reservation. Leaves the ledger unchanged.
  Reservation ExchangeReservation(StreamTableEntry& entry, Reservation reservation);
  PendingChange TakePendingChange(StreamId id);

  Ledger& ledger_;
  CacheIndex cache_;
  const Listener listener_;
  std::vector<StreamTableEntry> entries_;
  std::vector<uint8_t> replan_flags_;
  boost::unordered_flat_map<StreamId, uint32_t> entry_indices_;
  NodeStreamLists entries_by_relay_;
  NodeStreamLists entries_by_origin_;  // Only those that use their origin.
  boost::unordered_flat_map<StreamId, PendingChange> pending_changes_;
  Rate suspended_floor_;
  StreamLoad load_;
  std::pair<const Reservation*, LedgerTime> load_key_;  // What load_ was computed for.
  StreamLoad next_load_;                                // Scratch space.
};

}  // namespace wavelength
