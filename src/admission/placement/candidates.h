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
  // The arguments must outlive this object. It changes no reservation or budget.
  NodeRanker(Ledger& ledger, const CacheIndex& cache, Random& random, const PlannedStream& stream,
             const PlacementRules& rules)
      : topology_(ledger.topology()),
        cache_(cache),
        ledger_(ledger),
        random_(random),
        stream_(stream),
        rules_(rules) {}

  // A few relays. For a stream without a path, the first is its preferred relay, unless another
  // has over twice the free capacity, or has a copy while the fetch links are over half full.
  NodeList RankRelays(const Reservation& draft, const NodeList& origins);
  // The open relays of the region that `tried_relays` lacks, and whose egress can take the floor.
  NodeList ListOtherRelays(const NodeList& tried_relays);
  NodeList RankOrigins();
  // Relays other than draft.path.relay, by how little of its load they back up already. For a
  // cached draft, only those that cache it too. Closed relays come last. Unless `lists_all` is set,
  // the result has only the first few.
  NodeList RankBackupRelays(const Reservation& draft, bool lists_all = false);
  // `origins` without `primary`, by how little of its load they back up already. If one is in
  // another site than `primary`, those of the same site come last, and only if the alternative is
  // no backup.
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
};

}  // namespace wavelength
