#pragma once

#include <map>
#include <optional>
#include <vector>

#include "capacity/paths/bottleneck_finder.h"
#include "capacity/paths/network_layout.h"
#include "capacity/paths/padding_plan.h"
#include "capacity/paths/probe_evidence.h"
#include "capacity/paths/shared_link_estimator.h"
#include "protocol/path.pb.h"

namespace wavelength {

// The present limits of the nodes' own links, as goodput, indexed like a NetworkLayout.
struct NodeLimits {
  std::vector<Rate> origins;  // 0 for an origin that is down.
  std::vector<Rate> regions;  // Of all its relays that are up.
  // If `regions` omits relays that are not known to be down, the time of their newest answer.
  std::optional<Instant> unreachable_since;
  std::vector<size_t> unreachable_origins;  // They execute no probe, but may still send media.
  // What the relays of each region have recently received, with the padding from other relays.
  std::map<size_t, Rate> received_rates;
  size_t relay_count = 0;  // Of the relays whose own limits are in `regions`.
};

// One report for each origin of a NetworkLayout, if it has arrived in time.
using PathProbeReports = std::vector<std::optional<pb::PathProbeReport>>;

// Measures all shared links at once, from probes in which all origins pad their paths to the
// regions at the same time; see docs/capacity.md. It also accepts the reports of probes that
// another shard has ordered. Deterministic, with no I/O and no clock. Not thread-safe.
class BackboneEstimator {
 public:
  // Links that are inferred after this many exist are left to the evidence of late delivery.
  static constexpr size_t kMaxInferredLinkCount = 16;

  explicit BackboneEstimator(NetworkLayout layout);

  // Links are numbered in the order of their addition. HandleReports can add some.
  SharedLinkEstimator& AddLink(const PathSet& paths, std::optional<Rate> configured_rate);
  size_t link_count() const { return links_.size(); }
  SharedLinkEstimator& GetLink(size_t index) { return links_[index]; }
  const PathSet& GetPaths(size_t index) const { return link_paths_[index]; }
  Rate GetMediaRate(const PathSet& paths) const { return media_.SumValues(paths); }
  // The demand of the destinations of `paths`, from any origin.
  Rate SumRegionDemands(const PathSet& paths) const;

  // The origin whose media alone waited in a long queue throughout the last probe.
  std::optional<size_t> queued_origin() const { return queued_origin_; }
  bool HasDemand() const;
  // Whether the next probe may find a drop that the last could not measure.
  bool IsInconclusive() const;
  Instant GetNextProbeTime() const;
  // The earliest SharedLinkEstimator::GetRemeasurementTime.
  Instant GetRemeasurementTime() const;
  // Returns an order without an id for each origin.
  std::vector<pb::PathProbeOrder> PlanProbe(const NodeLimits& limits, Instant now);
  // `max_report_age` bounds the delay of the reports of a probe that another shard has ordered.
  void HandleReports(const PathProbeReports& reports, const NodeLimits& limits, Instant now,
                     Duration max_report_age = 0us);
  // For a probe during which a relay failed. What it carried holds, but its backlog shows no drop.
  void HandleInterruptedProbe(const PathProbeReports& reports, const NodeLimits& limits,
                              Instant now, Duration max_report_age = 0us);

 private:
  // Paths that the last probe found backlogged, below the limit of every resource that they cross.
  struct Suspect {
    PathSet paths;
    Rate carried;
    Rate next_offered;
    Rate media;  // Before the first of the consecutive probes.
    int long_probe_count = 0;
    bool may_be_falling = false;  // The rate may have dropped within the last probe.
    bool was_paused = false;      // A pause of all its paths has deflated the last long probe.

    bool is_new() const { return carried == Rate(); }
  };

  // Appends the most that padding may fill of each origin's and each region's own links.
  void AddNodeGoals(const NodeLimits& limits, Instant now, std::vector<PaddingGoal>& goals) const;
  ProbeEvidence CollectEvidence(const PathProbeReports& reports, const NodeLimits& limits,
                                Instant now, Duration max_report_age);
  void RecordOriginDrops(const NodeLimits& limits, Instant now);
  bool HasJustDropped(size_t origin, Instant now) const;
  // Whether the relays' limits have just fallen so far that a probe of the link's rate would have
  // been ignored.
  bool IsExplainedByRelayDrop(size_t index, const NodeLimits& limits) const;
  void ApplyNodeLimits(const NodeLimits& limits, Instant now);
  // Whether `paths` had no queue beyond that of a wider resource.
  bool HasOuterQueue(const PathSet& paths, const ProbeEvidence& evidence) const;
  LinkObservation ObserveLink(size_t index, const ProbeEvidence& evidence) const;
  // Ignores the paths whose delay a resource that carries its limit explains.
  void IgnoreExplainedPaths(const NodeLimits& limits, ProbeEvidence& evidence) const;
  // Whether the backlog of `bottleneck` can be that of a shared link.
  bool IsSuspect(const Bottleneck& bottleneck, const ProbeEvidence& evidence, bool is_new) const;
  static Suspect AdvanceSuspect(const Suspect& former, const ProbeEvidence& evidence);
  // Lowers a limit once enough long probes agree, and keeps the suspect until then.
  void HandleBottleneck(const Bottleneck& bottleneck, const ProbeEvidence& evidence,
                        const Suspect& former, Instant now);
  void LowerLimit(const Bottleneck& bottleneck, Rate carried, Instant now);
  bool NeedsSecondProbe(const Bottleneck& bottleneck, Rate carried) const;

  NetworkLayout layout_;
  std::vector<PathSet> link_paths_;
  std::vector<SharedLinkEstimator> links_;
  PathGrid<Rate> media_;
  std::vector<Rate> origin_limits_;  // At the last probe.
  std::vector<Instant> origin_drop_times_;
  std::optional<NodeLimits> former_limits_;  // At the last probe.
  std::optional<size_t> queued_origin_;
  std::vector<Suspect> suspects_;
  Duration round_trip_{};
  std::optional<Instant> order_time_;  // Of a running probe that this shard has ordered.
  Instant last_probe_end_;             // Of a probe that padded all links, and not only suspects.
  bool is_long_proof_ = false;         // Of the last probe that this shard has ordered.
  Instant next_long_proof_time_;
  size_t finished_probe_count_ = 0;
  size_t inferred_link_count_ = 0;
};

}  // namespace wavelength
