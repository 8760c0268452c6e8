#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <optional>

#include "admission/stream_table.h"

namespace wavelength {

// What a relay last reported of a cache fill.
struct FillProgress {
  LedgerTime time{};
  Bytes offset;
};

struct CacheFill {
  StreamId id = 0;
  uint32_t rendition = 0;
  LedgerTime start_time{};
  Rate rate;
  Bytes size;
  SchedulePoint rate_start;  // From where `rate` applies. Its time counts from start_time.
  std::optional<FillProgress> progress;  // Absent before the first report.

  // The planned position at `time`, which is not before rate_start.
  SchedulePoint ComputeProgress(LedgerTime time) const;
  // When the relay has the rendition up to `offset`, if the fill falls no further behind.
  LedgerTime ComputeArrivalTime(Bytes offset) const;
  bool IsComplete(LedgerTime now) const;
};

// The fills of one title on one relay.
struct CachedCopy {
  const CacheFill* FindFill(uint32_t rendition) const;

  std::vector<CacheFill> fills;
  int64_t user_count = 0;  // Streams that read from it, or would after a failover.
  LedgerTime last_use_time{};
};

// Which relays cache which titles.
class CacheIndex final : public ReservationObserver {
 public:
  using Copies = boost::container::flat_map<NodeIndex, CachedCopy>;

  // `ledger` supplies the time, and must outlive this object.
  explicit CacheIndex(const Ledger& ledger) : ledger_(ledger) {}

  void CountReservation(const PlannedStream& stream, int sign) override;
  // `fill` is a cache fill. Its arrival times follow `progress` from now on.
  void RecordProgress(const PlannedStream& fill, FillProgress progress);

  const std::map<uint64_t, Copies>& copies_by_title() const { return copies_by_title_; }
  const CachedCopy* FindCopy(uint64_t title_version, NodeIndex relay) const;
  // In ascending order.
  NodeList ListRelaysWithCopy(uint64_t title_version, const Region& region) const;
  Bytes GetCachedSize(NodeIndex relay) const;

  // The ID of a fill on `relay` that `reservation` never overtakes, or 0. The relay must also cache
  // the lowest rendition, which a capacity drop or a seek on a full link may need, and the unsent
  // frames before a switch.
  StreamId FindUsableFill(const PlannedStream& stream, const Reservation& reservation,
                          NodeIndex relay) const;

  // How long until the relay and the backup relay of a cached stream can start its lowest rendition
  // at `keyframe_index`. 0 if they can now.
  Duration ComputeFillDelay(const PlannedStream& stream, uint32_t keyframe_index) const;

 private:
  void UpdateCopy(const PlannedStream& stream, NodeIndex relay, auto update);

  const Ledger& ledger_;
  std::map<uint64_t, Copies> copies_by_title_;
  boost::container::flat_map<NodeIndex, Bytes> cached_sizes_;
  std::map<StreamId, FillProgress> progress_by_fill_;  // Outlasts a change of the reservation.
};

}  // namespace wavelength
