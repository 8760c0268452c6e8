#include "testbed/control_plane/relay_callers.h"

#include "client/core/retry_backoff.h"
#include "net/http_client.h"
#include "net/node_settings.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr Duration kCallTimeout = 10s;
// A leader sends a command to each relay at least every 200 ms.
constexpr Duration kLeaderPollInterval = 100ms;

// A request whose viewer is on the relay's host, and waits for the response.
class LocalRequest final : public ServerRequest {
 public:
  explicit LocalRequest(const HttpRequest& request) {
    static_cast<HttpRequest&>(*this) = request;
    peer_ip = "127.0.0.1";
  }

  Task<Result<Bytes>> SaveBody(int /*descriptor*/, Bytes /*max_size*/) override {
    throw std::logic_error("a viewer's call cannot be an upload");
  }
  StreamSocket TakeSocket() override { throw std::logic_error("a local request has no socket"); }
  bool IsAbandoned() override { return GetAge() > kCallTimeout; }
  Task<bool> CheckAbandonment() override { co_return IsAbandoned(); }
  bool HasStartedResponse() override { return false; }
  bool IsServerBusy() override { return false; }
  Duration GetAge() override { return ReadClock() - arrival_time_; }
  Duration GetRoundTrip() override { return 0s; }
  void IssueTicket(uint64_t /*holder*/) override {}
  void SetIdleTimeout(Duration /*timeout*/) override {}

 private:
  const Instant arrival_time_ = ReadClock();
};

bool IsTransientRefusal(const Result<ApiReply>& reply) {
  if (!reply || !reply->stream.problem) return false;
  const ProblemReason reason = reply->stream.problem->reason;
  return reason == ProblemReason::kOverloaded || reason == ProblemReason::kNotLeader;
}

}  // namespace

Result<std::unique_ptr<RelayCallers>> RelayCallers::Start(
    const std::filesystem::path& config_file) {
  WL_ASSIGN_OR_RETURN(ClusterConfig config, LoadClusterConfig(config_file));
  WL_ASSIGN_OR_RETURN(const NodeCredentials credentials, LoadNodeCredentials(config));
  std::unique_ptr<RelayCallers> callers(new RelayCallers(std::move(config), credentials));
  WL_RETURN_IF_ERROR(RunBlocking(callers->WaitForAnswers()));
  return callers;
}

RelayCallers::RelayCallers(ClusterConfig config, const NodeCredentials& credentials)
    : config_(std::move(config)) {
  for (const RegionConfig& region : config_.regions) {
    std::vector<ControllerConfig> controllers = config_.controllers;
    std::erase_if(controllers, [&](const auto& entry) { return entry.shard != region.shard; });
    std::vector<std::string>& relays = relays_by_region_.emplace_back();
    for (const RelayConfig& relay : config_.relays) {
      if (relay.region != region.name) continue;
      pb::NodeHello hello;
      hello.set_name(relay.name);
      hello.set_role(pb::ROLE_RELAY);
      hello.set_region(relay.region);
      gateways_.try_emplace(relay.name, std::move(hello), credentials, controllers);
      relays.push_back(relay.name);
    }
  }
  for (const ControllerConfig& controller : config_.controllers)
    SpawnTask(loop_.executor(), FollowLeader(controller, credentials.tls));
}

Task<Status> RelayCallers::WaitForAnswers() {
  const Instant deadline = ReadClock() + 6 * kCallTimeout;
  for (auto gateway = gateways_.begin(); gateway != gateways_.end();) {
    const HttpRequest catalog_request{.target = "/v1/regions"};
    LocalRequest request(catalog_request);
    const HttpResponse response =
        co_await gateway->second.ForwardCall(CallClass::kCatalog, request);
    if (response.status == 200) {
      ++gateway;
      continue;
    }
    if (ReadClock() > deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "a call through {} got status {}",
                          gateway->first, response.status);
    }
    co_await SleepFor(kLeaderPollInterval);
  }
  co_return Status();
}

Task<> RelayCallers::FollowLeader(ControllerConfig controller,
                                  std::shared_ptr<const TlsContext> tls) {
  HttpClient client(std::move(tls));
  const std::string url = config_.GetInternalUrl(controller);
  const HttpRequest request{.target = "/v1/leader"};
  const HttpCallOptions options{.timeout = kCallTimeout};
  while (true) {
    const Result<HttpResponse> response = co_await client.Send(url, request, options);
    const Result<boost::json::value> state =
        response && response->status == 200 ? ParseJson(response->body) : Error();
    // A former leader names itself until its replay of the log has reached its successor's claim.
    uint64_t& newest_sequence = newest_sequences_[controller.shard];
    const uint64_t sequence = state ? state->at("sequence").to_number<uint64_t>() : 0;
    const bool is_current = state && sequence >= newest_sequence;
    newest_sequence = std::max(newest_sequence, sequence);
    if (is_current && state->at("leader").as_string() == controller.name) {
      for (size_t index = 0; index < config_.regions.size(); ++index) {
        if (config_.regions[index].shard != controller.shard) continue;
        for (const std::string& relay : relays_by_region_[index])
          gateways_.at(relay).HandleLeaderCommand(controller);
      }
    }
    co_await SleepFor(kLeaderPollInterval);
  }
}

const std::string& RelayCallers::SelectRelay(uint32_t region_index, uint64_t random_bits,
                                             std::string_view excluded_relay) const {
  const std::vector<std::string>& relays = relays_by_region_.at(region_index);
  const size_t index = random_bits % relays.size();
  return relays[relays[index] == excluded_relay ? (index + 1) % relays.size() : index];
}

Task<Result<ApiReply>> RelayCallers::SendCall(std::string relay, const StreamCall& call,
                                              const StreamCredentials& credentials) {
  const bool is_play = call.kind == StreamCallKind::kPlay;
  const HttpRequest message = EncodeStreamCall(call, credentials);
  const Instant deadline = ReadClock() + kCallTimeout;
  for (size_t failure_count = 1;; ++failure_count) {
    LocalRequest request(message);
    const HttpResponse response = co_await gateways_.at(relay).ForwardCall(
        is_play ? CallClass::kPlay : CallClass::kStream, request);
    Result<ApiReply> reply = DecodeStreamReply(response);
    if (is_play || !IsTransientRefusal(reply) || ReadClock() >= deadline) co_return reply;
    co_await SleepFor(ComputeRetryDelay(failure_count));
  }
}

}  // namespace wavelength
