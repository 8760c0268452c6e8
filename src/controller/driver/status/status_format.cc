#include "controller/driver/status/status_format.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>

#include "protocol/tokens.h"

namespace wavelength {
namespace {

namespace json = boost::json;

std::string AppendUnit(std::string_view name, ResourceKind kind) {
  return fmt::format("{}_{}", name, kind == ResourceKind::kBuffer ? "bytes" : "bps");
}

void AddAmounts(const auto& subject, json::object& description) {
  for (const ResourceAmount& amount : ListAmounts(subject)) description[amount.name] = amount.value;
}

json::array DescribeEach(const auto& items, auto describe) {
  json::array descriptions;
  for (const auto& item : items) descriptions.push_back(describe(item));
  return descriptions;
}

// For each setting, whether every shard must have it, as it must those of titles and origins.
json::object DescribeSettingScopes(const ShardStatus& status) {
  json::object scopes;
  for (const pb::OperatorRecord& setting : status.operator_settings) {
    const std::string node_name = setting.target().substr(0, setting.target().find('/'));
    const auto node = std::ranges::find(status.nodes, node_name, &NodeStatus::name);
    const bool is_of_title = setting.kind() == pb::OperatorRecord::PIN_TITLE ||
                             setting.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE;
    const bool is_of_origin = setting.kind() != pb::OperatorRecord::CLOSE_REGION &&
                              node != status.nodes.end() && !node->is_relay();
    scopes[DescribeSetting(setting).at("name").as_string()] = is_of_title || is_of_origin;
  }
  return scopes;
}

json::object DescribeShard(const ShardReport& report) {
  const ShardStatus& status = report.status;
  return {{"name", FormatShardName(status.shard)},
          {"shard", status.shard},
          {"leader", status.leader_name},
          {"available", status.is_leader && !status.is_log_stalled},
          {"epoch", status.epoch},
          {"sequence", status.sequence},
          {"is_shared_by_setting", DescribeSettingScopes(status)},
          {"stream_count", status.stream_count},
          {"cache_fill_count", status.cache_fill_count},
          {"queued_count", status.queued_count},
          {"paused_count", status.paused_count},
          {"parked_count", status.parked_count},
          {"suspended_count", status.suspended_count},
          {"stalled_count", report.statistics.stalled_viewer_count}};
}

json::object DescribeControlNode(const ControlNodeStatus& node) {
  constexpr std::array kHealthNames{"up", "unhealthy", "down"};
  return {{"name", node.name},
          {"role", node.shard ? "controller" : "store"},
          {"availability", kHealthNames[static_cast<size_t>(node.health)]}};
}

json::object DescribeNode(const NodeStatus& node) {
  return {{"name", node.name()},
          {"role", node.is_relay() ? "relay" : "origin"},
          {"region", node.record.hello().region()},
          {"url", node.record.hello().url()},
          {"availability", GetAvailabilityName(node)},
          {"stream_count", node.CountStreams()},
          {"redirected_player_count", node.redirected_player_count},
          {"cache_fill_count", node.egress().usage.cache_fill_count},
          {"unprotected_count", node.egress().usage.unprotected_count}};
}

json::object DescribeResource(const ResourceStatus& resource, const NodeStatus* node) {
  const bool is_down = node && node->availability == NodeAvailability::kDown;
  json::object description{{"name", resource.name},
                           {"node", node ? node->name() : ""},
                           {"availability", node ? GetAvailabilityName(*node) : "up"},
                           {"overcommitted", !is_down && resource.usage.reserved > resource.limit},
                           {"stream_count", resource.usage.stream_count},
                           {"unprotected_count", resource.usage.unprotected_count}};
  AddAmounts(resource, description);
  if (resource.kind != ResourceKind::kBuffer) {
    description["dropped"] = HasDropped(resource);
    description["loss_fraction"] = ComputeLossFraction(resource);
  }
  if (resource.usage.closure) description["closure"] = FormatClosureReason(*resource.usage.closure);
  return description;
}

json::object DescribeSharedLink(const SharedLinkStatus& link) {
  const pb::SharedLinkRecord& record = link.record;
  const auto describe_names = [](const auto& names) {
    return json::array(names.begin(), names.end());
  };
  json::object description = DescribeResource(link.resource, nullptr);
  description["shared_link"] = {
      {"kind", boost::to_lower_copy(pb::SharedLinkRecord::Kind_Name(record.kind()))},
      {"origins", describe_names(record.origins())},
      {"regions", describe_names(record.regions())},
      {"has_known_limit", link.is_capped || HasKnownLimit(record)}};
  return description;
}

json::object DescribePool(const ResourcePool& pool) {
  json::object description{{"name", pool.name}, {"region", pool.region}};
  AddAmounts(pool, description);
  return description;
}

json::object DescribeRegion(const std::pair<const std::string, RegionStatus>& entry) {
  const auto& [name, region] = entry;
  return {{"name", name},
          {"closed", region.is_closed},
          {"relay_count", region.relay_count},
          {"up_relay_count", region.up_relay_count},
          {"stream_count", region.stream_count},
          {"unprotected_count", region.unprotected_count}};
}

json::array DescribeRefusals(const pb::LogSummary& summary) {
  std::map<std::string, json::object> refusals;
  for (const auto& [reason, counts] : summary.refusals_by_reason()) {
    for (const auto& [resource, count] : counts.counts_by_resource()) {
      const std::string name = fmt::format("{} {}", reason, resource);
      refusals[name] = {
          {"name", name}, {"reason", reason}, {"resource", resource}, {"count", count}};
    }
  }
  return DescribeEach(refusals, [](const auto& entry) { return entry.second; });
}

// Relays first; "relay-9" precedes "relay-10".
std::tuple<int, size_t, std::string_view> GetDisplayOrder(const NodeStatus& node) {
  return {node.record.hello().role(), node.name().size(), node.name()};
}

}  // namespace

std::vector<ResourceAmount> ListAmounts(const ResourceStatus& resource) {
  const auto name = [&](std::string_view amount) { return AppendUnit(amount, resource.kind); };
  const ResourceUsage& usage = resource.usage;
  return {
      {name("measured"), "Capacity confirmed within the last second", resource.measured},
      {name("limit"), "Capacity above which reservations are an overcommitment", resource.limit},
      {name("demand"), "What admission compares with the limit", resource.GetDemand()},
      {name("reserved"), "Capacity that streams reserve", usage.reserved},
      {name("used"), "Capacity that the nodes report in use", resource.used},
      {name("backup_spare"), "Capacity kept for a node's failure", usage.backup_spare},
      {name("floor"), "Capacity that the lowest renditions need", usage.floor_sum}};
}

std::vector<ResourceAmount> ListAmounts(const ResourcePool& pool) {
  const auto name = [&](std::string_view amount) { return AppendUnit(amount, pool.kind); };
  return {{name("limit"), "The limits of the pool's nodes that are up", pool.limit},
          {name("demand"), "What admission compares with the pool's limit", pool.demand},
          {name("reserved"), "Capacity that streams reserve in the pool", pool.reserved},
          {name("used"), "Capacity that the pool's nodes report in use", pool.used}};
}

std::string_view GetAvailabilityName(const NodeStatus& node) {
  switch (node.availability) {
    case NodeAvailability::kUp:
      return "up";
    case NodeAvailability::kUnreachable:
      return "unreachable";
    case NodeAvailability::kDraining:
      return node.is_quarantined ? "quarantined" : "draining";
    case NodeAvailability::kDown:
      break;
  }
  return "down";
}

std::string_view GetSeverityName(Severity severity) {
  return severity == Severity::kFailure ? "failure" : "warning";
}

json::object DescribeSetting(const pb::OperatorRecord& setting) {
  const bool is_known = pb::OperatorRecord::Kind_IsValid(setting.kind());
  const std::string_view kind = is_known ? kSettingKinds[setting.kind()] : "unknown";
  json::object description{{"name", fmt::format("{} {}", kind, setting.target())},
                           {"kind", kind},
                           {"target", setting.target()},
                           {"enabled", setting.is_enabled()}};
  if (setting.rate_bps() != 0) description["rate_bps"] = setting.rate_bps();
  return description;
}

json::object DescribeViewers(const std::vector<StreamViewer>& viewers) {
  json::object description;
  for (const auto& [stream_id, viewer] : viewers) description[FormatStreamId(stream_id)] = viewer;
  return description;
}

json::object DescribeProblem(const ClusterProblem& problem) {
  return {{"name", fmt::format("{} {}", problem.kind, problem.subject)},
          {"kind", problem.kind},
          {"severity", GetSeverityName(problem.severity)},
          {"resource", problem.subject},
          {"problem", problem.description},
          {"stream_count", problem.viewer_count},
          {"viewers_by_stream", DescribeViewers(problem.viewers)}};
}

json::object DescribeShardReport(const ShardReport& report,
                                 const std::vector<ClusterProblem>& problems) {
  const ShardStatus& status = report.status;
  std::vector<std::reference_wrapper<const NodeStatus>> nodes(status.nodes.begin(),
                                                              status.nodes.end());
  std::ranges::sort(nodes, {}, GetDisplayOrder);
  json::array resources;
  for (const NodeStatus& node : nodes) {
    for (const auto& resource : node.resources) {
      resources.push_back(DescribeResource(resource, &node));
    }
  }
  for (const auto& link : status.shared_links) resources.push_back(DescribeSharedLink(link));

  json::object body;
  body["shards"].emplace_array().push_back(DescribeShard(report));
  body["control_nodes"] = DescribeEach(report.control_nodes, DescribeControlNode);
  body["nodes"] = DescribeEach(nodes, DescribeNode);
  body["unregistered_nodes"] = DescribeEach(
      report.unregistered_nodes, [](const auto& name) { return json::object{{"name", name}}; });
  body["resources"] = std::move(resources);
  body["pools"] = DescribeEach(ListResourcePools(status), DescribePool);
  body["regions"] = DescribeEach(ListRegions(status), DescribeRegion);
  body["settings"] = DescribeEach(status.operator_settings, DescribeSetting);
  body["refusals"] = DescribeRefusals(report.statistics.summary);
  body["problems"] = DescribeEach(problems, DescribeProblem);
  body["catalog"] = FormatCatalogHealth(report.catalog);
  return body;
}

json::object DescribeResourceInDetail(const ResourceStatus& resource, const NodeStatus* node,
                                      const std::deque<pb::ResourceSample>& history) {
  const auto name = [&](std::string_view amount) { return AppendUnit(amount, resource.kind); };
  const ResourceUsage& usage = resource.usage;
  json::object body = DescribeResource(resource, node);
  body["shard_count"] = 1;
  body["forecast_interval_s"] = ToSeconds(usage.forecast_interval);
  body[name("forecast")] = json::array(usage.forecast.begin(), usage.forecast.end());
  body[name("demand_forecast")] =
      json::array(usage.demand_forecast.begin(), usage.demand_forecast.end());
  json::object& samples = body["history"].emplace_object();
  for (const pb::ResourceSample& sample : history) {
    samples[std::to_string(sample.unix_time_s())] =
        json::object{{name("measured"), sample.measured()}, {name("limit"), sample.limit()},
                     {name("demand"), sample.demand()},     {name("reserved"), sample.reserved()},
                     {name("used"), sample.used()},         {"shard_count", 1}};
  }
  return body;
}

}  // namespace wavelength
