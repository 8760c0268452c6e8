#include "admission/replanning/path_repair.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kRetryInterval = 700ms;
constexpr size_t kMaxAttemptsPerCall = 64;
// Checking a million streams twice a second takes a fifth of the thread. A large shard does so only
// for kFastScanTime after a node's availability has changed or a stream has needed a repair.
constexpr ptrdiff_t kSlowScanCountPerPeriod = 50'000;
constexpr Duration kFastScanTime = 3s;

void RefreshOrigins(const TitleRegistry& titles, PlannedStream& stream) {
  auto newest = titles.FindByVersion(stream.title_version());
  // The stream's schedules point into its Title, so that object must stay the same. Without an
  // intact replica, the stream keeps its origins, which serve it again once they are repaired.
  if (newest && newest->title == stream.title->title && !newest->origins.empty())
    stream.title = std::move(newest);
}

}  // namespace

PlacementFailure ChangePath(PlannerState& state, const PlannedStream& stream, Priority priority,
                            std::optional<NodeIndex> avoided_origin,
                            const LedgerResource* avoided_link) {
  return PlaceStream(state, stream, stream.reservation,
                     {.priority = priority,
                      .fetch_choice = FetchChoice::kUnchanged,
                      .required_relay = stream.reservation.path.relay,
                      .avoided_node = avoided_origin,
                      .avoided_link = avoided_link});
}

StreamChange MakePathChange(const PlannedStream& stream, pb::ChangeCause cause) {
  const bool is_admitted = stream.reservation.state == pb::STREAM_ADMITTED;
  return {stream.id, cause, is_admitted ? pb::CLOCK_UNCHANGED : pb::CLOCK_STOPPED};
}

void PathRepair::RepairPaths(std::vector<StreamChange>& changes) {
  attempt_count_ = 0;
  const uint64_t change_count = state_.topology.availability_change_count();
  bool is_repair_needed = std::exchange(availability_change_count_, change_count) != change_count;
  is_repair_needed |= UpdateDamagedVersions();
  const auto visit = [&](StreamTableEntry& entry) {
    if (damaged_versions_.contains(entry.title_version))
      RefreshOrigins(*state_.titles, *entry.stream);
    const Repair repair = state_.now() >= entry.next_repair_time ? ChooseRepair(entry) : nullptr;
    if (repair == nullptr) return true;
    entry.next_repair_time = state_.now() + kRetryInterval;
    if (state_.titles) RefreshOrigins(*state_.titles, *entry.stream);
    const size_t former_attempt_count = attempt_count_;
    if (const auto cause = (this->*repair)(*entry.stream)) {
      changes.push_back(MakePathChange(*entry.stream, *cause));
    }
    is_repair_needed |=
        attempt_count_ > former_attempt_count && repair != &PathRepair::MoveToCacheFill;
    return attempt_count_ < kMaxAttemptsPerCall;
  };
  scan_.VisitEntries(state_.streams, state_.now(), visit,
                     state_.now() < fast_scan_until_ ? PTRDIFF_MAX : kSlowScanCountPerPeriod);
  if (is_repair_needed) fast_scan_until_ = state_.now() + kFastScanTime;
}

PathRepair::Repair PathRepair::ChooseRepair(const StreamTableEntry& entry) const {
  const StreamPath& path = entry.path;
  const bool is_paused = !entry.is_playing && !entry.is_cache_fill;
  if (is_paused && !IsUsable(path.relay) &&
      !(entry.stream->cannot_reconnect && state_.topology.AcceptsPlans(path.relay))) {
    return &PathRepair::MovePausedStream;
  }
  if (!state_.topology.AcceptsPlans(path.relay)) return nullptr;
  if (entry.uses_origin && !IsUsable(path.origin)) return &PathRepair::MoveOrigin;
  if (entry.uses_origin && damaged_versions_.contains(entry.title_version) &&
      (IsDamaged(*entry.stream, path.origin) || IsDamaged(*entry.stream, path.backup_origin))) {
    return &PathRepair::LeaveDamagedReplica;
  }
  if (entry.is_cached) return &PathRepair::VerifyCacheFills;
  if (!entry.is_cache_fill && state_.cache.FindCopy(entry.title_version, path.relay) != nullptr) {
    return &PathRepair::MoveToCacheFill;
  }
  const bool is_protected = (entry.is_cache_fill || IsUsable(path.backup_relay)) &&
                            (!entry.uses_origin || IsUsable(path.backup_origin));
  return is_protected ? nullptr : &PathRepair::ReprotectStream;
}

std::optional<pb::ChangeCause> PathRepair::MovePausedStream(const PlannedStream& stream) {
  const NodeIndex relay = stream.reservation.path.relay;
  ++attempt_count_;
  if (PlaceStream(state_, stream, stream.reservation,
                  {.priority = Priority::kUrgent, .avoided_node = relay})) {
    return std::nullopt;
  }
  return state_.topology.AcceptsPlans(relay) ? pb::CAUSE_DRAIN : pb::CAUSE_RELAY_FAILOVER;
}

std::optional<pb::ChangeCause> PathRepair::MoveOrigin(const PlannedStream& stream) {
  const NodeIndex origin = stream.reservation.path.origin;
  const bool is_draining = state_.topology.AcceptsPlans(origin);
  ++attempt_count_;
  if (ChangePath(state_, stream, Priority::kUrgent, origin) &&
      (is_draining || ChangePath(state_, stream, Priority::kForced, origin))) {
    return std::nullopt;
  }
  return is_draining ? pb::CAUSE_DRAIN : pb::CAUSE_ORIGIN_FAILOVER;
}

// A damaged replica still serves its intact blocks, so the stream stays if no other path fits.
std::optional<pb::ChangeCause> PathRepair::LeaveDamagedReplica(const PlannedStream& stream) {
  const NodeIndex origin = stream.reservation.path.origin;
  const bool moves_origin = IsDamaged(stream, origin);
  if (moves_origin && !HasOtherUpNode(state_.topology.FindOrigins(*stream.title), origin))
    return std::nullopt;
  ++attempt_count_;
  if (ChangePath(state_, stream, Priority::kUrgent, std::nullopt)) return std::nullopt;
  return moves_origin ? pb::CAUSE_ORIGIN_FAILOVER : pb::CAUSE_REPROTECTION;
}

std::optional<pb::ChangeCause> PathRepair::MoveToCacheFill(const PlannedStream& stream) {
  const NodeIndex relay = stream.reservation.path.relay;
  if (state_.cache.FindUsableFill(stream, stream.reservation, relay) != 0) {
    ++attempt_count_;
    if (!PlaceStream(state_, stream, stream.reservation,
                     {Priority::kChange, FetchChoice::kCacheOnly, relay})) {
      return pb::CAUSE_CACHE_FILL;
    }
  }
  return ReprotectStream(stream);
}

std::optional<pb::ChangeCause> PathRepair::VerifyCacheFills(const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  const StreamPath& path = reservation.path;
  const auto find_fill = [&](NodeIndex relay) {
    return state_.cache.FindUsableFill(stream, reservation, relay);
  };
  if (find_fill(path.relay) == reservation.cache_fill_id) {
    if (!IsUsable(path.backup_relay) || find_fill(*path.backup_relay) != 0)
      return ReprotectStream(stream);
    ++attempt_count_;
    if (ChangePath(state_, stream, Priority::kUrgent, std::nullopt)) return std::nullopt;
    return pb::CAUSE_REPROTECTION;
  }
  // A relay that has lost the fill reads from the origin, whether or not that is reserved.
  ++attempt_count_;
  if (PlaceStream(state_, stream, reservation,
                  {Priority::kForced, FetchChoice::kSameAsSend, path.relay})) {
    return std::nullopt;
  }
  return pb::CAUSE_CACHE_EVICTION;
}

std::optional<pb::ChangeCause> PathRepair::ReprotectStream(const PlannedStream& stream) {
  const Reservation& reservation = stream.reservation;
  const StreamPath& path = reservation.path;
  const auto awaits_backup_relay = [&] {
    return !reservation.is_cache_fill() && !IsUsable(path.backup_relay) &&
           (path.backup_relay || HasOtherUpNode(stream.region->relays, path.relay));
  };
  const auto awaits_backup_origin = [&] {
    if (!reservation.uses_origin() || IsUsable(path.backup_origin)) return false;
    const NodeList origins = state_.topology.FindOrigins(*stream.title);
    return path.backup_origin || HasOtherUpNode(origins, path.origin);
  };
  if (!awaits_backup_relay() && !awaits_backup_origin()) return std::nullopt;

  ++attempt_count_;
  const auto failure = ChangePath(state_, stream, Priority::kUrgent, std::nullopt);
  const auto close_node = [&](NodeIndex node) {
    state_.ledger.CloseToAdmissions({node, ResourceKind::kEgress}, ClosureReason::kReprotection);
  };
  if (awaits_backup_relay()) close_node(path.relay);
  if (awaits_backup_origin()) close_node(path.origin);
  return failure ? std::nullopt : std::optional(pb::CAUSE_REPROTECTION);
}

bool PathRepair::UpdateDamagedVersions() {
  const uint64_t change_count = state_.titles ? state_.titles->GetDamageChangeCount() : 0;
  if (std::exchange(damage_change_count_, change_count) == change_count) return false;
  damaged_versions_ = state_.titles->ListDamagedVersions();
  return true;
}

bool PathRepair::IsDamaged(const PlannedStream& stream, std::optional<NodeIndex> origin) const {
  return origin && stream.title->IsMediaDamagedOn(state_.topology.GetName(*origin));
}

bool PathRepair::HasOtherUpNode(std::span<const NodeIndex> nodes, NodeIndex primary) const {
  return std::ranges::any_of(
      nodes, [&](NodeIndex node) { return node != primary && state_.topology.IsUp(node); });
}

}  // namespace wavelength
