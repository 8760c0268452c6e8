#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"
#include "controller/driver/status/status_format.h"
#include "controller/driver/status/status_merge.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

namespace json = boost::json;

constexpr int64_t kDefaultStreamLimit = 100;
constexpr int64_t kMaxStreamLimit = 10'000;
// Each listing of current viewers costs the core a pass over its streams.
constexpr int kMaxListingCount = 10;

using ReplyCompleter = std::function<void(json::object&, const std::vector<uint32_t>&)>;

Result<std::vector<StreamViewer>> ListStreams(CoreRunner& runner, std::string_view name,
                                              size_t limit) {
  std::vector<StreamViewer> streams;
  WL_RETURN_IF_ERROR(runner.InspectCore(
      [&](ControllerCore& core) { streams = core.ListStreamsOfResource(name, limit); }));
  return streams;
}

Result<HttpResponse> ListResources(const ApiContext& context, const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto viewer_limit,
                      FindIntegerParameter(request.target, "viewers", 0, kMaxStreamLimit));
  const ReportQuery query{.max_viewer_count = static_cast<size_t>(viewer_limit.value_or(0)),
                          .counts_titles = FindQueryParameter(request.target, "catalog") == "1"};
  WL_ASSIGN_OR_RETURN(const ShardReport report, context.monitor.GetReport(query));
  std::vector<ClusterProblem> problems = ListProblems(report);
  int listing_count = 0;
  for (ClusterProblem& problem : problems) {
    const size_t limit = query.max_viewer_count - problem.viewers.size();
    if (problem.affected_path.empty() || limit == 0 || ++listing_count > kMaxListingCount) continue;
    WL_ASSIGN_OR_RETURN(auto viewers, ListStreams(context.core, problem.affected_path, limit));
    std::ranges::move(viewers, std::back_inserter(problem.viewers));
  }
  return MakeJsonResponse(DescribeShardReport(report, problems));
}

Result<HttpResponse> GetResource(const ApiContext& context, const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  const std::string name = fmt::to_string(fmt::join(request.path_parameters, "/"));
  Result<HttpResponse> response =
      MakeError(ErrorCode::kNotFound, "there is no resource {}", QuoteText(name));
  VisitResources(*status, [&](const ResourceStatus& resource, const NodeStatus* node) {
    if (resource.name != name) return;
    response = MakeJsonResponse(
        DescribeResourceInDetail(resource, node, context.monitor.history().GetSamples(name)));
  });
  return response;
}

Result<HttpResponse> ListNodeStreams(const ApiContext& context, const ServerRequest& request) {
  const std::string& name = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto limit,
                      FindIntegerParameter(request.target, "limit", 1, kMaxStreamLimit));
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  if (std::ranges::count(status->nodes, name, &NodeStatus::name) == 0) {
    return MakeError(ErrorCode::kNotFound, "there is no relay or origin {}", QuoteText(name));
  }
  WL_ASSIGN_OR_RETURN(const auto streams,
                      ListStreams(context.core, name, limit.value_or(kDefaultStreamLimit)));
  return MakeJsonResponse({{"viewers_by_stream", DescribeViewers(streams)}});
}

// Merges what `handler` responds on each shard. Fails only if no shard has an answer.
Task<HttpResponse> QueryAllShards(ShardRouter& shard_router, const HttpHandler& handler,
                                  const ReplyCompleter& complete_reply, ServerRequest& request) {
  const auto selected_shard = FindIntegerParameter(request.target, "shard");
  if (!selected_shard) co_return MakeErrorResponse(selected_shard.error());
  json::value total;
  std::vector<uint32_t> unreachable_shards;
  HttpResponse failure = MakeErrorResponse(
      MakeInvalidArgument("shard {} does not exist", selected_shard->value_or(0)));
  for (const uint32_t shard : shard_router.ListShards(request)) {
    if (selected_shard->value_or(shard) != shard) continue;
    HttpResponse response = co_await shard_router.RouteToShard(shard, request, handler);
    const Result<json::value> part = ParseJson(response.body);
    if (response.status == 200 && part) {
      MergeShardReply(total, *part);
    } else {
      if (response.status >= 500) unreachable_shards.push_back(shard);
      if (response.status >= failure.status) failure = std::move(response);
    }
  }
  if (!total.is_object()) co_return failure;
  complete_reply(total.get_object(), unreachable_shards);
  total.get_object()["unreachable_shards"] =
      json::array(unreachable_shards.begin(), unreachable_shards.end());
  co_return MakeJsonResponse(total);
}

}  // namespace

void AddOperatorRoutes(HttpRouter& router, const ApiContext& context) {
  const auto add_query = [&](const char* pattern, auto query_shard, ReplyCompleter complete_reply) {
    router.AddRoute(
        "GET", pattern,
        std::bind_front(QueryAllShards, std::ref(context.shard_router),
                        MakeBlockingHandler(std::bind_front(query_shard, std::cref(context))),
                        std::move(complete_reply)),
        {.bearer_token = context.operator_token});
  };
  add_query("/v1/resources", ListResources, CompleteClusterStatus);
  for (const char* pattern : {"/v1/resources/{link}", "/v1/resources/{node}/{kind}"}) {
    add_query(pattern, GetResource, [](auto& reply, auto&) { CompleteResourceDetail(reply); });
  }
  add_query("/v1/nodes/{node}/streams", ListNodeStreams, [](auto&, auto&) {});
}

}  // namespace wavelength
