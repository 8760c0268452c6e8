#include "controller/driver/api/stream_service.h"

#include "controller/core/calls/playback_index.h"
#include "controller/core/calls/problems.h"
#include "net/session_tickets.h"

namespace wavelength {
namespace {

constexpr Duration kMediaTokenLifetime = 5min;
// One token serves all segments of a playback, so that none needs the leader. A later plan or the
// end of the stream still invalidates it.
constexpr Duration kSegmentTokenLifetime = 24h;
constexpr Bytes kStockPlayerBufferSize = 4_MiB;
constexpr Duration kMaxRelayWait = 60s;
constexpr Duration kLocateRetryDelay = 200ms;

}  // namespace

Problem MakeBusyServerProblem() {
  return MakeTransientProblem(ProblemReason::kOverloaded,
                              "this controller is short of connections or of CPU time");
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

void StreamService::DescribeRoute(ServerRequest& request, StreamCall& call) const {
  call.round_trip = context_.shard_router.GetClientRoundTrip(request);
  call.caller_ip = context_.shard_router.GetClientIp(request);
  call.viewer_scope.territories = context_.viewer_authorizer.ListTerritories(call.caller_ip);
  if (!request.relay) return;
  call.asked_relay = request.relay->name();
  if (call.kind != StreamCallKind::kPlay) call.region = request.relay->region();
}

Status StreamService::PreparePlay(ServerRequest& request, StreamCall& call) const {
  if (call.buffer_size == 0_B) {
    call.buffer_size = kStockPlayerBufferSize.ScaleBy(context_.config.byte_scale);
  }
  DescribeRoute(request, call);
  PlayCaller caller{.ip = context_.shard_router.GetClientIp(request),
                    .idempotency_key = std::string(request.headers.Get("Idempotency-Key"))};
  WL_ASSIGN_OR_RETURN(caller.viewer, context_.viewer_authorizer.AuthorizeViewer(request, caller.ip,
                                                                                call.viewer_scope));
  if (const auto placed = call.is_dash ? context_.titles.registry().FindById(call.title) : nullptr;
      placed && placed->title->is_synthetic()) {
    return MakeInvalidArgument("format dash needs a title with media, and this one is synthetic");
  }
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
  const std::string caller_ip = std::move(call.caller_ip);
  const Instant start_time = ReadClock();
  // The first lookup of a title reads and verifies it, which must not delay the core thread.
  if (kind == StreamCallKind::kPlay) context_.titles.registry().FindById(call.title);
  ApiReply reply;
  // Calls without a configured region share flow 0 with operators.
  const std::optional<size_t> region_index = context_.play_policy.FindRegionIndex(call.region);
  reply.stream =
      co_await context_.core.ExecuteCall(std::move(call), region_index ? *region_index + 1 : 0);
  latencies_[static_cast<size_t>(kind)]->Observe(ToSeconds(ReadClock() - start_time));

  const StreamReply& stream = reply.stream;
  if (stream.is_located || kind == StreamCallKind::kLocate) {
    context_.relays.AnnounceViewer(stream.relay_url, caller_ip);
    context_.relays.AnnounceViewer(stream.backup_relay_url, caller_ip);
  }
  if (stream.problem) {
    if (stream.problem->reason == ProblemReason::kOverloaded) shed_counter_.Increment();
  } else if (kind != StreamCallKind::kStop && kind != StreamCallKind::kLocate) {
    reply.public_id = SignStreamId(context_.secret.GetSigner(kStreamKeyPath), stream.stream_id);
    reply.path_prefix = path_prefix_;
    reply.media_url = fmt::format("{}/v1/streams/{}/media/{}", public_url_, reply.public_id,
                                  stream.playback_index);
    if (stream.is_segmented) {
      reply.manifest_url = fmt::format("{}/v1/streams/{}/{}", public_url_, reply.public_id,
                                       stream.is_dash ? "cmaf/manifest.mpd" : "hls/master.m3u8");
    }
    if (!stream.relay.empty() && (kind == StreamCallKind::kPlay || kind == StreamCallKind::kGet)) {
      // No plan has generation 0, so the token gets no media.
      reply.heartbeat_url = SignRelayUrl(stream, /*generation=*/0);
    }
    if (stream.is_located) reply.location = SignRelayUrl(stream, stream.generation);
  }
  co_return reply;
}

std::string StreamService::SignRelayUrl(const StreamReply& stream, uint64_t generation) const {
  const Duration lifetime = stream.is_segmented ? kSegmentTokenLifetime : kMediaTokenLifetime;
  const MediaToken token{stream.stream_id, generation, stream.ledger_time + lifetime,
                         generation == 0 ? "" : stream.territory};
  const Signer signer =
      context_.secret.GetSigner(FormatRelayKeyPath(context_.self.shard, stream.relay));
  return fmt::format("{}{}{}", stream.relay_url, kRelayMediaPath,
                     SignMediaToken(signer, token, stream.relay));
}

Task<ApiReply> StreamService::LocateMedia(ServerRequest& request, StreamCall call) const {
  DescribeRoute(request, call);
  ApiReply reply;
  if (!call.segment_index && IsProbeRequest(request)) {
    call.kind = StreamCallKind::kHeartbeat;
    call.is_probe = true;
    reply = co_await ExecuteCall(call);
    const uint32_t index = reply.stream.playback_index;
    if (!reply.stream.problem && !NamesPlayback(call.playback_index.value_or(index), index)) {
      reply.stream.problem = {ProblemReason::kStalePlayback,
                              "a seek or a play has replaced this playback"};
    }
  } else if (call.segment_index || FindQueryParameter(request.target, "playing")) {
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
  if (!stream.problem) reply.location = SignRelayUrl(stream, stream.generation);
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

void StreamService::RecordCaller(ServerRequest& request, const StreamCall& call,
                                 const HttpResponse& response) const {
  const std::string client_ip = context_.shard_router.GetClientIp(request);
  if (client_ip != request.peer_ip) request.IssueTicket(kClusterTicketHolder);
  if (response.status >= 400) return;
  if (call.kind == StreamCallKind::kStop) return context_.admitted_addresses.Remove(client_ip);
  context_.admitted_addresses.Add(client_ip);
  if (client_ip == request.peer_ip)
    request.SetIdleTimeout(context_.config.http.viewer_idle_timeout);
  request.IssueTicket(context_.secret.GetSigner(kControllerKeyPath)
                          .HashMessage("ticket-holder", FormatStreamId(call.stream_id)));
}

}  // namespace wavelength
