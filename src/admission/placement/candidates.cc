#include "admission/placement/candidates.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "admission/cache/seek_copies.h"
#include "admission/placement/capacity_check.h"
#include "admission/placement/region_choice.h"

namespace wavelength {
namespace {

constexpr size_t kMaxRankedRelayCount = 4;
// A request compares consecutive relays from a random one on, until it has seen this many with any
// free capacity, or kMaxRankedRelayCount with the given fraction free.
constexpr size_t kMaxComparedRelayCount = 32;
constexpr double kAmpleFreeFraction = 0.1;
// A relay's backups go to at most this many of the relays after it. That bounds the ledger's
// memory, which grows with the number of such pairs, and leaves a spare of about 2%.
constexpr size_t kMaxBackupPartnerCount = 64;

// A preferred relay needs this fraction of the best relay's free capacity, so that all relays of a
// region become full together. A fetch that a copy would save needs as much of each link free.
constexpr double kMinPreferredFreeFraction = 0.5;

// Up to this fraction of a relay's egress, the spare for any one other relay's readers of a window
// displaces no viewer.
constexpr double kMinBusyBackupFraction = 0.75;

constexpr std::array kRelayResourceKinds{ResourceKind::kEgress, ResourceKind::kIngress,
                                         ResourceKind::kBuffer};

// Keeps the nodes with the highest scores; of equal ones, the first.
class TopNodes {
 public:
  explicit TopNodes(size_t max_size) : max_size_(max_size) { nodes_.reserve(max_size); }

  bool AcceptsScore(double score) const {
    return nodes_.size() < max_size_ || score > nodes_.back().first;
  }

  void Add(NodeIndex node, double score) {
    if (!AcceptsScore(score)) return;
    if (nodes_.size() == max_size_) nodes_.pop_back();
    const auto is_worse = [score](const auto& entry) { return entry.first < score; };
    nodes_.emplace(std::ranges::find_if(nodes_, is_worse), score, node);
  }

  // Appends those that `list` lacks.
  NodeList AppendTo(NodeList list) const {
    list.reserve(list.size() + nodes_.size());
    for (const auto& [score, node] : nodes_) {
      if (std::ranges::count(list, node) == 0) list.push_back(node);
    }
    return list;
  }

 private:
  size_t max_size_;
  std::vector<std::pair<double, NodeIndex>> nodes_;
};

bool HasCachedBackup(const Reservation& draft) {
  return draft.is_cached() && !draft.has_uncached_backup;
}

bool CanSupplyBackup(const CacheIndex& cache, const PlannedStream& stream, const Reservation& draft,
                     NodeIndex relay) {
  return !HasCachedBackup(draft) || cache.FindCohortFill(stream, draft, relay) != nullptr;
}

}  // namespace

bool HasUpRelay(const Topology& topology, const PlannedStream& stream) {
  if (CanServeRegion(*stream.region)) return true;
  // These two may have moved to another region.
  const StreamPath& path = stream.reservation.path;
  return stream.reservation.has_path() &&
         (topology.IsUp(path.relay) || topology.IsUp(path.backup_relay.value_or(kNoNode)));
}

LoadUnits NodeRanker::SumClaimedLoad(const LedgerResource& resource) const {
  if (rules_.priority > Priority::kUpgrade) return 0;
  return resource.SumClaimedLoad(rules_.priority == Priority::kAdmission ? WaiterKind::kPlay
                                                                         : WaiterKind::kUpgrade);
}

PlacementFailure NodeRanker::CheckLink(LedgerResource& link, LoadUnits floor) {
  const auto closure = FindClosure(link.budget, rules_, ledger_.now());
  if (!closure &&
      link.FindHeadroom() >= floor + ComputeSeekHeadroom(link, rules_) + SumClaimedLoad(link)) {
    return std::nullopt;
  }
  return Shortage{RefusalReason::kNoCapacity, link.id,
                  closure ? closure : link.waiters.FindFirstReason()};
}

// The fraction of the resource that is free and unclaimed; below -1 if it is closed or has not been
// measured.
double NodeRanker::ScoreResource(LedgerResource& resource) {
  const ResourceBudget& budget = resource.budget;
  const double limit = std::max(budget.limit, 1);
  double free_fraction = resource.FindHeadroom() / limit;
  // What a nearly full link can still take depends on its peak, which may be minutes ahead.
  if (free_fraction < kAmpleFreeFraction) {
    free_fraction = (budget.limit - resource.FindPeakDemand()) / limit;
  }
  free_fraction -= SumClaimedLoad(resource) / limit;
  const bool is_blocked = budget.measured == 0 || &resource == rules_.avoided_link ||
                          FindClosure(budget, rules_, ledger_.now());
  return is_blocked ? free_fraction - 2 : free_fraction;
}

bool NodeRanker::IsEligible(std::optional<NodeIndex> node) {
  return node && node != rules_.avoided_node && topology_.IsUp(*node);
}

bool NodeRanker::IsEligibleRelay(NodeIndex relay) {
  return IsEligible(relay) && (rules_.priority >= Priority::kUrgent ||
                               &region_ == &GetPresentRegion(topology_, stream_) ||
                               HasCapacityForEntry(ledger_, stream_, relay));
}

// The least score of the shared links from `origin` to `relay` that satisfy `is_avoidable`. A link
// that every candidate crosses would only hide their differences.
double NodeRanker::ScoreSharedLinks(NodeIndex origin, NodeIndex relay, auto is_avoidable) {
  double score = 1;
  for (LedgerResource* link : ledger_.ListSharedLinks(relay)) {
    if (!link->scope->Contains(origin) || !is_avoidable(*link->scope)) continue;
    score = std::min(score, ScoreResource(*link));
  }
  return score;
}

double NodeRanker::ScoreRelay(NodeIndex relay, const NodeList& origins) {
  double score = std::numeric_limits<double>::lowest();
  for (const NodeIndex origin : origins) {
    score =
        std::max(score, ScoreSharedLinks(origin, relay, std::mem_fn(&LinkScope::splits_region)));
  }
  for (const ResourceKind kind : kRelayResourceKinds) {
    score = std::min(score, ScoreResource(ledger_.GetResource({relay, kind})));
  }
  return score;
}

double NodeRanker::ScoreOrigin(NodeIndex origin, NodeIndex relay, const NodeList& origins) {
  const auto is_avoidable = [&](const LinkScope& link) {
    return !link.splits_region &&
           !std::ranges::all_of(origins, std::bind_front(&LinkScope::Contains, &link));
  };
  return std::min(ScoreResource(ledger_.GetResource({origin, ResourceKind::kEgress})),
                  ScoreSharedLinks(origin, relay, is_avoidable));
}

// The least load that the failure of `primary` moves to another of `origins`, as a fraction of that
// link. The spare is the most that any pair moves, so a stream should go to a pair that moves
// little.
double NodeRanker::FindMinBackupShare(NodeIndex primary, const NodeList& origins) {
  const std::span<const float> shares = ledger_.GetBackupShares(primary);
  float min_share = 1;
  for (const NodeIndex origin : origins) {
    if (origin != primary) min_share = std::min(min_share, shares[origin]);
  }
  return min_share;
}

// The relays whose cache can supply `draft`, by their free capacity at the peak: the viewers of a
// premiere reach each demanding scene together.
NodeList NodeRanker::AppendCachingRelays(const Reservation& draft, NodeList ranked) {
  boost::container::small_vector<std::pair<int64_t, NodeIndex>, kMaxComparedRelayCount> relays;
  for (const NodeIndex relay : cache_.ListRelaysWithCopy(stream_, draft, region_)) {
    if (!IsEligibleRelay(relay)) continue;
    LedgerResource& egress = ledger_.GetResource({relay, ResourceKind::kEgress});
    const int64_t excess = int64_t{egress.FindOvercommitment()} + SumClaimedLoad(egress);
    if (!FindClosure(egress.budget, rules_, ledger_.now())) relays.emplace_back(excess, relay);
  }
  // The test of a copy costs most, so it follows the sort.
  std::ranges::sort(relays);
  size_t usable_count = 0;
  for (const auto& [excess, relay] : relays) {
    if (cache_.FindUsableFill(stream_, draft, relay) == nullptr) continue;
    if (std::ranges::count(ranked, relay) == 0) ranked.push_back(relay);
    if (++usable_count == kMaxRankedRelayCount) break;
  }
  return ranked;
}

bool NodeRanker::IsClosed(NodeIndex relay) {
  return std::ranges::any_of(kRelayResourceKinds, [&](ResourceKind kind) {
    return FindClosure(ledger_.GetResource({relay, kind}).budget, rules_, ledger_.now())
        .has_value();
  });
}

bool NodeRanker::AcceptsPreferredRelay(const Reservation& draft, const NodeList& origins,
                                       NodeIndex best_relay) {
  const std::optional<NodeIndex> relay = stream_.preferred_relay;
  if (stream_.reservation.has_path() || !relay || topology_.FindRegionOfRelay(*relay) != &region_ ||
      !IsEligibleRelay(*relay)) {
    return false;
  }
  const auto has_copy = [&](NodeIndex node) {
    return cache_.FindUsableFill(stream_, draft, node) != nullptr;
  };
  const auto is_ample = [&](LedgerResource* link) {
    return ScoreResource(*link) >= kMinPreferredFreeFraction;
  };
  const bool is_cached = has_copy(*relay);
  if (!is_cached && has_copy(best_relay) &&
      !std::ranges::all_of(ledger_.ListFetchLinks(origins.front(), *relay), is_ample)) {
    return false;
  }
  const auto score_relay = [&](NodeIndex node) {
    return is_cached ? ScoreResource(ledger_.GetResource({node, ResourceKind::kEgress}))
                     : ScoreRelay(node, origins);
  };
  return score_relay(*relay) > kMinPreferredFreeFraction * std::max(score_relay(best_relay), 0.0);
}

// The shortage if each of `nodes` is not up, or lacks `floor` on one of its `links`.
PlacementFailure NodeRanker::CheckAnyNode(std::span<const NodeIndex> nodes,
                                          std::span<const ResourceKind> links, LoadUnits floor) {
  Shortage shortage{RefusalReason::kNodeUnavailable};
  LedgerTime latest_arrival = LedgerTime::min();  // Identifies the queue with the shortest wait.
  for (const NodeIndex node : nodes) {
    if (!topology_.IsUp(node)) continue;
    PlacementFailure failure;
    for (const ResourceKind kind : links) {
      if (!failure) failure = CheckLink(ledger_.GetResource({node, kind}), floor);
    }
    if (!failure) return std::nullopt;
    const ResourceId id = *failure->resource;
    const ResourceBudget& budget = ledger_.GetResource(id).budget;
    if (floor > budget.unrestricted_limit + budget.GetOtherShards(ledger_.now()).limit) {
      if (!shortage.resource) shortage = {RefusalReason::kNoCapacity, id, {}, true};
      continue;
    }
    if (budget.first_arrival_time <= latest_arrival) continue;
    latest_arrival = budget.first_arrival_time;
    shortage = *failure;
  }
  return shortage;
}

NodeList NodeRanker::RankRelays(const Reservation& draft, const NodeList& origins) {
  if (rules_.required_relay) return {*rules_.required_relay};
  NodeList ranked;
  if (const Reservation& former = stream_.reservation;
      former.has_path() && &region_ == &GetPresentRegion(topology_, stream_)) {
    for (const auto relay : {std::optional(former.path.relay), former.path.backup_relay}) {
      if (IsEligible(relay)) ranked.push_back(*relay);
    }
  }

  if (cache_.HasCopies(stream_.title_version())) {
    ranked = AppendCachingRelays(draft, std::move(ranked));
    // A seek needs a new connection anyway, so it takes another relay's copy before a full origin.
    if (const Reservation& former = stream_.reservation;
        former.has_path() && !stream_.is_stock_player && draft.send &&
        draft.GetStartPoint().offset == 0_B && ranked.size() > 1 &&
        AreFetchLinksShort(ledger_, {former.path.relay, origins.front()})) {
      std::ranges::stable_partition(ranked, [&](NodeIndex relay) {
        return cache_.FindUsableFill(stream_, draft, relay) != nullptr;
      });
    }
  }

  const std::vector<NodeIndex>& relays = region_.relays;
  TopNodes best(kMaxRankedRelayCount);
  size_t index = relays.empty() ? 0 : random_.DrawIndex(relays.size());
  size_t compared_count = 0;
  size_t ample_count = 0;
  for (size_t i = 0; i < relays.size(); ++i) {
    if (++index == relays.size()) index = 0;
    if (!IsEligibleRelay(relays[index])) continue;
    const double score = ScoreRelay(relays[index], origins);
    best.Add(relays[index], score);
    if (score > 0 && ++compared_count == kMaxComparedRelayCount) break;
    if (score > kAmpleFreeFraction && ++ample_count == kMaxRankedRelayCount) break;
  }
  ranked = best.AppendTo(std::move(ranked));
  if (!ranked.empty() && AcceptsPreferredRelay(draft, origins, ranked.front())) {
    std::erase(ranked, *stream_.preferred_relay);
    ranked.insert(ranked.begin(), *stream_.preferred_relay);
  }
  if (ranked.empty() && rules_.priority >= Priority::kUrgent && rules_.avoided_node &&
      topology_.IsUp(*rules_.avoided_node) &&
      std::ranges::binary_search(relays, *rules_.avoided_node)) {
    ranked.push_back(*rules_.avoided_node);
  }
  return ranked;
}

NodeList NodeRanker::ListOtherRelays(const NodeList& tried_relays) {
  const LoadUnits floor = ledger_.scale().ConvertLoad(stream_.GetFloor().count());
  NodeList relays;
  for (const NodeIndex relay : region_.relays) {
    if (IsEligibleRelay(relay) && std::ranges::count(tried_relays, relay) == 0 &&
        (rules_.priority == Priority::kForced ||
         !CheckLink(ledger_.GetResource({relay, ResourceKind::kEgress}), floor))) {
      relays.push_back(relay);
    }
  }
  return relays;
}

NodeList NodeRanker::RankOrigins() {
  const Reservation& former = stream_.reservation;
  if (region_.relays.empty()) return {};
  const NodeIndex relay = rules_.required_relay.value_or(region_.relays.front());
  const auto is_avoided = [&](NodeIndex origin) {
    return origin == rules_.avoided_node ||
           (rules_.required_relay && rules_.avoided_link != nullptr &&
            rules_.avoided_link->CarriesFetch(origin, relay));
  };
  NodeList ranked;
  // Otherwise each attempt to protect a cached stream would log a change of its unused origins.
  const bool keeps_source = former.has_path() && rules_.fetch_choice == FetchChoice::kUnchanged;
  if (former.needs_origin() || keeps_source) {
    const StreamPath& path = former.path;
    for (const auto origin : {std::optional(path.origin), path.backup_origin}) {
      if (origin && !is_avoided(*origin) && topology_.KeepsStreams(*origin) &&
          !stream_.title->IsMediaDamagedOn(topology_.GetName(*origin))) {
        ranked.push_back(*origin);
      }
    }
  }
  const NodeList origins = topology_.FindOrigins(*stream_.title);
  TopNodes best(origins.size());
  for (const NodeIndex origin : origins) {
    if (!IsEligible(origin) || is_avoided(origin)) continue;
    best.Add(origin, ScoreOrigin(origin, relay, origins) - FindMinBackupShare(origin, origins));
  }
  ranked = best.AppendTo(std::move(ranked));
  // A new connection usually adds load, which cannot enter the log for an unreachable origin, nor
  // for one whose whole rate other shards may use.
  if (!rules_.required_relay && !keeps_source) {
    std::ranges::stable_partition(ranked, [&](NodeIndex origin) {
      const ResourceBudget& budget = ledger_.GetResource({origin, ResourceKind::kEgress}).budget;
      return topology_.IsUp(origin) && (budget.withheld == 0 || budget.GetAvailableRate() > 0);
    });
  }
  // A forced change takes the first origin, and an unreachable backup may have failed too.
  if (rules_.priority == Priority::kForced && rules_.avoided_node == former.path.origin) {
    std::ranges::stable_partition(ranked, std::bind_front(&Topology::IsUp, &topology_));
  }
  if (ranked.empty() && former.has_path() && topology_.AcceptsPlans(former.path.origin)) {
    ranked.push_back(former.path.origin);
  }
  return ranked;
}

NodeList NodeRanker::RankBackupPartners(const Reservation& draft, const NodeList& relays,
                                        size_t max_count, auto predicate) {
  const NodeIndex primary = draft.path.relay;
  const std::span<const float> shares = ledger_.GetBackupShares(primary);
  TopNodes best(max_count);
  size_t index = std::ranges::upper_bound(relays, primary) - relays.begin();
  size_t partner_count = 0;
  for (size_t i = 0; i < relays.size() && partner_count < kMaxBackupPartnerCount; ++i) {
    if (index == relays.size()) index = 0;
    const NodeIndex relay = relays[index++];
    if (relay == primary || !topology_.IsUp(relay) || !predicate(relay)) continue;
    // The relay that a stream leaves for an upgrade is healthy, and may be the only backup.
    if (relay == rules_.avoided_node && rules_.priority != Priority::kUpgrade) continue;
    const double score = -shares[relay];
    const bool is_candidate = best.AcceptsScore(score);
    if (is_candidate && !CanSupplyBackup(cache_, stream_, draft, relay)) continue;
    // A closed relay gets no new backups, so its share becomes the least.
    const bool is_closed = is_candidate && IsClosed(relay);
    if (!is_closed) ++partner_count;
    if (!is_candidate) continue;
    LedgerResource& egress = ledger_.GetResource({relay, ResourceKind::kEgress});
    const bool is_blocked =
        is_closed || egress.budget.measured == 0 || egress.FindHeadroom() < SumClaimedLoad(egress);
    best.Add(relay, is_blocked ? score - 1 : score);
  }
  return best.AppendTo({});
}

NodeList NodeRanker::RankBackupRelays(const Reservation& draft, bool lists_all) {
  const NodeIndex primary = draft.path.relay;
  const Region& region = topology_.GetServingRegion(*stream_.region, primary);
  NodeList caching_relays;
  if (HasCachedBackup(draft)) {
    caching_relays = cache_.ListRelaysWithCopy(stream_.title_version(), region, draft.cohort);
  }
  const NodeList& relays = HasCachedBackup(draft) ? caching_relays : region.relays;
  const size_t max_count = lists_all ? kMaxBackupPartnerCount : kMaxRankedRelayCount;
  const auto shares_domain = [&](NodeIndex relay) {
    return topology_.ShareFailureDomain(primary, relay);
  };
  NodeList ranked = RankBackupPartners(draft, relays, max_count, std::not_fn(shares_domain));
  const auto other_domain_count = std::ssize(ranked);
  if (ranked.empty() || rules_.priority >= Priority::kUrgent) {
    std::ranges::copy(RankBackupPartners(draft, relays, max_count, shares_domain),
                      std::back_inserter(ranked));
  }

  const Reservation& former = stream_.reservation;
  const std::optional<NodeIndex> backup = former.path.backup_relay;
  if (former.has_path() && former.path.relay == primary && backup &&
      topology_.KeepsStreams(*backup) && CanSupplyBackup(cache_, stream_, draft, *backup)) {
    std::erase(ranked, *backup);
    ranked.insert(ranked.begin() + (shares_domain(*backup) ? other_domain_count : 0), *backup);
  }
  return ranked;
}

bool NodeRanker::PrefersUncachedBackup(const Reservation& draft, const NodeList& relays) {
  if (relays.empty()) return true;
  LedgerResource& egress = ledger_.GetResource({relays.front(), ResourceKind::kEgress});
  const double even_share = 1.0 / static_cast<double>(region_.relays.size());
  return draft.has_floor_backup &&
         ledger_.GetBackupShares(draft.path.relay)[relays.front()] > even_share &&
         egress.GetBounds().imminent_demand > egress.budget.limit * kMinBusyBackupFraction;
}

NodeList NodeRanker::RankBackupOrigins(NodeIndex primary, NodeList origins) {
  std::erase(origins, primary);
  const std::span<const float> shares = ledger_.GetBackupShares(primary);
  const StreamPath& former = stream_.reservation.path;
  const auto is_new = [&](NodeIndex origin) {
    return former.origin != primary || former.backup_origin != origin;
  };
  const auto compare_location = [&](NodeIndex origin) {
    return std::pair(topology_.ShareSite(primary, origin),
                     topology_.ShareFailureDomain(primary, origin));
  };
  std::ranges::sort(origins, {}, [&](NodeIndex origin) {
    return std::tuple(compare_location(origin), is_new(origin), shares[origin], origin);
  });
  if (rules_.priority < Priority::kUrgent && !origins.empty()) {
    const auto best_location = compare_location(origins.front());
    std::erase_if(origins, [&](NodeIndex origin) {
      return compare_location(origin) != best_location && is_new(origin);
    });
  }
  return origins;
}

PlacementFailure NodeRanker::CheckHeadroom() {
  if (!HasUpRelay(topology_, stream_)) return kUnavailableNodeShortage;
  const LoadUnits floor = ledger_.scale().ConvertLoad(stream_.GetFloor().count());
  const std::span links(kRelayResourceKinds);
  PlacementFailure failure = CheckAnyNode(region_.relays, links.first(2), floor);
  for (const Region* fallback : region_.fallbacks) {
    if (!failure) break;
    const PlacementFailure next = CheckAnyNode(fallback->relays, links.first(2), floor);
    if (!next || !failure->resource) failure = next;
  }
  if (failure) return failure;
  if (cache_.HasCopies(stream_.title_version())) return std::nullopt;
  const NodeList origins = topology_.FindOrigins(*stream_.title);
  return CheckAnyNode(origins, links.first(1), floor);
}

}  // namespace wavelength
