#include "replication/catalog_client.h"

#include <google/protobuf/util/delimited_message_util.h>

#include <sstream>

#include "replication/message_body.h"
#include "store/etcd_gateway.h"

namespace wavelength {
namespace {

// A controller's own request to the store times out first, so that the error names the cause.
constexpr Duration kRequestTimeout = 2 * EtcdGateway::kDefaultTimeout;

}  // namespace

CatalogClient::CatalogClient(ReplicationContext& context, std::string origin_name)
    : context_(context),
      origin_name_(std::move(origin_name)),
      controller_index_(std::hash<std::string>()(origin_name_)) {}

Status CatalogClient::RegisterOrigin(const pb::OriginAddress& address) {
  WL_RETURN_IF_ERROR(PostMessage("address", address.SerializeAsString()));
  return {};
}

Result<pb::CatalogUpdate> CatalogClient::ReadUpdate(const pb::CatalogQuery& query) {
  WL_ASSIGN_OR_RETURN(const HttpResponse response,
                      PostMessage("catalog", query.SerializeAsString()));
  return ParseMessageBody<pb::CatalogUpdate>(response.body);
}

Status CatalogClient::ReportReplicas(std::span<const pb::ReplicaReport> reports) {
  std::ostringstream body;
  for (const pb::ReplicaReport& report : reports)
    google::protobuf::util::SerializeDelimitedToOstream(report, &body);
  WL_RETURN_IF_ERROR(PostMessage("replicas", std::move(body).str()));
  return {};
}

Result<HttpResponse> CatalogClient::PostMessage(std::string_view resource, std::string body) {
  HttpRequest request{
      .method = "POST",
      .target = fmt::format("/v1/origins/{}/{}", EncodeUrlComponent(origin_name_), resource),
      .body = std::move(body)};
  AddBearerToken(request,
                 SignOriginToken(context_.secret, OriginTokenKind::kCatalog, origin_name_));
  const std::vector<ControllerConfig>& controllers = context_.config.controllers;
  // Bounds the time for which a call delays the origin's exit.
  const Instant deadline = ReadClock() + kRequestTimeout;
  std::string failures;
  for (size_t attempt = 0; attempt < controllers.size() && ReadClock() < deadline; ++attempt) {
    const ControllerConfig& controller = controllers[controller_index_ % controllers.size()];
    Result<HttpResponse> response = context_.client.SendRequest(
        context_.config.GetInternalUrl(controller), request, {.timeout = kRequestTimeout});
    if (response) return response;
    failures += fmt::format("; {}: {}", controller.name, response.error().message);
    ++controller_index_;
  }
  return MakeError(ErrorCode::kUnavailable, "no controller has accepted the request{}", failures);
}

}  // namespace wavelength
