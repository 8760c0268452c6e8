#pragma once

#include <map>

#include "admission/stream_table.h"

namespace wavelength {

// Limits the failing searches of the streams that wait for an upgrade. After one has failed on a
// link with many waiters, the others sleep until the link has regained capacity. They are then
// searched one after the other, until the next failure.
class UpgradeWaiters {
 public:
  // The arguments must outlive this object.
  UpgradeWaiters(Ledger& ledger, const CacheIndex& cache) : ledger_(ledger), cache_(cache) {}

  void RecordFailure(StreamTableEntry& entry, ResourceId link);
  // Whether the stream's last search failed on entry.awaited_link, and neither that link nor a
  // cache has had anything new for it since.
  bool IsAsleep(const StreamTableEntry& entry);

 private:
  struct LinkFailure {
    LedgerTime time{};
    LoadUnits headroom = 0;
  };

  bool HasNewFill(const PlannedStream& stream, LedgerTime start_time) const;

  Ledger& ledger_;
  const CacheIndex& cache_;
  std::map<ResourceId, LinkFailure> failures_;  // The last on each link.
};

}  // namespace wavelength
