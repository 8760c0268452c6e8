#pragma once

#include "admission/ledger/ledger.h"
#include "protocol/timing.h"

// A short startup. The stream clock starts at the playout position, and the relay sends the
// schedule's bytes up to that position at once: the burst. Each link reserves the bytes of
// bursts in a backlog, which only its unreserved rate drains; see journal/start-bursts.md.
namespace wavelength {

// `draft`, whose clock is stopped, with the startup delay of a burst: only the time that the
// viewer's stated access rate needs for it. The viewer plays once it has the burst, so its clock
// does not lead the relay's, and it keeps the schedule's guard time. Empty if that delay is not
// shorter than the draft's.
std::optional<Reservation> DraftBurstStart(const PlannedStream& stream, const Reservation& draft);

// Whether each link of reservation.path is measured and uncongested, and carries its backlog and
// the reservation's burst within kMaxBurstBacklogTime.
bool FitsBurstBacklogs(Ledger& ledger, const Reservation& reservation);

// Adds the reservation's burst to the backlogs of its links, or only to that of `only_link`.
void ReserveBurst(Ledger& ledger, const Reservation& reservation,
                  const LedgerResource* only_link = nullptr);
// For log replay. The log does not show how backlogs drained, so a recent burst counts as one that
// has filled those of its links.
void RestoreBurst(Ledger& ledger, const Reservation& reservation);
// Whether a reserved burst still fits, although a link's limit may have fallen or appeared since.
bool FitsBurstLimits(Ledger& ledger, const Reservation& reservation);

}  // namespace wavelength
