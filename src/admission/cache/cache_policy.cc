#include "admission/cache/cache_policy.h"

#include <algorithm>

#include "admission/placement/playback_planner.h"
#include "admission/replanning/path_repair.h"

namespace wavelength {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kRequestCountHalfLife = 5min;
constexpr Duration kIdleCopyLifetime = 2min;
// Fills have priority over plays, so a title that is no longer requested gets no more copies.
constexpr Duration kDemandTimeout = 10s;

// A title is popular once its recent requests would take this fraction of its origins' links.
constexpr double kPopularLinkFraction = 0.25;
// With fewer requests, two copies cost more than they save.
constexpr int64_t kMinPopularRequestCount = 8;
// A region gets one more copy for each such fraction of a relay's egress that the requests need.
constexpr double kEgressFractionPerCopy = 0.15;
// The same for a title whose requests exceed its origins' links.
constexpr double kEgressFractionPerPremiereCopy = 0.03;

// The fills of one title on all relays together take about this fraction of each link.
constexpr double kFillLinkFraction = 0.2;
// The lowest rendition of a region's first copies, a primary and a backup, takes this fraction of
// an origin's headroom. It soon serves the seeks that are ahead of the other copies.
constexpr int kFastCopyCount = 2;
constexpr Duration kMinFastFillDuration = 10s;
constexpr double kFastFillHeadroomFraction = 0.3;
// The egress kept for such seeks, as a fraction of the lowest rendition's mean rate for each user
// of an unfinished copy; see journal/seeks-ahead-of-a-fill.md.
constexpr double kSeekEgressFraction = 0.5;
// Slower fills are overtaken by the startup of most streams.
constexpr double kMinFillSpeed = 2.5;
constexpr double kMaxFillSpeed = 30;

// The fills of one copy, in the order in which they start.
std::vector<uint32_t> ListCachedRenditions(const PlacedTitle& title) {
  const auto lowest = static_cast<uint32_t>(title.title->rendition_count() - 1);
  return lowest == 0 ? std::vector<uint32_t>{0} : std::vector<uint32_t>{lowest, 0};
}

Rate GetTopRate(const PlacedTitle& title) { return title.title->renditions()[0].mean_rate(); }

}  // namespace

void CachePolicy::SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned) {
  std::erase_if(pinned_titles_,
                [&](const auto& entry) { return entry.second->title->id() == title->title->id(); });
  if (is_pinned) pinned_titles_.emplace(title->title->version(), title);
}

void CachePolicy::CountRequest(const PlannedStream& stream) {
  const DemandKey key{stream.title_version(), stream.region->index};
  const int64_t count = ++request_counts_[key];
  if (count >= kMinPopularRequestCount && state_.config.max_cache_fraction > 0 &&
      IsPopular(*stream.title, count)) {
    const PopularTitle popular{stream.title, stream.region, state_.now()};
    if (popular_titles_.insert_or_assign(key, popular).second)
      AddCopies(popular, ComputeCopyCount(popular, count));
  }
}

Rate CachePolicy::SumOriginLimits(const PlacedTitle& title) {
  Rate sum;
  for (const NodeIndex origin : state_.topology.FindOrigins(title)) {
    sum += Rate(state_.ledger.GetLimit({origin, ResourceKind::kEgress}));
  }
  return sum;
}

bool CachePolicy::IsPopular(const PlacedTitle& title, int64_t request_count) {
  // The other regions are assumed to have the same demand.
  return GetTopRate(title) * request_count * state_.topology.regions().size() >=
         SumOriginLimits(title).ScaleBy(kPopularLinkFraction);
}

void CachePolicy::DecayRequestCounts() {
  for (auto& [key, count] : request_counts_) count /= 2;
  std::erase_if(popular_titles_, [&](const auto& entry) {
    return !IsPopular(*entry.second.title, 2 * request_counts_[entry.first]);
  });
  erase_if(request_counts_, [](const auto& entry) { return entry.second == 0; });
}

void CachePolicy::MaintainFills(std::vector<StreamChange>& changes) {
  const LedgerTime now = state_.now();
  if (now < next_maintenance_time_) return;
  next_maintenance_time_ = now + kMaintenanceInterval;
  if (now >= next_decay_time_) {
    next_decay_time_ = now + kRequestCountHalfLife;
    DecayRequestCounts();
  }
  std::erase_if(popular_titles_, [&](const auto& entry) {
    return now - entry.second.last_request_time > kIdleCopyLifetime;
  });

  RetireFills(changes);
  for (const auto& [version, title] : pinned_titles_) {
    for (const auto& [name, region] : state_.topology.regions()) {
      AddCopies({title, &region}, region.relays.size());
    }
  }
  for (const auto& [key, popular] : popular_titles_) {
    if (now - popular.last_request_time > kDemandTimeout) continue;
    AddCopies(popular, ComputeCopyCount(popular, request_counts_[key]));
  }
  std::ranges::copy(std::exchange(started_fills_, {}), std::back_inserter(changes));
}

size_t CachePolicy::ComputeCopyCount(const PopularTitle& popular, int64_t request_count) {
  Rate demand = GetTopRate(*popular.title) * request_count;
  const double egress_fraction =
      demand * state_.topology.regions().size() > SumOriginLimits(*popular.title)
          ? kEgressFractionPerPremiereCopy
          : kEgressFractionPerCopy;
  size_t copy_count = 1;  // For the backups.
  for (const NodeIndex relay : popular.region->relays) {
    if (demand <= Rate()) break;
    demand -= Rate(state_.ledger.GetLimit({relay, ResourceKind::kEgress})).ScaleBy(egress_fraction);
    ++copy_count;
  }
  return copy_count;
}

void CachePolicy::AddCopies(const PopularTitle& popular, size_t copy_count) {
  const auto complete_copy = [&](NodeIndex relay) {
    if (copy_count > 0 && state_.topology.IsUp(relay) && CompleteCopy(popular, relay)) --copy_count;
  };
  const NodeList caching_relays =
      state_.cache.ListRelaysWithCopy(popular.title->title->version(), *popular.region);
  std::ranges::for_each(caching_relays, complete_copy);
  if (copy_count > 0) {
    std::vector<std::pair<Bytes, NodeIndex>> other_relays;
    for (const NodeIndex relay : popular.region->relays) {
      if (std::ranges::binary_search(caching_relays, relay)) continue;
      other_relays.emplace_back(state_.cache.GetCachedSize(relay), relay);
    }
    std::ranges::sort(other_relays);
    for (const auto& [cached_size, relay] : other_relays) complete_copy(relay);
  }
  ReserveEgressForSeeks(popular);
}

void CachePolicy::ReserveEgressForSeeks(const PopularTitle& popular) {
  const Title& title = *popular.title->title;
  const uint32_t lowest = ListCachedRenditions(*popular.title).front();
  NodeList finished_relays;
  Rate demand;
  for (const NodeIndex relay : state_.cache.ListRelaysWithCopy(title.version(), *popular.region)) {
    const CachedCopy* copy = state_.cache.FindCopy(title.version(), relay);
    const CacheFill* fill = copy->FindFill(lowest);
    if (fill == nullptr) continue;
    if (state_.now() >= fill->ComputeArrivalTime(fill->size)) {
      finished_relays.push_back(relay);
    } else {
      demand += title.renditions()[lowest].mean_rate() * copy->user_count;
    }
  }
  if (demand == Rate()) return;
  for (const NodeIndex relay : finished_relays) {
    const ResourceId egress{relay, ResourceKind::kEgress};
    const Rate free_rate = Rate(state_.ledger.GetLimit(egress)) - state_.ledger.GetDemand(egress);
    if (free_rate * finished_relays.size() < demand.ScaleBy(kSeekEgressFraction)) {
      state_.ledger.CloseToAdmissions(egress);
    }
  }
}

bool CachePolicy::CompleteCopy(const PopularTitle& popular, NodeIndex relay) {
  const Title& title = *popular.title->title;
  std::vector<uint32_t> renditions = ListCachedRenditions(*popular.title);
  if (const CachedCopy* copy = state_.cache.FindCopy(title.version(), relay)) {
    std::erase_if(renditions, [&](uint32_t index) { return copy->FindFill(index) != nullptr; });
  }
  Bytes cached_size = state_.cache.GetCachedSize(relay);
  for (const uint32_t rendition : renditions) cached_size += title.renditions()[rendition].size();
  const Bytes buffer_size(state_.ledger.GetLimit({relay, ResourceKind::kBuffer}));
  return cached_size <= buffer_size.ScaleBy(state_.config.max_cache_fraction) &&
         std::ranges::all_of(
             renditions, [&](uint32_t rendition) { return StartFill(popular, relay, rendition); });
}

Rate CachePolicy::ChooseFillRate(const PopularTitle& popular, NodeIndex relay, uint32_t rendition) {
  const PlacedTitle& title = *popular.title;
  const Rate origin_rate =
      SumOriginLimits(title).ScaleBy(kFillLinkFraction) / state_.topology.relay_count();
  const Rate ingress_rate =
      Rate(state_.ledger.GetLimit({relay, ResourceKind::kIngress})).ScaleBy(kFillLinkFraction);
  const double speed = std::clamp(std::min(origin_rate, ingress_rate) / GetTopRate(title),
                                  kMinFillSpeed, kMaxFillSpeed);
  const Rate normal_rate = title.title->renditions()[rendition].mean_rate().ScaleBy(speed);
  const auto other_copy_count = std::ranges::count_if(popular.region->relays, [&](NodeIndex other) {
    return other != relay && state_.cache.FindCopy(title.title->version(), other) != nullptr;
  });
  if (other_copy_count >= kFastCopyCount || rendition != ListCachedRenditions(title).front()) {
    return normal_rate;
  }

  LoadUnits headroom = 0;
  for (const NodeIndex origin : state_.topology.FindOrigins(title)) {
    headroom = std::max(headroom,
                        state_.ledger.GetResource({origin, ResourceKind::kEgress}).FindHeadroom());
  }
  const Rate fast_rate =
      Rate(state_.ledger.scale().ConvertToAmount(headroom)).ScaleBy(kFastFillHeadroomFraction) /
      state_.topology.regions().size();
  const Rate max_rate = title.title->renditions()[rendition].size() / kMinFastFillDuration;
  return std::max(normal_rate, std::min({fast_rate, ingress_rate, max_rate}));
}

bool CachePolicy::StartFill(const PopularTitle& popular, NodeIndex relay, uint32_t rendition) {
  StreamId id = 0;
  while (id == 0 || state_.streams.Find(id) != nullptr) {
    id = MakeStreamId(shard_, DeriveSeed(state_.random.DrawBits(), state_.now().count()));
  }
  const RenditionLadder ladder = popular.title->title->renditions();
  const PlannedStream& fill = state_.streams.Insert({id, popular.title, ladder, popular.region});
  const Rate rate = ChooseFillRate(popular, relay, rendition);
  const Reservation draft{.state = pb::STREAM_ADMITTED,
                          .splices = {{0_B, rendition, 0}},
                          .clock_origin = state_.now(),
                          .fetch_floor = rate,
                          .relay_buffer_size = ladder[rendition].size(),
                          .fill_rate = rate};
  const auto failure =
      PlaceStream(state_, fill, draft, {Priority::kUpgrade, FetchChoice::kUnchanged, relay});
  if (!failure) {
    started_fills_.push_back({id, pb::CAUSE_CACHE_FILL, pb::CLOCK_STARTS_ON_CONNECT});
    return true;
  }
  state_.streams.Erase(id);
  // A fill serves more viewers than the streams that would take its place on the origin link.
  if (failure->reason != RefusalReason::kUnmeasured && failure->resource &&
      failure->resource->node != relay) {
    state_.ledger.CloseToAdmissions(*failure->resource);
  }
  return false;
}

bool CachePolicy::ShouldEvict(const PlannedStream& fill, const CachedCopy& copy) const {
  const NodeAvailability availability =
      state_.topology.GetAvailability(fill.reservation.path.relay);
  if (availability == NodeAvailability::kDown) return true;
  if (copy.user_count > 0) return false;
  return availability == NodeAvailability::kDraining ||
         (state_.now() - copy.last_use_time > kIdleCopyLifetime &&
          !pinned_titles_.contains(fill.title_version()) &&
          !popular_titles_.contains({fill.title_version(), fill.region->index}));
}

void CachePolicy::RetireFills(std::vector<StreamChange>& changes) {
  std::vector<const PlannedStream*> evicted_fills;
  std::vector<const PlannedStream*> completed_fills;
  for (const auto& [version, copies] : state_.cache.copies_by_title()) {
    for (const auto& [relay, copy] : copies) {
      for (const CacheFill& fill : copy.fills) {
        const StreamTableEntry& entry = state_.streams.GetEntry(fill.id);
        if (entry.is_pending) continue;
        if (ShouldEvict(*entry.stream, copy)) {
          evicted_fills.push_back(entry.stream.get());
        } else if (entry.uses_origin && state_.topology.AcceptsPlans(relay) &&
                   state_.now() >= fill.ComputeArrivalTime(fill.size)) {
          completed_fills.push_back(entry.stream.get());
        }
      }
    }
  }
  for (const PlannedStream* fill : evicted_fills) {
    changes.push_back(EndStream(state_, *fill, pb::CAUSE_CACHE_EVICTION));
  }
  for (const PlannedStream* fill : completed_fills) {
    Reservation completed = fill->reservation;
    completed.fetch_floor = Rate();
    state_.streams.ReplaceReservation(*fill, std::move(completed));
    changes.push_back(MakePathChange(*fill, pb::CAUSE_CACHE_FILL));
  }
}

}  // namespace wavelength
