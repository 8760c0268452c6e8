#include "admission/cache/seek_copies.h"

#include <algorithm>
#include <ranges>

#include "admission/replanning/path_repair.h"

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
// The capacity kept for seeks, as a fraction of the lowest rendition's mean rate for each user of
// an unfinished fill.
constexpr double kSeekDemandFraction = 0.05;

}  // namespace

bool IsOriginShortage(const PlacementFailure& failure, NodeIndex relay) {
  return failure && failure->reason != RefusalReason::kUnmeasured && failure->resource &&
         failure->resource->node != relay;
}

bool ShouldMoveToCachingRelay(PlannerState& state, const StreamTableEntry& entry) {
  if (!entry.is_playing || !entry.uses_origin) return false;
  const auto is_short = [](LedgerResource* link) {
    return link->budget.seek_reserve > 0 && link->FindHeadroom() <= 2 * link->budget.seek_reserve;
  };
  if (!state.ledger.has_seek_reserves() ||
      std::ranges::none_of(state.ledger.ListFetchLinks(entry.path.origin, entry.path.relay),
                           is_short)) {
    return false;
  }
  const PlannedStream& stream = *entry.stream;
  const auto can_supply = [&](NodeIndex relay) {
    return state.cache.FindUsableFill(stream, stream.reservation, relay) != 0;
  };
  return !stream.is_stock_player && !can_supply(entry.path.relay) &&
         std::ranges::count_if(state.cache.ListRelaysWithCopy(entry.title_version, *stream.region),
                               can_supply) >= 2;
}

SeekCopies::SeekCopies(PlannerState& state, const PlacedTitle& title, const Region& region)
    : state_(state), title_(title) {
  const RenditionLadder ladder = title.title->renditions();
  for (const NodeIndex relay : state.cache.ListRelaysWithCopy(title.title->version(), region)) {
    const CachedCopy* copy = state.cache.FindCopy(title.title->version(), relay);
    const CacheFill* fill = copy->FindFill(ladder.size() - 1);
    if (fill == nullptr || !state.topology.IsUp(relay)) continue;
    fills_.push_back({*fill, relay, fill->ComputeArrivalTime(fill->size)});
    if (state.now() < fills_.back().completion_time) {
      seek_demand_ += (ladder.back().mean_rate() * copy->user_count).ScaleBy(kSeekDemandFraction);
    }
  }
  std::ranges::stable_sort(fills_, {}, &LowestFill::completion_time);
  const size_t count = std::max(kMinSeekCopyCount, fills_.size() / kCopiesPerSeekCopy);
  fills_.resize(std::min(fills_.size(), count));
}

void SeekCopies::ReserveCapacity() {
  if (seek_demand_ == Rate()) return;
  for (const LowestFill& entry : fills_) {
    state_.ledger.AddSeekReserve({entry.relay, ResourceKind::kEgress},
                                 seek_demand_ / fills_.size());
  }
  if (state_.now() >= fills_.back().completion_time) return;
  const NodeList origins = state_.topology.FindOrigins(title_);
  for (const NodeIndex origin : origins) {
    for (const LedgerResource* link : state_.ledger.ListFetchLinks(origin, fills_.front().relay)) {
      if (link->id.kind == ResourceKind::kIngress) continue;
      state_.ledger.AddSeekReserve(link->id, seek_demand_ / origins.size());
    }
  }
}

bool SeekCopies::AccelerateFills(Rate origin_rate, std::vector<StreamChange>& changes) {
  const auto is_running = [&](const LowestFill& entry) {
    return entry.fill.ComputeProgress(state_.now()).offset < entry.fill.size;
  };
  const Rate max_rate = origin_rate.ScaleBy(kFastLinkFraction) / kMinSeekCopyCount;
  bool has_capacity = true;
  for (const LowestFill& entry :
       fills_ | std::views::filter(is_running) | std::views::take(kMinSeekCopyCount)) {
    has_capacity &= AccelerateFill(entry, max_rate, changes);
  }
  return has_capacity;
}

bool SeekCopies::AccelerateFill(const LowestFill& entry, Rate max_origin_rate,
                                std::vector<StreamChange>& changes) {
  const CacheFill& fill = entry.fill;
  const Rate ingress(state_.ledger.GetLimit({entry.relay, ResourceKind::kIngress}));
  const Rate max_rate =
      std::min({max_origin_rate, ingress.ScaleBy(kFastLinkFraction), fill.size / kMinFillDuration});
  const Rate min_rate = fill.rate.ScaleBy(kMinSpeedup);
  if (max_rate <= min_rate || entry.completion_time - state_.now() < 1s) return true;
  if (state_.streams.GetEntry(fill.id).is_pending) return true;

  const PlannedStream& stream = state_.streams.Get(fill.id);
  Reservation draft = stream.reservation;
  draft.stopped_position = fill.ComputeProgress(state_.now());
  bool has_capacity = true;
  for (Rate rate = max_rate; rate > min_rate; rate = (rate + fill.rate) / 2) {
    draft.fill_rate = draft.fetch_floor = rate;
    const auto failure = PlaceStream(state_, stream, draft,
                                     {Priority::kUpgrade, FetchChoice::kUnchanged, entry.relay});
    if (!failure) {
      changes.push_back(MakePathChange(stream, pb::CAUSE_CACHE_FILL));
      break;
    }
    has_capacity &= !IsOriginShortage(failure, entry.relay);
  }
  return has_capacity;
}

}  // namespace wavelength
