#include "admission/placement/region_choice.h"

#include <algorithm>

namespace wavelength {
namespace {

// The entering stream's curve rate, and twice that for the prompt start of another.
constexpr int kEntryRateMultiple = 3;

// A relay that has just returned can fail again, and each move spends guard time that takes about
// this long to rebuild.
constexpr Duration kMinPlanAgeForReturn = 20s;

bool HasUpRelay(const Region* region) { return region->up_relay_count > 0; }

}  // namespace

const Region& GetPresentRegion(const Topology& topology, const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  return reservation.has_path() ? topology.GetServingRegion(*stream.region, reservation.path.relay)
                                : *stream.region;
}

bool CanServeRegion(const Region& region) {
  return HasUpRelay(&region) || std::ranges::any_of(region.fallbacks, HasUpRelay);
}

RegionList ListSearchRegions(const Topology& topology, const PlannedStream& stream,
                             const Reservation& draft, const PlacementRules& rules) {
  const Region& home = *stream.region;
  if (rules.required_region != nullptr) return {rules.required_region};
  if (rules.required_relay) return {&topology.GetServingRegion(home, *rules.required_relay)};
  const Region& present = GetPresentRegion(topology, stream);
  if (draft.is_cache_fill() || rules.fetch_choice == FetchChoice::kCacheOnly) return {&present};

  // A guest that needs a new connection anyway returns at no cost. After a failure, its client has
  // a connection to the backup relay already.
  const bool prefers_home =
      HasUpRelay(&home) && rules.priority <= Priority::kChange && !rules.avoided_node;
  RegionList regions{prefers_home ? &home : &present};
  const auto append_region = [&](const Region* region) {
    if (HasUpRelay(region) && std::ranges::count(regions, region) == 0) regions.push_back(region);
  };
  append_region(&present);
  append_region(&home);
  std::ranges::for_each(home.fallbacks, append_region);
  return regions;
}

bool HasCapacityForEntry(Ledger& ledger, const PlannedStream& stream, NodeIndex relay) {
  const auto convert_rate = [&](Rate rate) {
    return ledger.scale().ConvertLoad((rate * kEntryRateMultiple).count());
  };
  const LoadUnits load = convert_rate(stream.GetCurveRate(stream.renditions.best));
  const LoadUnits floor = convert_rate(stream.GetFloor());
  return std::ranges::all_of(
      std::array{ResourceKind::kEgress, ResourceKind::kIngress}, [&](ResourceKind kind) {
        LedgerResource& link = ledger.GetResource({relay, kind});
        const LoadUnits kept_free = link.budget.GetSeekHeadroom();
        return link.FindUnclaimedHeadroom(WaiterKind::kPlay) >= load + kept_free &&
               link.GetBounds().floor + floor + kept_free <= link.budget.floor_limit;
      });
}

bool ShouldReturnToRegion(Ledger& ledger, const PlannedStream& stream) {
  const Region& home = *stream.region;
  if (stream.is_stock_player || &GetPresentRegion(ledger.topology(), stream) == &home ||
      ledger.now() < stream.reservation.planned_at + kMinPlanAgeForReturn || !HasUpRelay(&home)) {
    return false;
  }
  // One relay stands for the region, because the planner fills all of them evenly.
  const NodeIndex relay = home.relays[(stream.id + ledger.now() / 1s) % home.relays.size()];
  return ledger.topology().IsUp(relay) && HasCapacityForEntry(ledger, stream, relay);
}

}  // namespace wavelength
