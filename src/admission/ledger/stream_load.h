#pragma once

#include "admission/ledger/load_series.h"
#include "admission/stream.h"

namespace wavelength {

// A backup relay reserves enough to run the stream's send schedule up to this much late.
inline constexpr Duration kMaxFailoverLag = 2s;

// The load that pb::Reservation defines, rounded up to slots and blocks. Each value depends only on
// the reservation and the slot or block, so a later subtraction exactly cancels an addition.
struct StreamLoad {
  void Compute(const Reservation& reservation, LoadScale scale, LedgerTime now) {
    ComputeSend(reservation, scale, now);
    ComputeFetch(reservation, scale, now);
  }
  // Sets `send` and `backup_send`.
  void ComputeSend(const Reservation& reservation, LoadScale scale, LedgerTime now);
  // Sets the other fields. Call it after ComputeSend.
  void ComputeFetch(const Reservation& reservation, LoadScale scale, LedgerTime now);
  // The sum of `fetch` and `refetch`.
  BlockLoad ComputeOriginLoadAfterFailover() const;

  SlotLoad send;
  SlotLoad fetch;
  SlotLoad buffer;
  BlockLoad backup_send;
  BlockLoad backup_fetch;
  BlockLoad backup_buffer;
  // What the origin carries in addition after the relay fails: the backup relay starts empty.
  BlockLoad refetch;
};

// For each resource of a path, in the order of CapacityHold::amounts: an upper bound of what the
// reservation adds to its load and spare together, as the primary or as the backup. It reads no
// stored schedule.
std::array<LoadUnits, 4> BoundPathLoads(const Reservation& reservation, LoadScale scale);

}  // namespace wavelength
