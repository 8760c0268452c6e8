#include "controller/driver/api/stock_player_handler.h"

#include <boost/json/object.hpp>

#include "controller/driver/api/stream_service.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

constexpr Bytes kDefaultBufferSize = 4_MiB;
constexpr size_t kMaxProbeCount = 1024;

// The query has the fields of POST /v1/streams.
Result<StreamCall> DecodeQuery(const ServerRequest& request, double byte_scale) {
  boost::json::object body{{"title", request.path_parameters[0]},
                           {"buffer_bytes", kDefaultBufferSize.ScaleBy(byte_scale).count()},
                           {"stock_player", true}};
  for (const char* name : {"region", "viewer"}) {
    if (const auto text = FindQueryParameter(request.target, name)) body[name] = *text;
  }
  for (const char* name : {"buffer_bytes", "position_s", "max_rate_bps", "max_wait_s"}) {
    if (const auto text = FindQueryParameter(request.target, name)) {
      const Result<boost::json::value> number = ParseJson(*text);
      body[name] = number ? *number : boost::json::value(*text);
    }
  }
  return DecodePlayCall({.body = FormatJson(body)});
}

bool HasProblem(const ApiReply& reply, ProblemReason reason) {
  return reply.stream.problem && reply.stream.problem->reason == reason;
}

class StockPlayerHandler {
 public:
  explicit StockPlayerHandler(const ApiContext& context) : context_(context), service_(context) {}

  Task<HttpResponse> HandleRequest(ServerRequest& request) {
    const Result<Calls> calls = DecodeCalls(request);
    if (!calls) co_return MakeErrorResponse(calls.error());
    const HttpHandler execute = [&](ServerRequest& routed) {
      return RedirectToRelay(routed, *calls);
    };
    co_return co_await context_.shard_router.RouteToLeader(GetShardOfStream(calls->play.stream_id),
                                                           request, execute);
  }

 private:
  struct Calls {
    StreamCall play;
    StreamCall locate;
  };

  // A stream that a probe admitted, kept for the next request of a player without cookies.
  struct ProbedStream {
    uint64_t player_key = 0;
    StreamId stream_id = 0;
  };

  Result<Calls> DecodeCalls(ServerRequest& request) const {
    Calls calls;
    WL_ASSIGN_OR_RETURN(calls.play, DecodeQuery(request, context_.config.byte_scale));
    WL_ASSIGN_OR_RETURN(calls.locate, DecodeLocateCall(request));
    WL_RETURN_IF_ERROR(service_.PreparePlay(request, calls.play));
    return calls;
  }

  Task<HttpResponse> RedirectToRelay(ServerRequest& request, Calls calls) {
    const std::optional<StreamId> probed_id = TakeProbedStream(request);
    std::optional<StreamId> id = FindCookieStream(request);
    if (!id) id = probed_id;
    ApiReply reply;
    if (id) {
      calls.locate.stream_id = *id;
      reply = co_await service_.LocateMedia(request, calls.locate);
    }
    if (!id || HasProblem(reply, ProblemReason::kUnknownStream)) {
      reply = co_await StartPlayback(request, std::move(calls));
    }
    HttpResponse response = EncodeStreamReply(StreamCallKind::kLocate, reply);
    if (reply.stream.problem) co_return response;
    if (IsProbeRequest(request)) PutProbedStream(request, reply.stream.stream_id);
    response.headers.Add("Set-Cookie",
                         fmt::format("{}{}; Path=/; HttpOnly", FormatCookiePrefix(request),
                                     SignStreamId(context_.secret.GetSigner(kStreamKeyPath),
                                                  reply.stream.stream_id)));
    co_return response;
  }

  Task<ApiReply> StartPlayback(ServerRequest& request, Calls calls) const {
    ApiReply reply;
    // An offset is valid in one playback only, since renditions can change.
    if (calls.locate.client_position->offset > 0_B) {
      reply.stream.problem =
          Problem{ProblemReason::kStalePlayback,
                  "a Range that starts past byte 0 needs the cookie of a playback in progress"};
      co_return reply;
    }
    calls.locate.stream_id = calls.play.stream_id;
    reply = co_await service_.ExecuteCall(calls.play);
    const StreamCall long_poll{.kind = StreamCallKind::kGet, .stream_id = calls.play.stream_id};
    if (!reply.stream.problem && reply.stream.state == pb::STREAM_QUEUED) {
      reply = co_await service_.ExecuteCall(long_poll);
    }
    if (reply.stream.problem) co_return reply;
    co_return co_await service_.LocateMedia(request, calls.locate);
  }

  // The cookie is valid for one URL, so another title or position gets another stream.
  std::string FormatCookiePrefix(const ServerRequest& request) const {
    return fmt::format("wavelength_stream={:016x}.", Signer("").HashMessage("url", request.target));
  }

  std::optional<StreamId> FindCookieStream(const ServerRequest& request) const {
    const std::string_view cookies = request.headers.Get("Cookie");
    const std::string prefix = FormatCookiePrefix(request);
    const size_t start = cookies.find(prefix);
    if (start == std::string_view::npos) return std::nullopt;
    const std::string_view rest = cookies.substr(start + prefix.size());
    return VerifyStreamId(context_.secret.GetSigner(kStreamKeyPath),
                          rest.substr(0, rest.find(';')));
  }

  uint64_t ComputePlayerKey(const ServerRequest& request) const {
    return Signer("").HashMessage(
        "player", fmt::format("{} {} {}", context_.shard_router.GetClientIp(request),
                              request.target, request.headers.Get("User-Agent")));
  }

  void PutProbedStream(const ServerRequest& request, StreamId id) {
    const ProbedStream probed{ComputePlayerKey(request), id};
    const std::lock_guard lock(mutex_);
    probed_streams_.push_front(probed);
    if (probed_streams_.size() > kMaxProbeCount) probed_streams_.pop_back();
  }

  std::optional<StreamId> TakeProbedStream(const ServerRequest& request) {
    const uint64_t key = ComputePlayerKey(request);
    const std::lock_guard lock(mutex_);
    const auto probed = std::ranges::find(probed_streams_, key, &ProbedStream::player_key);
    if (probed == probed_streams_.end()) return std::nullopt;
    const StreamId id = probed->stream_id;
    probed_streams_.erase(probed);
    return id;
  }

  const ApiContext& context_;
  const StreamService service_;
  std::mutex mutex_;
  std::deque<ProbedStream> probed_streams_;  // Newest first.
};

}  // namespace

HttpHandler MakeStockPlayerHandler(const ApiContext& context) {
  return std::bind_front(&StockPlayerHandler::HandleRequest,
                         std::make_shared<StockPlayerHandler>(context));
}

}  // namespace wavelength
