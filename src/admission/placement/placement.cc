#include "admission/placement/placement.h"

#include "admission/placement/candidates.h"
#include "admission/placement/capacity_check.h"
#include "admission/placement/fetch_plan.h"
#include "admission/placement/region_choice.h"
#include "admission/placement/scene_downgrade.h"
#include "admission/placement/start_burst.h"

namespace wavelength {
namespace {

// The search within rules.required_region. The methods fill in draft_ as they go.
class PathSearch {
 public:
  PathSearch(Ledger& ledger, StreamTable& streams, Random& random, StreamLoad& draft_load,
             const PlannedStream& stream, Reservation draft, const PlacementRules& rules)
      : ledger_(ledger),
        streams_(streams),
        stream_(stream),
        former_(stream.reservation),
        rules_(rules),
        draft_(std::move(draft)),
        check_(ledger, streams, stream, draft_, rules, draft_load),
        ranker_(ledger, streams.cache(), random, stream, rules),
        origins_(ranker_.RankOrigins()) {
    draft_.has_floor_backup =
        std::ssize(rules.required_region->relays) >= ledger.config().min_relays_for_floor_backups &&
        rules.required_region->active_relay_count >=
            AdmissionConfig::kMinActiveRelaysForFloorBackups;
  }

  PlacementFailure Run() {
    if (origins_.empty() && !SelectUnusedOrigin()) return shortage_;
    const auto try_relay = std::bind_front(&PathSearch::TryRelay, this);
    const NodeList relays = ranker_.RankRelays(draft_, origins_);
    const bool is_placed =
        std::ranges::any_of(relays, try_relay) ||
        (ShouldTryOtherRelays() && std::ranges::any_of(ranker_.ListOtherRelays(relays), try_relay));
    for (const auto& [link, load] : check_.unmeasured_loads()) {
      ledger_.AddUnmeasuredDemand(link, load);
    }
    return is_placed ? PlacementFailure() : shortage_;
  }

  // These two require that Run has succeeded.
  const Reservation& draft() const { return draft_; }
  void CommitDraft() {
    if (rules_.priority >= Priority::kChange) ledger_.RecordPriorityChange(draft_);
    const StreamLoad* load = check_.FindLoad();
    streams_.ReplaceReservation(stream_, std::move(draft_), load);
  }

 private:
  // A complete copy needs no origin, but every path names one. Returns false if no copy can help.
  bool SelectUnusedOrigin() {
    if (!streams_.cache().HasCopies(stream_.title_version()) ||
        (rules_.fetch_choice == FetchChoice::kUnchanged && !draft_.is_cached())) {
      return false;
    }
    origins_ = former_.has_path() ? NodeList{former_.path.origin}
                                  : ledger_.topology().FindOrigins(*stream_.title);
    lacks_origin_ = true;
    return !origins_.empty();
  }

  // A play is refused only if no relay fits. One that lacks only a measurement waits for a proof.
  // A forced change is refused only if no relay can carry the floors.
  bool ShouldTryOtherRelays() const {
    if (rules_.priority == Priority::kForced) return !rules_.required_relay;
    return rules_.priority == Priority::kAdmission &&
           shortage_.reason != RefusalReason::kUnmeasured &&
           (!are_origins_full_ || streams_.cache().HasCopies(stream_.title_version()));
  }

  bool TryRelay(NodeIndex relay) {
    if (lacks_origin_ && !streams_.cache().HasCompleteCopy(stream_.title_version(), relay)) {
      return false;
    }
    if (are_origins_full_ && rules_.priority == Priority::kAdmission &&
        !streams_.cache().HasCopyOn(stream_.title_version(), relay)) {
      return false;
    }
    draft_.path = {.relay = relay, .origin = origins_.front()};
    if (rules_.min_scene_downgrade_clock) PlanScenes(relay);
    const FitResult fit{check_.CheckPart(PathPart::kLastHop)};
    if (!fit.fits_limit()) return AcceptFit(fit);
    if (rules_.fetch_choice == FetchChoice::kUnchanged) {
      return (ReadsWindow(draft_) ? TryBackupSources(fit) : TryFetchPlan(fit)) &&
             (!former_.has_path() || draft_.path != former_.path ||
              draft_.fill_rate != former_.fill_rate ||
              draft_.has_uncached_backup != former_.has_uncached_backup);
    }

    if (const PlannedStream* fill = streams_.cache().FindUsableFill(stream_, draft_, relay);
        fill != nullptr && rules_.fetch_choice != FetchChoice::kOriginOnly) {
      PlanCachedFetch(draft_, *fill);
      if (ReadsWindow(draft_) ? TryBackupSources(fit) : TryFetchPlan(fit)) return true;
    }
    return !are_origins_full_ && !lacks_origin_ && PlanOriginFetch() && TryFetchPlan(fit);
  }

  // Gives draft_ the scene downgrades that the egress of `relay` needs, and no others.
  void PlanScenes(NodeIndex relay) {
    const auto set_last_hop = [&](Reservation source) {
      draft_.splices = std::move(source.splices);
      draft_.send = std::move(source.send);
      draft_.varying_floor = source.varying_floor;
      check_.UpdateSend();
    };
    if (auto whole = std::exchange(whole_draft_, std::nullopt)) set_last_hop(*std::move(whole));
    LedgerResource& egress = ledger_.GetResource({relay, ResourceKind::kEgress});
    if (!HasAudiencePeak(ledger_, egress, stream_)) return;
    const SceneBudget budget{.load = &check_.GetSendLoad(),
                             .replaced_load = check_.FindReplacedLoad(egress).primary,
                             .headroom = check_.ComputeHeadroom(egress),
                             .leaves_room = rules_.priority == Priority::kAdmission,
                             .min_clock = *rules_.min_scene_downgrade_clock};
    if (auto downgraded = DraftSceneDowngrades(ledger_, egress, stream_, draft_, budget)) {
      whole_draft_ = draft_;
      set_last_hop(*std::move(downgraded));
    }
  }

  bool PlanOriginFetch() {
    const Bytes fetched_offset = rules_.fetched_offset;
    if (rules_.fetch_choice == FetchChoice::kCacheOnly) return false;
    if (!draft_.send || rules_.fetch_choice == FetchChoice::kSameAsSend ||
        rules_.fetch_choice == FetchChoice::kOriginOnly) {
      PlanUnbufferedFetch(draft_);
      draft_.relay_buffer_size += std::max(fetched_offset - draft_.GetStartPoint().offset, 0_B);
    } else if (rules_.fetch_choice == FetchChoice::kNoLead) {
      PlanSmoothedFetch(draft_, *draft_.send->stored, fetched_offset, /*lead=*/0s);
    } else if (rules_.fetch_choice == FetchChoice::kBalanced) {
      PlanSmoothedFetch(draft_, ChooseBalancedCurvePoint(ledger_, stream_, draft_, fetched_offset),
                        fetched_offset);
    } else {
      const StoredSchedule* point =
          ChooseRelievingCurvePoint(ledger_, stream_, draft_, fetched_offset, *rules_.relieved_link,
                                    streams_.GetLoad(stream_).fetch);
      if (point == nullptr) return false;
      PlanSmoothedFetch(draft_, *point, fetched_offset);
    }
    return true;
  }

  // The backup relay of a window's reader has the same window, or would fetch from an origin.
  bool TryBackupSources(const FitResult& fit) {
    PlanBackupSource(draft_, /*is_uncached=*/false);
    const NodeList caching_relays = ranker_.RankBackupRelays(draft_);
    const auto try_source = [&](bool is_uncached, bool is_required) {
      PlanBackupSource(draft_, is_uncached);
      draft_.path = {.relay = draft_.path.relay, .origin = origins_.front()};
      requires_backup_relay_ = is_required;
      const bool is_placed = TryFetchPlan(fit, is_uncached ? nullptr : &caching_relays);
      requires_backup_relay_ = rules_.requires_backup_relay;
      return is_placed;
    };
    if (lacks_origin_) return try_source(/*is_uncached=*/false, rules_.requires_backup_relay);
    // Without an origin, the stream may go on with no backup, as far as the rules permit.
    if (ranker_.PrefersUncachedBackup(draft_, caching_relays)) {
      return try_source(/*is_uncached=*/true, /*is_required=*/true) ||
             try_source(/*is_uncached=*/false, rules_.requires_backup_relay);
    }
    return try_source(/*is_uncached=*/false, rules_.requires_backup_relay) ||
           try_source(/*is_uncached=*/true, /*is_required=*/true);
  }

  // `backup_relays` is the result of RankBackupRelays for draft_, if the caller has it.
  bool TryFetchPlan(FitResult fit, const NodeList* backup_relays = nullptr) {
    check_.UpdateFetch();
    if (fit.MergeFailure(check_.CheckPart(PathPart::kRelay)) &&
        fit.MergeFailure(ChooseBackupRelay(backup_relays))) {
      are_origins_full_ |= !fit.MergeFailure(ChooseOrigin()) && !DependsOnRelay(*fit.failure) &&
                           !draft_.has_uncached_backup;
      // A relay has capacity, so the request must not wait in the queue of the whole region.
      if (!fit.fits_limit() && shortage_.reason != RefusalReason::kUnmeasured)
        shortage_ = *fit.failure;
    }
    return AcceptFit(fit);
  }

  bool DependsOnRelay(const Shortage& shortage) const {
    return shortage.resource && shortage.resource->is_shared_link() &&
           ledger_.GetResource(*shortage.resource).scope->splits_region;
  }

  static bool CanMakeRoomInstead(const Shortage& shortage, const Shortage& former) {
    return former.exceeds_empty_resource && shortage.resource && !shortage.exceeds_empty_resource;
  }

  // True if `fit` has no failure. Otherwise records the failure if it is the most informative.
  bool AcceptFit(const FitResult& fit) {
    if (fit.failure &&
        (!shortage_.resource || fit.fits_limit() || CanMakeRoomInstead(*fit.failure, shortage_))) {
      shortage_ = *fit.failure;
    }
    return !fit.failure;
  }

  // Calls `check` for each node until one has no failure. Otherwise returns a failure that a proof
  // can cure, or the first that departures can cure, or the first failure, or `fallback`.
  static PlacementFailure TryNodes(const NodeList& nodes, Shortage fallback, auto check) {
    PlacementFailure result;
    for (const NodeIndex node : nodes) {
      const FitResult fit{check(node)};
      if (!fit.failure) return std::nullopt;
      if (!result || fit.fits_limit() || CanMakeRoomInstead(*fit.failure, *result))
        result = fit.failure;
    }
    return result.value_or(fallback);
  }

  PlacementFailure ChooseBackupRelay(const NodeList* ranked_relays) {
    if (draft_.is_cache_fill()) return std::nullopt;
    const NodeList relays = ranked_relays ? *ranked_relays : ranker_.RankBackupRelays(draft_);
    const auto check_relay = [&](NodeIndex relay) {
      draft_.path.backup_relay = relay;
      return check_.CheckPart(PathPart::kBackupRelay);
    };
    auto failure = TryNodes(relays, {RefusalReason::kNoBackup}, check_relay);
    if (!FitResult{failure}.fits_limit() && rules_.priority == Priority::kAdmission) {
      NodeList other_relays = ranker_.RankBackupRelays(draft_, /*lists_all=*/true);
      std::erase_if(other_relays,
                    [&](NodeIndex relay) { return std::ranges::count(relays, relay) > 0; });
      const FitResult fit{TryNodes(other_relays, *failure, check_relay)};
      if (fit.fits_limit()) failure = fit.failure;
    }
    if (!failure) return std::nullopt;
    draft_.path.backup_relay.reset();
    if (requires_backup_relay_) return failure;
    // A stream does not give up its backup for the only fill that has reached its position.
    if (draft_.is_cached() && former_.path.backup_relay &&
        ledger_.topology().IsUp(*former_.path.backup_relay) &&
        rules_.priority < Priority::kUrgent) {
      return failure;
    }
    return RequiresBackup(rules_.required_region->existing_relay_count, relays,
                          former_.path.backup_relay)
               ? failure
               : std::nullopt;
  }

  PlacementFailure ChooseOrigin() {
    if (lacks_origin_) return std::nullopt;
    return TryNodes(origins_, {}, [&](NodeIndex origin) -> PlacementFailure {
      // An unreachable origin may have failed, so only a forced change moves a stream to it.
      const bool is_current = former_.has_path() && origin == former_.path.origin;
      if (!ledger_.topology().IsUp(origin) &&
          (draft_.has_uncached_backup ? !is_current || !ledger_.topology().KeepsStreams(origin)
                                      : !is_current && rules_.priority != Priority::kForced)) {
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
        !ledger_.topology().AcceptsPlans(draft_.path.origin) &&
        rules_.priority != Priority::kForced) {
      return failure;
    }
    const bool is_required =
        draft_.uses_origin() && RequiresBackup(ledger_.topology().CountReplicas(*stream_.title),
                                               origins, former_.path.backup_origin);
    return is_required ? failure : std::nullopt;
  }

  bool RequiresBackup(size_t configured_node_count, const NodeList& candidates,
                      std::optional<NodeIndex> former_backup) const {
    if (rules_.priority == Priority::kAdmission) return configured_node_count > 1;
    return rules_.priority < Priority::kUrgent && !candidates.empty() &&
           (former_backup || !former_.has_path());
  }

  Ledger& ledger_;
  StreamTable& streams_;
  const PlannedStream& stream_;
  const Reservation& former_;
  const PlacementRules& rules_;
  Reservation draft_;
  std::optional<Reservation> whole_draft_;  // draft_ before its scene downgrades, if it has any.
  CapacityCheck check_;
  NodeRanker ranker_;
  NodeList origins_;
  bool lacks_origin_ = false;      // Then origins_ has only unavailable nodes.
  bool are_origins_full_ = false;  // Then only a relay that caches the title can help.
  bool requires_backup_relay_ = rules_.requires_backup_relay;
  Shortage shortage_ = kUnavailableNodeShortage;
};

// One call of PlaceStream: a PathSearch in each region that may serve the stream.
class RegionSearch {
 public:
  RegionSearch(Ledger& ledger, StreamTable& streams, Random& random, StreamLoad& draft_load)
      : ledger_(ledger), streams_(streams), random_(random), draft_load_(draft_load) {}

  PlacementFailure Run(const PlannedStream& stream, Reservation draft,
                       const PlacementRules& rules) {
    const RegionList regions = ListSearchRegions(ledger_.topology(), stream, draft, rules);
    rules_ = rules;
    PlacementFailure result;
    const auto search_region = [&](const Region* region, Reservation region_draft) {
      rules_.required_region = region;
      search_.emplace(ledger_, streams_, random_, draft_load_, stream, std::move(region_draft),
                      rules_);
      const PlacementFailure failure = search_->Run();
      const bool is_unmeasured = failure && failure->reason == RefusalReason::kUnmeasured;
      if (!failure || !result || is_unmeasured || (failure->resource && !result->resource))
        result = failure;
      // A play waits for a measurement instead of leaving its region.
      return !failure || (is_unmeasured && rules.priority == Priority::kAdmission);
    };
    for (const Region* region : std::span(regions.data(), regions.size() - 1)) {
      if (search_region(region, draft)) return result;
    }
    search_region(regions.back(), std::move(draft));
    return result;
  }

  // These two require that Run has succeeded.
  const Reservation& draft() const { return search_->draft(); }
  void CommitDraft() { search_->CommitDraft(); }

 private:
  Ledger& ledger_;
  StreamTable& streams_;
  Random& random_;
  StreamLoad& draft_load_;
  PlacementRules rules_;
  std::optional<PathSearch> search_;
};

// A playback that a stall or a failure has interrupted needs the most reliable plan instead, and a
// startup at the floor rate the lowest load. A stock player starts when it has enough data, so a
// burst only reduces the time by which its clock can lead the relay's.
bool MayStartWithBurst(const PlannedStream& stream, const PlaybackPosition& position,
                       const PlacementRules& rules, const SendOptions& options) {
  return (stream.awaits_burst || stream.is_stock_player) && !position.clock_origin &&
         !position.is_connected && !IsInterrupted(stream, position) &&
         rules.priority <= Priority::kChange && !options.max_floor_multiple;
}

}  // namespace

PlacementFailure StreamPlacer::PlaceStream(const PlannedStream& stream, Reservation draft,
                                           const PlacementRules& rules) {
  RegionSearch search(ledger_, streams_, random_, draft_load_);
  const PlacementFailure failure = search.Run(stream, std::move(draft), rules);
  if (!failure) search.CommitDraft();
  return failure;
}

// A burst shifts the whole schedule, so a start whose burst does not fit needs a second search.
PlacementFailure StreamPlacer::PlaceStart(const PlannedStream& stream, Reservation draft,
                                          const PlacementRules& rules) {
  if (std::optional<Reservation> burst = DraftBurstStart(stream, draft)) {
    RegionSearch search(ledger_, streams_, random_, draft_load_);
    const PlacementFailure failure = search.Run(stream, *std::move(burst), rules);
    // `draft` has the same rates, so a second search would double the cost of a refusal.
    if (failure && rules.priority == Priority::kAdmission) return failure;
    if (!failure && FitsBurstBacklogs(ledger_, search.draft())) {
      ReserveBurst(ledger_, search.draft());
      search.CommitDraft();
      return std::nullopt;
    }
  }
  return PlaceStream(stream, std::move(draft), rules);
}

PlacementFailure StreamPlacer::ChangePath(const PlannedStream& stream, PlacementRules rules) {
  rules.fetch_choice = FetchChoice::kUnchanged;
  rules.required_relay = stream.reservation.path.relay;
  return PlaceStream(stream, stream.reservation, rules);
}

PlacementFailure StreamPlacer::ChangeFillRate(const PlannedStream& fill, Rate rate,
                                              Priority priority) {
  return PlaceStream(fill, DraftFillAtRate(fill, rate, ledger_.now()),
                     {priority, FetchChoice::kUnchanged, fill.reservation.path.relay});
}

PlacementFailure StreamPlacer::PlanRendition(const PlannedStream& stream,
                                             const PlaybackPosition& position, uint32_t rendition,
                                             PlacementRules rules, const SendOptions& options) {
  if (!position.is_connected && !rules.required_relay && !HasUpRelay(ledger_.topology(), stream)) {
    return kUnavailableNodeShortage;
  }
  const auto switched = SwitchRendition(stream, position, rendition);
  auto draft = switched ? DraftJoinedSend(ledger_, stream, *switched, options) : std::nullopt;
  if (!draft) return kScheduleShortage;
  rules.is_lowest_rendition = rendition == stream.renditions.lowest;
  if (rendition == stream.renditions.best && !rules.is_lowest_rendition && !rules.relieved_link) {
    rules.min_scene_downgrade_clock =
        std::max(rules.min_scene_downgrade_clock.value_or(Duration::min()),
                 position.clock + kMinSceneDuration);
  } else {
    rules.min_scene_downgrade_clock.reset();
  }
  if (position.is_connected) {
    rules.required_relay = stream.reservation.path.relay;
    rules.fetched_offset = switched->fetched_offset;
  }
  return MayStartWithBurst(stream, *switched, rules, options)
             ? PlaceStart(stream, *std::move(draft), rules)
             : PlaceStream(stream, *std::move(draft), rules);
}

PlacementFailure StreamPlacer::PlanReplacement(const PlannedStream& stream, NodeIndex former_relay,
                                               bool can_await_probe) {
  const auto [best, lowest] = stream.renditions;
  const PlaybackPosition position = MakeStartPosition(stream, stream.requested_position);
  PlacementFailure failure;
  for (uint32_t rendition = best; rendition <= lowest; ++rendition) {
    const SendOptions options = rendition == best ? SendOptions() : kDowngradeOptions;
    PlacementRules rules{.priority = Priority::kUpgrade};
    failure = PlanRendition(stream, position, rendition, rules, options);
    if (!failure) break;
    // The ranking lists only a few relays, and may omit the one that has the freed capacity.
    rules.required_relay = former_relay;
    if (ledger_.topology().IsUp(former_relay) &&
        ledger_.topology().FindRegionOfRelay(former_relay) == stream.region &&
        !PlanRendition(stream, position, rendition, rules, options)) {
      return std::nullopt;
    }
    if (can_await_probe && failure->reason == RefusalReason::kUnmeasured) break;
  }
  return failure;
}

PlacementFailure StreamPlacer::PlanAdmission(const PlannedStream& stream) {
  PlacementRules rules;
  if (stream.reservation.state == pb::STREAM_QUEUED)
    rules.arrival_time = stream.reservation.planned_at;
  PlacementFailure failure =
      NodeRanker(ledger_, streams_.cache(), random_, stream, rules).CheckHeadroom();
  if (failure) return failure;
  const auto [best, lowest] = stream.renditions;
  const auto last = std::clamp<uint32_t>(ledger_.config().max_initial_rendition, best, lowest);
  const PlaybackPosition position = MakeStartPosition(stream, stream.requested_position);
  for (uint32_t rendition = best; rendition <= last; ++rendition) {
    failure = PlanRendition(stream, position, rendition, rules);
    if (!failure || failure->reason == RefusalReason::kUnmeasured) break;
  }
  return failure;
}

}  // namespace wavelength
