#include "admission/cache/window_policy.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "admission/cache/copy_size.h"
#include "admission/cache/seek_copies.h"

namespace wavelength {
namespace {

constexpr Duration kBurstInterval = 100ms;
// Less than WaitLists::kWaiterLifetime, so that a waiting window keeps its claims.
constexpr Duration kRankingInterval = 1s;

// A relay's cache holds this many copies. More would take more origin rate and margins, and fewer
// would leave a relay too few cohorts to fill its egress.
constexpr int kSlotCount = 4;
// A relay's last slot is only for a copy that would carry this fraction of its egress, so that a
// release finds one on every relay.
constexpr double kMinLastSlotEgressFraction = 0.25;
// The slots that remain are for cohorts that start before the earlier ones have ended.
constexpr double kRankedSlotFraction = 0.9;

constexpr Duration kPlayTimeConstant = 1s;
// A burst is assumed to last this long, so that its windows precede its direct streams.
constexpr Duration kBurstHorizon = 20s;
// From the decision to open a window until it can supply a start, with a margin.
constexpr Duration kOpeningTime = 4s;
// A title is cached once its audience would take this fraction of its origins' free rate.
constexpr double kPopularRateFraction = 0.25;
// Other titles compete for a relay's free egress, so a cohort counts on this fraction of it.
constexpr double kUsableEgressFraction = 0.5;

constexpr Duration kTypicalBufferDuration = 17s;  // Of a client.

constexpr Duration kCatchUpTime = 20s;
// Windows are accelerated until a link's floors reach this fraction of their limit. The rest is
// for new windows and for seeks.
constexpr double kAcceleratedFloorFraction = 0.85;
constexpr double kMaxIngressFraction = 0.2;
constexpr size_t kMaxMoveAttemptCount = 128;

Rate GetTopRate(const PlacedTitle& title) { return title.title->renditions()[0].mean_rate(); }

Rate GetPeakRate(const PlacedTitle& title) {
  const Rendition& top = title.title->renditions()[0];
  return top
      .schedules()[top.FindScheduleIndex(top.mean_rate() * kTypicalBufferDuration).value_or(0)]
      .curve_rate();
}

Rate SumCachedRates(const PlacedTitle& title) {
  return ComputeCopySize(title) / title.title->duration();
}

}  // namespace

void WindowPolicy::RecentPlays::AdvanceTo(LedgerTime now) {
  const double elapsed = ToSeconds(now - std::exchange(time, now));
  count *= std::exp(-elapsed / ToSeconds(kPlayTimeConstant));
  fast_count *= std::exp(-elapsed / ToSeconds(kBurstInterval));
}

double WindowPolicy::RecentPlays::EstimatePlaysPerSecond() const {
  const bool is_significant = fast_count >= AudienceIndex::kMinViewerCount;
  return std::max(
      count / ToSeconds(kPlayTimeConstant),
      is_significant ? (fast_count - std::sqrt(fast_count) * 2) / ToSeconds(kBurstInterval) : 0);
}

void WindowPolicy::CountPlay(const PlannedStream& stream) {
  if (!ledger_.config().cache_windows || stream.requested_position > kOpeningTime) return;
  const AudienceIndex::Key key{stream.title_version(), stream.region->index};
  RecentPlays& plays =
      recent_plays_.try_emplace(key, RecentPlays{stream.title, stream.region}).first->second;
  plays.AdvanceTo(ledger_.now());
  ++plays.fast_count;
  if (++plays.count >= AudienceIndex::kMinViewerCount && burst_keys_.insert(key).second)
    SupplyBurst(key);
}

void WindowPolicy::SupplyBurst(AudienceIndex::Key key) {
  std::vector<CohortDemand> demands;
  AppendDemands(key, demands);
  for (const CohortDemand& demand : demands) {
    if (demand.expected_count > 0) SupplyCohort(demand);
  }
}

bool WindowPolicy::IsWindowOpening(const PlannedStream& stream) {
  if (stream.requested_position > kOpeningTime ||
      !burst_keys_.contains({stream.title_version(), stream.region->index})) {
    return false;
  }
  const Cohort cohort =
      Cohort::FromClockOrigin(ledger_.now(), ChooseSpan(*stream.title, *stream.region));
  const CacheIndex& cache = streams_.cache();
  const NodeList relays = cache.ListRelaysWithCopy(stream.title_version(), *stream.region, cohort);
  // The first windows are about to take the capacity that they have claimed.
  if (relays.size() < 2) return !full_origins_.empty() || !relays.empty();
  return std::ranges::any_of(relays, [&](NodeIndex relay) {
    const PlannedStream* fill = cache.FindCopy(stream.title_version(), relay, cohort)->FindFill(0);
    return fill == nullptr || ledger_.now() < fill->reservation.clock_origin + 4 * kOpeningTime;
  });
}

Bytes WindowPolicy::GetSlotSize(const Region& region) {
  Bytes cache_size;
  for (const NodeIndex relay : region.relays) {
    cache_size = std::max(cache_size, GetCacheSize(ledger_, relay));
  }
  return cache_size / kSlotCount;
}

Duration WindowPolicy::ChooseSpan(const PlacedTitle& title, const Region& region) {
  const Bytes slot_size = GetSlotSize(region);
  if (ComputeCopySize(title) <= slot_size) return 0s;
  // The margins of a shorter span would exceed what it holds.
  constexpr int64_t kMinBinCount = 4;
  const auto bin_counts = std::views::iota(
      kMinBinCount, std::max(title.title->duration() / Audience::kBinDuration, kMinBinCount) + 1);
  const auto end = std::ranges::partition_point(bin_counts, [&](int64_t count) {
    return fills_.GetCopySize(title, count * Audience::kBinDuration) <= slot_size;
  });
  return std::max<int64_t>(kMinBinCount + (end - bin_counts.begin()) - 1, kMinBinCount) *
         Audience::kBinDuration;
}

Rate WindowPolicy::SumFreeOriginRate(const PlacedTitle& title) {
  int64_t sum = 0;
  for (const NodeIndex origin : ledger_.topology().FindOrigins(title)) {
    sum += std::max(ledger_.GetResource({origin}).FindHeadroom(), 0);
  }
  return Rate(ledger_.scale().ConvertToAmount(sum));
}

void WindowPolicy::AppendDemands(AudienceIndex::Key key, std::vector<CohortDemand>& demands) {
  const LedgerTime now = ledger_.now();
  const Audience* audience = audiences_.Find(key);
  const RecentPlays* plays = burst_keys_.contains(key) ? &recent_plays_.at(key) : nullptr;
  const auto& title = plays ? plays->title : audience->title;
  const Region& region = *(plays ? plays->region : audience->region);
  const double expected_count =
      plays ? plays->EstimatePlaysPerSecond() * ToSeconds(kBurstHorizon) : 0;
  // The other regions are assumed to have the same demand.
  const Rate rate =
      (GetTopRate(*title) * ledger_.topology().regions().size())
          .ScaleBy(expected_count + static_cast<double>(audience ? audience->viewer_count : 0));
  if (region.up_relay_count == 0 || fills_.IsPinned(key.first) ||
      rate < SumFreeOriginRate(*title).ScaleBy(kPopularRateFraction)) {
    return;
  }

  const Duration span = ChooseSpan(*title, region);
  std::map<Cohort, CohortDemand> cohorts;
  for (const auto& [bin, count] : audience ? audience->viewer_counts : Audience().viewer_counts) {
    cohorts[Cohort::FromClockOrigin(bin, span)].viewer_count += count;
  }
  for (const LedgerTime clock_origin : {now, now + 2 * kOpeningTime}) {
    const auto previous = cohorts.find(Cohort::FromClockOrigin(clock_origin - span, span));
    const bool follows_large_cohort =
        previous != cohorts.end() &&
        previous->second.viewer_count >= AudienceIndex::kMinViewerCount;
    CohortDemand& demand = cohorts[Cohort::FromClockOrigin(clock_origin, span)];
    demand.expected_count = expected_count;
    // In a steady audience, it becomes as large as the one before.
    if (follows_large_cohort && span > 0s) demand.previous_count = previous->second.viewer_count;
  }
  for (auto& [cohort, demand] : cohorts) {
    const bool is_ending = span > 0s && now + span > cohort.end_time() + title->title->duration();
    if (is_ending || demand.GetRank() < AudienceIndex::kMinViewerCount) continue;
    demand.target = {title, &region, cohort};
    demands.push_back(std::move(demand));
  }
}

Rate WindowPolicy::FindFreeEgress(NodeIndex relay) {
  LedgerResource& egress = ledger_.GetResource({relay});
  return Rate(
      ledger_.scale().ConvertToAmount(std::max(egress.budget.limit - egress.FindPeakDemand(), 0)));
}

void WindowPolicy::SupplyCohort(const CohortDemand& demand) {
  const CopyTarget& target = demand.target;
  const uint64_t version = target.title->title->version();
  const Rate viewer_rate = GetTopRate(*target.title);
  const CacheIndex& cache = streams_.cache();
  // The viewers of a burst reach each demanding scene together.
  const Rate total_rate =
      viewer_rate * demand.viewer_count + GetPeakRate(*target.title).ScaleBy(demand.expected_count);
  const Bytes copy_size = fills_.GetCopySize(*target.title, target.cohort.span);
  Rate missing_rate = total_rate;
  int missing_count = 2;  // A primary and a backup.
  std::vector<std::pair<Rate, NodeIndex>> candidates;
  for (const NodeIndex relay : target.region->relays) {
    if (!ledger_.topology().IsUp(relay)) continue;
    const Rate usable_rate = FindFreeEgress(relay).ScaleBy(kUsableEgressFraction);
    const CachedCopy* copy = cache.FindCopy(version, relay, target.cohort);
    if (copy != nullptr) missing_rate -= viewer_rate * copy->reader_count;
    if (copy != nullptr && copy->FindFill(0) != nullptr) {
      missing_rate -= usable_rate;
      --missing_count;
    } else {
      // A copy that lacks one of its fills comes first.
      const bool is_started = copy != nullptr && !copy->fills.empty();
      candidates.emplace_back(is_started ? Rate(INT64_MAX) : usable_rate, relay);
    }
  }
  std::ranges::sort(candidates, std::greater());
  std::set<ResourceId> full_links;
  int waiting_count = 0;
  for (const NodeIndex relay : std::views::values(candidates)) {
    const Rate usable_rate = FindFreeEgress(relay).ScaleBy(kUsableEgressFraction);
    if (missing_count <= 0 &&
        (missing_rate <= Rate() || usable_rate < viewer_rate * AudienceIndex::kMinViewerCount)) {
      break;
    }
    const Bytes free_size = GetCacheSize(ledger_, relay) - cache.GetCachedSize(relay);
    const bool takes_last_slot = free_size - copy_size < GetCacheSize(ledger_, relay) / kSlotCount;
    const Rate carried_rate =
        missing_count > 0 ? total_rate / 2 : std::min(missing_rate, usable_rate * 2);
    if (takes_last_slot && !cache.FindCopy(version, relay, target.cohort) &&
        carried_rate < Rate(ledger_.GetLimit({relay})).ScaleBy(kMinLastSlotEgressFraction)) {
      continue;
    }
    const PlacementFailure failure = fills_.CompleteCopy(target, relay);
    if (IsOriginShortage(failure, relay)) {
      full_links.insert(*failure->resource);
      ++waiting_count;
    } else if (failure) {
      continue;
    }
    --missing_count;
    missing_rate -= usable_rate;
  }
  if (full_links.empty()) return;
  fills_.AwaitFillLinks(target, full_links,
                        SumCachedRates(*target.title).ScaleBy(kMinFillSpeed) * waiting_count);
  for (const NodeIndex origin : ledger_.topology().FindOrigins(*target.title)) {
    full_origins_.insert(origin);
  }
}

void WindowPolicy::SupplyAllCohorts() {
  std::vector<CohortDemand> demands;
  for (const AudienceIndex::Key& key : audiences_.large_keys()) AppendDemands(key, demands);
  std::ranges::stable_sort(demands, std::greater(), &CohortDemand::GetRank);
  std::map<uint32_t, double> used_slot_counts;  // By region index.
  for (const CohortDemand& demand : demands) {
    const auto& [title, region, cohort] = demand.target;
    double& used_count = used_slot_counts[region->index];
    if (used_count >=
        kRankedSlotFraction * (kSlotCount - 1) * static_cast<double>(region->up_relay_count))
      continue;
    SupplyCohort(demand);
    // Further copies have the last slots.
    used_count += 2 * (fills_.GetCopySize(*title, cohort.span) / GetSlotSize(*region));
  }
}

void WindowPolicy::AccelerateWindows(std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger_.now();
  const CacheIndex& cache = streams_.cache();
  // The first two copies of each cohort precede all others.
  std::map<std::tuple<uint64_t, uint32_t, Cohort, uint32_t>, int> copy_counts;
  std::vector<std::pair<int, const PlannedStream*>> windows;
  std::vector<const PlannedStream*> fills = cache.ListFills();
  std::erase_if(fills, [](const PlannedStream* fill) { return fill->window_schedule == nullptr; });
  std::ranges::stable_sort(
      fills, {}, [](const PlannedStream* fill) { return fill->reservation.clock_origin; });
  for (const PlannedStream* fill : fills) {
    const Reservation& plan = fill->reservation;
    const int pair_index =
        copy_counts[{fill->title_version(), fill->region->index, plan.cohort, plan.rendition()}]++ /
        2;
    // The plays that join a cohort start at the title's beginning.
    if ((pair_index == 0 || now >= plan.cohort.end_time()) &&
        plan.clock_origin + fill->window_schedule->steady_point.time > now + 2 * kCatchUpTime) {
      windows.emplace_back(pair_index, fill);
    }
  }
  std::ranges::stable_sort(windows, {}, &std::pair<int, const PlannedStream*>::first);
  for (const PlannedStream* fill : std::views::values(windows)) {
    const StreamTableEntry& entry = streams_.GetEntry(fill->id);
    if (entry.is_pending || !entry.uses_origin || !ledger_.topology().IsUp(entry.path.relay))
      continue;
    Rate rate = std::min(fill->reservation.relay_buffer_size / kCatchUpTime,
                         Rate(ledger_.GetLimit({entry.path.relay, ResourceKind::kIngress}))
                             .ScaleBy(kMaxIngressFraction));
    for (LedgerResource* link : ledger_.ListFetchLinks(entry.path.origin, entry.path.relay)) {
      const auto free_floor =
          static_cast<int64_t>(kAcceleratedFloorFraction * link->budget.floor_limit) -
          link->GetBounds().floor - link->waiters.GetClaim(WaiterKind::kCacheFill).floor;
      rate = std::min(
          rate, fill->reservation.fetch_floor + Rate(ledger_.scale().ConvertToAmount(free_floor)));
    }
    if (rate > fill->reservation.fill_rate * 2 &&
        !placer_.ChangeFillRate(*fill, rate, Priority::kUpgrade)) {
      changes.push_back(fill->MakePathChange(pb::CAUSE_CACHE_FILL));
    }
  }
}

void WindowPolicy::ClearOrigin(NodeIndex origin, std::vector<StreamChange>& changes) {
  LedgerResource& link = ledger_.GetResource({origin});
  const WaiterClaim claim = link.waiters.GetClaim(WaiterKind::kCacheFill);
  const std::vector<StreamTableEntry*> entries = streams_.ListEntries(link);
  const PlacementRules rules{.priority = Priority::kUpgrade, .avoided_node = origin};
  size_t attempt_count = 0;
  for (StreamTableEntry* entry : entries) {
    const bool has_room = link.FindPeakDemand() + claim.load <= link.budget.limit &&
                          link.GetBounds().floor + claim.floor <= link.budget.floor_limit;
    if (has_room || attempt_count == kMaxMoveAttemptCount) return;
    if (entry->is_pending || !entry->is_playing || ledger_.now() < entry->next_move_time ||
        !ledger_.topology().IsUp(entry->path.relay)) {
      continue;
    }
    ++attempt_count;
    entry->next_move_time = ledger_.now() + kCatchUpTime;
    if (!placer_.ChangePath(*entry->stream, rules)) {
      changes.push_back(entry->stream->MakePathChange(pb::CAUSE_CACHE_FILL));
    }
  }
}

void WindowPolicy::MaintainWindows(std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger_.now();
  if (!ledger_.config().cache_windows || now < next_burst_time_) return;
  next_burst_time_ = now + kBurstInterval;
  full_origins_.clear();
  std::erase_if(burst_keys_, [&](AudienceIndex::Key key) {
    recent_plays_.at(key).AdvanceTo(now);
    return recent_plays_.at(key).count < 1;
  });
  for (const AudienceIndex::Key& key : burst_keys_) SupplyBurst(key);
  if (now >= next_ranking_time_) {
    next_ranking_time_ = now + kRankingInterval;
    erase_if(recent_plays_, [&](const auto& entry) {
      return now > entry.second.time + kPlayTimeConstant && !burst_keys_.contains(entry.first);
    });
    SupplyAllCohorts();
    AccelerateWindows(changes);
  }
  for (const NodeIndex origin : full_origins_) ClearOrigin(origin, changes);
  fills_.ReportStartedFills(changes);
}

}  // namespace wavelength
