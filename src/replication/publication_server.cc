#include "replication/publication_server.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "base/quoted_text.h"
#include "replication/catalog_recovery.h"
#include "replication/message_body.h"
#include "replication/store_backup.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

// Two copies survive any single failure, so one unreachable origin does not prevent publishing.
constexpr size_t kMinDurableReplicaCount = 2;
constexpr Duration kRefreshTimeout = 2s;
constexpr Bytes kMaxBackupSize = 256_MiB;
constexpr size_t kInventoryThreadCount = 8;

Error MakeNotPublishedError(const std::string& title_id) {
  return MakeError(ErrorCode::kNotFound, "title {} is not published", QuoteText(title_id));
}

}  // namespace

void PublicationServer::AddRoutes(HttpRouter& router, ControllerHooks hooks) {
  hooks_ = std::move(hooks);
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    router.AddRoute(method, pattern, MakeBlockingHandler(std::bind_front(handler, this)),
                    {.bearer_token = context_.route_tokens});
  };
  add_route("GET", "/v1/publications/{id}/origins", &PublicationServer::GetUploadPlan);
  add_route("PUT", "/v1/publications/{id}", &PublicationServer::PublishVersion);
  add_route("PATCH", "/v1/publications/{id}", &PublicationServer::ChangeLabel);
  add_route("DELETE", "/v1/publications/{id}", &PublicationServer::RemovePublication);
  add_route("POST", "/v1/catalog/refresh", &PublicationServer::RefreshRegistry);
  add_route("GET", "/v1/catalog/backup", &PublicationServer::GetBackup);
  router.AddRoute(
      "POST", "/v1/catalog/restore",
      [this](ServerRequest& request) { return AwaitHttpResponse(ReceiveBackup(request)); },
      {.bearer_token = context_.route_tokens, .is_upload = true});
}

Status PublicationServer::MarkTakedown(const std::string& title_id, bool is_taken_down) {
  pb::TitleRecord new_record;
  WL_RETURN_IF_ERROR(store_.UpdateRecord(title_id, [&](pb::TitleRecord& record) {
    if (record.is_taken_down() != is_taken_down) AdvanceRevision(record);
    record.set_is_taken_down(is_taken_down);
    new_record = record;
  }));
  LogOnOrigins(new_record);
  return {};
}

Result<HttpResponse> PublicationServer::GetUploadPlan(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  pb::UploadPlan plan;
  const ReplicaPlacement placement = roster.MakePlacement(context_.config);
  for (const std::string& name : placement.SelectOrigins(request.path_parameters[0], SIZE_MAX)) {
    *plan.add_origins() = roster.addresses.at(name);
    (*plan.mutable_write_tokens_by_origin())[name] =
        SignOriginToken(context_.secret, OriginTokenKind::kWrite, name);
  }
  plan.set_replica_count(std::clamp(plan.origins_size(), 1, context_.config.catalog.replica_count));
  plan.set_min_replica_count(std::min<size_t>(plan.replica_count(), kMinDurableReplicaCount));
  plan.set_upload_token(context_.client.tokens().GetCurrentToken());
  return MakeMessageResponse(plan);
}

Result<HttpResponse> PublicationServer::PublishVersion(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto version, ParseMessageBody<pb::VersionRecord>(request.body));
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  WL_RETURN_IF_ERROR(updater_.CacheVersion(version, roster));
  const uint64_t number = version.manifest().version();
  const auto title = context_.directory.FindTitle(number);
  if (!title || title->id() != title_id) {
    return MakeInvalidArgument("{} is not a version of title {}", FormatHexWord(number),
                               QuoteText(title_id));
  }
  WL_RETURN_IF_ERROR(title->VerifyChecksums());
  WL_RETURN_IF_ERROR(RegisterHolders(version, roster));
  WL_RETURN_IF_ERROR(ChangePublication(title_id, [&](pb::TitleRecord& record) {
    SetCurrentVersion(record, version);
    return Status();
  }));
  spdlog::info("Published {}", DescribeVersion(version.manifest()));
  return MakeEmptyResponse();
}

Status PublicationServer::RegisterHolders(const pb::VersionRecord& version,
                                          const OriginRoster& trusted) const {
  WL_ASSIGN_OR_RETURN(const OriginRoster registered, store_.ReadRoster());
  for (const std::string& name : version.origins()) {
    if (registered.addresses.contains(name) || !trusted.addresses.contains(name)) continue;
    WL_RETURN_IF_ERROR(store_.RegisterOrigin(trusted.addresses.at(name)));
  }
  return {};
}

Result<HttpResponse> PublicationServer::ChangeLabel(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto label, ParseMessageBody<pb::TitleLabel>(request.body));
  WL_RETURN_IF_ERROR(ChangePublication(title_id, [&](pb::TitleRecord& record) -> Status {
    pb::VersionRecord* current = FindMutableVersion(record, record.current_version());
    if (!current) return MakeNotPublishedError(title_id);
    *current->mutable_label() = label;
    return {};
  }));
  spdlog::info("Renamed title {} to {}", QuoteText(title_id), QuoteText(label.name()));
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::RemovePublication(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_RETURN_IF_ERROR(ChangePublication(title_id, [&](pb::TitleRecord& record) -> Status {
    if (record.current_version() == 0) return MakeNotPublishedError(title_id);
    record.clear_current_version();
    return {};
  }));
  spdlog::info("Removed title {}", QuoteText(title_id));
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::RefreshRegistry(const ServerRequest& /*request*/) {
  updater_.RunStep();
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::GetBackup(const ServerRequest& /*request*/) {
  WL_ASSIGN_OR_RETURN(const pb::StoreBackup backup, ReadBackup(store_));
  return MakeMessageResponse(backup);
}

Task<Result<HttpResponse>> PublicationServer::ReceiveBackup(ServerRequest& request) {
  WL_CO_ASSIGN_OR_RETURN(const IncomingFile incoming, context_.directory.CreateIncomingFile());
  WL_CO_RETURN_IF_ERROR(co_await request.SaveBody(incoming.descriptor.get(), kMaxBackupSize));
  Result<HttpResponse> response;
  const std::function<void()> restore = [&] { response = RestoreTitles(incoming.GetPath()); };
  co_await RunInBackground(restore);
  co_return response;
}

Result<HttpResponse> PublicationServer::RestoreTitles(const std::filesystem::path& backup_path) {
  WL_ASSIGN_OR_RETURN(const std::string body, ReadFile(backup_path, kMaxBackupSize));
  WL_ASSIGN_OR_RETURN(const auto backup, ParseMessageBody<pb::StoreBackup>(body));
  WL_RETURN_IF_ERROR(ValidateBackup(backup));
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  const std::vector<std::pair<std::string, pb::OriginAddress>> origins(roster.addresses.begin(),
                                                                       roster.addresses.end());
  CatalogRecovery recovery(backup);
  std::map<std::string, std::string> errors_by_origin;
  std::mutex mutex;
  RunInParallel(origins.size(), kInventoryThreadCount, [&](size_t index) {
    const auto& [name, address] = origins[index];
    const auto inventory = context_.client.FetchInventory(address);
    const std::scoped_lock lock(mutex);
    if (inventory) return recovery.AddInventory(name, *inventory);
    errors_by_origin[name] = inventory.error().message;
  });
  if (!origins.empty() && errors_by_origin.size() == origins.size()) {
    return MakeError(ErrorCode::kUnavailable,
                     "no origin has reported the changes since the backup; start one ({}: {})",
                     errors_by_origin.begin()->first, errors_by_origin.begin()->second);
  }
  WL_ASSIGN_OR_RETURN(pb::RestoreReply reply, recovery.WriteRecords(store_, hooks_.on_publication));
  for (const auto& [name, error] : errors_by_origin) reply.add_unreachable_origins(name);
  RefreshControllers();
  return MakeMessageResponse(reply);
}

Result<OriginRoster> PublicationServer::ReadRoster() const {
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, store_.ReadRoster());
  OriginRoster trusted = SelectTrustedOrigins(roster);
  if (trusted.addresses.empty() && !context_.config.origins.empty())
    return MakeError(ErrorCode::kConflict, "every origin is revoked");
  return trusted;
}

OriginRoster PublicationServer::SelectTrustedOrigins(const OriginRoster& registered) const {
  OriginRoster roster = registered.WithConfiguredOrigins(context_.config);
  std::erase_if(roster.addresses,
                [&](const auto& entry) { return hooks_.is_revoked(entry.first); });
  return roster;
}

Status PublicationServer::ChangePublication(const std::string& title_id,
                                            const std::function<Status(pb::TitleRecord&)>& modify) {
  Status status;
  pb::TitleRecord new_record;
  WL_RETURN_IF_ERROR(store_.UpdateRecord(title_id, [&](pb::TitleRecord& record) {
    status = modify(record);
    if (status) AdvanceRevision(record);
    new_record = record;
  }));
  WL_RETURN_IF_ERROR(status);
  hooks_.on_publication(new_record);
  const std::jthread origin_thread([&] { LogOnOrigins(new_record); });
  RefreshControllers();
  return {};
}

void PublicationServer::LogOnOrigins(const pb::TitleRecord& record) {
  const OriginRoster roster = SelectTrustedOrigins(updater_.GetRoster());
  std::vector<pb::OriginAddress> holders;
  for (const auto& [name, address] : roster.addresses) {
    const auto is_holder = [&](const auto& version) {
      return ListHolders(version).contains(address.name());
    };
    if (std::ranges::any_of(record.versions(), is_holder)) holders.push_back(address);
  }
  RunInParallel(holders.size(), holders.size(), [&](size_t index) {
    const pb::OriginAddress& holder = holders[index];
    HttpRequest request{
        .method = "POST", .target = "/v1/inventory", .body = record.SerializeAsString()};
    request.headers.Add(kWriteTokenHeader,
                        SignOriginToken(context_.secret, OriginTokenKind::kWrite, holder.name()));
    // The other origins, and one that misses this request, find the change by polling.
    std::ignore =
        context_.client.SendRequest(holder.internal_url(), request, {.timeout = kRefreshTimeout});
  });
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
