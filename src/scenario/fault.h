#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_config.h"

namespace wavelength {

enum class FaultAction {
  kSetCapacity,  // Changes a link's shaper and nothing else.
  kKill,
  kRestart,  // Kills the node first if it is running.
  kPause,
  kResume,
  kIsolate,
  kHeal,  // Undoes every kIsolate of the node.
  kJumpClock,
  kFillDisk,  // Until kFreeDisk, no file of the node can be written.
  kFreeDisk,
  kPowerLoss,  // Like kKill, but its peers see silence and no reset.
};

enum class RestartDisk {
  kKept,
  kOld,  // A copy from early in the run.
  kEmpty,
};

// The packets that a kIsolate drops, seen from its target.
enum class IsolationDirection { kBoth, kInbound, kOutbound };

struct Fault {
  Duration time{};
  FaultAction action = FaultAction::kKill;
  std::string target;  // See ParseFaultTarget.

  std::optional<Rate> capacity;           // kSetCapacity: the wire or read rate, before byte_scale.
  RestartDisk disk = RestartDisk::kKept;  // kRestart.
  // kIsolate: nodes, groups (see FindNodeGroup) or kViewersPeer. Empty for everything.
  std::vector<std::string> peers;
  IsolationDirection direction = IsolationDirection::kBoth;  // kIsolate.
  Duration clock_offset{};  // kJumpClock: of the node's wall clock from the true time.
};

inline constexpr std::string_view kViewersPeer = "viewers";
// The target of a set_capacity that gives each viewer a link of that rate.
inline constexpr std::string_view kAccessLinksTarget = "viewers/access";

enum class FaultTargetKind {
  kNodes,
  kEgress,
  kIngress,
  kDisk,
  kSharedLink,
  kAccessLinks,  // Each viewer's own.
  kControllerLeader,
  kStoreLeader,
};

struct FaultTarget {
  FaultTargetKind kind = FaultTargetKind::kNodes;
  // The nodes; the node whose link it is; the candidates for a leader; or none for other links.
  std::vector<std::string> nodes;
};

// Returns the names in `name`: one node, or the group "all", "stores", "controllers", "origins" or
// "relays".
Result<std::vector<std::string>> FindNodeGroup(const ClusterConfig& cluster, std::string_view name);

// Accepts a node or group, "NODE/egress", "RELAY/ingress", "ORIGIN/disk", the name of a declared
// link, "viewers/access", "controller-leader:REGION" or "store-leader".
Result<FaultTarget> ParseFaultTarget(const ClusterConfig& cluster, std::string_view text);

// Checks that the target and peers exist, and that the target suits the action.
Status ValidateFault(const ClusterConfig& cluster, const Fault& fault);

// Whether `action`, applied to a leader, addresses the node that the previous fault selected.
bool IsRecoveryAction(FaultAction action);

std::string_view GetFaultActionName(FaultAction action);

// Reads or writes the keys of a [[fault]] table, except for its time.
void MapFault(TomlMapper& table, Fault& fault);

}  // namespace wavelength
