#include "admission/logged_load.h"

namespace wavelength {

bool LoggedLoad::CheckFullResources(StreamId id, auto fits) {
  const Reservation& next = streams_.Get(id).reservation;
  const auto change = streams_.pending_changes().find(id);
  const bool is_pending = change != streams_.pending_changes().end();
  return std::ranges::all_of(ledger_.ListClaims(next), [&](const Claim& claim) {
    LedgerResource& resource = *claim.resource;
    const ResourceBudget& budget = resource.budget;
    if (claim.is_backup() || resource.FindPeakLoad() + budget.held <= budget.measured) return true;
    const ClaimList former_claims =
        is_pending ? ledger_.ListClaims(change->second.confirmed) : ClaimList();
    StreamLoad former_load;
    if (!former_claims.empty())
      former_load.Compute(change->second.confirmed, ledger_.scale(), ledger_.now());
    const SlotLoad& former = *FindClaimedLoad(former_claims, &former_load, resource).primary;
    // Shedding lowers the excess of a link that has dropped, although not in every slot.
    if (is_pending && change->second.is_shedding && former.floor() > 0 &&
        ledger_.now() < budget.hold_down_until) {
      return true;
    }
    return fits(resource, streams_.GetLoad(streams_.Get(id)).GetPrimary(claim.load), former);
  });
}

bool LoggedLoad::FitsWithHolds(StreamId id) {
  return CheckFullResources(
      id, [](LedgerResource& resource, const SlotLoad& load, const SlotLoad& former) {
        return resource.GetLoad().FitsIncrease(load, former,
                                               resource.budget.measured - resource.budget.held);
      });
}

bool LoggedLoad::TryAddChange(StreamId id) {
  const auto fits = [&](LedgerResource& resource, const SlotLoad& load, const SlotLoad& former) {
    const ResourceBudget& budget = resource.budget;
    if (GetLoad(resource).FitsLoad(load, {&former}, budget.measured,
                                   {.covers_any_failure = false})) {
      return true;
    }
    // The demand must outlast the change, which may be aborted before a probe has run.
    if (budget.measured < budget.limit)
      ledger_.RaiseUnmeasuredDemand(resource.id, load.peaks.FindPeak());
    return false;
  };
  if (!CheckFullResources(id, fits)) return false;
  for (auto& [resource, load] : loads_) {
    AddPrimaryLoad(streams_.pending_changes().at(id).confirmed, *resource, -1, load);
    AddPrimaryLoad(streams_.Get(id).reservation, *resource, 1, load);
  }
  streams_.RecordLoggedChange(id);
  return true;
}

ResourceLedger& LoggedLoad::GetLoad(LedgerResource& resource) {
  const auto [entry, is_new] = loads_.try_emplace(&resource);
  if (!is_new) return entry->second;
  entry->second.CopyReservedLoad(resource.GetLoad());
  for (const auto& [id, change] : streams_.pending_changes()) {
    if (change.is_logged) continue;
    AddPrimaryLoad(streams_.Get(id).reservation, resource, -1, entry->second);
    AddPrimaryLoad(change.confirmed, resource, 1, entry->second);
  }
  return entry->second;
}

void LoggedLoad::AddPrimaryLoad(const Reservation& reservation, const LedgerResource& resource,
                                int sign, ResourceLedger& sum) {
  for (const Claim& claim : ledger_.ListClaims(reservation)) {
    if (claim.is_backup() || claim.resource != &resource) continue;
    StreamLoad load;
    load.Compute(reservation, ledger_.scale(), ledger_.now());
    sum.AddLoad(load.GetPrimary(claim.load), sign);
  }
}

}  // namespace wavelength
