#pragma once

#include <set>

#include "admission/placement/placement.h"
#include "admission/replanning/stream_scan.h"

namespace wavelength {

// Moves the stream off its origin with its schedules unchanged. If `has_failed`, other streams shed
// load for it if need be.
PlacementFailure LeaveOrigin(StreamPlacer& placer, const PlannedStream& stream, bool has_failed);

// Reserves an origin for a stream whose cache fill cannot supply it, with its schedule unchanged.
PlacementFailure LeaveCacheFill(StreamPlacer& placer, const PlannedStream& stream,
                                Priority priority);

// Makes the background changes that need no report from a relay: it restores backups, moves
// streams off lost or draining origins, off damaged replicas and onto cache fills, and moves paused
// streams between relays.
class PathRepair {
 public:
  // The arguments must outlive this object.
  PathRepair(Ledger& ledger, StreamTable& streams, StreamPlacer& placer, Random& random)
      : ledger_(ledger), streams_(streams), placer_(placer), random_(random) {}

  void RepairPaths(size_t max_change_count, std::vector<StreamChange>& changes);

 private:
  // Each returns the cause of the change that it made, if it made one.
  using Repair = std::optional<pb::ChangeCause>;
  Repair RepairPath(StreamTableEntry& entry);
  // Gives a paused stream that its window has passed another window, or else a floor on an origin.
  Repair LeaveWindow(StreamTableEntry& entry);
  Repair ReprotectStream(const StreamTableEntry& entry);
  // Moves a backup that no longer fits its link. The stream keeps it if no other node has capacity.
  Repair MoveBackupOffDroppedLink(const PlannedStream& stream);
  void UpdateLinksWithoutSpare();
  // Waits for the relay that the stream's next attempt tries first.
  void AwaitBackupRelay(const PlannedStream& stream);
  // Waits for the bottleneck link of each possible backup origin.
  void AwaitBackupOrigin(const PlannedStream& stream);
  Repair CountAttempt(const PlacementFailure& failure, pb::ChangeCause cause);

  // A quick test that reads nothing but `entry`.
  bool MayNeedRepair(const StreamTableEntry& entry) const;
  bool IsUsable(std::optional<NodeIndex> backup) const {
    return backup && topology_.KeepsStreams(*backup);
  }
  // Whether `node` could be the backup of `primary` if it had no other streams.
  bool CanDeparturesYieldBackup(const PlannedStream& stream, NodeIndex node, NodeIndex primary);
  bool HasOtherUpNode(std::span<const NodeIndex> nodes, NodeIndex primary) const;

  Ledger& ledger_;
  StreamTable& streams_;
  StreamPlacer& placer_;
  Random& random_;
  const Topology& topology_ = ledger_.topology();
  StreamScan scan_;
  uint64_t change_count_ = 0;  // Of the nodes' availability and the replicas' damage.
  std::set<uint64_t> damaged_versions_;
  // The links of nodes whose backups a drop has left without capacity. Within the current call, a
  // link is erased at its first failed move, so that such attempts delay no other repair.
  std::vector<LedgerResource*> links_without_spare_;
  LedgerTime fast_scan_until_{};
  size_t attempt_count_ = 0;                 // Within the current call.
  uint64_t failover_count_ = 0;              // The ledger's, at the last call.
  size_t remaining_reprotection_count_ = 0;  // Within the current call.
};

}  // namespace wavelength
