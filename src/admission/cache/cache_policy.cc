#include "admission/cache/cache_policy.h"

#include <algorithm>
#include <ranges>

#include "admission/cache/copy_size.h"
#include "admission/cache/seek_copies.h"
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
// Slower fills are overtaken by the startup of most streams.
constexpr double kMinFillSpeed = 2.5;
constexpr double kMaxFillSpeed = 30;

Rate GetTopRate(const PlacedTitle& title) { return title.title->renditions()[0].mean_rate(); }

}  // namespace

void CachePolicy::SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned) {
  std::erase_if(pinned_titles_,
                [&](const auto& entry) { return entry.second->title->id() == title->title->id(); });
  if (is_pinned) pinned_titles_.emplace(title->title->version(), title);
}

void CachePolicy::ClearTitleDemand(std::string_view title_id) {
  std::erase_if(pinned_titles_,
                [&](const auto& entry) { return entry.second->title->id() == title_id; });
  std::erase_if(popular_titles_,
                [&](const auto& entry) { return entry.second.title->title->id() == title_id; });
}

void CachePolicy::CountRequest(const PlannedStream& stream, uint64_t retrying_viewer_key) {
  if (retrying_viewer_key != 0) {
    const uint64_t hash = DeriveSeed(retrying_viewer_key, stream.title_version());
    if (std::exchange(unadmitted_requests_[hash % unadmitted_requests_.size()], hash) == hash)
      return;
  }
  const DemandKey key{stream.title_version(), stream.region->index};
  const int64_t count = ++request_counts_[key];
  if (count < kMinPopularRequestCount || state_.config.max_cache_fraction <= 0) return;
  const PopularTitle popular{stream.title, stream.region, state_.now()};
  if (IsPopular(popular, count) && popular_titles_.insert_or_assign(key, popular).second) {
    AddCopies(popular, ComputeCopyCount(popular, count));
  }
}

Rate CachePolicy::SumOriginLimits(const PopularTitle& popular) {
  if (popular.region->relays.empty()) return {};
  const NodeList origins = state_.topology.FindOrigins(*popular.title);
  Rate sum;
  for (const NodeIndex origin : origins) {
    Rate limit(state_.ledger.GetLimit({origin, ResourceKind::kEgress}));
    for (LedgerResource* link : state_.ledger.ListSharedLinks(popular.region->relays.front())) {
      if (!link->scope->Contains(origin)) continue;
      // Relays that are not behind the link are assumed to have one like it.
      const Rate rate = Rate(state_.ledger.GetLimit(link->id)) * state_.topology.relay_count() /
                        link->scope->description.relays.size();
      limit =
          std::min(limit, rate / std::ranges::count_if(
                                     origins, std::bind_front(&LinkScope::Contains, link->scope)));
    }
    sum += limit;
  }
  return sum;
}

bool CachePolicy::IsPopular(const PopularTitle& popular, int64_t request_count) {
  // The other regions are assumed to have the same demand.
  return GetTopRate(*popular.title) * request_count * state_.topology.regions().size() >=
         SumOriginLimits(popular).ScaleBy(kPopularLinkFraction);
}

void CachePolicy::DecayRequestCounts() {
  for (auto& [key, count] : request_counts_) count /= 2;
  std::erase_if(popular_titles_, [&](const auto& entry) {
    return !IsPopular(entry.second, 2 * request_counts_[entry.first]);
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
  const std::vector<TitleDemand> demands = ListDemands();
  state_.ledger.ClearSeekReserves();
  for (const TitleDemand& demand : demands) {
    SeekCopies(state_, *demand.popular.title, *demand.popular.region).ReserveCapacity();
  }
  SupplyDemands(demands, changes);
  std::ranges::copy(std::exchange(started_fills_, {}), std::back_inserter(changes));
}

std::vector<CachePolicy::TitleDemand> CachePolicy::ListDemands() {
  std::map<DemandKey, TitleDemand> demands;
  for (const auto& [version, title] : pinned_titles_) {
    for (const auto& [name, region] : state_.topology.regions()) {
      demands[{version, region.index}] = {{title, &region}, region.relays.size()};
    }
  }
  for (const auto& [key, popular] : popular_titles_) {
    if (state_.now() - popular.last_request_time > kDemandTimeout) continue;
    demands.insert({key, {popular, ComputeCopyCount(popular, request_counts_[key])}});
  }
  for (const auto& [version, copies] : state_.cache.copies_by_title()) {
    for (const auto& [relay, copy] : copies) {
      if (copy.fills.empty()) continue;
      const PlannedStream& fill = state_.streams.Get(copy.fills.front().id);
      TitleDemand& demand = demands[{version, fill.region->index}];
      if (!demand.popular.title) demand.popular = {fill.title, fill.region};
      demand.user_count += copy.user_count;
    }
  }
  const auto values = std::views::values(demands);
  std::vector<TitleDemand> list(values.begin(), values.end());
  std::ranges::stable_sort(list, std::greater(), &TitleDemand::user_count);
  return list;
}

void CachePolicy::SupplyDemands(std::span<const TitleDemand> demands,
                                std::vector<StreamChange>& changes) {
  std::map<NodeIndex, uint64_t> waiting_titles;  // By origin, the first that lacked its capacity.
  for (const TitleDemand& demand : demands) {
    const PlacedTitle& title = *demand.popular.title;
    const NodeList origins = state_.topology.FindOrigins(title);
    const auto has_other_waiting_title = [&](NodeIndex origin) {
      const auto entry = waiting_titles.find(origin);
      return entry != waiting_titles.end() && entry->second != title.title->version();
    };
    if (std::ranges::any_of(origins, has_other_waiting_title)) continue;

    const Rate origin_rate = SumOriginLimits(demand.popular) / state_.topology.regions().size();
    bool has_capacity = AddCopies(demand.popular, demand.copy_count);
    has_capacity &=
        SeekCopies(state_, title, *demand.popular.region).AccelerateFills(origin_rate, changes);
    // A protected stream is a user of two copies.
    if (has_capacity || GetTopRate(title) * demand.user_count / 2 < origin_rate) continue;
    for (const NodeIndex origin : origins) {
      waiting_titles.emplace(origin, title.title->version());
      state_.ledger.CloseToAdmissionsAndUpgrades({origin, ResourceKind::kEgress},
                                                 ClosureReason::kCacheFill);
    }
  }
}

size_t CachePolicy::ComputeCopyCount(const PopularTitle& popular, int64_t request_count) {
  Rate demand = GetTopRate(*popular.title) * request_count;
  const double egress_fraction =
      demand * state_.topology.regions().size() > SumOriginLimits(popular)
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

bool CachePolicy::AddCopies(const PopularTitle& popular, size_t copy_count) {
  bool has_origin_capacity = true;
  const auto complete_copy = [&](NodeIndex relay) {
    if (copy_count == 0 || !state_.topology.IsUp(relay)) return;
    const PlacementFailure failure = CompleteCopy(popular, relay);
    if (!failure) --copy_count;
    if (!IsOriginShortage(failure, relay)) return;
    // A fill serves more viewers than the streams that would take its place on the origin link.
    state_.ledger.CloseToAdmissions(*failure->resource, ClosureReason::kCacheFill);
    has_origin_capacity = false;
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
  return has_origin_capacity;
}

PlacementFailure CachePolicy::CompleteCopy(const PopularTitle& popular, NodeIndex relay) {
  const Title& title = *popular.title->title;
  std::vector<uint32_t> renditions = ListCachedRenditions(*popular.title);
  if (const CachedCopy* copy = state_.cache.FindCopy(title.version(), relay)) {
    std::erase_if(renditions, [&](uint32_t index) { return copy->FindFill(index) != nullptr; });
  }
  Bytes cached_size = state_.cache.GetCachedSize(relay);
  for (const uint32_t rendition : renditions) cached_size += title.renditions()[rendition].size();
  const Bytes buffer_size(state_.ledger.GetLimit({relay, ResourceKind::kBuffer}));
  if (cached_size > ComputeCacheSize(state_.config, buffer_size)) return Shortage();
  for (const uint32_t rendition : renditions) {
    if (const auto failure = StartFill(popular, relay, rendition)) return failure;
  }
  return std::nullopt;
}

Rate CachePolicy::ChooseFillRate(const PopularTitle& popular, NodeIndex relay, uint32_t rendition) {
  const PlacedTitle& title = *popular.title;
  const Rate origin_rate =
      SumOriginLimits(popular).ScaleBy(kFillLinkFraction) / state_.topology.relay_count();
  const Rate ingress_rate =
      Rate(state_.ledger.GetLimit({relay, ResourceKind::kIngress})).ScaleBy(kFillLinkFraction);
  const double speed = std::clamp(std::min(origin_rate, ingress_rate) / GetTopRate(title),
                                  kMinFillSpeed, kMaxFillSpeed);
  return title.title->renditions()[rendition].mean_rate().ScaleBy(speed);
}

PlacementFailure CachePolicy::StartFill(const PopularTitle& popular, NodeIndex relay,
                                        uint32_t rendition) {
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
  if (failure) {
    state_.streams.Erase(id);
  } else {
    started_fills_.push_back({id, pb::CAUSE_CACHE_FILL, pb::CLOCK_STARTS_ON_CONNECT});
  }
  return failure;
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
                   fill.IsComplete(state_.now())) {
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
