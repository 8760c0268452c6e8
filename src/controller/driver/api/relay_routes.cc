#include <boost/json/value.hpp>

#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

void AppendRelays(const ApiContext& context, const std::string& region,
                  boost::json::array& relays) {
  for (const auto& relay : context.relays.ListRelays(region)) {
    const std::string& name = relay->hello.name();
    if (context.settings.HasSetting(pb::OperatorRecord::DRAIN_NODE, name) ||
        context.settings.HasSetting(pb::OperatorRecord::REVOKE_NODE, name)) {
      continue;
    }
    relays.push_back(boost::json::object{{"name", name}, {"url", relay->hello.url()}});
  }
}

HttpResponse ListOwnRelays(const ApiContext& context, const std::string& region) {
  const auto config = FindConfigEntry(context.config.regions, "region", region);
  if (!config && context.relays.ListRelays(region).empty()) {
    return EncodeProblem({ProblemReason::kUnknownRegion,
                          fmt::format("region {} does not exist", QuoteText(region))});
  }
  boost::json::array relays;
  AppendRelays(context, region, relays);
  boost::json::object body{{"region", region}, {"relays", std::move(relays)}};
  if (config && !(*config)->fallback_regions.empty()) {
    boost::json::array& fallback_relays = body["fallback_relays"].emplace_array();
    for (const std::string& name : (*config)->fallback_regions)
      AppendRelays(context, name, fallback_relays);
  }
  return MakeJsonResponse(std::move(body));
}

Task<HttpResponse> ListRelays(const ApiContext& context, ServerRequest& request) {
  Result<std::string> region = FindQueryParameter(request.target, "region").value_or("");
  if (region->empty()) {
    region = context.play_policy.FindRegion(context.shard_router.GetClientIp(request));
  }
  if (!region) co_return MakeErrorResponse(region.error());
  const uint32_t shard = context.play_policy.GetShard(*region);
  if (shard == context.self.shard) co_return ListOwnRelays(context, *region);
  const HttpHandler list =
      MakeSyncHandler([&](ServerRequest&) { return ListOwnRelays(context, *region); });
  co_return co_await context.shard_router.RouteToShard(shard, request, list);
}

}  // namespace

void AddRelayRoutes(HttpRouter& router, const ApiContext& context) {
  router.AddRoute("GET", "/v1/relays", std::bind_front(ListRelays, std::cref(context)));
}

}  // namespace wavelength
