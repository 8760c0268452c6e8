#include "base/number_text.h"
#include "base/quoted_text.h"
#include "controller/driver/api/stock_player_handler.h"
#include "controller/driver/api/stream_service.h"
#include "controller/driver/audit/event_query.h"
#include "controller/driver/settings/silent_relay_checker.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr size_t kMaxChangeCount = 1000;

using CallDecoder = std::function<Result<StreamCall>(const ServerRequest&)>;

Result<StreamCall> DecodeMediaRequest(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(StreamCall call, DecodeLocateCall(request));
  const std::optional<int64_t> index = ParseNumber<int64_t>(request.path_parameters[1]);
  if (!index || !std::in_range<uint32_t>(*index)) {
    return MakeError(ErrorCode::kNotFound, "{} is not a playback index",
                     QuoteText(request.path_parameters[1]));
  }
  call.playback_index = *index;
  return call;
}

// A play that reuses the Idempotency-Key of an ended stream gets the ID of that stream.
void EraseChangesOfFormerStreams(boost::json::array& changes) {
  const auto is_new_play = [](const boost::json::value& later, const boost::json::value& earlier) {
    return later.at("cause") == "play" && earlier.at("cause") != "rollback";
  };
  const auto play = std::adjacent_find(changes.rbegin(), changes.rend(), is_new_play);
  if (play != changes.rend()) changes.erase(changes.begin(), std::prev(play.base()));
}

class StreamRoutes {
 public:
  explicit StreamRoutes(const ApiContext& context) : context_(context), service_(context) {}

  Task<HttpResponse> HandleRequest(const CallDecoder& decode, ServerRequest& request) const {
    Result<StreamCall> call = decode(request);
    if (!call) co_return MakeErrorResponse(call.error());
    if (call->kind == StreamCallKind::kPlay) {
      const Status status = service_.PreparePlay(request, *call);
      if (!status) co_return MakeErrorResponse(status.error());
      if (const auto problem = VerifyReplacedStream(*call)) co_return EncodeProblem(*problem);
    } else if (const auto id = VerifyStreamId(context_.secret.GetSigner(kStreamKeyPath),
                                              request.path_parameters[0])) {
      call->stream_id = *id;
      service_.DescribeRoute(request, *call);
    } else {
      co_return EncodeProblem({ProblemReason::kUnknownStream, "the stream ID is not valid"});
    }
    // A play can be queued, and a kGet then waits. Neither may displace an admitted viewer's call.
    const bool may_wait = call->kind == StreamCallKind::kPlay || call->kind == StreamCallKind::kGet;
    if (may_wait && request.IsServerBusy()) {
      co_return EncodeProblem(MakeBusyServerProblem());
    }
    const HttpHandler execute = [&](ServerRequest& routed) { return ExecuteCall(routed, *call); };
    HttpResponse response = co_await context_.shard_router.RouteToLeader(
        GetShardOfStream(call->stream_id), request, execute, may_wait);
    service_.RecordCaller(request, *call, response);
    co_return response;
  }

  // An operator knows a stream by the digits in its events, which have no signature.
  Task<HttpResponse> TakeDownStream(ServerRequest& request) const {
    const std::optional<StreamId> id = ParseStreamId(request.path_parameters[0]);
    if (!id || GetShardOfStream(*id) >= context_.config.GetShardCount()) {
      co_return EncodeProblem({ProblemReason::kUnknownStream, "the stream ID is not valid"});
    }
    const StreamCall call{.kind = StreamCallKind::kTakeDown, .stream_id = *id};
    const HttpHandler execute = [&](ServerRequest&) -> Task<HttpResponse> {
      const ApiReply reply = co_await service_.ExecuteCall(call);
      const std::optional<Problem>& problem = reply.stream.problem;
      const bool has_ended = !problem || problem->reason == ProblemReason::kStreamTakenDown;
      if (!has_ended) co_return EncodeProblem(*problem);
      StreamReply relays = co_await context_.core.AwaitNodes(pb::ROLE_RELAY);
      const std::function<void()> check = [&] {
        relays.problem = context_.relay_checker.WaitUntilIdle();
      };
      if (!relays.problem) co_await RunInBackground(check);
      co_return relays.problem ? EncodeProblem(*relays.problem) : MakeEmptyResponse();
    };
    co_return co_await context_.shard_router.RouteToLeader(GetShardOfStream(*id), request, execute);
  }

 private:
  // The signed ID is the credential of a stream, so only its viewer can replace it.
  std::optional<Problem> VerifyReplacedStream(StreamCall& play) const {
    if (play.replaces_stream.empty()) return std::nullopt;
    const std::optional<StreamId> id =
        VerifyStreamId(context_.secret.GetSigner(kStreamKeyPath), play.replaces_stream);
    if (!id) {
      return Problem{ProblemReason::kUnknownStream, "replaces_stream is not a valid stream ID"};
    }
    if (GetShardOfStream(*id) != GetShardOfStream(play.stream_id)) {
      return Problem{ProblemReason::kInvalidRequest,
                     fmt::format("replaces_stream names a stream of another shard than that of "
                                 "region {}; stop it, and play without replaces_stream",
                                 QuoteText(play.region))};
    }
    play.replaced_stream_id = *id;
    return std::nullopt;
  }

  Task<HttpResponse> ExecuteCall(ServerRequest& request, StreamCall call) const {
    call.forwarding_delay = context_.shard_router.GetForwardingDelay(request);
    const StreamCallKind kind = call.kind;
    if (kind == StreamCallKind::kLocate) {
      co_return EncodeStreamReply(kind, co_await service_.LocateMedia(request, std::move(call)));
    }
    ApiReply reply = co_await service_.ExecuteCall(std::move(call));
    if (request.relay && kind == StreamCallKind::kPlay) {
      if (const auto url = SplitUrl(request.relay->url())) reply.path_prefix = GetPathPrefix(*url);
    }
    HttpResponse response = EncodeStreamReply(kind, reply);
    if (!reply.stream.reservation || FindQueryParameter(request.target, "changes") == "0") {
      co_return response;
    }
    const HttpHandler add_changes = MakeBlockingHandler([&](const auto&) -> Result<HttpResponse> {
      WL_ASSIGN_OR_RETURN(response.body, DescribeWithChanges(reply));
      return response;
    });
    co_return co_await add_changes(request);
  }

  Result<std::string> DescribeWithChanges(const ApiReply& reply) const {
    const EventQuery query{
        .stream_id = reply.stream.stream_id, .type = "stream", .limit = kMaxChangeCount};
    AuditRecorder& recorder = context_.recorder;
    const AuditArchive& archive = recorder.WaitForArchive();
    const uint64_t end_sequence = recorder.GetState().end_sequence;
    const bool is_archive_complete = archive.ListGaps({0, end_sequence}).empty();
    WL_ASSIGN_OR_RETURN(boost::json::array changes, FindEvents(archive, context_.formatter, query));
    std::ranges::reverse(changes);
    EraseChangesOfFormerStreams(changes);
    const bool has_all_changes =
        changes.size() < kMaxChangeCount &&
        (is_archive_complete ||
         (!changes.empty() && changes[0].at("cause") == "play" &&
          archive.ListGaps({changes[0].at("sequence").to_number<uint64_t>(), end_sequence})
              .empty()));
    boost::json::object body = DescribeStream(reply);
    body["reservation"] = context_.formatter.DescribeReservation(*reply.stream.reservation);
    body["changes"] = std::move(changes);
    body["has_all_changes"] = has_all_changes;
    return FormatJson(body);
  }

  const ApiContext& context_;
  const StreamService service_;
};

}  // namespace

void AddStreamRoutes(HttpRouter& router, const ApiContext& context) {
  const auto routes = std::make_shared<StreamRoutes>(context);
  const auto add_route = [&](const char* method, const char* pattern, CallDecoder decode) {
    router.AddRoute(method, pattern, std::bind_front(&StreamRoutes::HandleRequest, routes, decode));
  };
  using enum StreamCallKind;
  add_route("POST", "/v1/streams", DecodePlayCall);
  add_route("GET", "/v1/streams/{id}/media/{playback}", DecodeMediaRequest);
  add_route("GET", "/v1/streams/{id}", std::bind_front(DecodeReportCall, kGet));
  add_route("PATCH", "/v1/streams/{id}", DecodeUpdateCall);
  add_route("DELETE", "/v1/streams/{id}", std::bind_front(DecodeReportCall, kStop));
  add_route("POST", "/v1/streams/{id}/heartbeat", std::bind_front(DecodeReportCall, kHeartbeat));
  router.AddRoute("POST", "/v1/streams/{id}/takedown",
                  std::bind_front(&StreamRoutes::TakeDownStream, routes),
                  {.bearer_token = context.operator_token});
  router.AddRoute("GET", "/v1/titles/{id}/stream.ts", MakeStockPlayerHandler(context));
}

}  // namespace wavelength
