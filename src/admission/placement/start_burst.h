#pragma once

#include "admission/ledger/ledger.h"
#include "protocol/timing.h"

// A short startup. The stream clock starts shortly before the playout position, and the relay sends
// the schedule's bytes up to that position at once: the burst. Each link reserves the bytes of
// bursts in a backlog, which only its unreserved rate drains; see journal/start-bursts.md.
namespace wavelength {

// The backlogs for which a startup delay is planned, as transfer times of the link.
inline constexpr std::array<Duration, 3> kBurstQueueDelays{40ms, 90ms, kMaxBurstBacklogTime};

// `draft`, whose clock is stopped, with the startup delay of a burst that waits for `queue_delay`
// on its path. Empty if that delay is not shorter than the draft's.
std::optional<Reservation> DraftBurstStart(const PlannedStream& stream, const Reservation& draft,
                                           Duration queue_delay);

// The longest time that a link of reservation.path takes for its backlog and the reservation's
// burst. 0 without a burst, and Duration::max() if a link is congested or unmeasured.
Duration ComputeBurstQueueDelay(Ledger& ledger, const Reservation& reservation);

// Adds the reservation's burst to the backlogs of its links.
void ReserveBurst(Ledger& ledger, const Reservation& reservation);
// For log replay. The log does not show how backlogs drained, so a recent burst counts as one that
// has filled those of its links.
void RestoreBurst(Ledger& ledger, const Reservation& reservation);
// Whether a reserved burst still fits, although a link's limit may have fallen or appeared since.
bool FitsBurstLimits(Ledger& ledger, const Reservation& reservation);

}  // namespace wavelength
