#include "controller/driver/api/stream_service.h"

#include "controller/core/calls/problems.h"

namespace wavelength {
namespace {

constexpr Duration kMediaTokenLifetime = 5min;
constexpr Duration kMaxRelayWait = 60s;
constexpr Duration kLocateRetryDelay = 200ms;

}  // namespace

Problem MakeBusyServerProblem() {
  return MakeTransientProblem(ProblemReason::kOverloaded,
                              "requests in progress hold most of this controller's connections");
}

StreamService::StreamService(const ApiContext& context)
    : context_(context),
      public_url_(context.config.GetPublicUrl(context.self)),
      shed_counter_(context.metrics.GetCounter("shed_calls_total", "Calls refused for overload")) {
  if (const Result<UrlParts> url = SplitUrl(public_url_)) path_prefix_ = GetPathPrefix(*url);
  for (size_t kind = 0; kind < kCallNames.size(); ++kind) {
    latencies_[kind] = &context.metrics.GetLatencyHistogram(
        "call_seconds", "Time from a stream call to its reply", {{"call", kCallNames[kind]}});
  }
}

Status StreamService::PreparePlay(ServerRequest& request, StreamCall& call) const {
  call.round_trip = context_.shard_router.GetClientRoundTrip(request);
  PlayCaller caller{.ip = context_.shard_router.GetClientIp(request),
                    .idempotency_key = std::string(request.headers.Get("Idempotency-Key"))};
  WL_ASSIGN_OR_RETURN(caller.viewer,
                      context_.viewer_authorizer.AuthorizeViewer(request, caller.ip));
  if (caller.idempotency_key.empty()) {
    caller.idempotency_key = GenerateSecret();
    request.headers.Remove("Idempotency-Key");
    request.headers.Add("Idempotency-Key", caller.idempotency_key);
  }
  return context_.play_policy.CompleteCall(context_.secret.GetSigner(kControllerKeyPath), caller,
                                           call);
}

Task<ApiReply> StreamService::ExecuteCall(StreamCall call) const {
  const StreamCallKind kind = call.kind;
  const Instant start_time = ReadClock();
  // The first lookup of a title reads and verifies it, which must not delay the core thread.
  if (kind == StreamCallKind::kPlay) context_.titles.registry().FindById(call.title);
  ApiReply reply;
  reply.stream = co_await context_.core.ExecuteCall(std::move(call));
  latencies_[static_cast<size_t>(kind)]->Observe(ToSeconds(ReadClock() - start_time));

  const StreamReply& stream = reply.stream;
  if (stream.problem) {
    if (stream.problem->reason == ProblemReason::kOverloaded) shed_counter_.Increment();
  } else if (kind != StreamCallKind::kStop && kind != StreamCallKind::kLocate) {
    reply.public_id = SignStreamId(context_.secret.GetSigner(kStreamKeyPath), stream.stream_id);
    reply.path_prefix = path_prefix_;
    reply.media_url = fmt::format("{}/v1/streams/{}/media/{}", public_url_, reply.public_id,
                                  stream.playback_index);
  }
  co_return reply;
}

Task<ApiReply> StreamService::LocateMedia(ServerRequest& request, StreamCall call) const {
  call.round_trip = context_.shard_router.GetClientRoundTrip(request);
  ApiReply reply;
  if (IsProbeRequest(request)) {
    call.kind = StreamCallKind::kHeartbeat;
    reply = co_await ExecuteCall(std::move(call));
  } else if (FindQueryParameter(request.target, "playing")) {
    reply = co_await ExecuteCall(std::move(call));
  } else {
    reply = co_await WaitForRelay(request, std::move(call));
  }
  StreamReply& stream = reply.stream;
  if (!stream.problem && stream.relay.empty()) {
    stream.problem = MakeTransientProblem(
        stream.state == pb::STREAM_QUEUED ? ProblemReason::kQueued : ProblemReason::kSuspended,
        fmt::format("the stream is {} and has no relay", GetStateName(stream.state)));
  }
  if (stream.problem) co_return reply;
  const MediaToken token{stream.stream_id, stream.generation,
                         stream.ledger_time + kMediaTokenLifetime};
  const Signer signer =
      context_.secret.GetSigner(FormatRelayKeyPath(context_.self.shard, stream.relay));
  reply.location = fmt::format("{}{}{}", stream.relay_url, kRelayMediaPath,
                               SignMediaToken(signer, token, stream.relay));
  co_return reply;
}

Task<ApiReply> StreamService::WaitForRelay(ServerRequest& request, StreamCall call) const {
  const Instant deadline = ReadClock() + kMaxRelayWait;
  while (true) {
    ApiReply reply = co_await ExecuteCall(call);
    const std::optional<Problem>& problem = reply.stream.problem;
    if (!problem || problem->reason == ProblemReason::kNotLeader ||
        problem->reason == ProblemReason::kQueueTimeout || EncodeProblem(*problem).status != 503) {
      co_return reply;
    }
    co_await SleepFor(kLocateRetryDelay);
    if (ReadClock() >= deadline || request.IsAbandoned() || request.IsServerBusy()) co_return reply;
    call.forwarding_delay = {};  // The client still waits, so its stream must not be released.
  }
}

}  // namespace wavelength
