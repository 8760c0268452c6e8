#include "scenario/fault.h"

#include "base/toml_mapper.h"

namespace wavelength {
namespace {

const std::vector<std::string_view>& GetActionNames() {
  static const std::vector<std::string_view> names = {
      "set_capacity", "kill",       "restart",   "pause",     "resume",    "isolate",
      "heal",         "jump_clock", "fill_disk", "free_disk", "power_loss"};
  return names;
}

Result<FaultTarget> ParseLink(const ClusterConfig& cluster, std::string_view text) {
  const std::string node(text.substr(0, text.find('/')));
  const std::string_view direction = text.substr(node.size() + 1);
  const bool is_relay = FindConfigEntry(cluster.relays, "relay", node).has_value();
  const bool is_origin = FindConfigEntry(cluster.origins, "origin", node).has_value();
  if (direction == "ingress" && is_relay) return FaultTarget{FaultTargetKind::kIngress, {node}};
  if (direction == "disk" && is_origin) return FaultTarget{FaultTargetKind::kDisk, {node}};
  if (direction == "egress" && (is_relay || is_origin)) {
    return FaultTarget{FaultTargetKind::kEgress, {node}};
  }
  return MakeInvalidArgument(
      "the cluster has no link \"{}\"; expected ORIGIN/disk, ORIGIN/egress, RELAY/ingress or "
      "RELAY/egress",
      text);
}

Result<FaultTarget> FindControllers(const ClusterConfig& cluster, std::string_view region_name) {
  WL_ASSIGN_OR_RETURN(const RegionConfig* region,
                      FindConfigEntry(cluster.regions, "region", region_name));
  FaultTarget target{FaultTargetKind::kControllerLeader};
  for (const ControllerConfig& controller : cluster.controllers) {
    if (controller.shard == region->shard) target.nodes.push_back(controller.name);
  }
  return target;
}

}  // namespace

Result<std::vector<std::string>> FindNodeGroup(const ClusterConfig& cluster,
                                               std::string_view name) {
  std::vector<std::string> names;
  const auto append_matches = [&](std::string_view group, const auto& nodes) {
    for (const NodeConfig& node : nodes) {
      if (name == "all" || name == group || name == node.name) names.push_back(node.name);
    }
  };
  append_matches("stores", cluster.stores);
  append_matches("controllers", cluster.controllers);
  append_matches("origins", cluster.origins);
  append_matches("relays", cluster.relays);
  if (names.empty()) return MakeInvalidArgument("the cluster has no node \"{}\"", name);
  return names;
}

Result<FaultTarget> ParseFaultTarget(const ClusterConfig& cluster, std::string_view text) {
  constexpr std::string_view kLeaderPrefix = "controller-leader:";
  if (text.starts_with(kLeaderPrefix)) {
    return FindControllers(cluster, text.substr(kLeaderPrefix.size()));
  }
  if (text == kAccessLinksTarget) return FaultTarget{FaultTargetKind::kAccessLinks};
  if (text.find('/') != std::string_view::npos) return ParseLink(cluster, text);
  if (FindConfigEntry(cluster.declared_links, "link", text)) {
    return FaultTarget{FaultTargetKind::kSharedLink};
  }
  const bool is_store_leader = text == "store-leader";
  WL_ASSIGN_OR_RETURN(auto nodes, FindNodeGroup(cluster, is_store_leader ? "stores" : text));
  return FaultTarget{is_store_leader ? FaultTargetKind::kStoreLeader : FaultTargetKind::kNodes,
                     std::move(nodes)};
}

Status ValidateFault(const ClusterConfig& cluster, const Fault& fault) {
  const Result<FaultTarget> target = ParseFaultTarget(cluster, fault.target);
  if (!target) return target.error().WithContext("target");
  const bool is_link =
      target->kind == FaultTargetKind::kEgress || target->kind == FaultTargetKind::kIngress ||
      target->kind == FaultTargetKind::kDisk || target->kind == FaultTargetKind::kSharedLink ||
      target->kind == FaultTargetKind::kAccessLinks;
  if (is_link != (fault.action == FaultAction::kSetCapacity)) {
    return MakeInvalidArgument("target = \"{}\": action {} needs {}", fault.target,
                               GetFaultActionName(fault.action),
                               is_link ? "a node" : "a link, such as origin-0/egress");
  }
  for (const std::string& peer : fault.peers) {
    const auto nodes = FindNodeGroup(cluster, peer);
    if (!nodes && peer != kViewersPeer) return nodes.error().WithContext("peers");
  }
  return {};
}

bool IsRecoveryAction(FaultAction action) {
  return action == FaultAction::kRestart || action == FaultAction::kResume ||
         action == FaultAction::kHeal || action == FaultAction::kFreeDisk;
}

std::string_view GetFaultActionName(FaultAction action) {
  return GetActionNames().at(static_cast<size_t>(action));
}

void MapFault(TomlMapper& table, Fault& fault) {
  table.RequireKey("action");
  table.MapEnum("action", fault.action, GetActionNames());
  table.MapRequired("target", fault.target);

  if (fault.action == FaultAction::kSetCapacity) table.RequireKey("capacity");
  if (fault.action == FaultAction::kJumpClock) table.RequireKey("offset_s");
  const auto restrict_key = [&](std::string_view key, FaultAction action) {
    if (table.HasKey(key) && fault.action != action) {
      table.RejectValue(key, fmt::format("applies only to action {}", GetFaultActionName(action)));
    }
    return key;
  };
  table.MapOptional(restrict_key("capacity", FaultAction::kSetCapacity), fault.capacity,
                    {1000, 1e13});
  table.MapEnum(restrict_key("disk", FaultAction::kRestart), fault.disk, {"kept", "old", "empty"});
  table.MapOptional(restrict_key("peers", FaultAction::kIsolate), fault.peers);
  table.MapEnum(restrict_key("direction", FaultAction::kIsolate), fault.direction,
                {"both", "inbound", "outbound"});
  table.MapOptional(restrict_key("offset_s", FaultAction::kJumpClock), fault.clock_offset,
                    {-1e9, 1e9});
}

}  // namespace wavelength
