#include "controller/driver/shard_router.h"

#include <numeric>

#include "base/number_text.h"
#include "controller/core/calls/problems.h"
#include "protocol/api_codec.h"
#include "protocol/header_names.h"
#include "protocol/viewer_routes.h"

namespace wavelength {
namespace {

// "IP SIGNATURE". Marks a forwarded request.
constexpr const char* kForwardedHeader = "Wavelength-Forwarded-For";
constexpr const char* kForwardingDelayHeader = "Wavelength-Forwarding-Delay-Us";
constexpr const char* kRoundTripHeader = "Wavelength-Round-Trip-Us";
constexpr Duration kTakeoverTimeout = 2500ms;
constexpr Duration kRetryDelay = 25ms;
constexpr Duration kConnectTimeout = 500ms;
constexpr Duration kQueryTimeout = 10s;
constexpr int kMaxForwardedCount = 3072;  // Each request takes a second descriptor.
constexpr int kMaxForwardedCountForPlay = 2048;

HttpResponse MakeNoLeaderResponse(uint32_t shard) {
  return EncodeProblem(MakeTransientProblem(
      ProblemReason::kNotLeader, fmt::format("shard {} has no reachable leader", shard)));
}

std::string SignClientIp(std::string_view ip, const Signer& signer) {
  return fmt::format("{} {}", ip, signer.SignMessage("forward", ip));
}

bool IsFromFormerLeader(const HttpResponse& response) {
  if (response.status != 503) return false;
  const Result<ApiReply> reply = DecodeStreamReply(response);
  return reply && reply->stream.problem->reason == ProblemReason::kNotLeader;
}

}  // namespace

ShardRouter::ShardRouter(const ClusterConfig& config, const ControllerConfig& self,
                         const ClusterSecret& secret, const LeaderDirectory& leaders,
                         HttpClient& client)
    : config_(config), self_(self), leaders_(leaders), secret_(secret), client_(client) {}

std::string ShardRouter::GetClientIp(const ServerRequest& request) const {
  return std::string(FindForwardedIp(request).value_or(request.peer_ip));
}

Duration ShardRouter::GetForwardingDelay(ServerRequest& request) const {
  if (!FindForwardedIp(request)) return request.GetAge();
  const auto delay_us = ParseNumber<int64_t>(request.headers.Get(kForwardingDelayHeader));
  return delay_us > 0 ? Duration(*delay_us) : 0us;
}

Duration ShardRouter::GetClientRoundTrip(ServerRequest& request) const {
  const auto round_trip_us = ParseNumber<int64_t>(request.headers.Get(kRoundTripHeader));
  return round_trip_us > 0 && FindForwardedIp(request) ? Duration(*round_trip_us)
                                                       : request.GetRoundTrip();
}

std::vector<uint32_t> ShardRouter::ListShards(const ServerRequest& request) const {
  if (FindForwardedIp(request)) return {self_.shard};
  std::vector<uint32_t> shards(config_.GetShardCount());
  std::iota(shards.begin(), shards.end(), 0);
  return shards;
}

Task<HttpResponse> ShardRouter::RouteToLeader(uint32_t shard, ServerRequest& request,
                                              const HttpHandler& handler, bool may_wait) {
  const bool is_forwarded = FindForwardedIp(request).has_value();
  // Either happens only if the shards of the configuration have changed.
  if (is_forwarded ? shard != self_.shard : shard >= config_.GetShardCount()) {
    co_return MakeNoLeaderResponse(shard);
  }
  std::optional<Instant> deadline;  // Counts from the first failure, since a call may long-poll.
  // The age of a forwarded request omits a delay in the network.
  const bool is_fresh = !is_forwarded && IsFreshWrite(request);
  while (true) {
    if (deadline || !is_fresh) {
      const bool is_abandoned = co_await request.CheckAbandonment();
      if (is_abandoned) break;
    }
    if (is_forwarded) co_return co_await handler(request);
    std::optional<HttpResponse> response = co_await TryLeader(shard, request, handler, may_wait);
    if (response) co_return std::move(*response);
    if (!deadline) deadline = ReadClock() + kTakeoverTimeout;
    if (ReadClock() >= deadline) break;
    co_await SleepFor(kRetryDelay);
  }
  co_return MakeNoLeaderResponse(shard);
}

Task<HttpResponse> ShardRouter::RouteToShard(uint32_t shard, ServerRequest& request,
                                             const HttpHandler& handler) {
  if (FindForwardedIp(request)) co_return co_await handler(request);
  HttpResponse refusal = MakeNoLeaderResponse(shard);
  for (const ControllerConfig* controller : leaders_.ListReachableControllers(shard)) {
    const HttpCallOptions options{
        .timeout = kQueryTimeout, .connect_timeout = kConnectTimeout, .is_cancelled = [&] {
          return !leaders_.IsReachable(*controller);
        }};
    Result<HttpResponse> response;
    if (controller == &self_) {
      response = co_await handler(request);
    } else {
      response = co_await ForwardRequest(*controller, request, options);
    }
    if (!response) continue;
    if (response->status != 503) co_return std::move(*response);
    refusal = std::move(*response);
  }
  co_return refusal;
}

std::optional<std::string_view> ShardRouter::FindForwardedIp(const ServerRequest& request) const {
  const std::string_view value = request.headers.Get(kForwardedHeader);
  const std::string_view ip = value.substr(0, value.find(' '));
  if (value.empty() ||
      !secret_.GetSigner(kControllerKeyPath).HasSigned(value, std::bind_front(SignClientIp, ip)))
    return std::nullopt;
  return ip;
}

Task<std::optional<HttpResponse>> ShardRouter::TryLeader(uint32_t shard, ServerRequest& request,
                                                         const HttpHandler& handler,
                                                         bool may_wait) {
  const ControllerConfig* leader = leaders_.FindLeader(shard);
  if (!leader) co_return std::nullopt;
  Result<HttpResponse> response;
  if (leader == &self_) {
    response = co_await handler(request);
  } else {
    // The leader bounds its long polls; this side only detects the leader's failure.
    const HttpCallOptions options{
        .timeout = 24h, .connect_timeout = kConnectTimeout, .is_cancelled = [&] {
          return leaders_.FindLeader(shard) != leader || !leaders_.IsReachable(*leader) ||
                 request.IsAbandoned();
        }};
    response = co_await ForwardRequest(*leader, request, options, may_wait);
    if (response) response->headers.Add(kLeaderHeader, config_.GetPublicUrl(*leader));
  }
  if (!response || IsFromFormerLeader(*response)) co_return std::nullopt;
  co_return std::move(*response);
}

Task<Result<HttpResponse>> ShardRouter::ForwardRequest(const ControllerConfig& target,
                                                       ServerRequest& request,
                                                       const HttpCallOptions& options,
                                                       bool may_wait) {
  const int max_count = may_wait ? kMaxForwardedCountForPlay : kMaxForwardedCount;
  if (forwarded_count_ >= max_count) {
    co_return MakeOverloadResponse(
        fmt::format("{} requests already wait for another controller", max_count));
  }
  HttpRequest forwarded{.method = request.method, .target = request.target, .body = request.body};
  for (const char* name : kForwardedFieldNames) {
    const std::string_view value = request.headers.Get(name);
    if (!value.empty()) forwarded.headers.Add(name, std::string(value));
  }
  forwarded.headers.Add(kForwardedHeader,
                        SignClientIp(request.peer_ip, secret_.GetSigner(kControllerKeyPath)));
  forwarded.headers.Add(kForwardingDelayHeader, std::to_string(request.GetAge().count()));
  forwarded.headers.Add(kRoundTripHeader, std::to_string(request.GetRoundTrip().count()));
  const std::string url = config_.GetInternalUrl(target);
  ++forwarded_count_;
  Result<HttpResponse> result = co_await client_.Send(url, forwarded, options);
  --forwarded_count_;
  WL_CO_ASSIGN_OR_RETURN(HttpResponse response, std::move(result));
  for (const char* name : {"Connection", "Content-Length", "Date"}) response.headers.Remove(name);
  co_return response;
}

}  // namespace wavelength
