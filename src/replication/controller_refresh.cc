#include "replication/controller_refresh.h"

#include <thread>

#include "base/number_text.h"
#include "base/parallel_for.h"
#include "replication/rights_record.h"
#include "replication/title_record.h"

namespace wavelength {
namespace {

constexpr char kStandbyHeader[] = "Wavelength-Standby";
constexpr int kLoadingStatus = 202;
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryDelay = 100ms;
// Starts again with each reply that reports progress. Both end before the caller's timeout.
constexpr Duration kLoadTimeout = 15s;
constexpr Duration kMaxTotalLoadTime = 25min;

Status CheckLoaded(const TitleRegistry& registry, const pb::TitleRecord& record) {
  const auto placed = registry.FindById(record.title_id());
  const auto rights = registry.FindRights(record.title_id());
  if ((rights ? *rights : TitleRights()) != DecodeRights(record.rights()))
    return MakeError(ErrorCode::kUnavailable, "it has not loaded the rights");
  const pb::VersionRecord* current = FindVersion(record, record.current_version());
  if (!current) {
    if (!placed || !FindVersion(record, placed->title->version())) return {};
    return MakeError(ErrorCode::kUnavailable, "it has not loaded the removal");
  }
  const pb::TitleLabel& label = current->label();
  if (placed && placed->title->version() == record.current_version() &&
      std::ranges::equal(placed->origins, current->origins()) &&
      (!current->has_label() ||
       (placed->name() == label.name() && placed->description() == label.description()))) {
    return {};
  }
  return MakeError(ErrorCode::kUnavailable, "it has not loaded version {}; its log has the cause",
                   FormatHexWord(record.current_version()));
}

Result<HttpResponse> LoadRecords(const ServerRequest& request, const TitleStore& store,
                                 RegistryUpdater& updater) {
  const std::optional<std::string> title_id = FindQueryParameter(request.target, "title");
  if (!title_id) {
    WL_RETURN_IF_ERROR(store.ReadFence());  // RunStep only logs that the store is unreachable.
    updater.RunStep();
    return updater.has_queued_records() ? HttpResponse{.status = kLoadingStatus}
                                        : MakeEmptyResponse();
  }
  WL_ASSIGN_OR_RETURN(const pb::TitleRecord record, store.ReadRecord(*title_id));
  if (!CheckLoaded(updater.registry(), record)) updater.RunStep();
  WL_RETURN_IF_ERROR(CheckLoaded(updater.registry(), record));
  return MakeEmptyResponse();
}

struct RefreshRound {
  Status status;
  bool is_loading = false;
  bool has_outdated_standby = false;
};

RefreshRound SendRefreshRequests(ReplicationContext& context, const HttpRequest& request) {
  const std::vector<ControllerConfig>& controllers = context.config.controllers;
  std::vector<Result<HttpResponse>> responses(controllers.size());
  RunInParallel(controllers.size(), controllers.size(), [&](size_t index) {
    responses[index] = context.client.http().SendBlocking(
        context.config.GetInternalUrl(controllers[index]), request, {.timeout = kRequestTimeout});
  });
  const auto is_from_leader = [&](size_t index) {
    return responses[index] && responses[index]->headers.Get(kStandbyHeader).empty();
  };
  std::set<int> shards_with_leader;
  for (size_t index = 0; index < controllers.size(); ++index) {
    if (is_from_leader(index)) shards_with_leader.insert(controllers[index].shard);
  }
  RefreshRound round;
  for (size_t index = 0; index < controllers.size(); ++index) {
    const Result<HttpResponse>& response = responses[index];
    if (!response && response.error().code == ErrorCode::kUnavailable) continue;
    Status status = response ? CheckHttpStatus(*response) : response.error();
    if (response && response->status == kLoadingStatus) {
      round.is_loading = true;
      status = MakeError(ErrorCode::kUnavailable, "it is still loading the titles");
    } else if (!is_from_leader(index) && shards_with_leader.contains(controllers[index].shard)) {
      round.has_outdated_standby |= !status;
      continue;  // It finds the change by polling.
    }
    // One that has yet to reload a rotated token also finds it by polling.
    if (!status && status.error().code != ErrorCode::kPermissionDenied)
      round.status = status.error().WithContext(controllers[index].name);
  }
  return round;
}

}  // namespace

HttpResponse ServeRefreshRequest(const ServerRequest& request, const TitleStore& store,
                                 RegistryUpdater& updater, bool is_leader) {
  HttpResponse response = ToResponse(LoadRecords(request, store, updater));
  if (!is_leader) response.headers.Add(kStandbyHeader, "1");
  return response;
}

Status RefreshControllers(ReplicationContext& context, const std::string& title_id) {
  HttpRequest request{.method = "POST", .target = "/v1/catalog/refresh"};
  if (!title_id.empty()) request.target += "?title=" + EncodeUrlComponent(title_id);
  AddBearerToken(request, context.route_tokens.GetCurrentToken());
  const Instant start = ReadClock();
  Instant deadline = start + kLoadTimeout;
  while (true) {
    const RefreshRound round = SendRefreshRequests(context, request);
    if (round.status && round.has_outdated_standby)
      std::this_thread::sleep_until(start + kRegistryLifetime);
    if (round.status) return {};
    if (round.is_loading)
      deadline = std::min(ReadClock() + kLoadTimeout, start + kMaxTotalLoadTime);
    if (ReadClock() >= deadline) {
      return MakeError(ErrorCode::kUnavailable,
                       "the change is recorded, but not yet in effect for all viewers: {}",
                       round.status.error().message);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

}  // namespace wavelength
