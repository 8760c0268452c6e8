#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "admission/cache/cache_occupancy.h"
#include "admission/ledger/ledger.h"

namespace wavelength {

inline bool ReadsWindow(const Reservation& reservation) {
  return reservation.is_cached() && !reservation.cohort.is_whole();
}

// The planned position of the cache fill at `time`.
SchedulePoint ComputeFillPosition(const PlannedStream& fill, LedgerTime time);
// When the relay has the fill's rendition up to `offset` of that rendition, if the fill falls no
// further behind.
LedgerTime ComputeArrivalTime(const PlannedStream& fill, Bytes offset = Bytes(INT64_MAX));
// When a window reaches its steady point, on the same condition.
LedgerTime ComputeSteadyTime(const PlannedStream& window);
// Whether the clock origin of `reservation`, which would replace that of `stream`, is in `cohort`.
// A stream that reads the cohort's windows already may be slightly outside.
bool IsInCohort(const PlannedStream& stream, const Reservation& reservation, Cohort cohort,
                LedgerTime now);
// By how much the fill was behind its plan at its last report, if by more than the tolerance.
Duration ComputeLag(const PlannedStream& fill);
// By its relay's last report, or by its plan before the first report.
bool IsFillComplete(const PlannedStream& fill, LedgerTime now);
// Continues the fill at `rate`, from the bytes that its relay has.
Reservation DraftFillAtRate(const PlannedStream& fill, Rate rate, LedgerTime now);

// The fills of one title on one relay for one cohort.
struct CachedCopy {
  const PlannedStream* FindFill(uint32_t rendition) const;
  const PlannedStream* FindBestFill() const;  // Null if it has none.
  // The best rendition that a user demands, or else the lowest.
  uint32_t FindDemandedRendition() const;
  Bytes SumSizes() const;  // Of the fills' largest buffers.

  std::vector<const PlannedStream*> fills;
  boost::container::small_vector<const PlannedStream*, 4> fills_by_rendition;  // Null for none.
  int64_t user_count = 0;    // Streams that read from it, or would after a failover.
  int64_t reader_count = 0;  // The former.
  int64_t playing_user_count = 0;
  // By rendition: the users that demand it or have it in their splices, and the readers that
  // demand it.
  boost::container::small_vector<int32_t, 4> rendition_user_counts;
  boost::container::small_vector<int32_t, 4> rendition_reader_counts;
  LedgerTime last_use_time{};
};

// Which relays cache which titles.
class CacheIndex {
 public:
  // `ledger` supplies the time, and must outlive this object.
  explicit CacheIndex(const Ledger& ledger) : ledger_(ledger) {}

  // Adds the stream's reservation with `sign`, which is 1 or -1.
  void CountReservation(const PlannedStream& stream, int sign);
  // Records that a fill on `relay` may no longer supply its users.
  void RecordFillChange(NodeIndex relay);
  // While this stays the same, a playing stream on `path` that its fills supply remains supplied.
  // It is never 0.
  uint64_t CountFillChanges(const StreamPath& path) const {
    return 1 + GetRelay(path.relay).change_count +
           GetRelay(path.backup_relay.value_or(kNoNode)).change_count;
  }

  bool HasCopies(uint64_t title_version) const { return copies_by_title_.contains(title_version); }
  bool HasWindows(uint64_t title_version) const;
  std::vector<const PlannedStream*> ListFills() const;
  const CachedCopy* FindCopy(uint64_t title_version, NodeIndex relay, Cohort cohort = {}) const;
  const CachedCopy& GetCopy(const PlannedStream& fill) const {
    return *FindCopy(fill.title_version(), fill.reservation.path.relay, fill.reservation.cohort);
  }
  bool HasCopyOn(uint64_t title_version, NodeIndex relay) const;  // For any cohort.
  bool HasCompleteCopy(uint64_t title_version, NodeIndex relay) const;
  // The sum of user_count over the title's copies.
  int64_t CountUsers(uint64_t title_version) const;
  int64_t CountReaders(uint64_t title_version) const;  // The same for reader_count.
  // In ascending order.
  NodeList ListRelaysWithCopy(uint64_t title_version, const Region& region,
                              Cohort cohort = {}) const;
  // The same for every cohort that `reservation` is in.
  NodeList ListRelaysWithCopy(const PlannedStream& stream, const Reservation& reservation,
                              const Region& region) const;
  // The fills of `rendition` in the stream's region for every cohort that the stream is in.
  std::vector<const PlannedStream*> ListCohortFills(const PlannedStream& stream,
                                                    uint32_t rendition) const;
  // The most that the relay's fills and those of `added` will reserve of its buffer at any time.
  Bytes ComputeCachedSize(NodeIndex relay, const CacheOccupancy& added = {}) const {
    return GetRelay(relay).occupancy.ComputePeakSize(ledger_.now(), added);
  }
  int CountCopies(NodeIndex relay) const { return GetRelay(relay).copy_count; }

  // The fill of reservation.rendition() on `relay`, if one copy there supplies every unsent byte in
  // time; otherwise null. The copy must also have the lowest rendition, which a capacity drop or a
  // seek on a full link may need, and must not be displaced. The stream's own cohort comes first.
  const PlannedStream* FindUsableFill(const PlannedStream& stream, const Reservation& reservation,
                                      NodeIndex relay) const;
  // The same for the copy of reservation.cohort alone, which a backup relay needs.
  const PlannedStream* FindCohortFill(const PlannedStream& stream, const Reservation& reservation,
                                      NodeIndex relay) const {
    return FindUsableFill(stream, reservation, relay, reservation.cohort);
  }

  // Whether the fill that the reservation of a cached stream names is usable.
  bool IsSupplied(const PlannedStream& stream) const {
    const PlannedStream* fill =
        FindCohortFill(stream, stream.reservation, stream.reservation.path.relay);
    return fill != nullptr && fill->id == stream.reservation.cache_fill_id;
  }

  // How long until the relay and the backup relay of a cached stream can start its lowest rendition
  // at `keyframe_index` without its overtaking their fills later. 0 if they can now. The stream's
  // cohort must contain that position.
  Duration ComputeFillDelay(const PlannedStream& stream, uint32_t keyframe_index) const;

 private:
  using CopiesByRelay = boost::container::flat_map<NodeIndex, CachedCopy>;
  using CopiesByCohort = boost::container::flat_map<Cohort, CopiesByRelay>;

  struct RelayCache {
    CacheOccupancy occupancy;
    int copy_count = 0;
    uint64_t change_count = 0;
  };

  const RelayCache& GetRelay(NodeIndex relay) const {
    return relay < relays_.size() ? relays_[relay] : empty_relay_;
  }
  const CopiesByCohort& GetCopies(uint64_t title_version) const;
  void UpdateCopy(const PlannedStream& stream, NodeIndex relay, auto update);
  const PlannedStream* FindUsableFill(const PlannedStream& stream, const Reservation& reservation,
                                      NodeIndex relay, Cohort cohort) const;

  const Ledger& ledger_;
  boost::container::flat_map<uint64_t, CopiesByCohort> copies_by_title_;
  std::vector<RelayCache> relays_;  // By node index.
  RelayCache empty_relay_;
};

// Whether one origin's path to the relay of `stream` has room for every user of its title's copies.
bool CanOriginSupplyUsers(Ledger& ledger, const CacheIndex& cache, const PlannedStream& stream);

}  // namespace wavelength
