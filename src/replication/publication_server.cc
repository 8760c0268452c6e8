#include "replication/publication_server.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/string.hpp>
#include <future>
#include <ranges>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "base/quoted_text.h"
#include "catalog/unicode_forms.h"
#include "replication/abandoned_event_reporter.h"
#include "replication/catalog_recovery.h"
#include "replication/controller_refresh.h"
#include "replication/message_body.h"
#include "replication/origin_broadcast.h"
#include "replication/revocation_backup.h"
#include "replication/rights_record.h"
#include "replication/silent_origin_detector.h"
#include "replication/store_backup.h"
#include "replication/title_manifest.h"

namespace wavelength {
namespace {

constexpr size_t kInventoryThreadCount = 8;
constexpr Duration kVerificationTimeout = 20s;  // A publisher waits 30 s for the controller.

Result<std::optional<uint64_t>> FindHexParameter(const ServerRequest& request,
                                                 std::string_view name) {
  const std::optional<std::string> text = FindQueryParameter(request.target, name);
  if (!text) return std::nullopt;
  const Result<uint64_t> value = ParseHash(*text);
  if (!value) return value.error().WithContext(name);
  return *value;
}

HttpResponse MakeStaleRequestResponse() {
  return MakeProblemResponse(kStaleRequestStatus, "stale_request",
                             "the title's revision, its confirmation or the fence has changed");
}

// An origin that does hold the version lists itself again.
void EraseFailedOrigins(const ServerRequest& request, pb::VersionRecord& version) {
  std::set<std::string> names;
  boost::split(names, FindQueryParameter(request.target, "failed_origins").value_or(""),
               [](char character) { return character == ','; });
  for (auto* list : {version.mutable_origins(), version.mutable_damaged_origins()}) {
    const auto erased = std::ranges::remove_if(
        *list, [&](const std::string& name) { return names.contains(name); });
    list->erase(erased.begin(), erased.end());
  }
}

}  // namespace

void PublicationServer::AddRoutes(HttpRouter& router, ControllerHooks hooks) {
  hooks_ = std::move(hooks);
  const auto add_route = [&](const char* method, const char* pattern, auto handler) {
    router.AddRoute(method, pattern, MakeBlockingHandler(std::bind_front(handler, this)),
                    {.bearer_token = context_.route_tokens});
  };
  add_route("POST", "/v1/catalog/fence", &PublicationServer::AdvanceFence);
  add_route("POST", "/v1/catalog/rights-check", &PublicationServer::CheckRights);
  add_route("GET", "/v1/publications/{id}", &PublicationServer::GetPublication);
  add_route("GET", "/v1/publications/{id}/origins", &PublicationServer::GetUploadPlan);
  add_route("PUT", "/v1/publications/{id}", &PublicationServer::PublishVersion);
  add_route("PUT", "/v1/publications/{id}/confirmation", &PublicationServer::ConfirmPublication);
  add_route("PUT", "/v1/publications/{id}/source", &PublicationServer::RecordSource);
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
  return store_.UpdateRecord(
      title_id, [&](pb::TitleRecord& record) { SetTakedownMark(record, is_taken_down); });
}

Status PublicationServer::SendTakedown(const std::string& title_id, bool is_taken_down) {
  // At an equal revision, the origins would keep the lost store's record, whose mark is dated.
  WL_RETURN_IF_ERROR(store_.UpdateRecord(title_id, [](pb::TitleRecord& record) {
    if (record.is_taken_down() && record.revision() == record.restored_revision())
      IncrementRestoredRevision(record);
  }));
  WL_ASSIGN_OR_RETURN(const pb::TitleRecord record, store_.ReadRecord(title_id));
  if (record.revision() == 0 && record.versions().empty()) return {};  // It was never published.
  if (record.is_taken_down() != is_taken_down) {
    return MakeError(ErrorCode::kUnavailable, "the record of title {} lacks the change",
                     QuoteText(title_id));
  }
  return LogOnOrigins(record);
}

// It may run before AddRoutes, so it uses no hook.
Status PublicationServer::SendRevocations(const pb::Revocations& revocations, Duration timeout) {
  const OriginRoster roster = updater_.GetRoster().WithConfiguredOrigins(context_.config);
  return SendRevocationsToOrigins(context_, roster.addresses, revocations, timeout);
}

Result<HttpResponse> PublicationServer::AdvanceFence(const ServerRequest& /*request*/) {
  WL_ASSIGN_OR_RETURN(const uint64_t fence, store_.AdvanceFence());
  pb::PublicationState state;
  state.set_fence(fence);
  return MakeMessageResponse(state);
}

Result<HttpResponse> PublicationServer::GetPublication(const ServerRequest& request) {
  if (!IsAscii(request.path_parameters[0]) && !updater_.is_ready())
    return MakeError(ErrorCode::kUnavailable, "the controller has not read the title records yet");
  const std::string title_id = updater_.registry().ResolveId(request.path_parameters[0]);
  WL_ASSIGN_OR_RETURN(pb::PublicationState state, store_.ReadConfirmation(title_id));
  WL_ASSIGN_OR_RETURN(const uint64_t fence, store_.ReadFence());
  state.set_fence(fence);
  WL_ASSIGN_OR_RETURN(*state.mutable_record(), store_.ReadRecord(title_id));
  const pb::VersionRecord* current = FindVersion(state.record(), state.record().current_version());
  if (current && FindQueryParameter(request.target, "verify")) {
    WL_ASSIGN_OR_RETURN(const bool is_durable, HasDurableReplicas(*current));
    if (is_durable) WL_RETURN_IF_ERROR(RefreshControllers(context_, title_id));
    state.set_is_durable(is_durable);
  }
  return MakeMessageResponse(state);
}

Result<HttpResponse> PublicationServer::CheckRights(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto rights, ParseMessageBody<pb::TitleRights>(request.body));
  WL_RETURN_IF_ERROR(ValidateRights(rights));
  return MakeEmptyResponse();
}

Status PublicationServer::ValidateRights(const pb::TitleRights& rights) const {
  const auto names = std::views::transform(context_.config.territories, &TerritoryConfig::name);
  const TitleRights decoded_rights = DecodeRights(rights);
  for (const std::string& name : decoded_rights.territories) {
    if (std::ranges::count(names, name) > 0) continue;
    return MakeInvalidArgument(
        "the controller's configuration has no [[territory]] named {}; it has {}", QuoteText(name),
        names.empty() ? "none" : fmt::to_string(fmt::join(names, ", ")));
  }
  return ValidateWindow(decoded_rights);
}

Result<HttpResponse> PublicationServer::GetUploadPlan(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  pb::UploadPlan plan;
  for (const std::string& name : RankUploadOrigins(roster, request.path_parameters[0])) {
    (*plan.add_origins() = roster.addresses.at(name))
        .set_site(roster.GetSite(name, context_.config));
    (*plan.mutable_write_tokens_by_origin())[name] =
        SignOriginToken(context_.secret, OriginTokenKind::kWrite, name);
  }
  const int min_count = GetMinReplicaCount(roster);
  plan.set_replica_count(
      std::clamp(plan.origins_size(), min_count, context_.config.catalog.replica_count));
  plan.set_min_replica_count(min_count);
  plan.set_upload_token(context_.client.tokens().GetCurrentToken());
  return MakeMessageResponse(plan);
}

Result<HttpResponse> PublicationServer::PublishVersion(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto version, ParseMessageBody<pb::VersionRecord>(request.body));
  WL_RETURN_IF_ERROR(ValidateRights(version.rights()));
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  WL_ASSIGN_OR_RETURN(const auto title, updater_.LoadVersion(version, roster));
  const uint64_t number = version.manifest().version();
  if (!title || title->id() != title_id) {
    return MakeInvalidArgument("{} is not a version of title {}", FormatHexWord(number),
                               QuoteText(title_id));
  }
  WL_RETURN_IF_ERROR(title->VerifyChecksums());
  WL_RETURN_IF_ERROR(RegisterHolders(version, roster));
  const auto publish = [&](pb::TitleRecord& record) -> Status {
    WL_RETURN_IF_ERROR(CheckHolders(version));
    if (pb::VersionRecord* existing = FindMutableVersion(record, number))
      EraseFailedOrigins(request, *existing);
    SetCurrentVersion(record, version);
    if (version.has_rights()) SetRights(record, version.rights());
    return {};
  };
  return ChangePublication(request, publish, "Published " + DescribeVersion(version.manifest()));
}

int PublicationServer::GetMinReplicaCount(const OriginRoster& roster) const {
  const auto origin_count =
      static_cast<int>(std::max(roster.addresses.size(), context_.config.origins.size()));
  return std::clamp(origin_count, 1,
                    std::min(context_.config.catalog.replica_count, kMinDurableReplicaCount));
}

std::vector<std::string> PublicationServer::RankUploadOrigins(OriginRoster roster,
                                                              const std::string& title_id) const {
  const auto rank_origins = [&] {
    return roster.MakePlacement(context_.config).SelectOrigins(title_id, SIZE_MAX);
  };
  std::vector<std::string> names = rank_origins();
  if (std::ssize(names) >= GetMinReplicaCount(roster)) return names;
  roster.drained_names.clear();
  for (const std::string& name : rank_origins()) {
    if (std::ranges::count(names, name) == 0) names.push_back(name);
  }
  return names;
}

Result<bool> PublicationServer::HasDurableReplicas(const pb::VersionRecord& version) const {
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  const int min_count = GetMinReplicaCount(roster);
  OriginAddressMap listed = roster.addresses;
  std::erase_if(listed, [&](const auto& entry) { return !HasIntactReplica(version, entry.first); });
  std::mutex mutex;
  Status verification_status;
  const auto holders = SelectOriginsByProbe(listed, [&](const pb::OriginAddress& origin) {
    const Result<bool> is_intact =
        context_.client.VerifyReplica(origin, version.manifest(), kVerificationTimeout);
    const std::scoped_lock lock(mutex);
    if (!is_intact) verification_status = is_intact.error();
    return is_intact && *is_intact;
  });
  if (std::ssize(holders) >= min_count) return true;
  // The publisher would encode an intact title again, and replace it.
  if (!verification_status) {
    return MakeError(ErrorCode::kUnavailable, "{}; repeat the command later",
                     verification_status.error().message);
  }
  const auto reachable = SelectOriginsByProbe(
      roster.addresses,
      [&](const pb::OriginAddress& origin) { return context_.client.IsReachable(origin); });
  if (std::ssize(reachable) >= min_count) return false;
  return MakeError(ErrorCode::kUnavailable, "title {} needs {} origins, but only {} answer",
                   QuoteText(version.manifest().title_id()), min_count, reachable.size());
}

Status PublicationServer::CheckHolders(const pb::VersionRecord& version) const {
  WL_ASSIGN_OR_RETURN(const OriginRoster roster, ReadRoster());
  const std::vector<std::string> usable = RankUploadOrigins(roster, version.manifest().title_id());
  const auto holder_count = std::ranges::count_if(
      usable, [&](const std::string& name) { return HasIntactReplica(version, name); });
  if (holder_count >= GetMinReplicaCount(roster)) return {};
  return MakeError(ErrorCode::kConflict,
                   "only {} origins that are neither drained nor revoked hold {}; it needs {}",
                   holder_count, DescribeVersion(version.manifest()), GetMinReplicaCount(roster));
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

Result<HttpResponse> PublicationServer::ConfirmPublication(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto confirmation,
                      ParseMessageBody<pb::TitleConfirmation>(request.body));
  WL_ASSIGN_OR_RETURN(const auto revision, FindHexParameter(request, "revision"));
  if (!revision) return MakeInvalidArgument("the query lacks the parameter revision");
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const bool is_added,
                      store_.AddConfirmation(title_id, *revision, confirmation));
  if (!is_added) return MakeStaleRequestResponse();
  // The command may repeat one that has changed the record, and has failed to copy it.
  WL_ASSIGN_OR_RETURN(const pb::TitleRecord record, store_.ReadRecord(title_id));
  if (record.current_version() != 0) WL_RETURN_IF_ERROR(LogOnOrigins(record));
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::RecordSource(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(const auto source, ParseMessageBody<pb::TitleSource>(request.body));
  WL_ASSIGN_OR_RETURN(const auto version, FindHexParameter(request, "version"));
  if (!version) return MakeInvalidArgument("the query lacks the parameter version");
  WL_RETURN_IF_ERROR(store_.UpdateRecord(request.path_parameters[0], [&](pb::TitleRecord& record) {
    pb::VersionRecord* current = FindMutableVersion(record, record.current_version());
    if (current && record.current_version() == *version) *current->mutable_source() = source;
  }));
  return MakeEmptyResponse();
}

Result<HttpResponse> PublicationServer::ChangeLabel(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  WL_ASSIGN_OR_RETURN(const auto update, ParseMessageBody<pb::TitleUpdate>(request.body));
  WL_RETURN_IF_ERROR(ValidateRights(update.rights()));
  const auto set_label = [&](pb::TitleRecord& record) -> Status {
    pb::VersionRecord* current = FindMutableVersion(record, record.current_version());
    if (!current) return MakeNotPublishedError(title_id);
    current->mutable_label()->set_name(update.name());
    current->mutable_label()->set_description(update.description());
    if (update.has_rights()) SetRights(record, update.rights());
    return {};
  };
  return ChangePublication(
      request, set_label,
      update.has_rights()
          ? fmt::format("Set the rights of title {} to {}", QuoteText(title_id),
                        FormatRights(DecodeRights(update.rights())))
          : fmt::format("Renamed title {} to {}", QuoteText(title_id), QuoteText(update.name())));
}

Result<HttpResponse> PublicationServer::RemovePublication(const ServerRequest& request) {
  const std::string& title_id = request.path_parameters[0];
  const auto remove = [&](pb::TitleRecord& record) -> Status {
    // With a precondition, the sender knows that, and repeats a removal whose reply was lost.
    const bool is_repeated =
        record.revision() != 0 && FindQueryParameter(request.target, "revision");
    if (record.current_version() == 0 && !is_repeated) return MakeNotPublishedError(title_id);
    record.clear_current_version();
    return {};
  };
  return ChangePublication(request, remove, "Removed title " + QuoteText(title_id));
}

Result<HttpResponse> PublicationServer::RefreshRegistry(const ServerRequest& request) {
  return ServeRefreshRequest(request, store_, updater_, hooks_.is_leader());
}

Result<HttpResponse> PublicationServer::GetBackup(const ServerRequest& /*request*/) {
  WL_ASSIGN_OR_RETURN(pb::StoreBackup backup, ReadBackup(store_));
  WL_ASSIGN_OR_RETURN(*backup.mutable_revocations(), hooks_.read_revocations());
  WL_ASSIGN_OR_RETURN(const std::vector<int64_t> store_times_us, hooks_.read_store_times());
  backup.mutable_store_times_us()->Assign(store_times_us.begin(), store_times_us.end());
  for (pb::TitleRecord& record : *backup.mutable_withdrawn_titles())
    record.set_is_taken_down(hooks_.is_taken_down(record.title_id()));
  return MakeMessageResponse(backup);
}

Task<Result<HttpResponse>> PublicationServer::ReceiveBackup(ServerRequest& request) {
  WL_CO_ASSIGN_OR_RETURN(const IncomingFile incoming, context_.directory.CreateIncomingFile());
  WL_CO_RETURN_IF_ERROR(
      co_await request.SaveBody(incoming.descriptor.get(), kMaxCatalogMessageSize));
  Result<HttpResponse> response;
  const std::function<void()> restore = [&] {
    response = RestoreTitles(request, incoming.GetPath());
  };
  co_await RunInBackground(restore);
  co_return response;
}

Result<HttpResponse> PublicationServer::RestoreTitles(const ServerRequest& request,
                                                      const std::filesystem::path& backup_path) {
  WL_ASSIGN_OR_RETURN(const auto fence, FindHexParameter(request, "fence"));
  WL_ASSIGN_OR_RETURN(const std::string body, ReadFile(backup_path, kMaxCatalogMessageSize));
  WL_ASSIGN_OR_RETURN(const auto backup, ParseMessageBody<pb::StoreBackup>(body));
  WL_RETURN_IF_ERROR(ValidateBackup(backup));
  // First, so that a revoked origin supplies no record.
  WL_ASSIGN_OR_RETURN(const OriginRoster witnesses, ReadRoster());
  WL_ASSIGN_OR_RETURN(const auto revoked_nodes,
                      hooks_.restore_revocations(CollectRevokedNodes(context_, witnesses.addresses,
                                                                     backup.revocations())));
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
  // Before the records, because a mark without its setting is erased.
  WL_ASSIGN_OR_RETURN(const RecoveredTakedowns takedowns, recovery.ListTakedowns(store_));
  WL_RETURN_IF_ERROR(RemoveOutdatedTitles(store_, takedowns));
  WL_ASSIGN_OR_RETURN(const auto taken_down_titles, hooks_.restore_takedowns(takedowns));
  WL_RETURN_IF_ERROR(hooks_.wait_for_takedowns());
  const TitleStore store = store_.TrackEvents();
  WL_ASSIGN_OR_RETURN(pb::RestoreReply reply, recovery.WriteRecords(store, hooks_.on_publication,
                                                                    fence, hooks_.is_taken_down));
  const Status log_status = WaitForEvents(store, hooks_);
  const auto& store_times_us = backup.store_times_us();
  WL_RETURN_IF_ERROR(
      hooks_.mark_store_restored(std::span(store_times_us.data(), store_times_us.size())));
  reply.mutable_revoked_nodes()->Assign(revoked_nodes.begin(), revoked_nodes.end());
  reply.mutable_taken_down_titles()->Assign(taken_down_titles.begin(), taken_down_titles.end());
  for (const auto& [name, error] : errors_by_origin) reply.add_unreachable_origins(name);
  WL_RETURN_IF_ERROR(RefreshControllers(context_));
  WL_RETURN_IF_ERROR(log_status);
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

Result<bool> PublicationServer::MatchesPrecondition(const ServerRequest& request,
                                                    const pb::TitleRecord& record) const {
  WL_ASSIGN_OR_RETURN(const auto revision, FindHexParameter(request, "revision"));
  WL_ASSIGN_OR_RETURN(const auto expected_fence, FindHexParameter(request, "fence"));
  WL_ASSIGN_OR_RETURN(const auto confirmation_sum, FindHexParameter(request, "confirmation"));
  if (revision && *revision != record.revision()) return false;
  if (confirmation_sum) {
    WL_ASSIGN_OR_RETURN(const auto state, store_.ReadConfirmation(record.title_id()));
    if (SumConfirmation(state.confirmation()) != *confirmation_sum) return false;
  }
  if (!expected_fence) return true;
  WL_ASSIGN_OR_RETURN(const uint64_t fence, store_.ReadFence());
  return fence == *expected_fence;
}

Result<HttpResponse> PublicationServer::ChangePublication(const ServerRequest& request,
                                                          const RecordChange& change,
                                                          std::string_view log_message) {
  const std::string& title_id = request.path_parameters[0];
  Result<bool> is_changed;
  pb::TitleRecord new_record;
  const auto apply_change = [&](pb::TitleRecord& record) -> Result<bool> {
    WL_ASSIGN_OR_RETURN(const bool is_expected, MatchesPrecondition(request, record));
    if (!is_expected) return false;
    WL_RETURN_IF_ERROR(change(record));
    AdvanceRevision(record);
    new_record = record;
    return true;
  };
  const TitleStore store = store_.TrackEvents();
  WL_RETURN_IF_ERROR(store.UpdateRecord(
      title_id, [&](pb::TitleRecord& record) { is_changed = apply_change(record); }));
  if (!is_changed) return is_changed.error();
  if (!*is_changed) return MakeStaleRequestResponse();
  spdlog::info("{}", log_message);
  hooks_.on_publication(new_record);
  std::future<Status> copy_status =
      std::async(std::launch::async, [&] { return LogOnOrigins(new_record); });
  const Status log_status = WaitForEvents(store, hooks_);
  WL_RETURN_IF_ERROR(RefreshControllers(context_, title_id));
  WL_RETURN_IF_ERROR(log_status);
  if (const Status status = copy_status.get(); !status)
    return status.error().WithContext("the change is in effect");
  return MakeEmptyResponse();
}

// The other origins, and one that misses the request, find the change by polling.
Status PublicationServer::LogOnOrigins(const pb::TitleRecord& record) {
  const OriginAddressMap origins = SelectTrustedOrigins(updater_.GetRoster()).addresses;
  OriginAddressMap holders = origins;
  std::erase_if(holders, [&](const auto& entry) {
    return std::ranges::none_of(record.versions(), [&](const auto& version) {
      return ListHolders(version).contains(entry.first);
    });
  });
  const HttpRequest request{
      .method = "POST", .target = "/v1/inventory", .body = record.SerializeAsString()};
  const auto is_accepted = [](const auto& entry) { return entry.second.status == 204; };
  const auto send_record = [&](const OriginAddressMap& receivers, Duration timeout) {
    return std::ranges::any_of(SendToOrigins(context_, receivers, request, timeout), is_accepted);
  };
  if (send_record(holders, kCopyTimeout) || send_record(origins, kRepeatedCopyTimeout)) return {};
  return MakeMissingCopyError();
}

}  // namespace wavelength
