#include "admission/cache/copy_size.h"
#include "base/quoted_text.h"
#include "base/unit_text.h"
#include "base/valid_name.h"
#include "controller/core/calls/problems.h"
#include "controller/driver/api/api_context.h"
#include "controller/driver/settings/settings_publisher.h"
#include "controller/driver/settings/settings_reconciler.h"
#include "controller/driver/settings/silent_relay_checker.h"
#include "controller/driver/status/status_format.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"
#include "protocol/json_reader.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

// Marks the second attempt of a command whose node no shard knows.
constexpr char kUnknownTargetParameter[] = "unknown_target";
// After these times the sender may have given up, and its later commands may have been confirmed. A
// controller abandons a leader that is silent for a second, and a command waits for a minute.
constexpr Duration kMaxForwardedRequestAge = 1s;
constexpr Duration kMaxForwardingDelay = 45s;
constexpr char kDelayMessage[] = "the command has waited too long to be executed";

using ShardResponses = std::map<uint32_t, HttpResponse>;

Result<pb::OperatorRecord> DecodeSetting(const ServerRequest& request) {
  const auto* kind = std::ranges::find(kSettingKinds, request.path_parameters[0]);
  if (kind == kSettingKinds.end()) {
    return MakeError(ErrorCode::kNotFound, "the setting {} is not one of {}",
                     QuoteText(request.path_parameters[0]), fmt::join(kSettingKinds, ", "));
  }
  pb::OperatorRecord setting;
  setting.set_kind(static_cast<pb::OperatorRecord::Kind>(kind - kSettingKinds.begin()));
  // A reverse proxy can decode the slash of a link's name.
  setting.set_target(fmt::to_string(fmt::join(std::span(request.path_parameters).subspan(1), "/")));
  setting.set_is_enabled(request.method == "PUT");
  if (setting.kind() == pb::OperatorRecord::CAP_LINK && setting.is_enabled()) {
    JsonReader body(request.body);
    body.RequireFields({"rate_bps"});
    setting.set_rate_bps(body.GetInteger("rate_bps", 1, (10'000_Gbps).count()).value_or(0));
    WL_RETURN_IF_ERROR(body.status());
  }
  if (setting.kind() == pb::OperatorRecord::DRAIN_NODE && setting.is_enabled())
    setting.set_is_idle(JsonReader(request.body).GetBool("stopped").value_or(false));
  return setting;
}

// Responds with 204 if a relay can cache the title beside the other pinned ones.
Result<HttpResponse> CheckPinFits(const ApiContext& context, const std::string& title_id,
                                  const ServerRequest&) {
  const TitleRegistry& titles = context.titles.registry();
  const AdmissionConfig& config = context.config.admission;
  WL_ASSIGN_OR_RETURN(const auto status, context.monitor.GetStatus());
  PinStatus pins = ComputePinStatus(*status, titles, config, title_id);
  for (const RelayConfig& relay : context.config.relays) {  // Also those of other shards.
    pins.largest_cache_size =
        std::max(pins.largest_cache_size, ComputeCacheSize(config, relay.buffer_size));
  }
  if (pins.size <= pins.largest_cache_size || !titles.FindById(title_id)) {
    return MakeEmptyResponse();
  }
  return EncodeProblem(
      {ProblemReason::kBufferTooSmall,
       fmt::format("{} does not fit: the pinned titles would need {}, and "
                   "admission.max_cache_fraction of the largest relay buffer is {}",
                   QuoteText(title_id), FormatBytes(pins.size),
                   FormatBytes(pins.largest_cache_size))});
}

// A retired or stopped node is unknown to a new log, and needs its settings before it registers.
bool MayTargetBeUnknown(const ClusterConfig& config, const pb::OperatorRecord& setting) {
  if (!setting.is_enabled()) return false;
  const std::string& target = setting.target();
  const std::string name = target.substr(0, target.find('/'));
  const bool is_relay = std::ranges::count(config.relays, name, &RelayConfig::name) > 0;
  const bool is_origin = std::ranges::count(config.origins, name, &OriginConfig::name) > 0;
  switch (setting.kind()) {
    case pb::OperatorRecord::REVOKE_NODE:
      return !target.empty() && IsValidName(target) && !config.IsControlPlaneNode(target);
    case pb::OperatorRecord::DRAIN_NODE:
      return (is_relay || is_origin) && target == name;
    case pb::OperatorRecord::CAP_LINK:
      return ((is_relay || is_origin) && target == name + "/egress") ||
             (is_relay && target == name + "/ingress");
    default:
      return false;
  }
}

// Relays carry out a takedown, and origins a revocation.
Result<HttpResponse> ExecuteSetting(const ApiContext& context, const pb::OperatorRecord& setting,
                                    const ServerRequest& request) {
  const bool accepts_unknown_target = FindQueryParameter(request.target, kUnknownTargetParameter) &&
                                      MayTargetBeUnknown(context.config, setting);
  if (auto problem = context.reconciler.ExecuteCommand(setting, accepts_unknown_target)) {
    return EncodeProblem(*problem);
  }
  const bool is_takedown = setting.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE;
  if (!is_takedown && setting.kind() != pb::OperatorRecord::REVOKE_NODE) return MakeEmptyResponse();
  const Status copy_status = context.settings_publisher.PublishSetting(setting);
  if (setting.is_enabled()) {
    const pb::NodeRole role = is_takedown ? pb::ROLE_RELAY : pb::ROLE_ORIGIN;
    std::optional<Problem> problem = RunBlocking(context.core.AwaitNodes(role)).problem;
    if (!problem) {
      problem = context.relay_checker.WaitUntilIdle(is_takedown ? std::nullopt
                                                                : std::optional(setting.target()));
    }
    if (problem) return EncodeProblem(*problem);
  }
  if (copy_status) return MakeEmptyResponse();
  return EncodeProblem(
      MakeTransientProblem(ProblemReason::kNodeUnavailable, copy_status.error().message));
}

// Release 0.3.0 could publish one title ID in several spellings, and a takedown or an undo must
// reach them all; see TitleRegistry::ResolveId.
std::vector<std::string> ResolveTargets(const ApiContext& context,
                                        const pb::OperatorRecord& setting) {
  const bool is_takedown = setting.kind() == pb::OperatorRecord::TAKE_DOWN_TITLE;
  if (!is_takedown && setting.kind() != pb::OperatorRecord::PIN_TITLE) return {setting.target()};
  const TitleRegistry& registry = context.titles.registry();
  std::vector<std::string> targets = registry.ListSpellings(setting.target());
  std::erase_if(targets, [&](const std::string& id) {
    return setting.is_enabled() ? !is_takedown || !registry.HasTitle(id)
                                : !context.settings.HasSetting(setting.kind(), id);
  });
  if (targets.empty()) targets.push_back(registry.ResolveId(setting.target()));
  return targets;
}

// Returns the first failure. A takedown that fails stays in force, so the other targets follow.
Result<HttpResponse> ExecuteOnLeader(const ApiContext& context, pb::OperatorRecord setting,
                                     const ServerRequest& request) {
  HttpResponse result = MakeEmptyResponse();
  for (const std::string& target : ResolveTargets(context, setting)) {
    setting.set_target(target);
    WL_ASSIGN_OR_RETURN(HttpResponse response, ExecuteSetting(context, setting, request));
    if (result.status == 204) result = std::move(response);
  }
  return result;
}

bool HasRecorded(const HttpResponse& response) {
  return response.status == 204 || JsonReader(response.body).GetString("reason") ==
                                       GetReasonName(ProblemReason::kNodeUnavailable);
}

// `failures` are those of the shards that have not confirmed the command.
HttpResponse DescribeFailure(const ShardResponses& failures, bool is_recorded) {
  std::string detail = is_recorded ? "the command is recorded, but not yet in force everywhere"
                                   : "the outcome is unknown: the command may be recorded";
  std::string reason(GetReasonName(ProblemReason::kNodeUnavailable));
  for (const auto& [shard, response] : failures) {
    JsonReader body(response.body);
    if (response.status == 503) reason = body.GetString("reason").value_or(reason);
    detail += fmt::format("; shard {}: {}", shard,
                          body.GetString("detail", response.body.size()).value_or("no answer"));
  }
  HttpResponse response = MakeProblemResponse(503, reason, detail);
  boost::json::value body = ParseJson(response.body).value();
  body.as_object()["outcome"] = is_recorded ? "partial" : "unknown";
  response.body = FormatJson(body);
  response.headers.Add("Retry-After", "1");
  return response;
}

// The first leader that knows the target stores the command, after which the others accept it.
Task<HttpResponse> ExecuteOnAllShards(const ApiContext& context, const pb::OperatorRecord& setting,
                                      const HttpHandler& execute, ServerRequest& request) {
  ShardRouter& router = context.shard_router;
  ShardResponses responses;
  bool is_recorded = false;
  bool is_unknown_target = true;
  for (const uint32_t shard : router.ListShards(request)) {
    HttpResponse response = co_await router.RouteToLeader(shard, request, execute);
    is_recorded |= HasRecorded(response);
    is_unknown_target &= response.status == 404;
    if (response.status / 100 == 4 && response.status != 404 && !is_recorded) co_return response;
    responses[shard] = std::move(response);
  }
  if (is_unknown_target) {
    if (!MayTargetBeUnknown(context.config, setting)) co_return responses.begin()->second;
    request.target = fmt::format("{}?{}=1", request.target.substr(0, request.target.find('?')),
                                 kUnknownTargetParameter);
  }
  for (auto& [shard, response] : responses) {
    if (response.status != 404 || !(is_recorded || is_unknown_target)) continue;
    response = co_await router.RouteToLeader(shard, request, execute);
    is_recorded |= HasRecorded(response);
  }
  ShardResponses failures;
  for (const auto& [shard, response] : responses) {
    const bool is_needed = response.status != 404 || is_recorded;
    if (response.status != 204 && is_needed) failures[shard] = response;
  }
  if (failures.empty() && !is_recorded) co_return responses.begin()->second;
  if (!failures.empty()) co_return DescribeFailure(failures, is_recorded);
  HttpResponse success = MakeEmptyResponse();
  if (is_unknown_target) success.headers.Add(kUnknownTargetHeader, "1");
  co_return success;
}

Task<HttpResponse> ChangeSetting(const ApiContext& context, ServerRequest& request) {
  const Result<pb::OperatorRecord> setting = DecodeSetting(request);
  if (!setting) co_return MakeErrorResponse(setting.error());
  const bool is_forwarded = context.shard_router.IsForwarded(request);
  if (setting->kind() == pb::OperatorRecord::PIN_TITLE && setting->is_enabled() && !is_forwarded) {
    const HttpHandler check_pin = MakeBlockingHandler(std::bind_front(
        CheckPinFits, std::cref(context), ResolveTargets(context, *setting).front()));
    HttpResponse response = co_await check_pin(request);
    if (response.status != 204) co_return response;
  }
  const HttpHandler execute_now =
      MakeBlockingHandler(std::bind_front(ExecuteOnLeader, std::cref(context), *setting));
  const HttpHandler execute = [&](ServerRequest&) -> Task<HttpResponse> {
    if (is_forwarded && request.GetAge() > kMaxForwardedRequestAge) {
      co_return EncodeProblem(MakeTransientProblem(ProblemReason::kNotLeader, kDelayMessage));
    }
    if (context.shard_router.GetForwardingDelay(request) > kMaxForwardingDelay) {
      co_return MakeOverloadResponse(kDelayMessage);
    }
    co_return co_await execute_now(request);
  };
  if (is_forwarded) {
    co_return co_await context.shard_router.RouteToLeader(context.self.shard, request, execute);
  }
  co_return co_await ExecuteOnAllShards(context, *setting, execute, request);
}

}  // namespace

void AddSettingRoutes(HttpRouter& router, const ApiContext& context) {
  for (const char* pattern :
       {"/v1/settings/{kind}/{target}", "/v1/settings/{kind}/{node}/{direction}"}) {
    for (const char* method : {"PUT", "DELETE"}) {
      router.AddRoute(method, pattern, std::bind_front(ChangeSetting, std::cref(context)),
                      {.bearer_token = context.operator_token});
    }
  }
}

}  // namespace wavelength
