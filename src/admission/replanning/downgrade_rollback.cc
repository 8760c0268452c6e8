#include "admission/replanning/downgrade_rollback.h"

#include <algorithm>

namespace wavelength {

DowngradeRollback::DowngradeRollback(PlannerState& state, ResourceId link,
                                     std::span<ReportedStream> streams)
    : state_(state), link_(link) {
  for (ReportedStream& reported : streams) {
    if (state.streams.GetEntry(reported.stream->id).is_pending) continue;
    candidates_.push_back({&reported, reported.stream->GetMeanRate()});
  }
}

void DowngradeRollback::RestoreStreams(Rate max_removed_rate) {
  Rate total_removed_rate;
  for (const Candidate& candidate : candidates_) total_removed_rate += candidate.GetRemovedRate();
  if (total_removed_rate <= max_removed_rate) return;
  std::ranges::stable_sort(candidates_, std::greater(), &Candidate::GetRemovedRate);
  for (const Candidate& candidate : candidates_) {
    const Rate removed_rate = candidate.GetRemovedRate();
    if (removed_rate <= Rate() || total_removed_rate <= max_removed_rate) return;
    if (TryRestoreStream(*candidate.reported)) total_removed_rate -= removed_rate;
  }
}

bool DowngradeRollback::TryRestoreStream(ReportedStream& reported) {
  const PlannedStream& stream = *reported.stream;
  Reservation downgraded = stream.reservation;
  state_.streams.AbortChange(stream.id);
  if (!FitsCapacity(stream.reservation)) {
    state_.streams.ReplaceReservation(stream, std::move(downgraded));
    return false;
  }
  reported.change.reset();
  return true;
}

// Later changes may have taken what the downgrade freed on the other resources. The relieved link
// has no spare either way.
bool DowngradeRollback::FitsCapacity(const Reservation& reservation) const {
  return std::ranges::all_of(state_.ledger.ListClaims(reservation), [&](const Claim& claim) {
    LedgerResource& resource = *claim.resource;
    return resource.id == link_ ? resource.FindOvercommitment() <= 0
                                : resource.GetLoad().FitsWithSpare(resource.budget.limit);
  });
}

}  // namespace wavelength
