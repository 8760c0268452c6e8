#pragma once

#include <optional>
#include <vector>

#include "capacity/paths/bottleneck_finder.h"
#include "capacity/paths/network_layout.h"
#include "capacity/paths/shared_link_estimator.h"
#include "protocol/path.pb.h"

namespace wavelength {

// The present limits of the nodes' own links, as goodput, indexed like a NetworkLayout.
struct NodeLimits {
  std::vector<Rate> origins;  // 0 for an origin that is down.
  std::vector<Rate> regions;  // Of all its relays.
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

  // `layout` must outlive the estimator.
  explicit BackboneEstimator(const NetworkLayout& layout);

  // Links are numbered in the order of their addition. HandleReports can add some.
  SharedLinkEstimator& AddLink(const PathSet& paths, std::optional<Rate> configured_rate);
  size_t link_count() const { return links_.size(); }
  SharedLinkEstimator& GetLink(size_t index) { return links_[index]; }
  const PathSet& GetPaths(size_t index) const { return link_paths_[index]; }
  Rate GetMediaRate(const PathSet& paths) const { return media_.SumValues(paths); }

  bool HasDemand() const;
  // Whether the next probe may find a drop that the last could not measure.
  bool IsInconclusive() const;
  Instant GetNextProbeTime() const;
  // The earliest SharedLinkEstimator::GetRemeasurementTime.
  Instant GetRemeasurementTime() const;
  // Returns an order without an id for each origin.
  std::vector<pb::PathProbeOrder> PlanProbe(const NodeLimits& limits, Instant now);
  void HandleReports(const PathProbeReports& reports, const NodeLimits& limits, Instant now);

 private:
  // Paths that the last probe found backlogged, below the limit of every resource that they cross.
  struct Suspect {
    PathSet paths;
    Rate carried;
    Rate media;  // Before the first of the consecutive probes.
    int long_probe_count = 0;
  };

  // What one probe showed.
  struct Evidence {
    bool is_long = false;
    PathGrid<Rate> carried;
    PathGrid<Rate> offered;
    PathGrid<Rate> former_media;
    PathGrid<PathState> states;
    PathGrid<int> full_resource_counts;
    PathGrid<int> roomless_node_counts;  // Of the nodes whose links take little more padding.
    PathGrid<Rate> unreported_media;     // The last known media of origins that did not report.

    // Whether `paths` carried clearly less than was offered. A burst also makes a path late.
    bool HasShortfall(const PathSet& paths) const;
  };

  Evidence CollectEvidence(const PathProbeReports& reports, const NodeLimits& limits);
  LinkObservation ObserveLink(size_t index, const Evidence& evidence) const;
  void HandleBottleneck(const Bottleneck& bottleneck, const Evidence& evidence,
                        const NodeLimits& limits, std::span<const Suspect> former_suspects,
                        Instant now);
  // The least fraction of its relays' links that any destination of `paths` has used.
  double ComputeIngressLoad(const PathSet& paths, const Evidence& evidence,
                            const NodeLimits& limits) const;
  void LowerLimit(const Bottleneck& bottleneck, Rate carried, Instant now);
  bool NeedsSecondProbe(const Bottleneck& bottleneck, Rate carried) const;

  const NetworkLayout& layout_;
  std::vector<PathSet> link_paths_;
  std::vector<SharedLinkEstimator> links_;
  PathGrid<Rate> media_;
  std::vector<Suspect> suspects_;
  Duration round_trip_{};
  Instant last_probe_end_;
  size_t finished_probe_count_ = 0;
  size_t inferred_link_count_ = 0;
};

}  // namespace wavelength
