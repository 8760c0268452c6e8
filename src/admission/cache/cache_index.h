#pragma once

#include <boost/container/flat_map.hpp>
#include <map>

#include "admission/ledger/ledger.h"

namespace wavelength {

// The multiple of a rendition's mean rate below which the startups of most streams overtake a fill.
inline constexpr double kMinFillSpeed = 2.5;

// The planned position of the cache fill at `time`.
SchedulePoint ComputeFillPosition(const Reservation& fill, LedgerTime time);
// When the relay has the fill's rendition up to `offset`, if the fill falls no further behind.
LedgerTime ComputeArrivalTime(const PlannedStream& fill, Bytes offset = Bytes(INT64_MAX));
// By its relay's last report, or by its plan before the first report.
bool IsFillComplete(const PlannedStream& fill, LedgerTime now);
// Continues the fill at `rate`, from the bytes that its relay has.
Reservation DraftFillAtRate(const PlannedStream& fill, Rate rate, LedgerTime now);

// The fills of one title on one relay.
struct CachedCopy {
  const PlannedStream* FindFill(uint32_t rendition) const;

  std::vector<const PlannedStream*> fills;
  int64_t user_count = 0;  // Streams that read from it, or would after a failover.
  LedgerTime last_use_time{};
};

// Which relays cache which titles.
class CacheIndex {
 public:
  // `ledger` supplies the time, and must outlive this object.
  explicit CacheIndex(const Ledger& ledger) : ledger_(ledger) {}

  // Adds the stream's reservation with `sign`, which is 1 or -1.
  void CountReservation(const PlannedStream& stream, int sign);

  bool HasCopies(uint64_t title_version) const { return copies_by_title_.contains(title_version); }
  std::vector<const PlannedStream*> ListFills() const;
  const CachedCopy* FindCopy(uint64_t title_version, NodeIndex relay) const;
  bool HasCompleteCopy(uint64_t title_version, NodeIndex relay) const;
  // The sum of user_count over the title's copies.
  int64_t CountUsers(uint64_t title_version) const;
  // In ascending order.
  NodeList ListRelaysWithCopy(uint64_t title_version, const Region& region) const;
  Bytes GetCachedSize(NodeIndex relay) const;

  // The ID of the fill of reservation.rendition() on `relay`, if the relay's fills supply every
  // unsent byte in time; otherwise 0. The relay must also cache the lowest rendition, which a
  // capacity drop or a seek on a full link may need, and the copy must not be displaced.
  StreamId FindUsableFill(const PlannedStream& stream, const Reservation& reservation,
                          NodeIndex relay) const;

  // How long until the relay and the backup relay of a cached stream can start its lowest rendition
  // at `keyframe_index` without its overtaking their fills later. 0 if they can now.
  Duration ComputeFillDelay(const PlannedStream& stream, uint32_t keyframe_index) const;

 private:
  void UpdateCopy(const PlannedStream& stream, NodeIndex relay, auto update);

  const Ledger& ledger_;
  std::map<uint64_t, boost::container::flat_map<NodeIndex, CachedCopy>> copies_by_title_;
  boost::container::flat_map<NodeIndex, Bytes> cached_sizes_;
};

// Whether one origin's path to the relay of `stream` has room for every user of its title's copies.
bool CanOriginSupplyUsers(Ledger& ledger, const CacheIndex& cache, const PlannedStream& stream);

}  // namespace wavelength
