#include "admission/cache/window_policy.h"

#include <algorithm>
#include <ranges>

#include "admission/cache/copy_size.h"
#include "admission/cache/seek_copies.h"
#include "admission/cache/window_acceleration.h"

namespace wavelength {
namespace {

// Less than WaitLists::kWaiterLifetime, so that a waiting window keeps its claims.
constexpr Duration kRankingInterval = 1s;

// A cohort that would take more than this fraction of its origins' rate keeps a second copy. So two
// cohorts on a failed relay need no more spare than the failure of one of four origins does.
constexpr double kMaxUncachedBackupFraction = 0.125;
// A relay's last slot is only for a copy that would carry this fraction of its egress, so that a
// release finds one on every relay.
constexpr double kMinLastSlotEgressFraction = 0.25;
// The mean sizes of the ranked cohorts' copies sum to this fraction of a region's cache. The rest
// is for the last slots, and for the most demanding scene of each relay's windows.
constexpr double kRankedCacheFraction = 0.55;
// Seek copies leave the rest of a region's cache to the top rendition.
constexpr double kMaxSeekCopyFraction = 0.5;
// Other titles compete for a relay's free egress, so a cohort counts on this fraction of it.
constexpr double kUsableEgressFraction = 0.8;
// A cohort's size varies by less than this factor, so no two cohorts displace each other in turn.
constexpr double kMinDisplacementGain = 2;

// A copy has its users once it has caught up, and they have moved to it.
constexpr Duration kMinCopyAge = 3 * kWindowCatchUpTime;

constexpr Duration kTypicalBufferDuration = 17s;  // Of a client.
constexpr size_t kMaxMoveAttemptCount = 128;

Rate GetPeakRate(const CopyTarget& target) {
  const Rendition& rendition = target.title->title->renditions()[target.rendition];
  const auto index = rendition.FindScheduleIndex(rendition.mean_rate() * kTypicalBufferDuration);
  return rendition.schedules()[index.value_or(0)].curve_rate();
}

Rate ComputeEgressRate(const CohortDemand& demand) {
  const Rate rate = demand.target.GetViewerRate();
  return rate * demand.viewer_count +
         (demand.is_burst ? GetPeakRate(demand.target) : rate).ScaleBy(demand.expected_count);
}

// A further copy must be able to carry as many viewers as each of the first two.
Rate ComputeMinCopyRate(const CopyTarget& target) {
  return target.GetViewerRate() * AudienceIndex::kMinViewerCount / kMinCopyCount;
}

// The copies that have all fills of `target`.
int64_t CountCopies(const CacheIndex& cache, const CopyTarget& target) {
  const uint64_t version = target.title->title->version();
  return std::ranges::count_if(
      cache.ListRelaysWithCopy(version, *target.region, target.cohort), [&](NodeIndex relay) {
        return cache.FindCopy(version, relay, target.cohort)->FindFill(target.rendition) != nullptr;
      });
}

// One demand for each title and cohort. Those of a cohort's renditions are adjacent.
std::vector<const CohortDemand*> ListDistinctCohorts(std::span<const CohortDemand> demands) {
  std::vector<const CohortDemand*> distinct;
  for (const CohortDemand& demand : demands) {
    if (distinct.empty() || distinct.back()->target.title != demand.target.title ||
        distinct.back()->target.cohort != demand.target.cohort) {
      distinct.push_back(&demand);
    }
  }
  return distinct;
}

// Whether a new copy would supply enough viewers for long enough to be worth its fills.
bool IsWorthCopy(const CohortDemand& demand, LedgerTime now) {
  const Cohort cohort = demand.target.cohort;
  return demand.GetRankedCount() >= AudienceIndex::kMinViewerCount &&
         (cohort.is_whole() || now <= cohort.start_time + demand.target.title->title->duration());
}

}  // namespace

void WindowPolicy::CountPlay(const PlannedStream& stream, bool is_refused, uint64_t viewer_key) {
  if (ledger_.config().max_cache_fraction > 0 &&
      estimator_.CountPlay(stream, is_refused, viewer_key)) {
    SupplyBurst({stream.title_version(), stream.region->index});
  }
}

void WindowPolicy::SupplyBurst(AudienceIndex::Key key) {
  std::vector<CohortDemand> demands;
  estimator_.AppendDemands(key, demands);
  for (const CohortDemand& demand : demands) {
    if (demand.expected_count > 0 && IsWorthCopy(demand, ledger_.now())) SupplyCohort(demand);
  }
}

bool WindowPolicy::IsWindowOpening(const PlannedStream& stream) {
  constexpr Duration kOpeningTime = DemandEstimator::kOpeningTime;
  if (stream.requested_position > kOpeningTime ||
      !estimator_.burst_keys().contains({stream.title_version(), stream.region->index})) {
    return false;
  }
  const std::optional<Duration> span = fills_.ChooseSpan(*stream.title, *stream.region);
  if (!span) return false;
  const Cohort cohort = Cohort::FromClockOrigin(ledger_.now(), *span);
  const CacheIndex& cache = streams_.cache();
  const NodeList relays = cache.ListRelaysWithCopy(stream.title_version(), *stream.region, cohort);
  // The first windows are about to take the capacity that they have claimed.
  if (relays.size() < kMinCopyCount) return !full_origins_.empty() || !relays.empty();
  return std::ranges::any_of(relays, [&](NodeIndex relay) {
    const PlannedStream* fill =
        cache.FindCopy(stream.title_version(), relay, cohort)->FindFill(stream.demanded_rendition);
    return fill == nullptr || ledger_.now() < fill->reservation.clock_origin + 4 * kOpeningTime;
  });
}

bool WindowPolicy::AreOriginsAwaited(const PlacedTitle& title) const {
  return !full_origins_.empty() &&
         std::ranges::all_of(ledger_.topology().FindOrigins(title),
                             [&](NodeIndex origin) { return full_origins_.contains(origin); });
}

Rate WindowPolicy::FindUsableEgress(NodeIndex relay) {
  LedgerResource& egress = ledger_.GetResource({relay});
  const LoadUnits free_load = std::max(egress.budget.limit - egress.GetBounds().peak_demand, 0);
  return Rate(ledger_.scale().ConvertToAmount(free_load)).ScaleBy(kUsableEgressFraction);
}

WindowPolicy::Deficit WindowPolicy::KeepCopies(const CohortDemand& demand) {
  const CopyTarget& target = demand.target;
  const uint64_t version = target.title->title->version();
  const CacheIndex& cache = streams_.cache();
  Deficit deficit{.copy_count = demand.min_copy_count, .egress_rate = ComputeEgressRate(demand)};
  for (const NodeIndex relay : cache.ListRelaysWithCopy(version, *target.region, target.cohort)) {
    const CachedCopy& copy = *cache.FindCopy(version, relay, target.cohort);
    if (!ledger_.topology().IsUp(relay) || !copy.FindFill(target.ListRenditions().back())) continue;
    deficit.relay = relay;
    if (deficit.copy_count-- > 0 || deficit.egress_rate > Rate()) fills_.KeepCopy(copy, target);
    deficit.egress_rate -= target.GetViewerRate() * copy.rendition_reader_counts[target.rendition] +
                           FindUsableEgress(relay);
  }
  return deficit;
}

std::vector<WindowPolicy::Candidate> WindowPolicy::RankRelays(const CohortDemand& demand,
                                                              const Deficit& deficit) {
  const CopyTarget& target = demand.target;
  const CacheIndex& cache = streams_.cache();
  const Rate eventual_rate = target.GetViewerRate().ScaleBy(demand.eventual_count);
  const Rate later_rate = eventual_rate - target.GetViewerRate() * demand.viewer_count;
  const CacheOccupancy new_copy = fills_.ComputeMissingOccupancy(target, /*copy=*/nullptr);
  std::vector<Candidate> candidates;
  for (const NodeIndex relay : target.region->relays) {
    const CachedCopy* copy = cache.FindCopy(target.title->title->version(), relay, target.cohort);
    if (!ledger_.topology().IsUp(relay) ||
        (copy != nullptr && copy->FindFill(target.ListRenditions().back()) != nullptr) ||
        (target.is_lowest_only && ledger_.now() < next_seek_copy_times_[relay])) {
      continue;
    }
    const Bytes cache_size = GetCacheSize(ledger_, relay);
    const Bytes cached_size =
        copy == nullptr
            ? cache.ComputeCachedSize(relay, new_copy)
            : cache.ComputeCachedSize(relay, fills_.ComputeMissingOccupancy(target, copy));
    const Rate usable_rate = FindUsableEgress(relay);
    const Rate carried_rate =
        deficit.copy_count > 0
            ? std::max(ComputeEgressRate(demand), eventual_rate) / demand.min_copy_count
            : std::min(std::max(deficit.egress_rate, later_rate), usable_rate * 2);
    const bool may_take_last_slot =
        carried_rate >= Rate(ledger_.GetLimit({relay})).ScaleBy(kMinLastSlotEgressFraction);
    const Bytes max_size = cache_size - (may_take_last_slot ? 0_B : cache_size / kCacheSlotCount);
    // The top rendition can join a seek copy later only if its relay has a slot for it.
    const int free_slot_count =
        target.is_lowest_only ? kCacheSlotCount - cache.CountCopies(relay) : 0;
    candidates.push_back({copy != nullptr && !copy->fills.empty(), free_slot_count, usable_rate,
                          relay, std::max(cached_size - max_size, 0_B)});
  }
  std::ranges::sort(candidates, std::greater());
  return candidates;
}

std::vector<WindowPolicy::Candidate> WindowPolicy::SelectCandidates(
    const CohortDemand& demand, const Deficit& deficit, std::vector<Candidate> candidates) const {
  std::erase_if(candidates,
                [](const Candidate& candidate) { return candidate.missing_size > 0_B; });
  // The second copy is the first one's backup, so it belongs in another failure domain.
  if (deficit.copy_count > 0 && demand.min_copy_count > 1 && !candidates.empty()) {
    const auto second = candidates.begin() + (deficit.relay ? 0 : 1);
    const NodeIndex first_relay = deficit.relay.value_or(candidates.front().relay);
    const auto other = std::find_if(second, candidates.end(), [&](const Candidate& candidate) {
      return !ledger_.topology().ShareFailureDomain(first_relay, candidate.relay);
    });
    if (other != candidates.end()) std::rotate(second, other, other + 1);
  }
  return candidates;
}

void WindowPolicy::DisplaceSeekCopies(const CohortDemand& demand,
                                      std::span<const Candidate> relays) {
  if (demand.expected_count < AudienceIndex::kMinViewerCount) return;
  const CopyTarget& target = demand.target;
  const CacheIndex& cache = streams_.cache();
  std::multimap<NodeIndex, const PlannedStream*> unused_fills;
  for (const PlannedStream* fill : cache.ListFills()) {
    if (fill->region != target.region || !fill->window_schedule ||
        fill->reservation.rendition() + 1 < fill->ladder.size() ||
        ledger_.now() < fill->reservation.cohort.end_time()) {
      continue;
    }
    const CachedCopy& copy = cache.GetCopy(*fill);
    if (copy.fills.size() == 1 && copy.user_count == 0) {
      unused_fills.emplace(fill->reservation.path.relay, fill);
    }
  }
  for (const Candidate& candidate : relays) {
    if (candidate.missing_size == 0_B || candidate.usable_rate < ComputeMinCopyRate(target))
      continue;
    Bytes missing_size = candidate.missing_size;
    const auto [first, last] = unused_fills.equal_range(candidate.relay);
    auto end = first;
    for (; end != last && missing_size > 0_B; ++end) {
      missing_size -= end->second->reservation.GetBufferSize(ledger_.now());
    }
    if (missing_size > 0_B) continue;
    for (auto entry = first; entry != end; ++entry)
      fills_.DisplaceCopy(cache.GetCopy(*entry->second));
    next_seek_copy_times_[candidate.relay] = ledger_.now() + 2 * kRankingInterval;
    return;
  }
}

bool WindowPolicy::SupplyCohort(const CohortDemand& demand) {
  const CopyTarget& target = demand.target;
  const Rate min_rate = ComputeMinCopyRate(target);
  Deficit deficit = KeepCopies(demand);
  if (deficit.copy_count <= 0 && deficit.egress_rate < min_rate) return true;
  const std::vector<Candidate> relays = RankRelays(demand, deficit);
  const std::vector<Candidate> candidates = SelectCandidates(demand, deficit, relays);
  // A cached stream needs a backup relay with the same copy.
  if (std::ssize(candidates) < deficit.copy_count && target.region->up_relay_count > 1) {
    DisplaceSeekCopies(demand, relays);
    return false;
  }
  std::set<ResourceId> full_links;
  int waiting_count = 0;
  for (const Candidate& candidate : candidates) {
    if (deficit.copy_count <= 0 &&
        std::min(deficit.egress_rate, candidate.usable_rate) < min_rate) {
      continue;
    }
    // Once the origins lack the rate of one copy, further ones would only get their first fills.
    const PlacementFailure failure =
        waiting_count == 0 ? fills_.CompleteCopy(target, candidate.relay) : PlacementFailure();
    if (IsOriginShortage(failure, candidate.relay)) {
      full_links.insert(*failure->resource);
    } else if (failure) {
      continue;
    }
    if (!full_links.empty()) ++waiting_count;
    --deficit.copy_count;
    deficit.egress_rate -= candidate.usable_rate;
  }
  if (deficit.egress_rate >= min_rate) DisplaceSeekCopies(demand, relays);
  const Rate waiting_rate = target.SumMeanRates().ScaleBy(kMinFillSpeed) * waiting_count;
  if (fills_.AwaitViewerLinks(target, std::move(full_links), waiting_rate)) {
    const NodeList origins = ledger_.topology().FindOrigins(*target.title);
    full_origins_.insert(origins.begin(), origins.end());
  }
  return true;
}

Bytes WindowPolicy::SupplySeekCopies(std::span<const CohortDemand> demands, Bytes max_size) {
  std::vector<const CohortDemand*> sorted = ListDistinctCohorts(demands);
  std::erase_if(sorted, std::not_fn(&CohortDemand::needs_seek_copies));
  std::ranges::stable_sort(sorted, std::greater(), &CohortDemand::audience_count);
  Bytes size;
  for (const CohortDemand* demand : sorted) {
    CohortDemand seeks{.target = demand->target, .min_copy_count = demand->min_copy_count};
    seeks.target.is_lowest_only = true;
    const Bytes copy_size = fills_.GetCopySize(seeks.target) * seeks.min_copy_count;
    if (size + copy_size > max_size) break;
    size += copy_size;
    if (AreOriginsAwaited(*seeks.target.title)) {
      KeepCopies(seeks);
    } else {
      SupplyCohort(seeks);
    }
  }
  return size;
}

double WindowPolicy::ComputeValue(const CohortDemand& demand) {
  return demand.GetRankedCount() * static_cast<double>(demand.target.GetViewerRate().count()) /
         static_cast<double>(fills_.GetCopySize(demand.target).count());
}

void WindowPolicy::ChooseCopyCounts(std::span<CohortDemand> demands, Bytes max_size) {
  Bytes size;
  for (const CohortDemand& demand : demands) {
    if (demand.GetRankedCount() < AudienceIndex::kMinViewerCount) continue;
    size += fills_.GetCopySize(demand.target) * kMinCopyCount;
  }
  if (size <= max_size) return;
  for (CohortDemand& demand : demands) {
    if (!demand.target.cohort.is_whole() && !demand.is_burst &&
        demand.target.GetViewerRate().ScaleBy(demand.GetRankedCount()) <=
            fills_.SumOriginLimits(demand.target).ScaleBy(kMaxUncachedBackupFraction)) {
      demand.min_copy_count = 1;
    }
  }
}

void WindowPolicy::SupplyRegion(std::vector<CohortDemand>& demands) {
  const Region& region = *demands.front().target.region;
  Bytes cache_size;
  for (const NodeIndex relay : region.relays) {
    if (ledger_.topology().IsUp(relay)) cache_size += GetCacheSize(ledger_, relay);
  }
  const Bytes max_size = cache_size.ScaleBy(kRankedCacheFraction);
  ChooseCopyCounts(demands, max_size);
  Bytes size = SupplySeekCopies(demands, cache_size.ScaleBy(kMaxSeekCopyFraction));

  std::vector<std::pair<double, const CohortDemand*>> ranking;
  for (const CohortDemand& demand : demands) {
    if (demand.GetRankedCount() < AudienceIndex::kMinViewerCount) continue;
    ranking.emplace_back(-ComputeValue(demand), &demand);
  }
  std::ranges::sort(ranking);
  const CohortDemand* first_unsupplied = nullptr;
  for (const CohortDemand* demand : std::views::values(ranking)) {
    if (size >= max_size) break;
    CopyTarget lowest = demand->target;
    lowest.is_lowest_only = true;
    size +=
        (fills_.GetCopySize(demand->target) -
         (demand->needs_seek_copies ? fills_.GetCopySize(lowest) : 0_B)) *
        std::max<int64_t>(demand->min_copy_count, CountCopies(streams_.cache(), demand->target));
    if (!IsWorthCopy(*demand, ledger_.now())) continue;
    // The space that becomes free is for the first cohort that lacks it.
    if (first_unsupplied != nullptr ||
        (demand->viewer_count < AudienceIndex::kMinViewerCount && demand->expected_count == 0 &&
         AreOriginsAwaited(*demand->target.title))) {
      KeepCopies(*demand);
    } else if (!SupplyCohort(*demand)) {
      first_unsupplied = demand;
    }
  }
  if (first_unsupplied != nullptr) DisplaceCopy(*first_unsupplied, demands);
}

void WindowPolicy::DisplaceCopy(const CohortDemand& demand, std::span<const CohortDemand> demands) {
  const CacheIndex& cache = streams_.cache();
  const Region& region = *demand.target.region;
  std::set<std::pair<uint64_t, Cohort>> seek_cohorts;
  for (const CohortDemand& other : demands) {
    if (other.needs_seek_copies) {
      seek_cohorts.emplace(other.target.title->title->version(), other.target.cohort);
    }
  }
  const auto list_copies = [&](const PlannedStream& fill) {
    std::vector<const CachedCopy*> copies;
    const Cohort cohort = fill.reservation.cohort;
    for (const NodeIndex relay : cache.ListRelaysWithCopy(fill.title_version(), region, cohort)) {
      const CachedCopy* copy = cache.FindCopy(fill.title_version(), relay, cohort);
      if (copy->FindFill(fill.reservation.rendition()) != nullptr) copies.push_back(copy);
    }
    return copies;
  };
  const PlannedStream* victim = nullptr;
  // Each viewer is a user of two copies, as `demand` would have.
  double min_value = ComputeValue(demand) / kMinDisplacementGain;
  for (const PlannedStream* fill : cache.ListFills()) {
    if (fill->region != &region) continue;
    const CachedCopy& copy = cache.GetCopy(*fill);
    // A copy whose users await a better rendition than it has is kept for seeks.
    if (fill != copy.FindBestFill() ||
        (fill->reservation.rendition() + 1 == fill->ladder.size() && fill->ladder.size() > 1 &&
         copy.rendition_reader_counts.back() == 0)) {
      continue;
    }
    if (fill->is_displaced) return;
    const double value = ComputeValue(
        {.target = {fill->title, &region, fill->reservation.cohort, fill->reservation.rendition()},
         .viewer_count = copy.user_count});
    const bool is_new = ledger_.now() < fill->reservation.clock_origin + kMinCopyAge;
    if (value >= min_value || is_new || fills_.IsPinned(fill->title_version()) ||
        (fill->title_version() == demand.target.title->title->version() &&
         fill->reservation.cohort == demand.target.cohort) ||
        (seek_cohorts.contains({fill->title_version(), fill->reservation.cohort}) &&
         list_copies(*fill).size() <= kMinCopyCount)) {
      continue;
    }
    std::tie(min_value, victim) = std::pair(value, fill);
  }
  if (victim == nullptr) return;
  std::vector<const CachedCopy*> copies = list_copies(*victim);
  if (copies.size() > kMinCopyCount) copies = {&cache.GetCopy(*victim)};
  const NodeList origins = ledger_.topology().FindOrigins(*victim->title);
  Rate rate;
  for (const CachedCopy* copy : copies) rate += victim->GetMeanRate() * copy->reader_count;
  rate = rate / std::max<size_t>(origins.size(), 1);
  const auto has_room = [&](NodeIndex origin) {
    return ledger_.GetResource({origin}).FindHeadroom() >=
           ledger_.scale().ConvertLoad(rate.count());
  };
  if (std::ranges::all_of(origins, has_room)) {
    ledger_.RemoveWaiter(victim->id);
    for (const CachedCopy* copy : copies) fills_.DisplaceCopy(*copy);
    return;
  }
  for (const NodeIndex origin : origins) {
    ledger_.AddWaiter({origin}, victim->id, WaiterKind::kCacheFill, rate, Rate());
  }
}

void WindowPolicy::ReserveSeekRate(std::span<const CohortDemand> demands) {
  struct Coverage {
    const PlacedTitle* title = nullptr;
    int64_t reader_count = 0;
    Duration duration{};
  };
  std::map<uint64_t, Coverage> titles;
  const CacheIndex& cache = streams_.cache();
  for (const CohortDemand* demand : ListDistinctCohorts(demands)) {
    const CopyTarget& target = demand->target;
    const uint64_t version = target.title->title->version();
    if (target.cohort.is_whole() || !cache.HasCopies(version)) continue;
    Coverage& coverage = titles[version];
    coverage.title = target.title.get();
    int steady_count = 0;
    for (const NodeIndex relay : cache.ListRelaysWithCopy(version, *target.region, target.cohort)) {
      const CachedCopy& copy = *cache.FindCopy(version, relay, target.cohort);
      coverage.reader_count += copy.reader_count;
      const PlannedStream* fill = copy.FindFill(target.title->title->rendition_count() - 1);
      if (fill != nullptr && ledger_.now() >= ComputeSteadyTime(*fill)) ++steady_count;
    }
    if (steady_count >= demand->min_copy_count) coverage.duration += target.cohort.span;
  }
  for (const auto& [title, reader_count, duration] : std::views::values(titles)) {
    const double uncovered_fraction = 1 - ToSeconds(duration) / ToSeconds(title->title->duration());
    if (uncovered_fraction <= 0) continue;
    const NodeList origins = ledger_.topology().FindOrigins(*title);
    const Rate rate = (title->title->renditions().back().mean_rate() * reader_count)
                          .ScaleBy(kSeekDemandFraction * uncovered_fraction);
    for (const NodeIndex origin : origins) fills_.AddWindowSeekRate(origin, rate / origins.size());
  }
}

void WindowPolicy::ReserveCaches(const Region& region, bool has_demand) {
  for (const NodeIndex relay : region.relays) {
    const Bytes free_size =
        GetCacheSize(ledger_, relay) - streams_.cache().ComputeCachedSize(relay);
    ledger_.GetResource({relay, ResourceKind::kBuffer}).budget.cache_reserve =
        has_demand ? ledger_.scale().ConvertLoad(std::max(free_size, 0_B).count()) : 0;
  }
}

bool WindowPolicy::ExceedsOrigins(const PlannedStream& window) {
  return GetTopRate(*window.title) * streams_.cache().CountReaders(window.title_version()) >=
         fills_.SumOriginLimits({window.title, window.region});
}

void WindowPolicy::ClaimCatchUpRates(std::span<const PlannedStream* const> slow_windows) {
  std::set<AudienceIndex::Key> keys;
  for (const PlannedStream* window : slow_windows) {
    if (!keys.emplace(window->title_version(), window->region->index).second) continue;
    if (!ExceedsOrigins(*window)) continue;
    const CopyTarget target{window->title, window->region};
    const Rate rate = window->reservation.GetBufferSize(ledger_.now()) / kWindowCatchUpTime;
    if (fills_.AwaitViewerLinks(target, {{window->reservation.path.origin}}, rate)) {
      full_origins_.insert(window->reservation.path.origin);
    }
  }
}

void WindowPolicy::ClearOrigin(NodeIndex origin, std::vector<StreamChange>& changes) {
  LedgerResource& link = ledger_.GetResource({origin});
  const WaiterClaim claim = link.waiters.GetClaim(WaiterKind::kCacheFill);
  const PlacementRules rules{.priority = Priority::kUpgrade, .avoided_node = origin};
  const auto has_room = [&] {
    return link.FindPeakDemand() + claim.load <= link.budget.limit &&
           link.GetBounds().floor + claim.floor <= link.budget.floor_limit;
  };
  if (has_room()) return;
  size_t attempt_count = 0;
  for (StreamTableEntry* entry : streams_.ListEntries(link)) {
    if (entry->is_pending || !entry->is_playing || ledger_.now() < entry->next_move_time ||
        !ledger_.topology().IsUp(entry->path.relay)) {
      continue;
    }
    entry->next_move_time = ledger_.now() + kWindowCatchUpTime;
    if (!placer_.ChangePath(*entry->stream, rules)) {
      changes.push_back(entry->stream->MakePathChange(pb::CAUSE_CACHE_FILL));
      if (has_room()) return;
    }
    if (++attempt_count == kMaxMoveAttemptCount) return;
  }
}

void WindowPolicy::MaintainWindows(std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger_.now();
  if (ledger_.config().max_cache_fraction <= 0 || now < next_burst_time_) return;
  next_burst_time_ = now + DemandEstimator::kBurstInterval;
  full_origins_.clear();
  estimator_.EndBursts();
  for (const AudienceIndex::Key& key : estimator_.burst_keys()) SupplyBurst(key);
  if (now >= next_ranking_time_) {
    next_ranking_time_ = now + kRankingInterval;
    estimator_.EraseOldPlays();
    std::map<uint32_t, std::vector<CohortDemand>> demands_by_region;
    for (const AudienceIndex::Key& key : estimator_.ListLargeKeys()) {
      estimator_.AppendDemands(key, demands_by_region[key.second]);
    }
    fills_.ClearWindowSeekRates();
    for (const Region& region : std::views::values(ledger_.topology().regions())) {
      std::vector<CohortDemand>& demands = demands_by_region[region.index];
      ReserveCaches(region, !demands.empty());
      if (demands.empty()) continue;
      SupplyRegion(demands);
      ReserveSeekRate(demands);
    }
    ClaimCatchUpRates(AccelerateWindows(
        ledger_, streams_, placer_, std::bind_front(&WindowPolicy::ExceedsOrigins, this), changes));
  }
  for (const NodeIndex origin : full_origins_) ClearOrigin(origin, changes);
  fills_.ReportStartedFills(changes);
}

}  // namespace wavelength
