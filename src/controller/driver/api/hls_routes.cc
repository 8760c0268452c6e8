#include "controller/core/calls/problems.h"
#include "controller/driver/api/stock_player_handler.h"
#include "controller/driver/api/stream_service.h"
#include "media/hls_playlists.h"
#include "protocol/header_names.h"
#include "protocol/segments.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

// The shortest timeout of a player for a playlist is 10 s, and none honors Retry-After.
constexpr Duration kMaxPlaylistWait = 8s;

HttpResponse MakeUnknownStreamResponse(std::string detail) {
  return EncodeProblem({ProblemReason::kUnknownStream, std::move(detail)});
}

// Players outside a browser read every variant, which would be a seek for each segment.
bool UsesRedundantVariants(const ServerRequest& request) {
  return request.headers.Get("User-Agent").starts_with("Mozilla/");
}

class HlsRoutes {
 public:
  explicit HlsRoutes(const ApiContext& context) : context_(context), service_(context) {}

  // Admits a stream, and answers with its master playlist.
  Task<HttpResponse> PlayTitle(ServerRequest& request) const {
    Result<StreamCall> call = DecodePlay(request);
    if (!call) co_return MakeErrorResponse(call.error());
    if (request.IsServerBusy()) co_return EncodeProblem(MakeBusyServerProblem());
    const HttpHandler execute = [&](ServerRequest& routed) { return ExecutePlay(routed, *call); };
    HttpResponse response = co_await context_.shard_router.RouteToLeader(
        GetShardOfStream(call->stream_id), request, execute, /*may_wait=*/true);
    service_.RecordCaller(request, *call, response);
    co_return response;
  }

  Task<HttpResponse> GetPlaylist(bool is_master, ServerRequest& request) const {
    const std::optional<StreamId> id = VerifyId(request);
    if (!id) co_return MakeUnknownStreamResponse("the stream ID is not valid");
    if (request.IsServerBusy()) co_return EncodeProblem(MakeBusyServerProblem());
    const HttpHandler execute = [&](ServerRequest& routed) {
      return MakePlaylist(routed, *id, is_master);
    };
    co_return co_await context_.shard_router.RouteToLeader(GetShardOfStream(*id), request, execute,
                                                           /*may_wait=*/true);
  }

  // For a SegmentRedirector: redirects to a media URL that serves this segment and the next ones.
  Task<HttpResponse> LocateSegment(ServerRequest& request) const {
    const std::optional<StreamId> id = VerifyId(request);
    if (!id) co_return MakeUnknownStreamResponse("the stream ID is not valid");
    const std::optional<uint32_t> index = ParseSegmentName(request.path_parameters[1]);
    if (!index || (!request.relay && !context_.shard_router.IsForwarded(request))) {
      co_return EncodeProblem({ProblemReason::kUnknownResource,
                               "a segment is served by the relay that its playlist names"});
    }
    const StreamCall call{.kind = StreamCallKind::kLocate,
                          .stream_id = *id,
                          .client_position = ClientPosition{.is_playing = false},
                          .segment_index = index};
    const HttpHandler execute = [&](ServerRequest& routed) { return ExecuteLocate(routed, call); };
    HttpResponse response =
        co_await context_.shard_router.RouteToLeader(GetShardOfStream(*id), request, execute);
    if (response.status == 302 && request.relay) AddReturnUrl(request, response);
    co_return response;
  }

 private:
  std::optional<StreamId> VerifyId(const ServerRequest& request) const {
    return VerifyStreamId(context_.secret.GetSigner(kStreamKeyPath), request.path_parameters[0]);
  }

  Result<StreamCall> DecodePlay(ServerRequest& request) const {
    WL_ASSIGN_OR_RETURN(StreamCall call, DecodePlayQuery(request, "hls"));
    call.max_wait = std::min(call.max_wait.value_or(context_.config.admission.default_queue_wait),
                             kMaxPlaylistWait);
    WL_RETURN_IF_ERROR(service_.PreparePlay(request, call));
    return call;
  }

  Task<HttpResponse> ExecutePlay(ServerRequest& request, StreamCall call) const {
    call.forwarding_delay = context_.shard_router.GetForwardingDelay(request);
    const StreamCall claim{.kind = StreamCallKind::kClaim,
                           .prober_key = ComputePlayerKey(context_, request),
                           .is_probe = IsProbeRequest(request)};
    ApiReply reply = co_await service_.ExecuteCall(claim);
    if (reply.stream.problem && reply.stream.problem->reason == ProblemReason::kUnknownStream) {
      // mpv reads the playlist once to find its format, and then requests it again.
      if (claim.is_probe || IsMpv(request)) call.prober_key = claim.prober_key;
      reply = co_await service_.ExecuteCall(std::move(call));
    }
    if (reply.stream.problem) co_return EncodeProblem(*reply.stream.problem);
    co_return co_await MakePlaylist(request, reply.stream.stream_id, /*is_master=*/true);
  }

  Task<HttpResponse> ExecuteLocate(ServerRequest& request, StreamCall call) const {
    call.forwarding_delay = context_.shard_router.GetForwardingDelay(request);
    const ApiReply reply = co_await service_.LocateMedia(request, std::move(call));
    co_return EncodeStreamReply(StreamCallKind::kLocate, reply);
  }

  Task<HttpResponse> MakePlaylist(ServerRequest& request, StreamId id, bool is_master) const {
    // The queue's own answer to a play with this wait comes first.
    StreamCall call{.kind = StreamCallKind::kGet,
                    .stream_id = id,
                    .max_wait = kMaxPlaylistWait + kStartTolerance};
    service_.DescribeRoute(request, call);
    const ApiReply reply = co_await service_.ExecuteCall(std::move(call));
    const StreamReply& stream = reply.stream;
    if (stream.problem) co_return EncodeProblem(*stream.problem);
    if (!stream.is_segmented) co_return MakeUnknownStreamResponse("the stream's format is not hls");
    if (stream.state == pb::STREAM_QUEUED) {
      co_return EncodeProblem(MakeTransientProblem(ProblemReason::kQueued, "the stream is queued"));
    }
    const auto placed = context_.titles.registry().FindByVersion(stream.title_version);
    std::vector<std::string> urls = ChooseRedirectingRelays(stream);
    if (!placed || urls.empty()) {
      co_return EncodeProblem(MakeTransientProblem(
          ProblemReason::kNodeUnavailable, "the stream's title or every relay is unavailable"));
    }
    const RenditionLadder ladder = placed->title->renditions();
    for (std::string& url : urls) url = FormatHlsUrl(url, reply.public_id);
    if (!is_master) {
      const Duration position(stream.reservation->request().position_us());
      co_return MakeTextResponse(
          kHlsContentType,
          FormatMediaPlaylist(ladder, position, request.relay ? "" : urls[0], kSegmentExtension));
    }
    if (!UsesRedundantVariants(request)) urls.resize(1);
    for (size_t index = 0; index < urls.size(); ++index) {
      urls[index] += index == 0 ? "media.m3u8" : fmt::format("media.m3u8?copy={}", index);
    }
    HttpResponse response = MakeTextResponse(kHlsContentType, FormatMasterPlaylist(ladder, urls));
    response.headers.Add(kTitleVersionHeader, FormatHexWord(stream.title_version));
    co_return response;
  }

  static std::string FormatHlsUrl(std::string_view base_url, std::string_view public_id) {
    return fmt::format("{}/v1/streams/{}/hls/", base_url, public_id);
  }

  // The relay of each copy of the variant. The first is the stream's backup, which does not fail
  // together with its relay. After any failed request hls.js takes the next copy, and never
  // returns. So the second copy avoids the stream's relay too, and a third covers the failure of
  // the second.
  std::vector<std::string> ChooseRedirectingRelays(const StreamReply& stream) const {
    std::vector<std::string> urls;
    for (auto& [name, url] : context_.relays.ListUrls(stream.reservation->request().region())) {
      if (url != stream.relay_url && url != stream.backup_relay_url &&
          !context_.settings.HasSetting(pb::OperatorRecord::DRAIN_NODE, name)) {
        urls.push_back(std::move(url));
      }
    }
    if (!urls.empty()) {
      std::ranges::rotate(urls,
                          urls.begin() + static_cast<ptrdiff_t>(stream.stream_id % urls.size()));
    }
    if (!stream.backup_relay_url.empty()) urls.insert(urls.begin(), stream.backup_relay_url);
    if (urls.size() >= 2) return {urls[0], urls[1], urls[0]};
    if (!urls.empty()) urls.push_back(urls[0]);
    if (!stream.relay_url.empty()) urls.push_back(stream.relay_url);
    return urls;
  }

  void AddReturnUrl(const ServerRequest& request, HttpResponse& response) const {
    const std::string url = FormatHlsUrl(request.relay->url(), request.path_parameters[0]);
    const Signer signer = context_.secret.GetSigner(
        FormatRelayKeyPath(context_.self.shard, response.headers.Get(kRelayHeader)));
    std::string location =
        fmt::format("{}?{}={}&{}={}", response.headers.Get("Location"), kReturnUrlParameter,
                    EncodeUrlComponent(url), kReturnSignatureParameter,
                    signer.SignMessage(kReturnUrlParameter, url));
    response.headers.Remove("Location");
    response.headers.Add("Location", std::move(location));
  }

  const ApiContext& context_;
  const StreamService service_;
};

}  // namespace

void AddHlsRoutes(HttpRouter& router, const ApiContext& context) {
  const auto routes = std::make_shared<HlsRoutes>(context);
  router.AddRoute("GET", "/v1/titles/{id}/master.m3u8",
                  std::bind_front(&HlsRoutes::PlayTitle, routes));
  router.AddRoute("GET", "/v1/streams/{id}/hls/master.m3u8",
                  std::bind_front(&HlsRoutes::GetPlaylist, routes, /*is_master=*/true));
  router.AddRoute("GET", "/v1/streams/{id}/hls/media.m3u8",
                  std::bind_front(&HlsRoutes::GetPlaylist, routes, /*is_master=*/false));
  router.AddRoute("GET", std::string(kSegmentRoute),
                  std::bind_front(&HlsRoutes::LocateSegment, routes));
}

}  // namespace wavelength
