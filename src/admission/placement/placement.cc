#include "admission/placement/placement.h"

#include "admission/placement/candidates.h"
#include "admission/placement/capacity_check.h"
#include "admission/placement/fetch_plan.h"

namespace wavelength {
namespace {

// One call of PlaceStream. The methods fill in draft_ and its load as they go.
class PathSearch {
 public:
  PathSearch(PlannerState& state, ReservationEdit& edit, Reservation draft,
             const PlacementRules& rules)
      : state_(state),
        edit_(edit),
        stream_(edit.stream()),
        former_(stream_.reservation),
        rules_(rules),
        check_(state, rules),
        draft_(std::move(draft)),
        load_(state.draft_load),
        origins_(RankOrigins(state, stream_, rules)) {}

  PlacementFailure Run() {
    if (origins_.empty()) return shortage_;
    const NodeList relays = RankRelays(state_, stream_, draft_, rules_);
    if (!relays.empty() && TryAmplePath(relays.front())) return CommitDraft(nullptr);
    load_.ComputeSend(draft_, state_.ledger.scale(), state_.now());
    for (const NodeIndex relay : relays) {
      if (TryRelay(relay)) return CommitDraft(&load_);
    }
    return shortage_;
  }

 private:
  PlacementFailure CommitDraft(const StreamLoad* load) {
    if (rules_.priority >= Priority::kChange) state_.ledger.RecordPriorityChange(draft_.path);
    edit_.Commit(std::move(draft_), load);
    return std::nullopt;
  }

  // The first path that TryRelay would try, if bounds show that it fits. That needs no load series.
  bool TryAmplePath(NodeIndex relay) {
    const NodeIndex origin = origins_.front();
    if (rules_.fetch_choice != FetchChoice::kBalanced || origins_.size() == 1 ||
        !state_.ledger.CanDeferUpdate(relay, origin)) {
      return false;
    }
    draft_.path = {.relay = relay, .origin = origin};
    if (const StreamId fill_id = state_.cache.FindUsableFill(stream_, draft_, relay)) {
      PlanCachedFetch(draft_, fill_id);
    } else if (!PlanOriginFetch()) {
      return false;
    }
    const NodeList backup_relays = RankBackupRelays(state_, stream_, draft_, rules_);
    if (backup_relays.empty()) return false;
    draft_.path.backup_relay = backup_relays.front();
    draft_.path.backup_origin = RankBackupOrigins(state_, stream_, origin, origins_).front();
    return check_.HasAmpleRoom(draft_);
  }

  bool TryRelay(NodeIndex relay) {
    draft_.path = {.relay = relay, .origin = origins_.front()};
    FitResult fit;
    if (!fit.MergeFailure(CheckRelayLoad(ResourceKind::kEgress, &StreamLoad::send)))
      return AcceptFit(fit);
    if (rules_.fetch_choice == FetchChoice::kUnchanged) {
      return TryFetchPlan(fit) && (!former_.has_path() || draft_.path != former_.path ||
                                   draft_.fill_rate != former_.fill_rate);
    }

    if (const StreamId fill_id = state_.cache.FindUsableFill(stream_, draft_, relay)) {
      PlanCachedFetch(draft_, fill_id);
      if (TryFetchPlan(fit)) return true;
    }
    return !are_origins_full_ && PlanOriginFetch() && TryFetchPlan(fit);
  }

  bool PlanOriginFetch() {
    const Bytes fetched_offset = rules_.fetched_offset;
    if (rules_.fetch_choice == FetchChoice::kCacheOnly) return false;
    if (!draft_.send || rules_.fetch_choice == FetchChoice::kSameAsSend) {
      PlanUnbufferedFetch(draft_);
      draft_.relay_buffer_size += std::max(fetched_offset - draft_.GetStartPoint().offset, 0_B);
    } else if (rules_.fetch_choice == FetchChoice::kNoLead) {
      PlanSmoothedFetch(draft_, *draft_.send->stored, fetched_offset, /*lead=*/0s);
    } else if (rules_.fetch_choice == FetchChoice::kBalanced) {
      PlanSmoothedFetch(draft_, ChooseBalancedCurvePoint(state_, stream_, draft_, fetched_offset),
                        fetched_offset);
    } else {
      const StoredSchedule* point =
          ChooseRelievingCurvePoint(state_, stream_, draft_, fetched_offset, *rules_.relieved_link,
                                    edit_.former_load().fetch);
      if (point == nullptr) return false;
      PlanSmoothedFetch(draft_, *point, fetched_offset);
    }
    return true;
  }

  bool TryFetchPlan(FitResult fit) {
    load_.ComputeFetch(draft_, state_.ledger.scale(), state_.now());
    if (fit.MergeFailure(CheckRelayLoad(ResourceKind::kBuffer, &StreamLoad::buffer)) &&
        fit.MergeFailure(CheckRelayLoad(ResourceKind::kIngress, &StreamLoad::fetch)) &&
        fit.MergeFailure(ChooseBackupRelay())) {
      are_origins_full_ |= !fit.MergeFailure(ChooseOrigin());
      // A relay has capacity, so the request must not wait in the queue of the whole region.
      if (!fit.fits_limit() && shortage_.reason != RefusalReason::kUnmeasured)
        shortage_ = *fit.failure;
    }
    return AcceptFit(fit);
  }

  // True if `fit` has no failure. Otherwise records the failure if it is the most informative.
  bool AcceptFit(const FitResult& fit) {
    if (fit.failure && (!shortage_.resource || fit.fits_limit())) shortage_ = *fit.failure;
    return !fit.failure;
  }

  // Calls `check` for each node until one has no failure. Otherwise returns a failure that a probe
  // can cure, or the first failure, or `fallback`.
  static PlacementFailure TryNodes(const NodeList& nodes, Shortage fallback, auto check) {
    PlacementFailure result;
    for (const NodeIndex node : nodes) {
      const FitResult fit = check(node);
      if (!fit.failure) return std::nullopt;
      if (!result || fit.fits_limit()) result = fit.failure;
    }
    return result.value_or(fallback);
  }

  PlacementFailure ChooseBackupRelay() {
    if (draft_.is_cache_fill()) return std::nullopt;
    const NodeList relays = RankBackupRelays(state_, stream_, draft_, rules_);
    const auto failure = TryNodes(relays, {RefusalReason::kNoBackup}, [&](NodeIndex relay) {
      draft_.path.backup_relay = relay;
      FitResult fit;
      if (fit.MergeFailure(CheckRelayBackup(ResourceKind::kEgress, &StreamLoad::backup_send)) &&
          fit.MergeFailure(CheckRelayBackup(ResourceKind::kBuffer, &StreamLoad::backup_buffer)) &&
          !draft_.is_cached()) {
        fit.MergeFailure(CheckRelayBackup(ResourceKind::kIngress, &StreamLoad::backup_send));
      }
      return fit;
    });
    if (!failure) return std::nullopt;
    draft_.path.backup_relay.reset();
    // A stream does not give up its backup for the only fill that has reached its position.
    if (draft_.is_cached() && former_.path.backup_relay &&
        state_.topology.IsUp(*former_.path.backup_relay) && rules_.priority < Priority::kUrgent) {
      return failure;
    }
    return RequiresBackup(stream_.region->relays.size(), relays, former_.path.backup_relay)
               ? failure
               : std::nullopt;
  }

  PlacementFailure ChooseOrigin() {
    return TryNodes(origins_, {}, [&](NodeIndex origin) {
      // An unreachable origin may have failed, so only a forced change moves a stream to it.
      const bool is_current = former_.has_path() && origin == former_.path.origin;
      if (!is_current && !state_.topology.IsUp(origin) && rules_.priority != Priority::kForced) {
        return FitResult{Shortage()};
      }
      draft_.path.origin = origin;
      FitResult fit;
      if (fit.MergeFailure(
              check_.CheckLoad({origin, ResourceKind::kEgress}, load_.fetch,
                               KeepsOrigin() ? &edit_.former_load().fetch : nullptr)) &&
          fit.MergeFailure(CheckRefetch())) {
        fit.MergeFailure(ChooseBackupOrigin());
      }
      return fit;
    });
  }

  PlacementFailure ChooseBackupOrigin() {
    const NodeList origins = RankBackupOrigins(state_, stream_, draft_.path.origin, origins_);
    const auto failure = TryNodes(origins, {RefusalReason::kNoBackup}, [&](NodeIndex origin) {
      draft_.path.backup_origin = origin;
      const bool is_kept = KeepsOrigin() && former_.path.backup_origin == origin;
      return FitResult{check_.CheckBackup({origin, ResourceKind::kEgress}, draft_.path.origin,
                                          load_.backup_fetch,
                                          is_kept ? &edit_.former_load().backup_fetch : nullptr)};
    });
    if (!failure) return std::nullopt;
    draft_.path.backup_origin.reset();
    // If the unreachable origin has failed, the load that a resume adds must fit another.
    if (former_.state == pb::STREAM_PAUSED && draft_.fetch && !origins.empty() &&
        !state_.topology.AcceptsPlans(draft_.path.origin) && rules_.priority != Priority::kForced) {
      return failure;
    }
    const bool is_required =
        draft_.uses_origin() &&
        RequiresBackup(stream_.title->origins.size(), origins, former_.path.backup_origin);
    return is_required ? failure : std::nullopt;
  }

  bool RequiresBackup(size_t configured_node_count, const NodeList& candidates,
                      std::optional<NodeIndex> former_backup) const {
    if (rules_.priority == Priority::kAdmission) return configured_node_count > 1;
    return rules_.priority < Priority::kUrgent && !candidates.empty() &&
           (former_backup || !former_.has_path());
  }

  // After the relay fails, the origin carries the fetch load and the refetch load. An
  // overcommitted link has no spare for that, with or without the change.
  PlacementFailure CheckRefetch() {
    if (!draft_.path.backup_relay || !draft_.fetch || rules_.priority >= Priority::kUrgent ||
        rules_.relieved_link == ResourceId{draft_.path.origin, ResourceKind::kEgress}) {
      return std::nullopt;
    }
    std::optional<BlockLoad> replaced;
    if (KeepsRelay() && KeepsOrigin() && former_.path.backup_relay) {
      replaced = edit_.former_load().ComputeOriginLoadAfterFailover();
    }
    return check_.CheckBackup({draft_.path.origin, ResourceKind::kEgress}, draft_.path.relay,
                              load_.ComputeOriginLoadAfterFailover(),
                              replaced ? &*replaced : nullptr);
  }

  PlacementFailure CheckRelayLoad(ResourceKind kind, SlotLoad StreamLoad::* load) {
    return check_.CheckLoad({draft_.path.relay, kind}, load_.*load,
                            KeepsRelay() ? &(edit_.former_load().*load) : nullptr);
  }

  PlacementFailure CheckRelayBackup(ResourceKind kind, BlockLoad StreamLoad::* load) {
    const StreamPath& path = draft_.path;
    const bool is_kept = KeepsRelay() && former_.path.backup_relay == path.backup_relay &&
                         (kind != ResourceKind::kIngress || !former_.is_cached());
    return check_.CheckBackup({*path.backup_relay, kind}, path.relay, load_.*load,
                              is_kept ? &(edit_.former_load().*load) : nullptr);
  }

  bool KeepsRelay() const { return former_.has_path() && former_.path.relay == draft_.path.relay; }
  bool KeepsOrigin() const {
    return former_.has_path() && former_.path.origin == draft_.path.origin;
  }

  PlannerState& state_;
  ReservationEdit& edit_;
  const PlannedStream& stream_;
  const Reservation& former_;
  const PlacementRules& rules_;
  CapacityCheck check_;
  Reservation draft_;
  StreamLoad& load_;
  const NodeList origins_;
  bool are_origins_full_ = false;  // Then only a relay that caches the title can help.
  Shortage shortage_{RefusalReason::kNodeUnavailable};
};

}  // namespace

PlacementFailure PlaceStream(PlannerState& state, ReservationEdit& edit, Reservation draft,
                             const PlacementRules& rules) {
  return PathSearch(state, edit, std::move(draft), rules).Run();
}

}  // namespace wavelength
