#include "replication/publication_server.h"

#include <spdlog/spdlog.h>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "base/quoted_text.h"
#include "replication/message_body.h"
#include "replication/placement.h"
#include "replication/store_backup.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

// Two copies survive any single failure, so one unreachable origin does not prevent publishing.
constexpr size_t kMinDurableReplicaCount = 2;
constexpr Duration kRefreshTimeout = 2s;

}  // namespace

void PublicationServer::AddRoutes(HttpRouter& router) {
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    router.AddRoute(method, pattern, MakeBlockingHandler(std::bind_front(handler, this)),
                    {.bearer_token = context_.route_tokens});
  };
  add_route("GET", "/v1/publications/{id}/origins", &PublicationServer::GetUploadPlan);
  add_route("PUT", "/v1/publications/{id}", &PublicationServer::PublishVersion);
  add_route("DELETE", "/v1/publications/{id}", &PublicationServer::RemovePublication);
  add_route("POST", "/v1/catalog/refresh", &PublicationServer::RefreshRegistry);
  add_route("GET", "/v1/catalog/backup", &PublicationServer::GetBackup);
  add_route("POST", "/v1/catalog/restore", &PublicationServer::RestoreTitles);
}

Result<HttpResponse> PublicationServer::GetUploadPlan(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const OriginAddressMap origins, ListOrigins());
  pb::UploadPlan plan;
  for (const std::string& name :
       SelectReplicaOrigins(request.path_parameters[0], ListOriginNames(origins), origins.size())) {
    *plan.add_origins() = origins.at(name);
  }
  plan.set_replica_count(std::clamp(plan.origins_size(), 1, context_.config.catalog.replica_count));
  plan.set_min_replica_count(std::min<size_t>(plan.replica_count(), kMinDurableReplicaCount));
  plan.set_upload_token(context_.client.tokens().GetCurrentToken());
  return MakeMessageResponse(plan);
}

Result<HttpResponse> PublicationServer::PublishVersion(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto version, ParseMessageBody<pb::VersionRecord>(request.body));
  WL_ASSIGN_OR_RETURN(const OriginAddressMap origins, ListOrigins());
  WL_RETURN_IF_ERROR(updater_.CacheVersion(version, origins));
  const uint64_t number = version.manifest().version();
  const auto title = context_.directory.FindTitle(number);
  if (!title || title->id() != title_id) {
    return MakeInvalidArgument("{} is not a version of title {}", FormatHexWord(number),
                               QuoteText(title_id));
  }
  WL_RETURN_IF_ERROR(title->VerifyChecksums());
  WL_RETURN_IF_ERROR(context_.store.UpdateRecord(
      title_id, [&](pb::TitleRecord& record) { SetCurrentVersion(record, version); }));
  spdlog::info("Published version {} of title {}", FormatHexWord(number), QuoteText(title_id));
  RefreshControllers();
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::RemovePublication(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  bool was_published = false;
  WL_RETURN_IF_ERROR(context_.store.UpdateRecord(title_id, [&](pb::TitleRecord& record) {
    was_published = record.current_version() != 0;
    record.clear_current_version();
  }));
  if (!was_published)
    return MakeError(ErrorCode::kNotFound, "title {} is not published", QuoteText(title_id));
  spdlog::info("Removed title {}", QuoteText(title_id));
  RefreshControllers();
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::RefreshRegistry(const ServerRequest& /*request*/) {
  updater_.RunStep();
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::GetBackup(const ServerRequest& /*request*/) {
  WL_ASSIGN_OR_RETURN(const pb::StoreBackup backup, ReadBackup(context_.store));
  return MakeMessageResponse(backup);
}

Result<HttpResponse> PublicationServer::RestoreTitles(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto backup, ParseMessageBody<pb::StoreBackup>(request.body));
  WL_ASSIGN_OR_RETURN(const int restored_count, RestoreBackup(context_.store, backup));
  RefreshControllers();
  pb::RestoreReply reply;
  reply.set_restored_count(restored_count);
  return MakeMessageResponse(reply);
}

Result<OriginAddressMap> PublicationServer::ListOrigins() const {
  WL_ASSIGN_OR_RETURN(OriginAddressMap origins, context_.store.ListOrigins());
  return AddConfiguredOrigins(std::move(origins), context_.config);
}

void PublicationServer::RefreshControllers() {
  const std::vector<ControllerConfig>& controllers = context_.config.controllers;
  HttpRequest request{.method = "POST", .target = "/v1/catalog/refresh"};
  AddBearerToken(request, context_.route_tokens.GetCurrentToken());
  RunInParallel(controllers.size(), controllers.size(), [&](size_t index) {
    // A controller that misses this request finds the change by polling.
    std::ignore = context_.client.SendRequest(context_.config.GetInternalUrl(controllers[index]),
                                              request, {.timeout = kRefreshTimeout});
  });
}

}  // namespace wavelength
