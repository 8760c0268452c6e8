#include "admission/logged_load.h"

#include "admission/placement/start_burst.h"

namespace wavelength {
namespace {

// One proof of a shared link ends within this time. Behind full relays, no later one proves more.
constexpr Duration kMaxFailoverProbeWait = 150ms;
// Of the logged load. A lower measurement follows an outage of the proofs, or precedes a new limit.
constexpr double kMinRestrictedFraction = 0.9;

bool IsFull(LedgerResource& resource) {
  return resource.FindPeakLoad() + resource.budget.held > resource.budget.GetAvailableRate();
}

}  // namespace

const SlotLoad& LoggedLoad::LazyLoad::GetPrimary(LoadKind kind, const Ledger& ledger) {
  if (!std::exchange(is_computed_.at(static_cast<size_t>(kind)), true)) {
    load_.ComputePrimary(kind, *reservation_, ledger.scale(), ledger.now());
  }
  return load_.GetPrimary(kind);
}

bool LoggedLoad::CheckFullResources(StreamId id, auto fits) {
  const Reservation& next = streams_.Get(id).reservation;
  const auto change = streams_.pending_changes().find(id);
  const bool is_pending = change != streams_.pending_changes().end();
  const bool restarts_clock =
      is_pending && next.clock_origin != change->second.confirmed.clock_origin;
  if (restarts_clock && !FitsBurstLimits(ledger_, next)) return false;
  next_load_.SetReservation(next);
  if (is_pending) former_load_.SetReservation(change->second.confirmed);
  return std::ranges::all_of(ledger_.ListPrimaryClaims(next), [&](const Claim& claim) {
    LedgerResource& resource = *claim.resource;
    if (!IsFull(resource)) return true;
    const bool had_claim =
        is_pending && std::ranges::count(ledger_.ListPrimaryClaims(change->second.confirmed),
                                         &resource, &Claim::resource) > 0;
    const SlotLoad& former = had_claim ? former_load_.GetPrimary(claim.load, ledger_) : kNoLoad;
    const bool is_shedding = is_pending && change->second.is_shedding && former.floor() > 0;
    return fits(resource, next_load_.GetPrimary(claim.load, ledger_), former, is_shedding);
  });
}

bool LoggedLoad::FitsPendingLoad(StreamId id, bool includes_holds) {
  return CheckFullResources(id, [&](LedgerResource& resource, const SlotLoad& load,
                                    const SlotLoad& former, bool /*is_shedding*/) {
    const LoadUnits held = includes_holds ? resource.budget.held : 0;
    if (resource.GetLoad().FitsIncrease(load, former, resource.budget.GetAvailableRate() - held)) {
      return true;
    }
    // A stream without a path does not wait in TryAddChange. Its own load would raise no offer
    // above what another shard, with a higher measurement, may use.
    if (resource.budget.withheld > 0) RequestProbe(resource, load);
    return false;
  });
}

bool LoggedLoad::TryAddChange(StreamId id) {
  const auto fits = [&](LedgerResource& resource, const SlotLoad& load, const SlotLoad& former,
                        bool is_shedding) {
    const ResourceBudget& budget = resource.budget;
    ResourceLedger& sum = GetLoad(resource);
    // Shedding may move load between the overcommitted slots of a link, below its peak.
    const LoadUnits capacity =
        std::max(budget.GetAvailableRate(), is_shedding ? sum.peak_load() : 0);
    if (sum.FitsLoad(load, {&former}, capacity, {.covers_any_failure = false})) return true;
    RequestProbe(resource, load);
    if (resource.is_link() && IsOverdueFailover(id) &&
        budget.GetAvailableRate() >= kMinRestrictedFraction * sum.peak_load()) {
      ledger_.RestrictLimit(resource.budget);
    }
    return false;
  };
  if (!CheckFullResources(id, fits)) return false;
  AddPrimaryLoad(former_load_, -1, loads_);
  AddPrimaryLoad(next_load_, 1, loads_);
  streams_.RecordLoggedChange(id);
  return true;
}

// The demand must outlast the change, which may be aborted before a proof has ended.
void LoggedLoad::RequestProbe(const LedgerResource& resource, const SlotLoad& load) {
  if (resource.budget.measured < resource.budget.unrestricted_limit) {
    ledger_.RaiseUnmeasuredDemand(resource.id, load.peaks.FindPeak() + resource.budget.withheld);
  }
}

bool LoggedLoad::IsOverdueFailover(StreamId id) const {
  const Reservation& confirmed = streams_.pending_changes().at(id).confirmed;
  return confirmed.send && confirmed.path.relay == ledger_.FindFailedRelay() &&
         ledger_.now() >= streams_.Get(id).reservation.planned_at + kMaxFailoverProbeWait;
}

bool LoggedLoad::ShedsLoadForFailover(StreamId id) const {
  const auto change = streams_.pending_changes().find(id);
  if (change == streams_.pending_changes().end() || !change->second.is_shedding ||
      !streams_.Get(id).reservation.has_path()) {
    return false;
  }
  return std::ranges::any_of(
      ledger_.ListPrimaryClaims(change->second.confirmed),
      [&](const Claim& claim) { return ledger_.now() < claim.resource->budget.restricted_until; });
}

LoadUnits LoggedLoad::FindMaxLoad(LedgerResource& resource) {
  const ResourceBudget& budget = resource.budget;
  if (resource.FindPeakLoad() + budget.held <= budget.measured) return budget.measured;
  return std::max(budget.measured, FindPeakLoad(resource));
}

void LoggedLoad::PrepareChanges(std::span<const StreamId> ids) {
  Loads loads;
  for (const StreamId id : ids) {
    for (const Claim& claim : ledger_.ListPrimaryClaims(streams_.Get(id).reservation)) {
      LedgerResource& resource = *claim.resource;
      if (loads.contains(&resource) || loads_.contains(&resource) || !IsFull(resource)) continue;
      loads[&resource].CopyReservedLoad(resource.GetLoad());
    }
  }
  if (!loads.empty()) AddLoads(std::move(loads));
}

ResourceLedger& LoggedLoad::GetLoad(LedgerResource& resource) {
  if (!loads_.contains(&resource)) {
    Loads loads;
    loads[&resource].CopyReservedLoad(resource.GetLoad());
    AddLoads(std::move(loads));
  }
  return loads_.at(&resource);
}

void LoggedLoad::AddLoads(Loads loads) {
  LazyLoad load;
  for (const auto& [id, change] : streams_.pending_changes()) {
    if (change.is_logged) continue;
    load.SetReservation(streams_.Get(id).reservation);
    AddPrimaryLoad(load, -1, loads);
    load.SetReservation(change.confirmed);
    AddPrimaryLoad(load, 1, loads);
  }
  loads_.merge(loads);
}

void LoggedLoad::AddPrimaryLoad(LazyLoad& load, int sign, Loads& loads) {
  for (const Claim& claim : ledger_.ListPrimaryClaims(load.reservation())) {
    const auto sum = loads.find(claim.resource);
    if (sum != loads.end()) sum->second.AddLoad(load.GetPrimary(claim.load, ledger_), sign);
  }
}

}  // namespace wavelength
