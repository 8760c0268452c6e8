#include "admission/cache/seek_copies.h"

#include <algorithm>
#include <ranges>

#include "admission/cache/window_acceleration.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr size_t kMinSeekCopyCount = 2;  // A primary and a backup.
constexpr size_t kCopiesPerSeekCopy = 5;
// kMinSeekCopyCount fills at a time share this fraction of the origin links. Each also takes at
// most this fraction of its relay's ingress.
constexpr double kFastLinkFraction = 0.2;
constexpr Duration kMinFillDuration = 10s;
// A smaller gain is not worth a change.
constexpr double kMinSpeedup = 1.25;

}  // namespace

bool IsOriginShortage(const PlacementFailure& failure, NodeIndex relay) {
  return failure && failure->reason != RefusalReason::kUnmeasured && failure->resource &&
         failure->resource->node != relay && !failure->exceeds_empty_resource;
}

bool AreFetchLinksShort(Ledger& ledger, const StreamPath& path) {
  return std::ranges::any_of(
      ledger.ListFetchLinks(path.origin, path.relay), [](LedgerResource* link) {
        const ResourceBudget& budget = link->budget;
        return link->FindUnclaimedHeadroom(WaiterKind::kPlay) <
                   std::max(budget.limit / 8, 2 * budget.seek_reserve) ||
               link->GetBounds().floor > budget.floor_limit - budget.floor_limit / 4;
      });
}

bool ShouldMoveToCachingRelay(Ledger& ledger, const CacheIndex& cache, StreamTableEntry& entry) {
  if (!entry.is_playing || !entry.uses_origin || ledger.now() < entry.next_relay_move_time ||
      !cache.HasCopies(entry.title_version) || !AreFetchLinksShort(ledger, entry.path)) {
    return false;
  }
  const PlannedStream& stream = *entry.stream;
  const auto can_supply = [&](NodeIndex relay) {
    return cache.FindUsableFill(stream, stream.reservation, relay) != nullptr;
  };
  if (!stream.is_stock_player && !can_supply(entry.path.relay) &&
      std::ranges::count_if(cache.ListRelaysWithCopy(stream, stream.reservation, *stream.region),
                            can_supply) >= 2) {
    return true;
  }
  entry.next_relay_move_time = ComputeNextAbsorptionTime(cache, entry, ledger.now());
  return false;
}

LedgerTime ComputeNextAbsorptionTime(const CacheIndex& cache, const StreamTableEntry& entry,
                                     LedgerTime now) {
  // Most streams that no window supplies are in cohorts without one, and a new window takes
  // kWindowCatchUpTime to reach them.
  if (!cache.HasWindows(entry.title_version)) return now;
  return now + std::min((now - entry.stream->reservation.planned_at) / 4, kWindowCatchUpTime / 2);
}

SeekCopies::SeekCopies(Ledger& ledger, StreamTable& streams, const PlacedTitle& title,
                       const Region& region)
    : ledger_(ledger), streams_(streams), title_(title) {
  const LedgerTime now = ledger.now();
  const RenditionLadder ladder = title.title->renditions();
  for (const NodeIndex relay : streams.cache().ListRelaysWithCopy(title.title->version(), region)) {
    const CachedCopy* copy = streams.cache().FindCopy(title.title->version(), relay);
    const PlannedStream* fill = copy->FindFill(ladder.size() - 1);
    if (fill == nullptr || !ledger.topology().IsUp(relay)) continue;
    fills_.push_back(fill);
    if (IsFillComplete(*fill, now)) continue;
    seek_demand_ += (ladder.back().mean_rate() * copy->user_count).ScaleBy(kSeekDemandFraction);
  }
  std::ranges::stable_sort(fills_, {}, [](const auto* fill) { return ComputeArrivalTime(*fill); });
  const size_t count = std::max(kMinSeekCopyCount, fills_.size() / kCopiesPerSeekCopy);
  fills_.resize(std::min(fills_.size(), count));
}

void SeekCopies::ReserveCapacity() {
  if (seek_demand_ == Rate()) return;
  for (const PlannedStream* fill : fills_) {
    ledger_.AddSeekReserve({fill->reservation.path.relay}, seek_demand_ / fills_.size());
  }
  if (IsFillComplete(*fills_.back(), ledger_.now())) return;
  const NodeList origins = ledger_.topology().FindOrigins(title_);
  const NodeIndex relay = fills_.front()->reservation.path.relay;
  for (const NodeIndex origin : origins) {
    for (const LedgerResource* link : ledger_.ListFetchLinks(origin, relay)) {
      if (link->id.node == relay) continue;
      ledger_.AddSeekReserve(link->id, seek_demand_ / origins.size());
    }
  }
}

std::set<ResourceId> SeekCopies::AccelerateFills(StreamPlacer& placer, Rate origin_rate,
                                                 std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger_.now();
  const Bytes size = title_.title->renditions().back().size();
  const auto is_running = [&](const PlannedStream* fill) {
    return ComputeFillPosition(*fill, now + kStartTolerance).offset < size;
  };
  std::set<ResourceId> full_links;
  for (const PlannedStream* fill :
       fills_ | std::views::filter(is_running) | std::views::take(kMinSeekCopyCount)) {
    const StreamTableEntry& entry = streams_.GetEntry(fill->id);
    const Rate ingress(ledger_.GetLimit({entry.path.relay, ResourceKind::kIngress}));
    const Rate link_rate = std::min(origin_rate / kMinSeekCopyCount, ingress);
    const Rate former_rate = fill->reservation.fill_rate;
    Reservation draft = fill->reservation;
    draft.stopped_position = ComputeFillPosition(*fill, now);
    for (Rate rate = std::min(link_rate.ScaleBy(kFastLinkFraction), size / kMinFillDuration);
         !entry.is_pending && rate / former_rate > kMinSpeedup; rate = (rate + former_rate) / 2) {
      draft.fill_rate = draft.fetch_floor = rate;
      const PlacementFailure failure = placer.PlaceStream(
          *fill, draft, {Priority::kUpgrade, FetchChoice::kUnchanged, entry.path.relay});
      if (!failure) changes.push_back(fill->MakePathChange(pb::CAUSE_CACHE_FILL));
      if (IsOriginShortage(failure, entry.path.relay)) full_links.insert(*failure->resource);
    }
  }
  return full_links;
}

}  // namespace wavelength
