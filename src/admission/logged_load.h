#pragma once

#include <map>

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
  // change fits beside all of them and their holds.
  bool FitsWithHolds(StreamId id);
  // If the change fits, counts it as logged. Otherwise asks for probes of what is unmeasured.
  bool TryAddChange(StreamId id);

 private:
  // Calls fits(resource, load, former_load) for each resource that may lack measured capacity.
  bool CheckFullResources(StreamId id, auto fits);
  ResourceLedger& GetLoad(LedgerResource& resource);
  void AddPrimaryLoad(const Reservation& reservation, const LedgerResource& resource, int sign,
                      ResourceLedger& sum);

  Ledger& ledger_;
  StreamTable& streams_;
  std::map<const LedgerResource*, ResourceLedger> loads_;
};

}  // namespace wavelength
