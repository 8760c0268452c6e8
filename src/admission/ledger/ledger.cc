#include "admission/ledger/ledger.h"

#include <algorithm>
#include <utility>

#include "admission/placement/fetch_plan.h"

namespace wavelength {
namespace {

// Longer than the interval at which the cause of a closure is reported again.
constexpr Duration kClosureDuration = 1500ms;

// How long a large drop blocks upgrades. The node has already held an increase down.
constexpr Duration kHoldDownDuration = 15s;
constexpr Duration kCongestionPeriod = 3s;

constexpr double kMaxSeekReserveFraction = 0.15;

constexpr Duration kUnmeasuredDemandLifetime = 1s;
constexpr Duration kRestrictionDuration = 100ms;

// The rest is for the error of the new estimate, and for the frames before each stream's switch.
constexpr double kMaxFloorFractionAfterDrop = 0.9;

bool IsNearlyFull(const Claim& claim) {
  return claim.resource->GetBounds().peak_demand > claim.resource->GetNearlyFullLoad();
}

// A link whose limit rises transmits its backlog sooner in proportion, unless it reports a queue.
void ShortenBacklog(ResourceBudget& budget, LoadUnits former_limit, LedgerTime now) {
  if (now >= budget.backlogged_until || budget.limit <= former_limit) return;
  const Duration remaining = budget.backlogged_until - now;
  const Duration scaled = remaining * former_limit / budget.limit;
  budget.backlogged_until = std::max(budget.min_backlogged_until,
                                     now + std::min(remaining, scaled + 2 * budget.queue_delay));
}

}  // namespace

Ledger::Ledger(const AdmissionConfig& config, Rate max_link_rate)
    : config_(config), scale_(config.byte_scale, max_link_rate), updater_(scale_) {}

void Ledger::AddNodes(size_t node_count) {
  while (nodes_.size() < node_count) {
    Node& node = *nodes_.emplace_back(std::make_unique<Node>(updater_, nodes_.size()));
    for (LedgerResource& resource : node.resources) {
      if (resource.is_link()) links_.push_back(&resource);
    }
  }
}

LedgerResource& Ledger::GetSharedLink(SharedLinkIndex index) {
  while (index >= shared_links_.size()) {
    const ResourceId id = ResourceId::ForSharedLink(shared_links_.size());
    links_.push_back(
        shared_links_.emplace_back(std::make_unique<LedgerResource>(updater_, id)).get());
  }
  return *shared_links_[index];
}

void Ledger::SetNode(NodeIndex node, const NodeDescription& description) {
  topology_.SetNode(node, description);
  const bool is_relay = description.role == pb::ROLE_RELAY;
  SetBudget({node, ResourceKind::kEgress}, description.egress, is_relay);
  SetBudget({node, ResourceKind::kIngress}, description.ingress, is_relay);
  ResourceBudget& buffer = GetResource({node, ResourceKind::kBuffer}).budget;
  const LoadUnits size = scale_.ConvertCapacity(description.buffer_size.count());
  if (size < buffer.limit) buffer.capacity_lost_at = now();
  buffer.measured = buffer.limit = buffer.floor_limit = size;
}

void Ledger::SetSharedLink(SharedLinkIndex index, LinkScope scope) {
  LedgerResource& link = GetSharedLink(index);
  if (scope.members != link.scope->members) {
    link.budget.capacity_lost_at = now();
    for (NodeIndex node = 0; node < std::max(nodes_.size(), scope.members.size()); ++node) {
      std::erase(GetNode(node).shared_links, &link);
      if (scope.Contains(node)) GetNode(node).shared_links.push_back(&link);
    }
  }
  *link.scope = std::move(scope);
  SetBudget(link.id, link.scope->description.budget.value_or(LinkBudget()));
}

LoadUnits Ledger::ComputeFloorLimit(LoadUnits limit) const {
  return static_cast<LoadUnits>(kMaxFloorFractionAfterDrop * (1 - config_.max_capacity_drop) *
                                limit);
}

void Ledger::SetBudget(ResourceId id, const LinkBudget& link, bool is_relay_link) {
  ResourceBudget& budget = GetResource(id).budget;
  const LoadUnits measured = scale_.ConvertCapacity(std::min(link.measured, link.limit).count());
  if (measured < budget.measured) budget.capacity_lost_at = now();
  budget.withheld = scale_.ConvertCapacity(link.withheld.count());
  budget.measured = measured;
  const LoadUnits former_limit = budget.limit;
  budget.limit = scale_.ConvertCapacity(link.limit.count());
  const LoadUnits former_unrestricted_limit =
      std::exchange(budget.unrestricted_limit, budget.limit);
  budget.floor_limit = ComputeFloorLimit(budget.limit);
  budget.queue_delay = link.queue_delay;
  budget.is_saturated = link.is_saturated;
  ShortenBacklog(budget, former_unrestricted_limit, now());
  if (IsLargeDrop(budget.limit_before_drop, budget.limit)) {
    budget.limit_before_drop = 0;
    budget.may_lack_spare = true;
    // A shard's share of any other link also falls in an exchange, but not below its load.
    if (is_relay_link || GetResource(id).FindOvercommitment() > 0) {
      StartHoldDown(id);
      budget.congested_until = now() + kCongestionPeriod;
    }
  }
  budget.limit_before_drop = std::max(budget.limit_before_drop, budget.limit);
  if (now() < budget.restricted_until) {
    budget.limit = std::clamp(former_limit, budget.GetAvailableRate(), budget.limit);
  }
}

void Ledger::RestrictLimit(ResourceBudget& budget) const {
  budget.limit = budget.GetAvailableRate();
  budget.restricted_until = now() + kRestrictionDuration;
}

void Ledger::ExpireRestriction(ResourceBudget& budget) const {
  if (now() >= budget.restricted_until) budget.limit = budget.unrestricted_limit;
}

LinkList Ledger::ListFetchLinks(NodeIndex origin, NodeIndex relay) {
  LinkList links{&GetResource({relay, ResourceKind::kIngress}),
                 &GetResource({origin, ResourceKind::kEgress})};
  for (LedgerResource* link : GetNode(relay).shared_links) {
    if (link->scope->Contains(origin)) links.push_back(link);
  }
  return links;
}

ClaimList Ledger::ListPrimaryClaims(const Reservation& reservation) {
  using enum LoadKind;
  ClaimList claims;
  if (!reservation.has_path()) return claims;
  const NodeIndex relay = reservation.path.relay;
  claims.push_back(
      {&GetResource({relay, ResourceKind::kEgress}), kNoNode, kSend, PathPart::kLastHop});
  claims.push_back(
      {&GetResource({relay, ResourceKind::kBuffer}), kNoNode, kBuffer, PathPart::kRelay});
  if (!reservation.uses_origin()) return claims;
  for (LedgerResource* link : ListFetchLinks(reservation.path.origin, relay)) {
    claims.push_back(
        {link, kNoNode, kFetch, link->id.node == relay ? PathPart::kRelay : PathPart::kOrigin});
  }
  return claims;
}

ClaimList Ledger::ListClaims(const Reservation& reservation) {
  using enum LoadKind;
  ClaimList claims = ListPrimaryClaims(reservation);
  if (claims.empty()) return claims;
  const auto [relay, origin, backup_relay, backup_origin] = reservation.path;
  const LoadKind relay_load = reservation.has_floor_backup ? kBackupFloor : kBackupSend;
  const NodeIndex relay_key = GetFailureKey(relay);
  if (backup_relay) {
    claims.push_back({&GetResource({*backup_relay, ResourceKind::kEgress}), relay_key, relay_load,
                      PathPart::kBackupRelay});
    claims.push_back({&GetResource({*backup_relay, ResourceKind::kBuffer}), relay_key,
                      kBackupBuffer, PathPart::kBackupRelay});
  }
  if (!reservation.needs_origin()) return claims;
  for (LedgerResource* link : backup_relay ? ListFetchLinks(origin, *backup_relay) : LinkList()) {
    const LoadKind load =
        reservation.uses_origin() && link->CarriesFetch(origin, relay) ? kRefetch : kBackupSend;
    claims.push_back(link->id.node == backup_relay
                         ? Claim{link, relay_key, relay_load, PathPart::kBackupRelay}
                         : Claim{link, relay_key, load, PathPart::kOrigin});
  }
  if (!reservation.uses_origin()) return claims;
  for (LedgerResource* link : backup_origin ? ListFetchLinks(*backup_origin, relay) : LinkList()) {
    if (link->CarriesFetch(origin, relay)) continue;
    claims.push_back({link, GetFailureKey(origin), kBackupFetch, PathPart::kBackupOrigin});
  }
  return claims;
}

bool Ledger::CanQueueUpdate(const ClaimList& claims) const {
  return updater_.has_worker() && std::ranges::none_of(claims, IsNearlyFull);
}

void Ledger::AddClaims(const ClaimList& claims, const PlannedStream& stream, const StreamLoad* load,
                       int sign, const ClaimList& kept_claims) {
  if (claims.empty()) return;
  // Decisions read the series of a nearly full resource, so they would wait for the worker.
  ClaimList applied_claims;
  ClaimList queued_claims;
  for (const Claim& claim : claims) {
    if (std::ranges::count(kept_claims, claim) > 0) continue;
    const bool is_queued = load == nullptr || (updater_.has_worker() && !IsNearlyFull(claim));
    (is_queued ? queued_claims : applied_claims).push_back(claim);
  }
  if (load != nullptr) updater_.ApplyUpdate(applied_claims, *load, sign);
  if (!queued_claims.empty()) updater_.QueueUpdate(queued_claims, stream, sign);
  CountClaims(claims, stream, sign);
}

void Ledger::CountClaims(const ClaimList& claims, const PlannedStream& stream, int sign) {
  const LoadUnits unreserved_floor =
      scale_.ConvertLoad(stream.GetUnreservedFloor(stream.reservation).count());
  for (const Claim& claim : claims) {
    if (claim.is_backup()) continue;
    claim.resource->stream_count += sign;
    ResourceBudget& budget = claim.resource->budget;
    const LoadUnits unreserved = claim.resource->is_link() ? sign * unreserved_floor : 0;
    budget.unreserved_floor += unreserved;
    if (stream.reservation.state == pb::STREAM_PAUSED) {
      // A resume needs the unreserved part twice: once for its floor, and once to be prompt.
      budget.paused_floor +=
          sign * scale_.ConvertLoad(stream.reservation.send_floor.count()) + 2 * unreserved;
      budget.unreserved_paused_floor += unreserved;
    }
    if (stream.reservation.is_cache_fill()) {
      claim.resource->cache_fill_count += sign;
      if (claim.load == LoadKind::kFetch) {
        budget.catch_up_load +=
            sign * scale_.ConvertCapacity(stream.GetCatchUpRate(stream.reservation).count());
      }
    } else if (!stream.reservation.is_protected()) {
      claim.resource->unprotected_count += sign;
    }
  }
}

void Ledger::AddHold(const CapacityHold& hold, int sign) {
  for (const auto& [id, amount] : hold.amounts) GetResource(id).budget.held += sign * amount;
}

void Ledger::RecordPriorityChange(const Reservation& reservation) {
  for (const Claim& claim : ListClaims(reservation))
    claim.resource->budget.capacity_lost_at = now();
}

bool Ledger::FitsMeasuredCapacity(const Reservation& reservation) {
  return std::ranges::all_of(ListClaims(reservation), [&](const Claim& claim) {
    LedgerResource& resource = *claim.resource;
    const LoadUnits capacity = resource.budget.GetAvailableRate() - resource.budget.held;
    // As in the placement, a backup must fit only beside those for the same failure. A stricter
    // test would abort the same plan again at each retry.
    const SpareRule spare = claim.is_backup() ? SpareRule{false, claim.failed_node} : SpareRule();
    // A cache fill can wait long enough for seeks and resumes to overtake it.
    return (resource.budget.capacity_lost_at < reservation.planned_at &&
            resource.budget.withheld == 0 && !reservation.is_cache_fill()) ||
           resource.GetBounds().peak_demand <= capacity ||
           resource.GetLoad().FitsWithSpare(capacity, spare);
  });
}

void Ledger::AddWaiter(ResourceId id, uint64_t key, WaiterKind kind, Rate rate, Rate floor) {
  LedgerResource& resource = GetResource(id);
  const WaiterClaim claim =
      resource.is_link()
          ? WaiterClaim{scale_.ConvertLoad(rate.count()), scale_.ConvertLoad(floor.count())}
          : WaiterClaim{scale_.ConvertLoad(ComputeFloorBufferSize(rate).count())};
  wait_lists_.AddWaiter(resource.waiters, key, kind, claim, now());
}

void Ledger::CloseToAdmissions(ResourceId id, ClosureReason reason) {
  ResourceBudget& budget = GetResource(id).budget;
  budget.closed_until = now() + kClosureDuration;
  budget.closure_end_times[static_cast<size_t>(reason)] = budget.closed_until;
}

void Ledger::CloseToAdmissionsAndUpgrades(ResourceId id, ClosureReason reason) {
  CloseToAdmissions(id, reason);
  ResourceBudget& budget = GetResource(id).budget;
  budget.hold_down_until = std::max(budget.hold_down_until, budget.closed_until);
}

void Ledger::AddSeekReserve(ResourceId link, Rate rate) {
  ResourceBudget& budget = GetResource(link).budget;
  budget.seek_reserve = std::min(budget.seek_reserve + scale_.ConvertLoad(rate.count()),
                                 static_cast<LoadUnits>(kMaxSeekReserveFraction * budget.limit));
  seek_reserve_links_.push_back(link);
}

void Ledger::ClearSeekReserves() {
  for (const ResourceId link : seek_reserve_links_) GetResource(link).budget.seek_reserve = 0;
  seek_reserve_links_.clear();
}

void Ledger::StartHoldDown(ResourceId link) {
  GetResource(link).budget.hold_down_until = now() + kHoldDownDuration;
}

void Ledger::RaiseUnmeasuredDemand(ResourceId link, LoadUnits load) {
  AddUnmeasuredDemand(link, 0);
  AddUnmeasuredDemand(link, std::max(load - GetResource(link).budget.unmeasured_demand, 0));
}

void Ledger::AddUnmeasuredDemand(ResourceId link, LoadUnits load) {
  ResourceBudget& budget = GetResource(link).budget;
  if (now() >= budget.unmeasured_demand_until) budget.unmeasured_demand = 0;
  budget.unmeasured_demand = std::min(budget.limit, budget.unmeasured_demand + load);
  budget.unmeasured_demand_until = now() + kUnmeasuredDemandLifetime;
}

}  // namespace wavelength
