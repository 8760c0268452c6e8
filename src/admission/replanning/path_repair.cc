#include "admission/replanning/path_repair.h"

#include <algorithm>
#include <ranges>

#include "admission/cache/seek_copies.h"
#include "admission/placement/candidates.h"
#include "admission/placement/fetch_plan.h"
#include "admission/placement/region_choice.h"

namespace wavelength {
namespace {

constexpr Duration kRetryInterval = 700ms;
// The resume of such a stream searches all windows itself, so these attempts may be rare.
constexpr Duration kPausedWindowRetryInterval = 5s;
constexpr size_t kMaxAttemptsPerCall = 64;
constexpr size_t kMinReprotectionsPerCall = kMaxAttemptsPerCall / 16;
// Checking a million streams twice a second takes a fifth of the thread. A large shard does so only
// for kFastScanTime after a node's availability has changed or a stream has needed a repair.
constexpr Duration kFastScanTime = 3s;

void RefreshOrigins(const Topology& topology, PlannedStream& stream) {
  auto newest = topology.FindNewestPlacement(*stream.title);
  // The stream's schedules point into its Title, so that object must stay the same.
  if (newest && newest->title == stream.title->title) stream.title = std::move(newest);
}

bool IsPausedOnLostRelay(const Topology& topology, const StreamTableEntry& entry) {
  return !entry.is_playing && !entry.is_cache_fill && !topology.KeepsStreams(entry.path.relay) &&
         !(entry.stream->cannot_reconnect && topology.AcceptsPlans(entry.path.relay));
}

// Whether neither origin of the stream answers, so that its relay has none to switch to. Its viewer
// could stall before they count as down.
bool HasLostBothOrigins(const Topology& topology, const StreamTableEntry& entry, LedgerTime now) {
  const auto is_silent = [&](NodeIndex origin) {
    return !topology.AcceptsPlans(origin) && !topology.IsCutOffFromLeader(origin, now);
  };
  return entry.uses_origin && entry.path.backup_origin && is_silent(entry.path.origin) &&
         is_silent(*entry.path.backup_origin);
}

// Whether the backup relay shares the relay's failure domain although another domain is up. The
// backup of a cached stream must stay with a copy.
bool HasBackupInOwnDomain(const Topology& topology, const StreamTableEntry& entry) {
  const StreamPath& path = entry.path;
  if (entry.is_cached || !path.backup_relay ||
      !topology.ShareFailureDomain(path.relay, *path.backup_relay))
    return false;
  const Region* region = topology.FindRegionOfRelay(path.relay);
  return region != nullptr && region->spans_failure_domains;
}

Rate GetBackupRate(const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  return reservation.send && !reservation.has_floor_backup
             ? stream.GetCurveRate(reservation.rendition())
             : reservation.send_floor + stream.GetUnreservedFloor(reservation);
}

}  // namespace

PlacementFailure LeaveOrigin(StreamPlacer& placer, const PlannedStream& stream, bool has_failed) {
  PlacementRules rules{.priority = Priority::kUrgent,
                       .avoided_node = stream.reservation.path.origin};
  const PlacementFailure failure = placer.ChangePath(stream, rules);
  rules.priority = Priority::kForced;
  return failure && has_failed ? placer.ChangePath(stream, rules) : failure;
}

PlacementFailure LeaveCacheFill(StreamPlacer& placer, const PlannedStream& stream,
                                Priority priority) {
  return placer.PlaceStream(stream, stream.reservation,
                            {priority, FetchChoice::kSameAsSend, stream.reservation.path.relay});
}

void PathRepair::RepairPaths(size_t max_change_count, std::vector<StreamChange>& changes) {
  attempt_count_ = 0;
  // A viewer without a relay precedes one without a backup, also for the leader's CPU time.
  const uint64_t new_failover_count =
      ledger_.failover_count() - std::exchange(failover_count_, ledger_.failover_count());
  remaining_reprotection_count_ =
      new_failover_count >= kMaxAttemptsPerCall / 2 ? kMinReprotectionsPerCall : SIZE_MAX;
  const LedgerTime now = ledger_.now();
  const size_t scan_count = now < fast_scan_until_ ? SIZE_MAX : StreamScan::kSlowCountPerPeriod;
  const TitleRegistry* titles = topology_.titles();
  const uint64_t change_count =
      topology_.availability_change_count() + (titles ? titles->GetDamageChangeCount() : 0);
  if (std::exchange(change_count_, change_count) != change_count) {
    fast_scan_until_ = now + kFastScanTime;
    if (titles) damaged_versions_ = titles->ListDamagedVersions();
  }
  UpdateLinksWithoutSpare();
  max_change_count += changes.size();
  const auto visit = [&](StreamTableEntry& entry) {
    if (now < entry.next_repair_time || !MayNeedRepair(entry)) return true;
    entry.next_repair_time = now + kRetryInterval;
    RefreshOrigins(topology_, *entry.stream);
    if (const Repair cause = RepairPath(entry))
      changes.push_back(entry.stream->MakePathChange(*cause));
    return attempt_count_ < kMaxAttemptsPerCall && changes.size() < max_change_count;
  };
  scan_.VisitEntries(streams_, now, visit, scan_count);
}

void PathRepair::UpdateLinksWithoutSpare() {
  links_without_spare_.clear();
  for (LedgerResource* link : ledger_.links()) {
    ResourceBudget& budget = link->budget;
    // The changes that clear the drop come first, and need streams without a pending change.
    if (!budget.may_lack_spare || link->id.is_shared_link() ||
        ledger_.now() < budget.congested_until || link->FindOvercommitment() > 0) {
      continue;
    }
    budget.may_lack_spare = !link->GetLoad().FitsWithSpare(budget.limit);
    if (budget.may_lack_spare) links_without_spare_.push_back(link);
  }
}

bool PathRepair::MayNeedRepair(const StreamTableEntry& entry) const {
  const StreamPath& path = entry.path;
  if (IsPausedOnLostRelay(topology_, entry)) return HasUpRelay(topology_, *entry.stream);
  if (!topology_.AcceptsPlans(path.relay)) return false;
  if (damaged_versions_.contains(entry.title_version)) return true;
  if (entry.is_cached && entry.supplied_change_count != streams_.cache().CountFillChanges(path)) {
    return true;
  }
  for (const LedgerResource* link : links_without_spare_) {
    if (link->id.node == path.backup_relay || link->id.node == path.backup_origin ||
        (entry.has_uncached_backup && link->id.node == path.origin))
      return true;
  }
  if (HasBackupInOwnDomain(topology_, entry) || HasLostBothOrigins(topology_, entry, ledger_.now()))
    return true;
  if (entry.uses_origin && !(IsUsable(path.origin) && IsUsable(path.backup_origin))) return true;
  if (entry.has_uncached_backup &&
      (!IsUsable(path.origin) || ledger_.now() >= entry.next_absorption_time)) {
    return true;
  }
  return !entry.is_cache_fill &&
         (!IsUsable(path.backup_relay) ||
          (!entry.is_cached && ledger_.now() >= entry.next_absorption_time &&
           streams_.cache().HasCopyOn(entry.title_version, path.relay)));
}

PathRepair::Repair PathRepair::CountAttempt(const PlacementFailure& failure,
                                            pb::ChangeCause cause) {
  // The scan must reach every stream that has lost its origins before their viewers stall.
  if (failure || cause != pb::CAUSE_ORIGIN_FAILOVER) ++attempt_count_;
  if (cause != pb::CAUSE_CACHE_FILL) fast_scan_until_ = ledger_.now() + kFastScanTime;
  return failure ? Repair() : cause;
}

PathRepair::Repair PathRepair::RepairPath(StreamTableEntry& entry) {
  using enum Priority;
  const PlannedStream& stream = *entry.stream;
  const auto [relay, origin, backup_relay, backup_origin] = entry.path;
  const auto place = [&](const PlacementRules& rules, pb::ChangeCause cause) {
    return CountAttempt(placer_.PlaceStream(stream, stream.reservation, rules), cause);
  };
  const CacheIndex& cache = streams_.cache();
  const auto is_damaged = [&](std::optional<NodeIndex> node) {
    return entry.uses_origin && node && stream.title->IsMediaDamagedOn(topology_.GetName(*node));
  };
  const PlacementRules same_relay{kUrgent, FetchChoice::kUnchanged, relay};

  if (IsPausedOnLostRelay(topology_, entry)) {
    return place({.priority = kUrgent, .avoided_node = relay},
                 topology_.AcceptsPlans(relay) ? pb::CAUSE_DRAIN : pb::CAUSE_RELAY_FAILOVER);
  }
  if ((entry.uses_origin && !IsUsable(origin)) ||
      (HasLostBothOrigins(topology_, entry, ledger_.now()) &&
       HasOtherUpNode(topology_.FindOrigins(*stream.title), origin))) {
    const bool has_failed = !topology_.AcceptsPlans(origin);
    return CountAttempt(LeaveOrigin(placer_, stream, has_failed),
                        has_failed ? pb::CAUSE_ORIGIN_FAILOVER : pb::CAUSE_DRAIN);
  }
  // A damaged replica still serves its intact blocks, so the stream stays if no other path fits.
  if (is_damaged(origin)) {
    if (!HasOtherUpNode(topology_.FindOrigins(*stream.title), origin)) return std::nullopt;
    return place(same_relay, pb::CAUSE_ORIGIN_FAILOVER);
  }
  if (entry.is_cached && !cache.IsSupplied(stream)) {
    if (!entry.is_playing && !stream.reservation.cohort.is_whole()) return LeaveWindow(entry);
    // If a playing stream does not fit, BatchReplanner changes its schedule.
    const auto failure = LeaveCacheFill(placer_, stream, entry.is_playing ? kUrgent : kForced);
    if (failure) {
      entry.fill_shortage_time = std::min(entry.fill_shortage_time, ledger_.now());
      streams_.SetReplanFlag(entry);
    }
    return CountAttempt(failure, pb::CAUSE_CACHE_EVICTION);
  }
  entry.fill_shortage_time = LedgerTime::max();
  const auto has_backup_source = [&] {
    return entry.has_uncached_backup
               ? IsUsable(origin) && !stream.title->IsMediaDamagedOn(topology_.GetName(origin))
               : cache.FindCohortFill(stream, stream.reservation, *backup_relay) != nullptr;
  };
  const bool lacks_backup_fill =
      entry.is_cached && !(IsUsable(backup_relay) && has_backup_source());
  // A paused stream moves through the cohorts, so only a playing one stays supplied.
  if (entry.is_cached && entry.is_playing && !lacks_backup_fill) {
    entry.supplied_change_count = cache.CountFillChanges(entry.path);
  }
  if (lacks_backup_fill && HasOtherUpNode(GetPresentRegion(topology_, stream).relays, relay)) {
    // Another copy, or else an origin, unless the title's viewers would take all of it.
    PlacementRules rules{.priority = kUrgent, .requires_backup_relay = true};
    PlacementFailure failure = placer_.ChangePath(stream, rules);
    if (failure && CanOriginSupplyUsers(ledger_, streams_.cache(), stream)) {
      rules.priority = kUpgrade;
      rules.fetch_choice = FetchChoice::kOriginOnly;
      rules.required_relay = relay;
      failure = placer_.PlaceStream(stream, stream.reservation, rules);
    }
    if (!failure) return CountAttempt(failure, pb::CAUSE_REPROTECTION);
  }
  if (is_damaged(backup_origin) || (lacks_backup_fill && IsUsable(backup_relay))) {
    return place(same_relay, pb::CAUSE_REPROTECTION);
  }
  if (!entry.is_cached && !entry.is_cache_fill && ledger_.now() >= entry.next_absorption_time) {
    if (cache.FindUsableFill(stream, stream.reservation, relay) &&
        place({kChange, FetchChoice::kCacheOnly, relay}, pb::CAUSE_CACHE_FILL)) {
      return pb::CAUSE_CACHE_FILL;
    }
    entry.next_absorption_time = ComputeNextAbsorptionTime(cache, entry, ledger_.now());
  }
  if (entry.has_uncached_backup && ledger_.now() >= entry.next_absorption_time) {
    entry.next_absorption_time = ComputeNextAbsorptionTime(cache, entry, ledger_.now());
    // A second copy that has reached the stream frees the origin's spare.
    const PlacementRules rules{kChange, FetchChoice::kUnchanged, relay};
    Reservation draft = stream.reservation;
    PlanBackupSource(draft, /*is_uncached=*/false);
    NodeRanker ranker(ledger_, cache, random_, stream, rules);
    if (!ranker.PrefersUncachedBackup(draft, ranker.RankBackupRelays(draft)) &&
        place(rules, pb::CAUSE_CACHE_FILL)) {
      return pb::CAUSE_CACHE_FILL;
    }
  }
  return ReprotectStream(entry);
}

PathRepair::Repair PathRepair::LeaveWindow(StreamTableEntry& entry) {
  const PlannedStream& stream = *entry.stream;
  entry.next_repair_time = ledger_.now() + kPausedWindowRetryInterval;
  PlacementRules rules{Priority::kChange, FetchChoice::kCacheOnly};
  if (stream.is_stock_player) rules.required_relay = entry.path.relay;
  PlacementFailure failure = placer_.PlaceStream(stream, stream.reservation, rules);
  if (failure) failure = LeaveCacheFill(placer_, stream, Priority::kUpgrade);
  return CountAttempt(failure, pb::CAUSE_CACHE_FILL);
}

PathRepair::Repair PathRepair::ReprotectStream(const StreamTableEntry& entry) {
  const PlannedStream& stream = *entry.stream;
  const StreamPath& path = entry.path;
  const auto awaits_backup_relay = [&] {
    return !entry.is_cache_fill && !IsUsable(path.backup_relay) &&
           (path.backup_relay ||
            HasOtherUpNode(GetPresentRegion(topology_, stream).relays, path.relay));
  };
  const auto awaits_backup_origin = [&] {
    if (!entry.uses_origin || IsUsable(path.backup_origin)) return false;
    return path.backup_origin || HasOtherUpNode(topology_.FindOrigins(*stream.title), path.origin);
  };
  if (!awaits_backup_relay() && !awaits_backup_origin()) {
    if (HasBackupInOwnDomain(topology_, entry)) {
      ++attempt_count_;
      if (!placer_.ChangePath(stream, {Priority::kChange})) return pb::CAUSE_REPROTECTION;
    }
    return MoveBackupOffDroppedLink(stream);
  }
  if (remaining_reprotection_count_ == 0) return std::nullopt;
  --remaining_reprotection_count_;
  const PlacementFailure failure = placer_.ChangePath(stream, {Priority::kUrgent});
  if (awaits_backup_relay()) AwaitBackupRelay(stream);
  if (awaits_backup_origin()) AwaitBackupOrigin(stream);
  return CountAttempt(failure, pb::CAUSE_REPROTECTION);
}

void PathRepair::AwaitBackupRelay(const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  const PlacementRules rules{Priority::kUrgent};
  NodeRanker ranker(ledger_, streams_.cache(), random_, stream, rules);
  for (const NodeIndex relay : ranker.RankBackupRelays(reservation)) {
    if (!CanDeparturesYieldBackup(stream, relay, reservation.path.relay)) continue;
    for (const ResourceKind kind : {ResourceKind::kEgress, ResourceKind::kIngress}) {
      if (kind == ResourceKind::kIngress && !reservation.needs_origin()) continue;
      ledger_.AddWaiter({relay, kind}, stream.id, WaiterKind::kBackup, GetBackupRate(stream),
                        Rate());
    }
    return;
  }
}

void PathRepair::AwaitBackupOrigin(const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  const StreamPath& path = reservation.path;
  // A cache fill has no client, and so no curve rate.
  const Rate rate =
      reservation.send ? stream.GetCurveRate(reservation.rendition()) : reservation.fetch_floor;
  const auto is_too_small = [&](const LedgerResource* link) {
    return Rate(ledger_.GetLimit(link->id)) < GetBackupRate(stream);
  };
  const auto find_free_capacity = [](LedgerResource* link) {
    return link->budget.limit - link->FindPeakDemand();
  };
  for (const NodeIndex origin : topology_.FindOrigins(*stream.title)) {
    if (!CanDeparturesYieldBackup(stream, origin, path.origin)) continue;
    auto links = ledger_.ListFetchLinks(origin, path.relay);
    auto backup_links = links | std::views::filter([&](const LedgerResource* link) {
                          return !link->CarriesFetch(path.origin, path.relay);
                        });
    if (std::ranges::any_of(backup_links, is_too_small)) continue;
    ledger_.AddWaiter(std::ranges::min(backup_links, {}, find_free_capacity)->id, stream.id,
                      WaiterKind::kBackup, rate, Rate());
  }
}

PathRepair::Repair PathRepair::MoveBackupOffDroppedLink(const PlannedStream& stream) {
  if (links_without_spare_.empty()) return std::nullopt;
  for (const Claim& claim : ledger_.ListClaims(stream.reservation)) {
    LedgerResource* link = claim.resource;
    if (!claim.is_backup() ||
        (claim.part == PathPart::kOrigin && !stream.reservation.has_uncached_backup) ||
        std::ranges::count(links_without_spare_, link) == 0 ||
        link->GetLoad().FitsWithSpare(
            link->budget.limit, {.covers_any_failure = false, .failed_node = claim.failed_node})) {
      continue;
    }
    if (!placer_.ChangePath(stream, {.priority = Priority::kChange, .avoided_backup_link = link})) {
      return CountAttempt(std::nullopt, pb::CAUSE_REPROTECTION);
    }
    std::erase(links_without_spare_, link);
  }
  return std::nullopt;
}

bool PathRepair::CanDeparturesYieldBackup(const PlannedStream& stream, NodeIndex node,
                                          NodeIndex primary) {
  const Reservation& reservation = stream.reservation;
  return node != primary && topology_.IsUp(node) &&
         Rate(ledger_.GetLimit({node})) >= GetBackupRate(stream) &&
         (!reservation.is_cached() || reservation.has_uncached_backup ||
          streams_.cache().FindCohortFill(stream, reservation, node) != nullptr);
}

bool PathRepair::HasOtherUpNode(std::span<const NodeIndex> nodes, NodeIndex primary) const {
  return std::ranges::any_of(
      nodes, [&](NodeIndex node) { return node != primary && topology_.IsUp(node); });
}

}  // namespace wavelength
