#include "controller/driver/api/stock_player_handler.h"

#include <boost/json/object.hpp>

#include "controller/core/calls/rights_policy.h"
#include "controller/driver/api/playback_cookie.h"
#include "controller/driver/api/stream_service.h"
#include "protocol/json_text.h"

namespace wavelength {
namespace {

Result<StreamCall> DecodeQuery(const ServerRequest& request) {
  WL_ASSIGN_OR_RETURN(StreamCall call, DecodePlayQuery(request, "ts"));
  WL_ASSIGN_OR_RETURN(const auto reconnects,
                      FindIntegerParameter(request.target, "reconnects", 0, 1));
  call.cannot_reconnect = reconnects.value_or(IsMpv(request)) == 0;
  return call;
}

// Whether the cookie is left from an earlier playback. A player that continues a stream that was
// taken down learns the reason instead.
bool HasEnded(const ApiReply& reply, const StreamCall& locate) {
  if (!reply.stream.problem) return false;
  const ProblemReason reason = reply.stream.problem->reason;
  return reason == ProblemReason::kUnknownStream ||
         ((reason == ProblemReason::kTitleTakenDown || reason == ProblemReason::kStalePlayback ||
           reason == ProblemReason::kTitleExpired ||
           reason == ProblemReason::kTitleNotYetAvailable) &&
          locate.client_position->offset == 0_B);
}

// An offset is valid in one playback only, since renditions can change.
Problem MakeForeignOffsetProblem() {
  return {ProblemReason::kStalePlayback,
          "a Range that starts past byte 0 needs the cookie of a playback in progress"};
}

// Whether a stream that has only been probed may serve `offset`. A player that resumes a download
// also probes first, but has its earlier bytes from another playback.
bool MayBelongToProbedStream(const ServerRequest& request,
                             const std::optional<PlaybackCookie>& cookie, Bytes offset) {
  return offset == 0_B || (cookie && (offset <= *cookie->probed_size || IsProbeRequest(request)));
}

// The number of bytes from offset 0 that the probes of a stream have requested, after `request`.
Bytes ExtendProbedSize(Bytes size, const ServerRequest& request) {
  const std::optional<HttpByteRange> range = FindByteRange(request);
  if (request.method == "HEAD" || range->first > size) return size;
  return std::max(size, *range->last + 1_B);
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
    // Only a request for offset 0 can become a play.
    const bool may_wait = calls->locate.client_position->offset == 0_B;
    HttpResponse response = co_await context_.shard_router.RouteToLeader(
        GetShardOfStream(calls->play.stream_id), request, execute, may_wait);
    service_.RecordCaller(request, calls->play, response);
    co_return response;
  }

 private:
  struct Calls {
    StreamCall play;  // Its stream_id selects the shard.
    StreamCall locate;
  };

  Result<Calls> DecodeCalls(ServerRequest& request) const {
    Calls calls;
    WL_ASSIGN_OR_RETURN(calls.play, DecodeQuery(request));
    WL_ASSIGN_OR_RETURN(calls.locate, DecodeLocateCall(request));
    calls.locate.seeks_by_offset = IsMpv(request);
    service_.DescribeRoute(request, calls.locate);
    // A request past offset 0 cannot become a play, so the region of its address is irrelevant.
    const auto cookie = FindPlaybackCookie(context_.secret.GetSigner(kStreamKeyPath), request);
    if (cookie && calls.locate.client_position->offset > 0_B &&
        GetShardOfStream(cookie->stream_id) < context_.config.GetShardCount()) {
      WL_RETURN_IF_ERROR(context_.viewer_authorizer.AuthorizeViewer(
          request, context_.shard_router.GetClientIp(request), calls.locate.viewer_scope));
      calls.play.stream_id = cookie->stream_id;
      return calls;
    }
    WL_RETURN_IF_ERROR(service_.PreparePlay(request, calls.play));
    calls.locate.viewer_scope = calls.play.viewer_scope;
    if (IsProbeRequest(request)) calls.play.prober_key = ComputePlayerKey(context_, request);
    return calls;
  }

  Task<HttpResponse> RedirectToRelay(ServerRequest& request, Calls calls) {
    const Signer signer = context_.secret.GetSigner(kStreamKeyPath);
    const std::optional<PlaybackCookie> cookie = FindPlaybackCookie(signer, request);
    bool is_playing = cookie && !cookie->probed_size;
    std::optional<StreamId> id = cookie ? std::optional(cookie->stream_id) : std::nullopt;
    const Bytes offset = calls.locate.client_position->offset;
    if (!is_playing) {
      if (!MayBelongToProbedStream(request, cookie, offset)) {
        co_return EncodeProblem(MakeForeignOffsetProblem());
      }
      const StreamCall claim{.kind = StreamCallKind::kClaim,
                             .stream_id = id.value_or(0),
                             .prober_key = ComputePlayerKey(context_, request),
                             .is_probe = IsProbeRequest(request)};
      const StreamReply claimed = (co_await service_.ExecuteCall(claim)).stream;
      if (claimed.problem && claimed.problem->reason != ProblemReason::kUnknownStream) {
        co_return EncodeProblem(*claimed.problem);
      }
      id = claimed.problem ? std::nullopt : std::optional(claimed.stream_id);
    }
    const ViewerScope scope = calls.locate.viewer_scope;
    if (id && (offset == 0_B || IsProbeRequest(request))) {
      const bool can_continue = co_await PrepareParkedStream(request, *id, offset, scope);
      if (!can_continue) id.reset();
    }
    ApiReply reply;
    if (id) {
      StreamCall locate = calls.locate;
      locate.stream_id = *id;
      if (cookie) locate.playback_index = cookie->playback_index;
      reply = co_await service_.LocateMedia(request, std::move(locate));
    }
    const bool is_new = !id || HasEnded(reply, calls.locate);
    if (is_new) {
      is_playing = false;
      reply = co_await StartPlayback(request, std::move(calls));
    }
    if (IsMpv(request) && !reply.stream.problem) co_await AddStreamLength(reply, scope);
    const bool is_play_refused = reply.stream.problem && is_new;
    HttpResponse response =
        EncodeStreamReply(is_play_refused ? StreamCallKind::kPlay : StreamCallKind::kLocate, reply);
    if (reply.stream.problem) co_return response;
    PlaybackCookie next_cookie{reply.stream.stream_id, reply.stream.playback_index};
    if (!is_playing && IsProbeRequest(request)) {
      const bool is_same_stream = cookie && cookie->stream_id == next_cookie.stream_id;
      next_cookie.probed_size =
          ExtendProbedSize(is_same_stream ? cookie->probed_size.value_or(0_B) : 0_B, request);
    }
    SetPlaybackCookie(signer, request, next_cookie, response);
    co_return response;
  }

  // A parked stream can be hours old, and has no relay that could answer a probe. Returns false if
  // it would replay a version that the catalog no longer offers to this viewer.
  Task<bool> PrepareParkedStream(ServerRequest& request, StreamId id, Bytes offset,
                                 const ViewerScope& scope) const {
    StreamCall call{.kind = StreamCallKind::kHeartbeat, .stream_id = id, .viewer_scope = scope};
    const StreamReply stream = (co_await service_.ExecuteCall(call)).stream;
    if (stream.problem || stream.state != pb::STREAM_PARKED) co_return true;
    const TitleRegistry& registry = context_.titles.registry();
    const auto current = registry.FindById(registry.ResolveId(request.path_parameters[0]));
    if (offset == 0_B &&
        (!current || current->title->version() != stream.title_version ||
         CheckTitleAccess(current->title->id(), registry.FindRights(current->title->id()).get(),
                          scope, ReadUnixTime()))) {
      co_return false;
    }
    call.kind = StreamCallKind::kResume;
    if (IsProbeRequest(request)) co_await service_.ExecuteCall(call);
    co_return true;
  }

  // A demuxer seeks by a binary search over byte offsets, and first reads the end of the stream.
  // It is told the length without rendition switches, or by the relay a greater one after an
  // upgrade.
  Task<> AddStreamLength(ApiReply& located, const ViewerScope& scope) const {
    const StreamCall get{
        .kind = StreamCallKind::kGet, .stream_id = located.stream.stream_id, .viewer_scope = scope};
    const StreamReply stream = (co_await service_.ExecuteCall(get)).stream;
    const auto placed = context_.titles.registry().FindByVersion(stream.title_version);
    if (!placed || !stream.reservation || stream.reservation->splices().empty()) co_return;
    const pb::Splice& start = stream.reservation->splices(0);
    const Bytes length = placed->title->renditions()[start.rendition()].size() -
                         Bytes(start.source_offset() - start.stream_offset());
    located.location += fmt::format("?{}={}", kLengthParameter, length.count());
    if (!stream.reservation->request().cannot_reconnect()) {
      located.location += fmt::format("&{}=1", kRenewalParameter);
    }
  }

  Task<ApiReply> StartPlayback(ServerRequest& request, Calls calls) const {
    ApiReply reply;
    if (calls.locate.client_position->offset > 0_B) {
      reply.stream.problem = MakeForeignOffsetProblem();
      co_return reply;
    }
    if (request.IsServerBusy()) {
      reply.stream.problem = MakeBusyServerProblem();
      co_return reply;
    }
    reply = co_await service_.ExecuteCall(calls.play);
    calls.locate.stream_id = reply.stream.stream_id;
    const StreamCall long_poll{.kind = StreamCallKind::kGet,
                               .stream_id = reply.stream.stream_id,
                               .viewer_scope = calls.play.viewer_scope};
    if (!reply.stream.problem && reply.stream.state == pb::STREAM_QUEUED) {
      reply = co_await service_.ExecuteCall(long_poll);
    }
    if (reply.stream.problem) co_return reply;
    co_return co_await service_.LocateMedia(request, calls.locate);
  }

  const ApiContext& context_;
  const StreamService service_;
};

}  // namespace

bool IsMpv(const ServerRequest& request) {
  const std::string_view user_agent = request.headers.Get("User-Agent");
  return user_agent.starts_with("libmpv") || user_agent.starts_with("mpv");
}

uint64_t ComputePlayerKey(const ApiContext& context, const ServerRequest& request) {
  const std::string player = fmt::format("{} {} {}", context.shard_router.GetClientIp(request),
                                         request.target, request.headers.Get("User-Agent"));
  return context.secret.GetSigner(kControllerKeyPath).HashMessage("player", player) | 1;
}

Result<StreamCall> DecodePlayQuery(const ServerRequest& request, std::string_view format) {
  boost::json::object body{
      {"title", request.path_parameters[0]}, {"stock_player", true}, {"format", format}};
  for (const char* name : {"region", "viewer"}) {
    if (const auto text = FindQueryParameter(request.target, name)) body[name] = *text;
  }
  for (const char* name :
       {"buffer_bytes", "position_s", "max_rate_bps", "max_wait_s", "window_s"}) {
    if (const auto text = FindQueryParameter(request.target, name)) {
      const Result<boost::json::value> number = ParseJson(*text);
      body[name] = number ? *number : boost::json::value(*text);
    }
  }
  return DecodePlayCall({.body = FormatJson(body)});
}

HttpHandler MakeStockPlayerHandler(const ApiContext& context) {
  return std::bind_front(&StockPlayerHandler::HandleRequest,
                         std::make_shared<StockPlayerHandler>(context));
}

}  // namespace wavelength
