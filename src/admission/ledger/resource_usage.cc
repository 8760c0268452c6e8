#include "admission/ledger/resource_usage.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr size_t kBlocksPerForecastInterval = 4;
constexpr size_t kForecastIntervalCount = 60;

bool HasClaims(const LedgerResource& resource) {
  return resource.scope == nullptr || resource.scope->description.budget;
}

// An upper bound that is exact if it exceeds the limit.
LoadUnits FindPeakDemand(LedgerResource& resource) {
  if (resource.FindPeakDemand() > resource.budget.limit) resource.GetLoad().RecomputeSpare();
  return resource.FindPeakDemand();
}

// The resources whose loads sum to that of `resource`.
LinkList ListSummedResources(Ledger& ledger, LedgerResource& resource) {
  if (HasClaims(resource)) return {&resource};
  const auto list_links = [&](const std::vector<NodeIndex>& nodes, ResourceKind kind) {
    std::pair<int64_t, LinkList> result;
    for (const NodeIndex node : nodes) {
      result.first += result.second.emplace_back(&ledger.GetResource({node, kind}))->stream_count;
    }
    return result;
  };
  const auto origins = list_links(resource.scope->description.origins, ResourceKind::kEgress);
  const auto relays = list_links(resource.scope->description.relays, ResourceKind::kIngress);
  return origins.first <= relays.first ? origins.second : relays.second;
}

// Adds the peak of get_block(block) within each forecast interval to `forecast`.
void AddForecast(LoadScale scale, auto get_block, std::vector<int64_t>& forecast) {
  forecast.resize(kForecastIntervalCount);
  for (size_t i = 0; i < forecast.size(); ++i) {
    LoadUnits peak = 0;
    for (size_t block = 0; block < kBlocksPerForecastInterval; ++block) {
      peak = std::max(peak, get_block(i * kBlocksPerForecastInterval + block));
    }
    forecast[i] += scale.ConvertToAmount(peak);
  }
}

// Returning viewers are exempt from the floor limit and may use the spare, so neither keeps a share
// from those of another shard.
bool YieldsToReturningViewers(const Ledger& ledger, const LedgerResource& link) {
  return link.budget.GetOtherShards(ledger.now()).has_returning_viewers &&
         !link.waiters.HasReturningViewers();
}

// The added units cover the rounding of a reduced budget and of its floor limit.
double ComputeFloorFraction(const Ledger& ledger, LedgerResource& link) {
  if (YieldsToReturningViewers(ledger, link)) return 0;
  return (link.GetBounds().floor + 2.0) / std::max(link.budget.floor_limit, 1);
}

}  // namespace

double FindLoadDecline(LedgerResource& link) {
  const ResourceLedger& load = link.GetLoad();
  return (load.peak_load() + 1.0) / (load.FindPeakSlot(kLoadDeclineTime).load + 1.0) - 1;
}

Rate ComputePeakLoad(Ledger& ledger, ResourceId link) {
  int64_t sum = 0;
  for (LedgerResource* resource : ListSummedResources(ledger, ledger.GetResource(link))) {
    sum += resource->FindPeakLoad();
  }
  return Rate(ledger.scale().ConvertToAmount(sum));
}

Rate ComputeDemand(Ledger& ledger, ResourceId link) {
  LedgerResource& resource = ledger.GetResource(link);
  if (!HasClaims(resource)) return ComputePeakLoad(ledger, link);
  const ResourceBudget& budget = resource.budget;
  const LoadUnits unmeasured =
      ledger.now() < budget.unmeasured_demand_until ? budget.unmeasured_demand : 0;
  return Rate(ledger.scale().ConvertToAmount(FindPeakDemand(resource) + unmeasured));
}

double ComputeRequiredFraction(Ledger& ledger, ResourceId link, Rate min_measured) {
  LedgerResource& resource = ledger.GetResource(link);
  const ResourceBudget& budget = resource.budget;
  const LoadUnits measured =
      std::max(budget.measured, ledger.scale().ConvertCapacity(min_measured.count()));
  if (measured == 0) return 1;
  const double demand = YieldsToReturningViewers(ledger, resource)
                            ? resource.FindPeakLoad()
                            : ledger.scale().ConvertLoad(ComputeDemand(ledger, link).count());
  return std::max((demand + budget.held + 1) / measured, ComputeFloorFraction(ledger, resource));
}

bool HasRoomForWaiters(LedgerResource& link) {
  if (link.waiters.Contains(WaiterKind::kReturningViewer)) return false;
  const WaiterClaim claim = link.waiters.SumClaimsAhead(WaiterKind::kPlay);
  const LoadBounds bounds = link.GetBounds();
  // The other half covers the requests that enter the list once these waiters have left it.
  return bounds.peak_demand + link.budget.held + claim.load <= link.budget.limit / 2 &&
         bounds.floor + claim.floor <= link.budget.floor_limit / 2;
}

double ComputeTransientFraction(Ledger& ledger, ResourceId link) {
  LedgerResource& resource = ledger.GetResource(link);
  // The exact load would wait for the ledger's worker.
  if (resource.FindPeakDemand() <= resource.budget.limit / 2) return 0;
  const double fraction = ComputeRequiredFraction(ledger, link);
  return fraction - std::clamp(ComputeFloorFraction(ledger, resource),
                               fraction / (1 + FindLoadDecline(resource)), fraction);
}

ResourceUsage ComputeUsage(Ledger& ledger, ResourceId id) {
  const LoadScale scale = ledger.scale();
  LedgerResource& resource = ledger.GetResource(id);
  ResourceUsage usage{.forecast_interval = kBlocksPerForecastInterval * kBlockDuration};
  usage.forecast.resize(kForecastIntervalCount);
  for (LedgerResource* summed : ListSummedResources(ledger, resource)) {
    ResourceLedger& load = summed->GetLoad();
    usage.reserved += scale.ConvertToAmount(load.GetPresentLoad());
    usage.peak_demand += scale.ConvertToAmount(load.peak_load());
    usage.floor_sum += scale.ConvertToAmount(summed->GetBounds().floor);
    usage.stream_count += summed->stream_count - summed->cache_fill_count;
    usage.cache_fill_count += summed->cache_fill_count;
    usage.unprotected_count += summed->unprotected_count;
    AddForecast(
        scale, [&](size_t block) { return load.reserved().peaks.GetBlock(block); }, usage.forecast);
  }
  if (!HasClaims(resource)) {
    usage.demand_forecast = usage.forecast;
    return usage;
  }

  ResourceLedger& load = resource.GetLoad();
  const ResourceBudget& budget = resource.budget;
  usage.backup_spare = scale.ConvertToAmount(load.FindPresentSpare());
  usage.peak_demand = scale.ConvertToAmount(
      FindPeakDemand(resource) + budget.held +
      (resource.is_link() ? budget.GetSeekHeadroom() + budget.GetResumeHeadroom() : 0));
  usage.closure = budget.FindClosure(ledger.now());
  if (usage.closure.value_or(ClosureReason::kQueue) == ClosureReason::kQueue &&
      resource.waiters.FindFirstReason()) {
    usage.closure = resource.waiters.FindFirstReason();
  }
  usage.floor_limit = scale.ConvertToAmount(budget.floor_limit);
  AddForecast(scale, std::bind_front(&ResourceLedger::BoundDemand, &load), usage.demand_forecast);
  return usage;
}

}  // namespace wavelength
