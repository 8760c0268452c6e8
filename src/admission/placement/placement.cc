#include "admission/placement/placement.h"

#include "admission/placement/candidates.h"
#include "admission/placement/capacity_check.h"
#include "admission/placement/fetch_plan.h"

namespace wavelength {
namespace {

// One call of PlaceStream. The methods fill in draft_ as they go.
class PathSearch {
 public:
  PathSearch(PlannerState& state, const PlannedStream& stream, Reservation draft,
             const PlacementRules& rules)
      : state_(state),
        stream_(stream),
        former_(stream.reservation),
        rules_(rules),
        draft_(std::move(draft)),
        check_(state.ledger, state.streams, stream, draft_, rules, state.draft_load),
        ranker_(state.topology, state.cache, state.ledger, state.random, stream, rules),
        origins_(ranker_.RankOrigins()) {}

  PlacementFailure Run() {
    if (origins_.empty()) return shortage_;
    const bool is_placed = std::ranges::any_of(ranker_.RankRelays(draft_, origins_),
                                               std::bind_front(&PathSearch::TryRelay, this));
    for (const auto& [link, load] : check_.unmeasured_loads()) {
      state_.ledger.AddUnmeasuredDemand(link, load);
    }
    if (!is_placed) return shortage_;
    if (rules_.priority >= Priority::kChange) state_.ledger.RecordPriorityChange(draft_);
    const StreamLoad* load = check_.FindLoad();
    state_.streams.ReplaceReservation(stream_, std::move(draft_), load);
    return std::nullopt;
  }

 private:
  bool TryRelay(NodeIndex relay) {
    draft_.path = {.relay = relay, .origin = origins_.front()};
    const FitResult fit{check_.CheckPart(PathPart::kLastHop)};
    if (!fit.fits_limit()) return AcceptFit(fit);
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
      PlanSmoothedFetch(
          draft_,
          ChooseBalancedCurvePoint(state_.ledger, state_.topology, stream_, draft_, fetched_offset),
          fetched_offset);
    } else {
      const StoredSchedule* point =
          ChooseRelievingCurvePoint(state_.ledger, stream_, draft_, fetched_offset,
                                    *rules_.relieved_link, state_.streams.GetLoad(stream_).fetch);
      if (point == nullptr) return false;
      PlanSmoothedFetch(draft_, *point, fetched_offset);
    }
    return true;
  }

  bool TryFetchPlan(FitResult fit) {
    check_.UpdateFetch();
    if (fit.MergeFailure(check_.CheckPart(PathPart::kRelay)) &&
        fit.MergeFailure(ChooseBackupRelay())) {
      are_origins_full_ |= !fit.MergeFailure(ChooseOrigin()) && !DependsOnRelay(*fit.failure);
      // A relay has capacity, so the request must not wait in the queue of the whole region.
      if (!fit.fits_limit() && shortage_.reason != RefusalReason::kUnmeasured)
        shortage_ = *fit.failure;
    }
    return AcceptFit(fit);
  }

  bool DependsOnRelay(const Shortage& shortage) const {
    return shortage.resource && shortage.resource->is_shared_link() &&
           state_.ledger.GetResource(*shortage.resource).scope->splits_region;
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
      const FitResult fit{check(node)};
      if (!fit.failure) return std::nullopt;
      if (!result || fit.fits_limit()) result = fit.failure;
    }
    return result.value_or(fallback);
  }

  PlacementFailure ChooseBackupRelay() {
    if (draft_.is_cache_fill()) return std::nullopt;
    const NodeList relays = ranker_.RankBackupRelays(draft_);
    const auto failure = TryNodes(relays, {RefusalReason::kNoBackup}, [&](NodeIndex relay) {
      draft_.path.backup_relay = relay;
      return check_.CheckPart(PathPart::kBackupRelay);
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
    return TryNodes(origins_, {}, [&](NodeIndex origin) -> PlacementFailure {
      // An unreachable origin may have failed, so only a forced change moves a stream to it.
      const bool is_current = former_.has_path() && origin == former_.path.origin;
      if (!is_current && !state_.topology.IsUp(origin) && rules_.priority != Priority::kForced) {
        return Shortage();
      }
      draft_.path.origin = origin;
      FitResult fit{check_.CheckPart(PathPart::kOrigin)};
      if (fit.fits_limit()) fit.MergeFailure(ChooseBackupOrigin());
      return fit.failure;
    });
  }

  PlacementFailure ChooseBackupOrigin() {
    const NodeList origins = ranker_.RankBackupOrigins(draft_.path.origin, origins_);
    const auto failure = TryNodes(origins, {RefusalReason::kNoBackup}, [&](NodeIndex origin) {
      draft_.path.backup_origin = origin;
      return check_.CheckPart(PathPart::kBackupOrigin);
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

  PlannerState& state_;
  const PlannedStream& stream_;
  const Reservation& former_;
  const PlacementRules& rules_;
  Reservation draft_;
  CapacityCheck check_;
  NodeRanker ranker_;
  const NodeList origins_;
  bool are_origins_full_ = false;  // Then only a relay that caches the title can help.
  Shortage shortage_{RefusalReason::kNodeUnavailable};
};

}  // namespace

PlacementFailure PlaceStream(PlannerState& state, const PlannedStream& stream, Reservation draft,
                             const PlacementRules& rules) {
  return PathSearch(state, stream, std::move(draft), rules).Run();
}

}  // namespace wavelength
