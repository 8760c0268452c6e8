#include "controller/driver/status_format.h"

#include <algorithm>
#include <unordered_map>

#include "net/metrics.h"

namespace wavelength {
namespace {

namespace json = boost::json;

struct Amount {
  std::string_view name;
  const char* description;
  int64_t value;
};

std::vector<Amount> ListAmounts(const ResourceStatus& resource) {
  return {{"measured", "Capacity confirmed within the last second", resource.measured},
          {"limit", "Capacity above which reservations are an overcommitment", resource.limit},
          {"reserved", "Capacity that streams reserve", resource.usage.reserved},
          {"used", "Capacity that the node reports in use", resource.used},
          {"backup_spare", "Capacity kept for a node's failure", resource.usage.backup_spare},
          {"floor", "Capacity that the lowest renditions need", resource.usage.floor_sum}};
}

std::string_view GetAvailabilityName(NodeAvailability availability) {
  switch (availability) {
    case NodeAvailability::kUp:
      return "up";
    case NodeAvailability::kUnreachable:
      return "unreachable";
    case NodeAvailability::kDraining:
      return "draining";
    case NodeAvailability::kDown:
      break;
  }
  return "down";
}

// Relays first; "relay-9" precedes "relay-10".
std::tuple<int, size_t, std::string_view> GetDisplayOrder(const NodeStatus& node) {
  const pb::NodeHello& hello = node.record.hello();
  return {hello.role(), hello.name().size(), hello.name()};
}

json::object DescribeNode(const NodeStatus& node) {
  const pb::NodeHello& hello = node.record.hello();
  const ResourceUsage& egress = node.resources.front().usage;
  return {{"name", hello.name()},
          {"role", hello.role() == pb::ROLE_RELAY ? "relay" : "origin"},
          {"region", hello.region()},
          {"url", hello.url()},
          {"availability", GetAvailabilityName(node.availability)},
          {"stream_count", egress.stream_count},
          {"unprotected_count", egress.unprotected_count}};
}

// A node that stopped after a drain has been removed or is under maintenance; it has not failed.
bool IsRemoved(const ShardStatus& status, const NodeStatus& node) {
  const auto is_drain_of_node = [&](const pb::OperatorRecord& setting) {
    return setting.kind() == pb::OperatorRecord::DRAIN_NODE &&
           setting.target() == node.record.hello().name();
  };
  return node.availability != NodeAvailability::kDraining &&
         node.resources.front().usage.stream_count == 0 &&
         std::ranges::any_of(status.operator_settings, is_drain_of_node);
}

void MergeArrays(json::array& total, const json::array& part) {
  const auto get_key = [](const json::value& element, size_t index) {
    return element.is_object() ? std::string(element.at("name").as_string())
                               : std::to_string(index);
  };
  std::unordered_map<std::string, size_t> indices;
  for (size_t index = 0; index < total.size(); ++index)
    indices[get_key(total[index], index)] = index;
  for (size_t index = 0; index < part.size(); ++index) {
    const auto match = indices.find(get_key(part[index], index));
    MergeShardReports(match == indices.end() ? total.emplace_back(nullptr) : total[match->second],
                      part[index]);
  }
}

}  // namespace

json::object DescribeSetting(const pb::OperatorRecord& setting) {
  const bool is_known = pb::OperatorRecord::Kind_IsValid(setting.kind());
  const std::string_view kind = is_known ? kSettingKinds[setting.kind()] : "unknown";
  json::object description{{"name", fmt::format("{} {}", kind, setting.target())},
                           {"kind", kind},
                           {"target", setting.target()},
                           {"enabled", setting.is_enabled()}};
  // Not an integer, because every shard reports the same cap.
  if (setting.rate_bps() != 0) description["rate_bps"] = static_cast<double>(setting.rate_bps());
  return description;
}

std::string AppendResourceUnit(std::string_view name, ResourceKind kind) {
  return fmt::format("{}_{}", name, kind == ResourceKind::kBuffer ? "bytes" : "bps");
}

json::object DescribeResource(const NodeStatus& node, const ResourceStatus& resource) {
  json::object description{{"name", resource.name},
                           {"node", node.record.hello().name()},
                           {"availability", GetAvailabilityName(node.availability)},
                           {"overcommitted", resource.usage.reserved > resource.limit},
                           {"stream_count", resource.usage.stream_count},
                           {"unprotected_count", resource.usage.unprotected_count}};
  for (const Amount& amount : ListAmounts(resource)) {
    description[AppendResourceUnit(amount.name, resource.kind)] = amount.value;
  }
  return description;
}

json::object DescribeShardStatus(const ShardStatus& status) {
  json::array shards;
  shards.push_back(json::object{{"name", fmt::format("shard-{}", status.shard)},
                                {"shard", status.shard},
                                {"leader", status.leader_name},
                                {"available", status.is_leader && !status.is_log_stalled},
                                {"epoch", status.epoch},
                                {"sequence", status.sequence},
                                {"stream_count", status.stream_count},
                                {"queued_count", status.queued_count},
                                {"paused_count", status.paused_count},
                                {"suspended_count", status.suspended_count}});
  json::array nodes;
  json::array resources;
  std::vector<std::reference_wrapper<const NodeStatus>> sorted_nodes(status.nodes.begin(),
                                                                     status.nodes.end());
  std::ranges::sort(sorted_nodes, {}, GetDisplayOrder);
  for (const NodeStatus& node : sorted_nodes) {
    if (IsRemoved(status, node)) continue;
    nodes.push_back(DescribeNode(node));
    for (const auto& resource : node.resources)
      resources.push_back(DescribeResource(node, resource));
  }
  json::array settings;
  for (const auto& setting : status.operator_settings) settings.push_back(DescribeSetting(setting));
  return {{"shards", std::move(shards)},
          {"nodes", std::move(nodes)},
          {"resources", std::move(resources)},
          {"settings", std::move(settings)}};
}

void MergeShardReports(json::value& total, const json::value& part) {
  if (total.kind() != part.kind() || total == "up" || total == false) {
    total = part;  // A fault that any shard observes is reported.
  } else if (part.is_int64()) {
    total.get_int64() += part.get_int64();
  } else if (part.is_array()) {
    MergeArrays(total.get_array(), part.get_array());
  } else if (part.is_object()) {
    for (const auto& [key, value] : part.get_object()) {
      MergeShardReports(total.get_object()[key], value);
    }
  }
}

std::string FormatStatusMetrics(const ShardStatus& status) {
  MetricRegistry metrics;
  const auto set_gauge = [&](const std::string& name, const char* help, auto value,
                             MetricRegistry::Labels labels = {}) {
    labels["shard"] = std::to_string(status.shard);
    metrics.GetGauge(name, help, labels).Set(static_cast<double>(value));
  };
  set_gauge("leader", "1 if this controller leads its shard", status.is_leader);
  set_gauge("log_sequence", "Sequence number of the newest known batch", status.sequence);
  if (!status.is_leader) return metrics.Serialize();

  set_gauge("log_stalled", "1 if the store does not confirm writes", status.is_log_stalled);
  set_gauge("streams", "Streams in any state", status.stream_count);
  set_gauge("queued_streams", "Streams that wait for admission", status.queued_count);
  set_gauge("paused_streams", "Paused streams that hold a reservation", status.paused_count);
  set_gauge("suspended_streams", "Streams stopped by a capacity drop", status.suspended_count);
  for (const NodeStatus& node : status.nodes) {
    if (IsRemoved(status, node)) continue;
    set_gauge("node_streams", "Streams on the node", node.resources.front().usage.stream_count,
              {{"node", node.record.hello().name()},
               {"availability", std::string(GetAvailabilityName(node.availability))}});
    for (const ResourceStatus& resource : node.resources) {
      const MetricRegistry::Labels labels{{"resource", resource.name}};
      set_gauge("resource_unprotected_streams", "Streams without a backup path",
                resource.usage.unprotected_count, labels);
      for (const Amount& amount : ListAmounts(resource)) {
        set_gauge("resource_" + AppendResourceUnit(amount.name, resource.kind), amount.description,
                  amount.value, labels);
      }
    }
  }
  return metrics.Serialize();
}

}  // namespace wavelength
