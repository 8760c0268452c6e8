#pragma once

#include <map>
#include <span>

#include "admission/stream_table.h"

namespace wavelength {

// The load that the log holds: the ledger's, without the pending changes that are not in the log.
// Those can still be aborted, so no change may enter the log on capacity that they release (P1).
// A change needs measured capacity only where it raises its stream's load.
class LoggedLoad {
 public:
  // The arguments must outlive this object, and must not change meanwhile.
  LoggedLoad(Ledger& ledger, StreamTable& streams) : ledger_(ledger), streams_(streams) {}

  // A sufficient test that takes constant time in the number of pending changes: the stream's
  // change fits beside all of them and their holds, and need not be logged with another.
  bool FitsWithHolds(StreamId id) {
    return !ShedsLoadForFailover(id) && FitsPendingLoad(id, /*includes_holds=*/true);
  }
  // Without the holds the test is a necessary one: the change fits once all others are logged.
  bool FitsPendingLoad(StreamId id, bool includes_holds);
  // Computes the loads that TryAddChange needs for `ids` in one pass over the pending changes.
  void PrepareChanges(std::span<const StreamId> ids);
  // If the change fits, counts it as logged. Otherwise asks for probes of what is unmeasured, and
  // has other streams make room for a failover that probes have not helped.
  bool TryAddChange(StreamId id);
  LoadUnits FindPeakLoad(LedgerResource& resource) { return GetLoad(resource).peak_load(); }
  // The most that the log holds, or can hold until the measured capacity rises.
  LoadUnits FindMaxLoad(LedgerResource& resource);

 private:
  using Loads = std::map<const LedgerResource*, ResourceLedger>;

  // The primary loads of one reservation. Each is computed at its first use, as most have none.
  class LazyLoad {
   public:
    void SetReservation(const Reservation& reservation) {
      reservation_ = &reservation;
      is_computed_ = {};
    }
    const Reservation& reservation() const { return *reservation_; }
    const SlotLoad& GetPrimary(LoadKind kind, const Ledger& ledger);

   private:
    const Reservation* reservation_ = nullptr;
    std::array<bool, 3> is_computed_{};  // By LoadKind.
    StreamLoad load_;
  };

  void RequestProbe(const LedgerResource& resource, const SlotLoad& load);
  bool IsOverdueFailover(StreamId id) const;
  // Such a change must share a log batch with the failover. A measured rate that only covers the
  // logged load would otherwise fall by what it releases.
  bool ShedsLoadForFailover(StreamId id) const;
  // Calls fits(resource, load, former_load, is_shedding) for each resource that may lack measured
  // capacity.
  bool CheckFullResources(StreamId id, auto fits);
  ResourceLedger& GetLoad(LedgerResource& resource);
  // Moves `loads`, which are copies of the ledger's, to loads_, without the unlogged changes.
  void AddLoads(Loads loads);
  void AddPrimaryLoad(LazyLoad& load, int sign, Loads& loads);

  Ledger& ledger_;
  StreamTable& streams_;
  Loads loads_;
  // Of the stream of the last CheckFullResources.
  LazyLoad former_load_;
  LazyLoad next_load_;
};

}  // namespace wavelength
