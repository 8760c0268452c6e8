#pragma once

#include <set>

#include "admission/placement/placement.h"

namespace wavelength {

// Gives the stream a pending change with the same schedules and another origin than
// `avoided_origin`, or with new backups if that is absent.
PlacementFailure ChangePath(PlannerState& state, const PlannedStream& stream, Priority priority,
                            std::optional<NodeIndex> avoided_origin,
                            const LedgerResource* avoided_link = nullptr);

// The change for a stream whose send schedule stays the same.
StreamChange MakePathChange(const PlannedStream& stream, pb::ChangeCause cause);

// Makes the background changes that need no report from a relay: it restores backups, moves
// streams off lost or draining origins, off damaged replicas and onto cache fills, and moves paused
// streams between relays.
class PathRepair {
 public:
  // `state` must outlive this object.
  explicit PathRepair(PlannerState& state) : state_(state) {}

  void RepairPaths(std::vector<StreamChange>& changes);

 private:
  // Each returns the cause of the change that it made, if it made one.
  using Repair = std::optional<pb::ChangeCause> (PathRepair::*)(const PlannedStream&);
  Repair ChooseRepair(const StreamTableEntry& entry) const;
  std::optional<pb::ChangeCause> MovePausedStream(const PlannedStream& stream);
  std::optional<pb::ChangeCause> MoveOrigin(const PlannedStream& stream);
  std::optional<pb::ChangeCause> LeaveDamagedReplica(const PlannedStream& stream);
  std::optional<pb::ChangeCause> MoveToCacheFill(const PlannedStream& stream);
  std::optional<pb::ChangeCause> VerifyCacheFills(const PlannedStream& stream);
  std::optional<pb::ChangeCause> ReprotectStream(const PlannedStream& stream);

  // Returns whether a replica has been damaged or repaired since the previous call.
  bool UpdateDamagedVersions();
  bool IsDamaged(const PlannedStream& stream, std::optional<NodeIndex> origin) const;
  bool IsUsable(std::optional<NodeIndex> backup) const {
    return backup && state_.topology.KeepsStreams(*backup);
  }
  bool HasOtherUpNode(std::span<const NodeIndex> nodes, NodeIndex primary) const;

  PlannerState& state_;
  StreamScan scan_;
  uint64_t availability_change_count_ = 0;
  uint64_t damage_change_count_ = 0;
  std::set<uint64_t> damaged_versions_;
  LedgerTime fast_scan_until_{};
  size_t attempt_count_ = 0;  // Within the current call.
};

}  // namespace wavelength
