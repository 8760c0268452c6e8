#pragma once

#include <optional>

#include "capacity/paths/backbone_estimator.h"
#include "controller/core/nodes/node_sessions.h"

namespace wavelength {

// Orders the probes of a BackboneEstimator, and gives it their reports. Origins report to all
// shards, so the leader of the lowest shard orders the probes for all of them.
class PathProbeCoordinator {
 public:
  PathProbeCoordinator(LeaderContext& context, NodeSessions& sessions, const NetworkLayout& layout,
                       BackboneEstimator& estimator);

  // Call when the layout has changed, because the reports are indexed by it.
  void AbandonProbe();

  // Both return whether a probe has ended.
  bool HandleReport(NodeIndex origin, const pb::PathProbeReport& report);
  bool RunTimers();

 private:
  struct PendingProbe {
    uint32_t shard = 0;
    uint64_t id = 0;
    Instant deadline;
    PathProbeReports reports;
    LedgerTime start_time{};                   // A lower bound if another shard ordered the probe.
    Instant min_report_time = Instant::max();  // No report of another shard's probe is older.
  };

  // Absent unless the origin at `index` of the layout can execute a probe.
  std::optional<NodeIndex> FindProbingOrigin(size_t index) const;
  bool ShouldOrderProbe() const;
  void OrderProbe();
  void FinishProbe();
  bool HasRelayFailedSince(LedgerTime time) const;
  NodeLimits CollectNodeLimits() const;

  LeaderContext& context_;
  NodeSessions& sessions_;
  const NetworkLayout& layout_;
  BackboneEstimator& estimator_;
  std::optional<PendingProbe> probe_;
  std::pair<uint32_t, uint64_t> finished_probe_;  // Its shard and id.
  uint64_t last_id_;
  Instant lower_shard_report_time_;
};

}  // namespace wavelength
