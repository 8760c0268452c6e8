#include "controller/driver/settings/silent_relay_checker.h"

#include <cstring>
#include <thread>

#include "base/parallel_for.h"
#include "controller/core/calls/problems.h"
#include "controller/driver/settings/setting_store.h"

namespace wavelength {
namespace {

constexpr Duration kRequestTimeout = 1s;
// A revoked relay learns of that with its next connection to a controller.
constexpr Duration kCheckTimeout = 4s;
constexpr Duration kRetryDelay = 100ms;
constexpr size_t kThreadCount = 32;
constexpr Duration kDrainPollInterval = 1s;

}  // namespace

std::optional<Problem> SilentRelayChecker::WaitUntilIdle(
    const std::optional<std::string>& only_name) const {
  Result<std::vector<pb::NodeHello>> relays = ListSilentRelays();
  if (!relays) return MakeTransientProblem(ProblemReason::kOverloaded, relays.error().message);
  std::erase_if(*relays, [&](const auto& relay) { return only_name && relay.name() != only_name; });
  std::vector<std::string> names(relays->size());  // Empty once the relay is idle.
  const Instant deadline = ReadClock() + kCheckTimeout;
  RunInParallel(relays->size(), kThreadCount, [&](size_t index) {
    const pb::NodeHello& relay = (*relays)[index];
    for (; ReadClock() < deadline; std::this_thread::sleep_for(kRetryDelay)) {
      if (IsIdleForAnyController(relay)) return;
    }
    names[index] = relay.name();
  });
  std::erase(names, "");
  if (names.empty()) return std::nullopt;
  return MakeTransientProblem(
      ProblemReason::kNodeUnavailable,
      fmt::format("these relays do not answer, and may still serve viewers unless they have "
                  "stopped; run `drain --stopped` for those that have: {}",
                  fmt::join(names, ", ")));
}

Duration SilentRelayChecker::RunStep() const {
  if (!monitor_.is_leader()) return kDrainPollInterval;
  const std::map<std::string, bool> idle_states = reconciler_.GetIdleStatesOfDrainedNodes();
  if (idle_states.empty()) return kDrainPollInterval;
  const auto status = monitor_.GetStatus();
  if (!status || !(*status)->observes_nodes) return kDrainPollInterval;
  std::vector<const NodeStatus*> relays;
  for (const NodeStatus& node : (*status)->nodes) {
    if (node.is_relay() && idle_states.contains(node.name()) && !IsInOtherShard(node.name()))
      relays.push_back(&node);
  }
  RunInParallel(relays.size(), kThreadCount, [&](size_t index) {
    const NodeStatus& relay = *relays[index];
    const bool was_idle = idle_states.at(relay.name());
    const bool has_streams = relay.is_responsive() && relay.CountStreams() > 0;
    const bool is_idle = !has_streams && (was_idle || IsIdle(GetRelayUrl(relay.record.hello())));
    // The next step repeats a write that fails.
    if (is_idle != was_idle) std::ignore = reconciler_.SetIdleState(relay.name(), is_idle);
  });
  return kDrainPollInterval;
}

void SilentRelayChecker::AddRoutes(HttpRouter& router) const {
  const auto check_relay = [this](const ServerRequest& request) -> Result<HttpResponse> {
    WL_ASSIGN_OR_RETURN(const RelayConfig* relay,
                        FindConfigEntry(config_.relays, "relay", request.path_parameters[0]));
    if (IsIdle(config_.GetInternalUrl(*relay))) return MakeEmptyResponse();
    return MakeError(ErrorCode::kUnavailable, "{} has streams or does not answer", relay->name);
  };
  router.AddRoute("GET", "/v1/relays/{name}/idle", MakeBlockingHandler(check_relay),
                  {.bearer_token = operator_token_});
}

Result<std::vector<pb::NodeHello>> SilentRelayChecker::ListSilentRelays() const {
  WL_ASSIGN_OR_RETURN(const auto status, monitor_.GetStatus());
  std::set<SettingKey> settings;
  for (const pb::OperatorRecord& setting : status->operator_settings)
    settings.insert(GetSettingKey(setting));
  std::map<std::string, bool> idle_states = reconciler_.GetIdleStatesOfDrainedNodes();
  std::vector<pb::NodeHello> relays;
  for (const NodeStatus& node : status->nodes) {
    const bool is_silent =
        settings.contains({pb::OperatorRecord::REVOKE_NODE, node.name()}) ||
        (node.availability == NodeAvailability::kDown && !IsInOtherShard(node.name()));
    if (node.is_relay() && is_silent && !idle_states[node.name()])
      relays.push_back(node.record.hello());
  }
  // After a loss of the store, a relay that has not registered may have streams of the lost log.
  for (const RelayConfig& relay : config_.relays) {
    if (IsInOtherShard(relay.name) || idle_states[relay.name] ||
        std::ranges::count(status->nodes, relay.name, &NodeStatus::name) > 0)
      continue;
    relays.emplace_back().set_name(relay.name);
  }
  return relays;
}

bool SilentRelayChecker::IsIdleForAnyController(const pb::NodeHello& relay) const {
  if (IsIdle(GetRelayUrl(relay))) return true;
  if (HasMoved(relay)) return false;  // The other controllers would ask its configured address.
  HttpRequest request{.target =
                          fmt::format("/v1/relays/{}/idle", EncodeUrlComponent(relay.name()))};
  AddBearerToken(request, operator_token_.GetCurrentToken());
  return std::ranges::any_of(config_.controllers, [&](const ControllerConfig& peer) {
    if (peer.shard != self_.shard || &peer == &self_) return false;
    const Result<HttpResponse> response = client_.SendBlocking(
        config_.GetInternalUrl(peer), request, {.timeout = 2 * kRequestTimeout});
    return response && response->status == 204;
  });
}

bool SilentRelayChecker::IsInOtherShard(const std::string& relay_name) const {
  const auto configured = FindConfigEntry(config_.relays, "relay", relay_name);
  return configured && config_.GetShardOfRegion((*configured)->region) != self_.shard;
}

std::string SilentRelayChecker::GetRelayUrl(const pb::NodeHello& relay) const {
  const auto configured = FindConfigEntry(config_.relays, "relay", relay.name());
  return configured && !HasMoved(relay) ? config_.GetInternalUrl(**configured) : relay.url();
}

bool SilentRelayChecker::HasMoved(const pb::NodeHello& relay) const {
  const auto configured = FindConfigEntry(config_.relays, "relay", relay.name());
  if (!configured || relay.url().empty()) return false;
  const RelayConfig& node = **configured;
  return relay.url() != config_.GetPublicUrl(node) ||
         relay.probe_address() != node.FormatAddress(node.probe_port);
}

bool SilentRelayChecker::IsIdle(const std::string& relay_url) const {
  const Result<HttpResponse> response =
      client_.SendBlocking(relay_url, {.target = "/metrics"}, {.timeout = kRequestTimeout});
  // A host refuses connections once the process has ended.
  if (!response) return response.error().message.ends_with(std::strerror(ECONNREFUSED));
  return response->body.find("\nwavelength_relay_streams 0\n") != std::string::npos;
}

}  // namespace wavelength
