#include <set>

#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"
#include "controller/driver/status_format.h"
#include "protocol/api_codec.h"
#include "protocol/json_reader.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr int64_t kDefaultStreamLimit = 100;
constexpr int64_t kMaxStreamLimit = 10'000;

json::object DescribeHistory(const std::deque<ResourceSample>& samples, ResourceKind kind) {
  json::object history;
  for (const ResourceSample& sample : samples) {
    history[std::to_string(sample.unix_time.count())] =
        json::object{{AppendResourceUnit("measured", kind), sample.measured},
                     {AppendResourceUnit("limit", kind), sample.limit},
                     {AppendResourceUnit("reserved", kind), sample.reserved},
                     {AppendResourceUnit("used", kind), sample.used}};
  }
  return history;
}

Result<const NodeStatus*> FindNodeStatus(const ShardStatus& status, const std::string& name) {
  for (const NodeStatus& node : status.nodes) {
    if (node.record.hello().name() == name) return &node;
  }
  return MakeError(ErrorCode::kNotFound, "there is no relay or origin {}", QuoteText(name));
}

// The configured nodes of the shard that have never connected to it.
json::array ListUnregisteredNodes(const ClusterConfig& config, const ShardStatus& status) {
  std::set<std::string_view> names;
  for (const OriginConfig& origin : config.origins) names.insert(origin.name);
  for (const RelayConfig& relay : config.relays) {
    const auto region = FindConfigEntry(config.regions, "region", relay.region);
    if (region && (*region)->shard == status.shard) names.insert(relay.name);
  }
  for (const NodeStatus& node : status.nodes) names.erase(node.record.hello().name());
  json::array nodes;
  for (const std::string_view name : names) nodes.push_back(json::object{{"name", name}});
  return nodes;
}

json::object CountTitlesByReplicas(const ApiContext& context, const ShardStatus& status) {
  std::set<std::string> origins;
  for (const NodeStatus& node : status.nodes) {
    const bool is_connected = node.availability == NodeAvailability::kUp ||
                              node.availability == NodeAvailability::kDraining;
    if (is_connected && node.record.hello().role() == pb::ROLE_ORIGIN)
      origins.insert(node.record.hello().name());
  }
  return FormatCatalogHealth(context.titles.GetCatalogHealth(origins));
}

Result<HttpResponse> ListResources(const ApiContext& context, const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  json::object body = DescribeShardStatus(*status);
  body["refusals"] = context.statistics.DescribeRefusals();
  body["unregistered_nodes"] = ListUnregisteredNodes(context.config, *status);
  // All shards have the same catalog, and only a leader observes the origins.
  if (status->shard == 0 && status->is_leader &&
      FindQueryParameter(request.target, "catalog") == "1") {
    body["catalog"] = CountTitlesByReplicas(context, *status);
  }
  return MakeJsonResponse(body);
}

Result<HttpResponse> GetResource(const ApiContext& context, const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  WL_ASSIGN_OR_RETURN(const NodeStatus* node, FindNodeStatus(*status, request.path_parameters[0]));
  const std::string name = fmt::to_string(fmt::join(request.path_parameters, "/"));
  const auto resource = std::ranges::find(node->resources, name, &ResourceStatus::name);
  if (resource == node->resources.end()) {
    return MakeError(ErrorCode::kNotFound, "there is no resource {}", QuoteText(name));
  }
  const ResourceUsage& usage = resource->usage;
  json::object body = DescribeResource(*node, *resource);
  body["forecast_interval_s"] = ToSeconds(usage.forecast_interval);
  body[AppendResourceUnit("forecast", resource->kind)] =
      json::array(usage.forecast.begin(), usage.forecast.end());
  body["history"] = DescribeHistory(context.monitor.GetHistory(name), resource->kind);
  return MakeJsonResponse(body);
}

Result<HttpResponse> ListNodeStreams(const ApiContext& context, const ServerRequest& request) {
  const std::string& name = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto limit,
                      FindIntegerParameter(request.target, "limit", 1, kMaxStreamLimit));
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  WL_RETURN_IF_ERROR(FindNodeStatus(*status, name));
  std::vector<StreamViewer> streams;
  WL_RETURN_IF_ERROR(context.core.InspectCore([&](ControllerCore& core) {
    streams = core.ListStreamsOfNode(name, limit.value_or(kDefaultStreamLimit));
  }));
  json::object viewers;
  for (const StreamViewer& stream : streams)
    viewers[FormatStreamId(stream.stream_id)] = stream.viewer;
  return MakeJsonResponse({{"viewers_by_stream", std::move(viewers)}});
}

// Merges what `handler` responds on each shard. Fails only if no shard has an answer.
Task<HttpResponse> QueryAllShards(ShardRouter& shard_router, const HttpHandler& handler,
                                  ServerRequest& request) {
  const auto selected_shard = FindIntegerParameter(request.target, "shard");
  if (!selected_shard) co_return MakeErrorResponse(selected_shard.error());
  json::value total;
  json::array unreachable_shards;
  HttpResponse failure = MakeErrorResponse(
      MakeInvalidArgument("shard {} does not exist", selected_shard->value_or(0)));
  for (const uint32_t shard : shard_router.ListShards(request)) {
    if (selected_shard->value_or(shard) != shard) continue;
    HttpResponse response = co_await shard_router.RouteToShard(shard, request, handler);
    const Result<json::value> part = ParseJson(response.body);
    if (response.status == 200 && part) {
      MergeShardReports(total, *part);
    } else {
      if (response.status >= 500) unreachable_shards.push_back(shard);
      if (response.status >= failure.status) failure = std::move(response);
    }
  }
  if (!total.is_object()) co_return failure;
  total.get_object()["unreachable_shards"] = std::move(unreachable_shards);
  co_return MakeJsonResponse(total);
}

Result<pb::OperatorRecord> DecodeSetting(const ServerRequest& request) {
  const auto* kind = std::ranges::find(kSettingKinds, request.path_parameters[0]);
  if (kind == kSettingKinds.end()) {
    return MakeError(ErrorCode::kNotFound, "the setting {} is not one of {}",
                     QuoteText(request.path_parameters[0]), fmt::join(kSettingKinds, ", "));
  }
  pb::OperatorRecord setting;
  setting.set_kind(static_cast<pb::OperatorRecord::Kind>(kind - kSettingKinds.begin()));
  setting.set_target(request.path_parameters[1]);
  setting.set_is_enabled(request.method == "PUT");
  if (setting.kind() == pb::OperatorRecord::CAP_LINK && setting.is_enabled()) {
    JsonReader body(request.body);
    body.RequireFields({"rate_bps"});
    setting.set_rate_bps(body.GetInteger("rate_bps", 1, (10'000_Gbps).count()).value_or(0));
    WL_RETURN_IF_ERROR(body.status());
  }
  return setting;
}

// Every shard that knows the target records the setting.
Task<HttpResponse> ChangeSetting(const ApiContext& context, ServerRequest& request) {
  const Result<pb::OperatorRecord> setting = DecodeSetting(request);
  if (!setting) co_return MakeErrorResponse(setting.error());
  const HttpHandler execute = [&](ServerRequest&) -> Task<HttpResponse> {
    const StreamReply reply = co_await context.core.ExecuteOperatorCommand(*setting);
    if (reply.problem) co_return EncodeProblem(*reply.problem);
    co_return MakeEmptyResponse();
  };
  HttpResponse result = MakeEmptyResponse(404);
  for (const uint32_t shard : context.shard_router.ListShards(request)) {
    HttpResponse response = co_await context.shard_router.RouteToLeader(shard, request, execute);
    if (result.status == 404 || response.status >= 500) result = std::move(response);
  }
  co_return result;
}

}  // namespace

void AddOperatorRoutes(HttpRouter& router, const ApiContext& context) {
  const auto add_route = [&](const char* method, const char* pattern, HttpHandler handler) {
    router.AddRoute(method, pattern, std::move(handler), {.bearer_token = context.operator_token});
  };
  const auto add_query = [&](const char* pattern, auto query_shard) {
    add_route(
        "GET", pattern,
        std::bind_front(QueryAllShards, std::ref(context.shard_router),
                        MakeBlockingHandler(std::bind_front(query_shard, std::cref(context)))));
  };
  add_query("/v1/resources", ListResources);
  add_query("/v1/resources/{node}/{kind}", GetResource);
  add_query("/v1/nodes/{node}/streams", ListNodeStreams);
  for (const char* method : {"PUT", "DELETE"}) {
    add_route(method, "/v1/settings/{kind}/{target}",
              std::bind_front(ChangeSetting, std::cref(context)));
  }
}

}  // namespace wavelength
