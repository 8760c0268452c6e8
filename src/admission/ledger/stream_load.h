#pragma once

#include "admission/ledger/load_series.h"
#include "admission/stream.h"

namespace wavelength {

// A backup relay reserves enough to run the stream's send schedule up to this much late.
inline constexpr Duration kMaxFailoverLag = 2s;

// The members of StreamLoad: three primary loads, and then the backup loads.
enum class LoadKind : uint8_t {
  kSend,
  kFetch,
  kBuffer,
  kBackupSend,
  kBackupFloor,
  kBackupFetch,
  kBackupBuffer,
  kRefetch,
};

// The load that pb::Reservation defines, rounded up to slots and blocks. Each value depends only on
// the reservation and the slot or block, so a later subtraction exactly cancels an addition.
struct StreamLoad {
  void Compute(const Reservation& reservation, LoadScale scale, LedgerTime now) {
    ComputeSend(reservation, scale, now);
    ComputeFetch(reservation, scale, now);
  }
  // Sets `send`, `backup_send` and `backup_floor`.
  void ComputeSend(const Reservation& reservation, LoadScale scale, LedgerTime now);
  // Sets the other fields. Call it after ComputeSend.
  void ComputeFetch(const Reservation& reservation, LoadScale scale, LedgerTime now);
  // Sets only the primary load `kind`.
  void ComputePrimary(LoadKind kind, const Reservation& reservation, LoadScale scale,
                      LedgerTime now);
  const SlotLoad& GetPrimary(LoadKind kind) const;
  const BlockLoad& GetBackup(LoadKind kind) const;

  SlotLoad send;
  SlotLoad fetch;
  SlotLoad buffer;
  BlockLoad backup_send;
  BlockLoad backup_floor;
  BlockLoad backup_fetch;
  BlockLoad backup_buffer;
  // What a link carries beyond `fetch` after the relay fails: the backup relay starts empty.
  BlockLoad refetch;
};

// True if the two have the same StreamLoad, on whichever paths.
bool HaveSameLoad(const Reservation& left, const Reservation& right);

// An upper bound of the peak of each of a reservation's loads. It reads no stored schedule.
class PeakBounds {
 public:
  PeakBounds(const Reservation& reservation, LoadScale scale);
  LoadUnits operator[](LoadKind kind) const { return peaks_[static_cast<size_t>(kind)]; }

 private:
  std::array<LoadUnits, 8> peaks_{};
};

}  // namespace wavelength
