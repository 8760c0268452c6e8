#pragma once

#include "admission/placement/placement.h"

namespace wavelength {

// False if no relay that is up could take the stream. It takes constant time, so that the retries
// of a failed region compute no schedule.
bool HasUpRelay(const Topology& topology, const PlannedStream& stream);

// Lists the nodes that PlaceStream tries for one stream, best first. The stream's former nodes come
// before others.
class NodeRanker {
 public:
  // The arguments must outlive this object. It changes no reservation or budget. The relays are
  // those of rules.required_region, or else of the stream's region.
  NodeRanker(Ledger& ledger, const CacheIndex& cache, Random& random, const PlannedStream& stream,
             const PlacementRules& rules)
      : topology_(ledger.topology()),
        cache_(cache),
        ledger_(ledger),
        random_(random),
        stream_(stream),
        rules_(rules),
        region_(rules.required_region != nullptr ? *rules.required_region : *stream.region) {}

  // A few relays. For a stream without a path, the first is its preferred relay, unless another
  // has over twice the free capacity, or has a copy while the fetch links are over half full.
  NodeList RankRelays(const Reservation& draft, const NodeList& origins);
  // The open relays of the region that `tried_relays` lacks, and whose egress can take the floor.
  // For a forced change, all of its other relays.
  NodeList ListOtherRelays(const NodeList& tried_relays);
  NodeList RankOrigins();
  // Relays other than draft.path.relay, by how little of its load they back up already. For a
  // draft with a cached backup, only those that cache it too. Closed relays come last. Unless
  // `lists_all` is set, the result has only the first few. If one is in another failure domain than
  // draft.path.relay, those of the same domain come last, and only if the alternative is no backup.
  NodeList RankBackupRelays(const Reservation& draft, bool lists_all = false);
  // Whether a backup that fetches from an origin is better for `draft`, which reads a window: no
  // other relay has that window, or the backups on those that do already raise a full link's spare.
  // `relays` is the result of RankBackupRelays for it, with a cached backup.
  bool PrefersUncachedBackup(const Reservation& draft, const NodeList& relays);
  // `origins` without `primary`, by how little of its load they back up already. If one is in
  // another site or failure domain than `primary`, those that share more with it come last, and
  // only if the alternative is no backup.
  NodeList RankBackupOrigins(NodeIndex primary, NodeList origins);
  // A quick test, before any schedule is joined: the shortage if every relay or every origin lacks
  // free capacity for even the floor of a stream that has no path.
  PlacementFailure CheckHeadroom();

 private:
  double ScoreResource(LedgerResource& resource);
  LoadUnits SumClaimedLoad(const LedgerResource& resource) const;
  // The closure of `link`, or else what a play that needs `floor` lacks there, if anything.
  PlacementFailure CheckLink(LedgerResource& link, LoadUnits floor);
  bool IsEligible(std::optional<NodeIndex> node);
  // As IsEligible, for a relay of region_.
  bool IsEligibleRelay(NodeIndex relay);
  // The relays of `relays` that can be the backup of `draft` and satisfy `predicate`, best first.
  NodeList RankBackupPartners(const Reservation& draft, const NodeList& relays, size_t max_count,
                              auto predicate);
  double ScoreSharedLinks(NodeIndex origin, NodeIndex relay, auto is_avoidable);
  double ScoreRelay(NodeIndex relay, const NodeList& origins);
  double ScoreOrigin(NodeIndex origin, NodeIndex relay, const NodeList& origins);
  double FindMinBackupShare(NodeIndex primary, const NodeList& origins);
  PlacementFailure CheckAnyNode(std::span<const NodeIndex> nodes,
                                std::span<const ResourceKind> links, LoadUnits floor);
  NodeList AppendCachingRelays(const Reservation& draft, NodeList ranked);
  bool IsClosed(NodeIndex relay);
  bool AcceptsPreferredRelay(const Reservation& draft, const NodeList& origins,
                             NodeIndex best_relay);

  const Topology& topology_;
  const CacheIndex& cache_;
  Ledger& ledger_;
  Random& random_;
  const PlannedStream& stream_;
  const PlacementRules& rules_;
  const Region& region_;
};

}  // namespace wavelength
