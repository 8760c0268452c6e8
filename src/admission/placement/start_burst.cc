#include "admission/placement/start_burst.h"

namespace wavelength {
namespace {

// For this long, the idle rate at the last burst also bounds what the link has drained since.
constexpr Duration kIdleRateLifetime = 5s;

// A startup delay of 0 denotes a plan without a startup.
constexpr Duration kMinBurstDelay = 1ms;

// The bytes that `hop` transfers during the startup of `reservation`.
Bytes ComputeStartupSize(const Reservation& reservation, const HopSchedule& hop) {
  return hop.EvaluateOffset(reservation.GetStartupEndClock()) - hop.prefix.front().offset;
}

Rate GetMeasuredRate(const Ledger& ledger, const LedgerResource& link) {
  return Rate(ledger.scale().ConvertToAmount(link.budget.GetAvailableRate()));
}

BurstBacklog ComputePresentBacklog(const Ledger& ledger, LedgerResource& link) {
  // The peak is an upper bound that does not wait for the ledger's worker.
  LoadUnits load = link.FindPeakLoad();
  if (load > link.GetNearlyFullLoad()) load = link.GetLoad().GetPresentLoad();
  load += link.budget.held;
  const Rate idle_rate =
      std::max(GetMeasuredRate(ledger, link) - Rate(ledger.scale().ConvertToAmount(load)), Rate());
  const BurstBacklog& last = link.budget.burst_backlog;
  const Duration elapsed = std::clamp(ledger.now() - last.time, 0us, kIdleRateLifetime);
  const Rate drain_rate =
      elapsed < kIdleRateLifetime ? std::min(idle_rate, last.idle_rate) : idle_rate;
  return {ledger.now(), std::max(last.size - drain_rate * elapsed, 0_B), idle_rate};
}

// Calls visit(link, burst_size) for each link of the reservation.
void VisitBurstLinks(Ledger& ledger, const Reservation& reservation, auto visit) {
  if (!reservation.has_burst()) return;
  for (const Claim& claim : ledger.ListPrimaryClaims(reservation)) {
    if (!claim.resource->is_link()) continue;
    const auto& hop = claim.load == LoadKind::kSend ? reservation.send : reservation.fetch;
    visit(*claim.resource, ComputeStartupSize(reservation, *hop));
  }
}

}  // namespace

std::optional<Reservation> DraftBurstStart(const PlannedStream& stream, const Reservation& draft) {
  Duration delay = kMinBurstDelay;
  if (stream.access_rate) delay += ComputeStartupSize(draft, *draft.send) / *stream.access_rate;
  if (delay >= draft.startup_delay) return std::nullopt;
  Reservation burst = draft;
  burst.skipped_delay = draft.startup_delay - delay;
  burst.startup_delay = delay;
  burst.clock_origin -= burst.skipped_delay;
  return burst;
}

bool FitsBurstBacklogs(Ledger& ledger, const Reservation& reservation) {
  bool fits = true;
  VisitBurstLinks(ledger, reservation, [&](LedgerResource& link, Bytes burst_size) {
    const ResourceBudget& budget = link.budget;
    const BurstBacklog backlog = ComputePresentBacklog(ledger, link);
    const bool is_congested =
        budget.is_saturated ||
        ledger.now() < std::max(budget.congested_until, budget.backlogged_until);
    const Rate rate = GetMeasuredRate(ledger, link);
    // A node's link is measured below its load only in a drop. A shared link also is between two
    // probes, and is_saturated tells of its drops.
    const bool is_unmeasured = (link.id.is_shared_link() ? rate : backlog.idle_rate) == Rate();
    fits &=
        !is_unmeasured && !is_congested && backlog.size + burst_size <= rate * kMaxBurstBacklogTime;
  });
  return fits;
}

bool FitsBurstLimits(Ledger& ledger, const Reservation& reservation) {
  bool fits = true;
  VisitBurstLinks(ledger, reservation, [&](const LedgerResource& link, Bytes burst_size) {
    const Rate limit(ledger.scale().ConvertToAmount(link.budget.limit));
    fits &= std::max(link.budget.burst_backlog.size, burst_size) <= limit * kMaxBurstBacklogTime;
  });
  return fits;
}

void RestoreBurst(Ledger& ledger, const Reservation& reservation) {
  if (ledger.now() - reservation.planned_at > kIdleRateLifetime) return;
  VisitBurstLinks(ledger, reservation, [&](LedgerResource& link, Bytes /*burst_size*/) {
    const Rate measured(ledger.scale().ConvertToAmount(link.budget.measured));
    link.budget.burst_backlog = {ledger.now(), measured * kMaxBurstBacklogTime, measured};
  });
}

void ReserveBurst(Ledger& ledger, const Reservation& reservation, const LedgerResource* only_link) {
  VisitBurstLinks(ledger, reservation, [&](LedgerResource& link, Bytes burst_size) {
    if (only_link != nullptr && &link != only_link) return;
    link.budget.burst_backlog = ComputePresentBacklog(ledger, link);
    link.budget.burst_backlog.size += burst_size;
  });
}

}  // namespace wavelength
