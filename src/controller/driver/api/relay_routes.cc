#include <boost/json/value.hpp>

#include "base/quoted_text.h"
#include "controller/driver/api/api_context.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

HttpResponse ListOwnRelays(const ApiContext& context, const std::string& region) {
  const std::map<std::string, std::string> urls = context.relays.ListUrls(region);
  if (urls.empty() && !context.play_policy.FindRegionIndex(region)) {
    return EncodeProblem({ProblemReason::kUnknownRegion,
                          fmt::format("region {} does not exist", QuoteText(region))});
  }
  boost::json::array relays;
  for (const auto& [name, url] : urls) {
    if (context.settings.HasSetting(pb::OperatorRecord::DRAIN_NODE, name) ||
        context.settings.HasSetting(pb::OperatorRecord::REVOKE_NODE, name)) {
      continue;
    }
    relays.push_back(boost::json::object{{"name", name}, {"url", url}});
  }
  return MakeJsonResponse({{"region", region}, {"relays", std::move(relays)}});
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
