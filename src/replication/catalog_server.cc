#include "replication/catalog_server.h"

#include <google/protobuf/util/delimited_message_util.h>

#include <ranges>

#include "base/quoted_text.h"
#include "replication/abandoned_event_reporter.h"
#include "replication/catalog_recovery.h"
#include "replication/message_body.h"
#include "replication/replica_tokens.h"

namespace wavelength {
namespace {

// By title ID.
Result<std::map<std::string, pb::ReplicaReport>> ParseReports(const std::string& body) {
  std::map<std::string, pb::ReplicaReport> reports;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()),
                                               static_cast<int>(body.size()));
  while (std::cmp_less(input.CurrentPosition(), body.size())) {
    pb::ReplicaReport report;
    if (!google::protobuf::util::ParseDelimitedFromCodedStream(&report, &input, nullptr) ||
        reports.size() == TitleStore::kMaxUpdatedRecordCount) {
      return MakeInvalidArgument("the body is not a sequence of at most {} ReplicaReport messages",
                                 TitleStore::kMaxUpdatedRecordCount);
    }
    reports[report.title_id()] = report;
  }
  return reports;
}

bool ListsUnknownOrigin(const pb::TitleRecord& record, const OriginRoster& roster) {
  return std::ranges::any_of(record.versions(), [&](const pb::VersionRecord& version) {
    return !std::ranges::includes(std::views::keys(roster.addresses), ListHolders(version));
  });
}

}  // namespace

void CatalogServer::AddRoutes(HttpRouter& router, ControllerHooks hooks) {
  hooks_ = std::move(hooks);
  const auto add_route = [&](const char* pattern, Handler handler) {
    router.AddRoute("POST", pattern, std::bind_front(&CatalogServer::ServeRequest, this, handler));
  };
  add_route("/v1/origins/{name}/address", &CatalogServer::RegisterOrigin);
  add_route("/v1/origins/{name}/catalog", &CatalogServer::ReadUpdate);
  add_route("/v1/origins/{name}/replicas", &CatalogServer::RecordReplicas);
}

// Each origin gets one thread. With MakeBlockingHandler, origins that wait for a slow store would
// take the threads of the operator's requests.
Task<HttpResponse> CatalogServer::ServeRequest(Handler handler, ServerRequest& request) {
  if (const Status status = AdmitRequest(request); !status)
    co_return MakeErrorResponse(status.error());
  const std::string& origin = request.path_parameters[0];
  HttpResponse response;
  const std::function<void()> call = [&] {
    response = ToResponse((this->*handler)(origin, request.body));
    const std::scoped_lock lock(mutex_);
    active_origins_.erase(origin);
  };
  co_await RunInBackground(call);
  co_return response;
}

Status CatalogServer::AdmitRequest(const ServerRequest& request) {
  const std::string& origin = request.path_parameters[0];
  if (!VerifyOriginToken(secret_, OriginTokenKind::kCatalog, origin, GetBearerToken(request))) {
    hooks_.on_origin_token_refusal(request);
    return MakeError(ErrorCode::kPermissionDenied, "the request lacks the token of origin {}",
                     QuoteText(origin));
  }
  if (hooks_.is_revoked(origin))
    return MakeError(ErrorCode::kPermissionDenied, "an operator has revoked the node");
  if (!hooks_.is_leader())
    return MakeError(ErrorCode::kUnavailable, "this controller does not lead its shard");
  const std::scoped_lock lock(mutex_);
  if (active_origins_.insert(origin).second) return {};
  return MakeError(ErrorCode::kUnavailable, "another request of origin {} is in progress",
                   QuoteText(origin));
}

Result<HttpResponse> CatalogServer::RegisterOrigin(const std::string& origin,
                                                   const std::string& body) const {
  WL_ASSIGN_OR_RETURN(auto address, ParseMessageBody<pb::OriginAddress>(body));
  address.set_name(origin);
  address.clear_read_token();
  WL_RETURN_IF_ERROR(store_.RegisterOrigin(address));
  return MakeEmptyResponse();
}

Result<HttpResponse> CatalogServer::ReadUpdate(const std::string& origin,
                                               const std::string& body) const {
  WL_ASSIGN_OR_RETURN(const auto query, ParseMessageBody<pb::CatalogQuery>(body));
  WL_ASSIGN_OR_RETURN(pb::CatalogUpdate update, store_.ReadUpdate(query));
  for (pb::OriginAddress& source : *update.mutable_origins())
    source.set_read_token(SignReadToken(secret_, source.name(), origin));
  return MakeMessageResponse(update);
}

Status CatalogServer::RestoreTakedowns(
    const std::map<std::string, pb::ReplicaReport>& reports) const {
  RecoveredTakedowns takedowns;
  for (const auto& [title_id, report] : reports) {
    if (!report.has_recovered_record() || report.recovered_record().title_id() != title_id)
      continue;
    WL_ASSIGN_OR_RETURN(const pb::TitleRecord record, store_.ReadRecord(title_id));
    if (IsRestoredRecord(record))
      AddRecoveredTakedown(record, report.recovered_record(), takedowns);
  }
  WL_RETURN_IF_ERROR(RemoveOutdatedTitles(store_, takedowns));
  if (!takedowns.empty()) WL_RETURN_IF_ERROR(hooks_.restore_takedowns(takedowns));
  return {};
}

Result<HttpResponse> CatalogServer::RecordReplicas(const std::string& origin,
                                                   const std::string& body) const {
  WL_ASSIGN_OR_RETURN(const auto reports, ParseReports(body));
  WL_RETURN_IF_ERROR(RestoreTakedowns(reports));
  const auto title_ids = std::views::keys(reports);
  Result<OriginRoster> roster = store_.ReadRoster();
  std::map<std::string, pb::TitleRecord> changed_records;  // By title ID.
  const auto apply_report = [&](pb::TitleRecord& record) {
    const std::pair old_state(record.revision(), record.current_version());
    // Read after `record`, so that it includes each origin that has added itself to `record`.
    if (roster && ListsUnknownOrigin(record, *roster)) roster = store_.ReadRoster();
    if (roster) ApplyReplicaReport(record, origin, reports.at(record.title_id()), *roster);
    changed_records.erase(record.title_id());  // An earlier attempt was not committed.
    if (old_state != std::pair(record.revision(), record.current_version()))
      changed_records[record.title_id()] = record;
  };
  const TitleStore store = store_.TrackEvents();
  WL_RETURN_IF_ERROR(store.UpdateRecords({title_ids.begin(), title_ids.end()}, apply_report));
  for (const auto& [title_id, record] : changed_records) {
    // A record that was not adopted has changed only in its revision.
    if (IsRestoredRecord(record)) hooks_.on_publication(record);
  }
  if (!changed_records.empty()) WL_RETURN_IF_ERROR(WaitForEvents(store, hooks_));
  if (!roster) return roster.error();
  return MakeEmptyResponse();
}

}  // namespace wavelength
