#include "admission/cache/cache_policy.h"

#include <algorithm>
#include <ranges>

#include "admission/cache/audience_index.h"
#include "admission/cache/seek_copies.h"
#include "admission/cache/window_acceleration.h"
#include "admission/ledger/resource_usage.h"
#include "admission/replanning/fill_shedder.h"

namespace wavelength {
namespace {

constexpr Duration kMaintenanceInterval = 200ms;
constexpr Duration kIdleCopyLifetime = 2min;
// An idle window keeps taking origin rate, so it lives only as long as a new one needs to catch up.
constexpr Duration kIdleWindowLifetime = kWindowCatchUpTime;
// Each exceeds the time in which its effect is due: the next ranking of the cohorts, and the moves
// of a copy's users.
constexpr Duration kKeepDuration = 3s;
constexpr Duration kDisplacementDuration = 30s;
// Bounds the memory of the cached results, which a large catalog would otherwise grow.
constexpr size_t kMaxWindowSizeCount = 50'000;

// Two copies of this size fill the slots before a relay's last one. A title gets them if they hold
// that many times as many seconds for each byte.
constexpr double kLargeCopySlotCount = (kCacheSlotCount - 1) / 2.0;
constexpr double kMinLargeCopyGain = 1.5;

// The fills of one title on all relays together take about this fraction of each link.
constexpr double kFillLinkFraction = 0.2;
// A link that permits less cannot play the rendition.
constexpr double kMinPinnedFillSpeed = kFillLinkFraction;
constexpr double kMaxFillSpeed = 30;

bool IsLowestRendition(const PlannedStream* fill) {
  return fill->reservation.rendition() + 1 == fill->ladder.size();
}

CacheOccupancy SumOccupancy(std::span<const Reservation> fills, LedgerTime now) {
  CacheOccupancy sum;
  for (const Reservation& fill : fills) sum.AddFill(fill, 1, now);
  return sum;
}

// The highest rate of the rest of the fill's schedule.
Rate ComputeNeededRate(const PlannedStream& fill, LedgerTime now) {
  if (IsFillComplete(fill, now)) return {};
  const bool is_steady = fill.window_schedule && now >= ComputeSteadyTime(fill);
  return is_steady ? fill.GetMeanRate().ScaleBy(kSteadyWindowSpeed) : fill.reservation.fill_rate;
}

}  // namespace

void CachePolicy::SetTitlePinned(std::shared_ptr<const PlacedTitle> title, bool is_pinned) {
  UnpinTitle(title->title->id());
  if (is_pinned) pinned_titles_.emplace(title->title->version(), title);
}

void CachePolicy::UnpinTitle(std::string_view title_id) {
  std::erase_if(pinned_titles_,
                [&](const auto& entry) { return entry.second->title->id() == title_id; });
}

Rate CachePolicy::SumOriginLimits(const CopyTarget& target) {
  if (target.region->relays.empty()) return {};
  const NodeList origins = ledger_.topology().FindOrigins(*target.title);
  Rate sum;
  for (const NodeIndex origin : origins) {
    Rate limit(ledger_.GetLimit({origin, ResourceKind::kEgress}));
    for (LedgerResource* link : ledger_.ListSharedLinks(target.region->relays.front())) {
      if (!link->scope->Contains(origin)) continue;
      // Relays that are not behind the link are assumed to have one like it.
      const Rate rate = Rate(ledger_.GetLimit(link->id)) * ledger_.topology().relay_count() /
                        link->scope->description.relays.size();
      limit = std::min(
          limit, rate / std::ranges::count_if(
                            origins, std::bind_front(&LinkScope::Contains, link->scope.get())));
    }
    sum += limit;
  }
  return sum;
}

void CachePolicy::MaintainFills(std::vector<StreamChange>& changes) {
  const LedgerTime now = ledger_.now();
  if (now < next_maintenance_time_) return;
  next_maintenance_time_ = now + kMaintenanceInterval;
  if (window_sizes_.size() + spans_.size() > kMaxWindowSizeCount) {
    window_sizes_.clear();
    spans_.clear();
  }
  MarkDisplacedCopies(ledger_, streams_, pinned_titles_);
  RetireFills(changes);
  AccelerateSlowFills(changes);
  SupplyDemands(changes);
  ReportStartedFills(changes);
}

void CachePolicy::ReportStartedFills(std::vector<StreamChange>& changes) {
  std::ranges::copy(std::exchange(started_fills_, {}), std::back_inserter(changes));
}

std::vector<CachePolicy::TitleDemand> CachePolicy::ListDemands() {
  std::map<DemandKey, TitleDemand> demands;
  for (const auto& [version, title] : pinned_titles_) {
    for (const auto& [name, region] : ledger_.topology().regions()) {
      demands[{version, region.index}] = {{title, &region}, region.relays.size()};
    }
  }
  for (const PlannedStream* fill : streams_.cache().ListFills()) {
    if (fill->window_schedule) continue;
    const CachedCopy& copy = streams_.cache().GetCopy(*fill);
    TitleDemand& demand = demands[{fill->title_version(), fill->region->index}];
    if (!demand.target.title)
      demand.target = {fill->title, fill->region, {}, copy.FindDemandedRendition()};
    demand.target.rendition = std::min(demand.target.rendition, copy.FindDemandedRendition());
    if (fill == copy.fills.front()) demand.user_count += copy.user_count;
    // The viewers of a title that is no longer requested still need a backup.
    if (demand.user_count > 0) demand.copy_count = std::max<size_t>(demand.copy_count, 2);
  }
  const auto values = std::views::values(demands);
  std::vector<TitleDemand> list(values.begin(), values.end());
  std::ranges::stable_sort(list, std::greater(), &TitleDemand::user_count);
  return list;
}

void CachePolicy::SupplyDemands(std::vector<StreamChange>& changes) {
  const std::vector<TitleDemand> demands = ListDemands();
  ledger_.ClearSeekReserves();
  for (const auto& [origin, rate] : window_seek_rates_) ledger_.AddSeekReserve({origin}, rate);
  for (const TitleDemand& demand : demands) {
    SeekCopies(ledger_, streams_, *demand.target.title, *demand.target.region).ReserveCapacity();
  }
  std::map<NodeIndex, uint64_t> waiting_titles;  // By origin, the first that lacked its capacity.
  for (const TitleDemand& demand : demands) {
    const PlacedTitle& title = *demand.target.title;
    const NodeList origins = ledger_.topology().FindOrigins(title);
    const auto has_other_waiting_title = [&](NodeIndex origin) {
      const auto entry = waiting_titles.find(origin);
      return entry != waiting_titles.end() && entry->second != title.title->version();
    };
    if (std::ranges::any_of(origins, has_other_waiting_title)) continue;

    const Rate origin_rate = SumOriginLimits(demand.target) / ledger_.topology().regions().size();
    std::set<ResourceId> full_links = AddCopies(demand.target, demand.copy_count);
    full_links.merge(SeekCopies(ledger_, streams_, title, *demand.target.region)
                         .AccelerateFills(placer_, origin_rate, changes));
    // A protected stream is a user of two copies.
    if (full_links.empty() || GetTopRate(title) * demand.user_count / 2 < origin_rate) continue;
    for (const NodeIndex origin : origins) waiting_titles.emplace(origin, title.title->version());
    AwaitFillLinks(demand.target, full_links, origin_rate);
  }
}

void CachePolicy::AwaitFillLinks(const CopyTarget& target, const std::set<ResourceId>& full_links,
                                 Rate rate) {
  const uint64_t key = DeriveSeed(DeriveSeed(target.title->title->version(), target.region->index),
                                  target.cohort.start_time.count());
  const auto await_link = [&](ResourceId link) {
    ledger_.AddWaiter(link, key, WaiterKind::kCacheFill, rate, rate);
  };
  std::ranges::for_each(full_links, await_link);
  if (std::ranges::all_of(full_links, &ResourceId::is_shared_link)) return;
  for (const NodeIndex origin : ledger_.topology().FindOrigins(*target.title)) await_link({origin});
}

std::set<ResourceId> CachePolicy::AddCopies(const CopyTarget& target, size_t copy_count) {
  if (copy_count == 0) return {};
  // The relays that have a copy come first, and then those that cache least.
  std::vector<std::pair<Bytes, NodeIndex>> relays;
  for (const NodeIndex relay : target.region->relays) {
    if (!ledger_.topology().IsUp(relay)) continue;
    const bool has_copy =
        streams_.cache().FindCopy(target.title->title->version(), relay) != nullptr;
    relays.emplace_back(has_copy ? Bytes(-1) : streams_.cache().ComputeCachedSize(relay), relay);
  }
  std::ranges::sort(relays);
  std::set<ResourceId> full_links;
  size_t missing_count = 0;
  Rate missing_rate;
  for (const NodeIndex relay : std::views::values(relays)) {
    const PlacementFailure failure = CompleteCopy(target, relay);
    if (!failure && --copy_count == 0) break;
    if (!IsOriginShortage(failure, relay)) continue;
    full_links.insert(*failure->resource);
    if (missing_count++ == 0) missing_rate = ChooseFillRate(target, relay, target.rendition);
  }
  // The fill of the lowest rendition is slower than that of the top.
  AwaitViewerLinks(target, full_links, missing_rate * 2 * std::min(missing_count, copy_count));
  return full_links;
}

bool CachePolicy::AwaitViewerLinks(const CopyTarget& target, std::set<ResourceId> full_links,
                                   Rate rate) {
  std::erase_if(full_links, [&](ResourceId link) {
    return ComputeViewerLoad(link) < target.GetViewerRate().ScaleBy(kMinFillSpeed);
  });
  AwaitFillLinks(target, full_links, rate);
  return !full_links.empty();
}

Rate CachePolicy::ComputeViewerLoad(ResourceId link) {
  const LedgerResource& resource = ledger_.GetResource(link);
  Rate load = ComputePeakLoad(ledger_, link);
  for (const PlannedStream* fill : streams_.cache().ListFills()) {
    const Reservation& plan = fill->reservation;
    if (resource.CarriesFetch(plan.path.origin, plan.path.relay)) load -= plan.fetch_floor;
  }
  return load;
}

std::vector<Reservation> CachePolicy::DraftMissingFills(const CopyTarget& target,
                                                        const CachedCopy* copy) {
  std::vector<Reservation> drafts;
  for (const uint32_t rendition : target.ListRenditions()) {
    if (copy != nullptr && copy->FindFill(rendition) != nullptr) continue;
    drafts.push_back(DraftFill(target, rendition));
  }
  return drafts;
}

CacheOccupancy CachePolicy::ComputeMissingOccupancy(const CopyTarget& target,
                                                    const CachedCopy* copy) {
  return SumOccupancy(DraftMissingFills(target, copy), ledger_.now());
}

PlacementFailure CachePolicy::CompleteCopy(const CopyTarget& target, NodeIndex relay) {
  const Title& title = *target.title->title;
  const std::vector<Reservation> drafts =
      DraftMissingFills(target, streams_.cache().FindCopy(title.version(), relay, target.cohort));
  Bytes cached_size =
      streams_.cache().ComputeCachedSize(relay, SumOccupancy(drafts, ledger_.now()));
  const bool is_pinned = IsPinned(title.version());
  if (!is_pinned && !drafts.empty()) {
    cached_size += ComputeMissingPinnedSize(ledger_, streams_.cache(), pinned_titles_, relay);
  }
  if (cached_size > GetCacheSize(ledger_, relay)) return Shortage();
  for (const Reservation& draft : drafts) {
    const Rate mean_rate = title.renditions()[draft.rendition()].mean_rate();
    auto failure =
        StartFill(target, relay, draft, ChooseFillRate(target, relay, draft.rendition()));
    // A fill that streams overtake is useful once it is complete, and a pin precedes its viewers.
    if (is_pinned && failure && failure->exceeds_empty_resource &&
        failure->resource->kind != ResourceKind::kBuffer) {
      const Rate rate = Rate(ledger_.GetLimit(*failure->resource)).ScaleBy(kFillLinkFraction);
      if (rate >= mean_rate.ScaleBy(kMinPinnedFillSpeed))
        failure = StartFill(target, relay, draft, rate);
    } else if (failure && !is_pinned && target.cohort.is_whole()) {
      failure = StartFill(target, relay, draft, mean_rate.ScaleBy(kMinFillSpeed));
    }
    if (failure) return failure;
  }
  return std::nullopt;
}

Rate CachePolicy::ChooseFillRate(const CopyTarget& target, NodeIndex relay, uint32_t rendition) {
  const PlacedTitle& title = *target.title;
  const Rate mean_rate = title.title->renditions()[rendition].mean_rate();
  if (!target.cohort.is_whole()) return mean_rate.ScaleBy(kMinFillSpeed);
  const Rate origin_rate =
      SumOriginLimits(target).ScaleBy(kFillLinkFraction) / ledger_.topology().relay_count();
  const Rate ingress_rate =
      Rate(ledger_.GetLimit({relay, ResourceKind::kIngress})).ScaleBy(kFillLinkFraction);
  return mean_rate.ScaleBy(std::clamp(std::min(origin_rate, ingress_rate) / GetTopRate(title),
                                      kMinFillSpeed, kMaxFillSpeed));
}

WindowSizes CachePolicy::GetFillSizes(const PlacedTitle& title, uint32_t rendition, Duration span) {
  const RenditionLadder ladder = title.title->renditions();
  if (span == 0s) return {ladder[rendition].size(), ladder[rendition].size()};
  WindowSizes& sizes = window_sizes_[{title.title->version(), rendition, span.count()}];
  if (!sizes.fractions) {
    sizes = WindowBounds(ladder, rendition, ledger_.config().byte_scale).ComputeSizes(span);
  }
  return sizes;
}

Bytes CachePolicy::GetCopySize(const CopyTarget& target) {
  Bytes size;
  for (const uint32_t rendition : target.ListRenditions()) {
    size += GetFillSizes(*target.title, rendition, target.cohort.span).mean_size;
  }
  return size;
}

std::optional<Duration> CachePolicy::ChooseSpan(const PlacedTitle& title, const Region& region) {
  Bytes cache_size;
  for (const NodeIndex relay : region.relays) {
    cache_size = std::max(cache_size, GetCacheSize(ledger_, relay));
  }
  const auto [entry, is_new] = spans_.try_emplace({title.title->version(), cache_size.count()});
  std::optional<Duration>& span = entry->second;
  if (!is_new) return span;
  const auto compute_size = [&](int64_t bin_count) {
    Bytes size;
    for (const uint32_t rendition : ListCachedRenditions(title)) {
      size += GetFillSizes(title, rendition, bin_count * Audience::kBinDuration).max_size;
    }
    return size;
  };
  // The margins of a shorter span would exceed what it holds.
  constexpr int64_t kMinBinCount = 4;
  const auto bin_counts = std::views::iota(
      kMinBinCount, std::max(title.title->duration() / Audience::kBinDuration, kMinBinCount) + 1);
  const auto find_bin_count = [&](Bytes max_size) {
    const auto end = std::ranges::partition_point(
        bin_counts, [&](int64_t count) { return compute_size(count) <= max_size; });
    return kMinBinCount + std::max<int64_t>(end - bin_counts.begin() - 1, 0);
  };
  const Bytes slot_size = cache_size / kCacheSlotCount;
  int64_t bin_count = find_bin_count(slot_size);
  // A title's most demanding scene can take most of a slot, whatever the span.
  if (const int64_t long_count = find_bin_count(slot_size.ScaleBy(kLargeCopySlotCount));
      static_cast<double>(long_count) >=
      kMinLargeCopyGain * kLargeCopySlotCount * static_cast<double>(bin_count)) {
    bin_count = long_count;
  }
  if (compute_size(0) <= std::min(std::max(compute_size(bin_count), slot_size), cache_size)) {
    span = 0s;
  } else if (compute_size(bin_count) <= cache_size) {
    span = bin_count * Audience::kBinDuration;
  }
  return span;
}

void CachePolicy::KeepCopy(const CachedCopy& copy, const CopyTarget& target) {
  for (const uint32_t rendition : target.ListRenditions()) {
    if (const PlannedStream* fill = copy.FindFill(rendition)) {
      streams_.GetEntry(fill->id).kept_until = ledger_.now() + kKeepDuration;
    }
  }
}

void CachePolicy::DisplaceCopy(const CachedCopy& copy) {
  for (const PlannedStream* fill : copy.fills) {
    streams_.GetEntry(fill->id).displaced_until = ledger_.now() + kDisplacementDuration;
  }
}

Reservation CachePolicy::DraftFill(const CopyTarget& target, uint32_t rendition) {
  const RenditionLadder ladder = target.title->title->renditions();
  const auto [span, start_time] = target.cohort;
  const StreamSplice start{0_B, rendition,
                           target.cohort.is_whole() ? 0
                                                    : FindTailKeyframe(ladder[rendition], span,
                                                                       ledger_.now() - start_time)};
  WindowSizes sizes = GetFillSizes(*target.title, rendition, span);
  return {.state = pb::STREAM_ADMITTED,
          .splices = {start},
          .clock_origin = ledger_.now(),
          .relay_buffer_size = sizes.max_size,
          .cohort = target.cohort,
          .window_size_fractions = std::move(sizes.fractions)};
}

PlacementFailure CachePolicy::StartFill(const CopyTarget& target, NodeIndex relay,
                                        Reservation draft, Rate rate) {
  StreamId id = 0;
  while (id == 0 || streams_.Find(id) != nullptr) {
    id = MakeStreamId(shard_, DeriveSeed(random_.DrawBits(), ledger_.now().count()));
  }
  const PlannedStream& fill =
      streams_.Insert({id, target.title, target.title->title->renditions(), target.region});
  draft.fetch_floor = draft.fill_rate = rate;
  const auto failure = placer_.PlaceStream(fill, std::move(draft),
                                           {Priority::kUpgrade, FetchChoice::kUnchanged, relay});
  if (failure) {
    streams_.Erase(id);
  } else {
    started_fills_.push_back({id, pb::CAUSE_CACHE_FILL, pb::CLOCK_STARTS_ON_CONNECT});
  }
  return failure;
}

bool CachePolicy::ShouldEvict(const PlannedStream& fill, const CachedCopy& copy) const {
  const NodeAvailability availability =
      ledger_.topology().GetAvailability(fill.reservation.path.relay);
  // Only paused streams outlast their cohort, and the window no longer has their bytes.
  const Cohort cohort = fill.reservation.cohort;
  if (!cohort.is_whole() &&
      ledger_.now() > cohort.end_time() + kMaxCohortOverrun + fill.ladder[0].duration()) {
    return true;
  }
  const bool is_kept = pinned_titles_.contains(fill.title_version()) ||
                       ledger_.now() < streams_.GetEntry(fill.id).kept_until;
  const Duration idle_lifetime = cohort.is_whole() ? kIdleCopyLifetime : kIdleWindowLifetime;
  // The copy's users all play other renditions.
  if (!IsLowestRendition(&fill) && !is_kept && copy.user_count > 0 &&
      copy.rendition_user_counts[fill.reservation.rendition()] == 0 &&
      ledger_.now() > fill.reservation.clock_origin + idle_lifetime) {
    return true;
  }
  // A relay that is down may only be cut off from this leader, and still serve the copy's users.
  if (copy.playing_user_count > 0) return false;
  // A paused stream soon leaves its window anyway, and its resume finds another source.
  if (copy.user_count > 0 && (cohort.is_whole() || !fill.is_displaced)) return false;
  return availability == NodeAvailability::kDown || availability == NodeAvailability::kDraining ||
         fill.is_displaced || (ledger_.now() - copy.last_use_time > idle_lifetime && !is_kept);
}

void CachePolicy::RetireFills(std::vector<StreamChange>& changes) {
  for (const PlannedStream* fill : streams_.cache().ListFills()) {
    const StreamTableEntry& entry = streams_.GetEntry(fill->id);
    if (entry.is_pending) continue;
    if (ShouldEvict(*fill, streams_.cache().GetCopy(*fill))) {
      changes.push_back(streams_.EndStream(*fill, pb::CAUSE_CACHE_EVICTION));
    } else if (const Rate rate = ComputeNeededRate(*fill, ledger_.now());
               rate < fill->reservation.fetch_floor &&
               ledger_.topology().AcceptsPlans(entry.path.relay)) {
      Reservation slowed = fill->reservation;
      slowed.fetch_floor = rate;
      streams_.ReplaceReservation(*fill, std::move(slowed));
      changes.push_back(fill->MakePathChange(pb::CAUSE_CACHE_FILL));
    }
  }
}

bool CachePolicy::CanAccelerateFill(const PlannedStream& fill) const {
  const StreamTableEntry& entry = streams_.GetEntry(fill.id);
  return !entry.is_pending && entry.uses_origin && ledger_.topology().IsUp(entry.path.relay) &&
         fill.reservation.fill_rate < fill.GetMeanRate().ScaleBy(kMinFillSpeed);
}

PlacementFailure CachePolicy::AccelerateFill(const PlannedStream& fill) {
  // A stopped fill competes with resumes, which may take the spare and unmeasured capacity.
  const Priority restart_priority =
      IsLowestRendition(&fill) ? Priority::kUrgent : Priority::kChange;
  return placer_.ChangeFillRate(fill, fill.GetMeanRate().ScaleBy(kMinFillSpeed),
                                IsFillStopped(fill) ? restart_priority : Priority::kUpgrade);
}

void CachePolicy::AccelerateSlowFills(std::vector<StreamChange>& changes) {
  for (const auto& [link, id] : std::exchange(blocked_fills_, {})) ledger_.RemoveWaiter(id);
  std::vector<const PlannedStream*> fills = streams_.cache().ListFills();
  std::ranges::stable_partition(fills, IsLowestRendition);
  for (const PlannedStream* fill : fills) {
    if (!CanAccelerateFill(*fill)) continue;
    const PlacementFailure failure = AccelerateFill(*fill);
    if (!failure) {
      changes.push_back(fill->MakePathChange(pb::CAUSE_CACHE_FILL));
    } else if (failure->resource && IsFillStopped(*fill)) {
      const bool is_first = blocked_fills_.emplace(*failure->resource, fill->id).second;
      if (is_first && !failure->exceeds_empty_resource) ReserveRestart(*fill, *failure->resource);
    }
  }
}

void CachePolicy::ReserveRestart(const PlannedStream& fill, ResourceId link) {
  LedgerResource& resource = ledger_.GetResource(link);
  const Rate rate = fill.GetMeanRate().ScaleBy(kMinFillSpeed);
  if (IsLowestRendition(&fill)) {
    return ledger_.AddWaiter(link, fill.id, WaiterKind::kStoppedLowestFill, rate, Rate());
  }
  // Free capacity would not help a fill that the floor limit blocks.
  if (resource.GetBounds().floor + ledger_.scale().ConvertLoad(rate.count()) <=
      resource.budget.floor_limit) {
    ledger_.AddWaiter(link, fill.id, WaiterKind::kStoppedFill, rate, Rate());
  }
}

std::optional<ResourceId> CachePolicy::FindLinkWithRestartableFill() {
  for (const auto& [link, id] : blocked_fills_) {
    const PlannedStream* fill = streams_.Find(id);
    if (fill == nullptr || !CanAccelerateFill(*fill) || AccelerateFill(*fill)) continue;
    streams_.AbortChange(id);
    return link;
  }
  return std::nullopt;
}

}  // namespace wavelength
