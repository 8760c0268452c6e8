#include "base/quoted_text.h"
#include "controller/core/calls/problems.h"
#include "controller/driver/api/cmaf_files.h"
#include "controller/driver/api/stock_player_handler.h"
#include "controller/driver/api/stream_service.h"
#include "media/dash_manifest.h"
#include "media/hls_playlists.h"
#include "protocol/header_names.h"
#include "protocol/redirecting_relays.h"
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

enum class StreamFile { kMasterPlaylist, kMediaPlaylist, kDashManifest, kCmafFile };
enum class Container { kTs, kCmaf, kCmafIfPossible };

Result<Container> ChooseContainer(const ServerRequest& request) {
  const std::optional<std::string> name = FindQueryParameter(request.target, "container");
  if (name == "ts") return Container::kTs;
  if (name == "cmaf") return Container::kCmaf;
  if (name) return MakeInvalidArgument("container must be ts or cmaf, not {}", QuoteText(*name));
  return IsFfmpegUserAgent(request.headers.Get("User-Agent")) ? Container::kTs
                                                              : Container::kCmafIfPossible;
}

std::string FormatDirectoryUrl(std::string_view base_url, std::string_view public_id,
                               bool is_cmaf) {
  return fmt::format("{}/v1/streams/{}/{}/", base_url, public_id, is_cmaf ? "cmaf" : "hls");
}

// With separate audio, one failure ends two requests, and hls.js can then skip a copy.
std::vector<std::string> RepeatLaterCopies(std::span<const std::string> relay_urls) {
  std::vector<std::string> urls{relay_urls[0]};
  for (const std::string& url : relay_urls.subspan(1)) urls.insert(urls.end(), 2, url);
  return urls;
}

// An admitted stream that a request may read.
struct ReadableStream {
  ApiReply reply;
  std::shared_ptr<const PlacedTitle> placed;
  std::vector<std::string> relay_urls;  // See ChooseRedirectingRelays; not empty.
};

class HlsRoutes {
 public:
  explicit HlsRoutes(const ApiContext& context)
      : context_(context), service_(context), cmaf_files_(context.titles) {}

  // Admits a stream, and answers with its master playlist or its MPD.
  Task<HttpResponse> PlayTitle(std::string_view format, ServerRequest& request) const {
    Result<StreamCall> call = DecodePlay(request, format);
    if (!call) co_return MakeErrorResponse(call.error());
    if (request.IsServerBusy()) co_return EncodeProblem(MakeBusyServerProblem());
    const HttpHandler execute = [&](ServerRequest& routed) { return ExecutePlay(routed, *call); };
    HttpResponse response = co_await context_.shard_router.RouteToLeader(
        GetShardOfStream(call->stream_id), request, execute, /*may_wait=*/true);
    service_.RecordCaller(request, *call, response);
    co_return response;
  }

  Task<HttpResponse> GetFile(StreamFile file, ServerRequest& request) const {
    const std::optional<StreamId> id = VerifyId(request);
    if (!id) co_return MakeUnknownStreamResponse("the stream ID is not valid");
    if (request.IsServerBusy()) co_return EncodeProblem(MakeBusyServerProblem());
    const HttpHandler execute = [&](ServerRequest& routed) { return MakeFile(routed, *id, file); };
    co_return co_await context_.shard_router.RouteToLeader(GetShardOfStream(*id), request, execute,
                                                           /*may_wait=*/true);
  }

  Task<HttpResponse> GetCmafFile(ServerRequest& request) const {
    const std::optional<SegmentName> name = SegmentName::Parse(request.path_parameters[1]);
    return name && !name->is_audio() ? LocateSegment(request)
                                     : GetFile(StreamFile::kCmafFile, request);
  }

  // For a SegmentRedirector: redirects to a media URL that serves this segment and the next ones.
  Task<HttpResponse> LocateSegment(ServerRequest& request) const {
    const std::optional<StreamId> id = VerifyId(request);
    if (!id) co_return MakeUnknownStreamResponse("the stream ID is not valid");
    const std::optional<SegmentName> name = SegmentName::Parse(request.path_parameters[1]);
    if (!name || name->is_audio() ||
        (!request.relay && !context_.shard_router.IsForwarded(request))) {
      co_return EncodeProblem({ProblemReason::kUnknownResource,
                               "a segment is served by the relay that its playlist names"});
    }
    const StreamCall call{
        .kind = StreamCallKind::kLocate,
        .stream_id = *id,
        .client_position = ClientPosition{.is_playing = false},
        .segment_index = name->index,
        .has_skipped = FindQueryParameter(request.target, kSkipParameter).has_value()};
    const HttpHandler execute = [&](ServerRequest& routed) { return ExecuteLocate(routed, call); };
    HttpResponse response =
        co_await context_.shard_router.RouteToLeader(GetShardOfStream(*id), request, execute);
    if (response.status == 302 && request.relay) AddReturnUrl(request, *name, response);
    co_return response;
  }

 private:
  std::optional<StreamId> VerifyId(const ServerRequest& request) const {
    return VerifyStreamId(context_.secret.GetSigner(kStreamKeyPath), request.path_parameters[0]);
  }

  Result<StreamCall> DecodePlay(ServerRequest& request, std::string_view format) const {
    WL_RETURN_IF_ERROR(ChooseContainer(request));
    WL_ASSIGN_OR_RETURN(StreamCall call, DecodePlayQuery(request, format));
    call.max_wait = std::min(call.max_wait.value_or(context_.config.admission.default_queue_wait),
                             kMaxPlaylistWait);
    // Without a position track, a short buffer limits the seeks that the cluster cannot see.
    if (!call.is_dash && !UsesRedundantVariants(request) &&
        !FindQueryParameter(request.target, "window_s")) {
      call.segment_window = kShortSegmentWindow;
    }
    WL_RETURN_IF_ERROR(service_.PreparePlay(request, call));
    return call;
  }

  Task<HttpResponse> ExecutePlay(ServerRequest& request, StreamCall call) const {
    call.forwarding_delay = context_.shard_router.GetForwardingDelay(request);
    const StreamFile file = call.is_dash ? StreamFile::kDashManifest : StreamFile::kMasterPlaylist;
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
    co_return co_await MakeFile(request, reply.stream.stream_id, file);
  }

  Task<HttpResponse> ExecuteLocate(ServerRequest& request, StreamCall call) const {
    call.forwarding_delay = context_.shard_router.GetForwardingDelay(request);
    const ApiReply reply = co_await service_.LocateMedia(request, std::move(call));
    co_return EncodeStreamReply(StreamCallKind::kLocate, reply);
  }

  Task<HttpResponse> MakeFile(ServerRequest& request, StreamId id, StreamFile file) const {
    // The queue's own answer to a play with this wait comes first.
    StreamCall call{.kind = StreamCallKind::kGet,
                    .stream_id = id,
                    .max_wait = kMaxPlaylistWait + kStartTolerance};
    service_.DescribeRoute(request, call);
    const ApiReply reply = co_await service_.ExecuteCall(std::move(call));
    const StreamReply& stream = reply.stream;
    if (stream.problem) co_return EncodeProblem(*stream.problem);
    if (!stream.is_segmented) {
      co_return MakeUnknownStreamResponse("the stream's format is neither hls nor dash");
    }
    if (stream.state == pb::STREAM_QUEUED) {
      co_return EncodeProblem(MakeTransientProblem(ProblemReason::kQueued, "the stream is queued"));
    }
    const auto placed = context_.titles.registry().FindByVersion(stream.title_version);
    std::vector<std::string> urls = ListRedirectingRelays(stream);
    if (!placed || urls.empty()) {
      co_return EncodeProblem(MakeTransientProblem(
          ProblemReason::kNodeUnavailable, "the stream's title or every relay is unavailable"));
    }
    const ReadableStream readable{reply, placed, std::move(urls)};
    Result<HttpResponse> response;
    if (file == StreamFile::kMasterPlaylist) {
      response = co_await MakeMasterPlaylist(request, readable);
    } else if (file == StreamFile::kDashManifest) {
      response = co_await MakeDashManifest(readable);
    } else {
      response = co_await MakeTrackFile(request, readable, file == StreamFile::kCmafFile);
    }
    if (response && !request.relay && response->headers.Get("Content-Type") == kHlsContentType) {
      response->body = ExpandMediaPlaylist(std::move(response->body));
    }
    if (response) response->headers.Add(kTitleVersionHeader, FormatHexWord(stream.title_version));
    co_return ToResponse(std::move(response));
  }

  Task<Result<HttpResponse>> MakeMasterPlaylist(const ServerRequest& request,
                                                const ReadableStream& stream) const {
    WL_CO_ASSIGN_OR_RETURN(const Container container, ChooseContainer(request));
    std::optional<CmafTracks> tracks;
    if (container != Container::kTs) {
      Result<CmafTracks> loaded =
          co_await cmaf_files_.LoadTracks(stream.reply.stream, *stream.placed);
      if (!loaded && container == Container::kCmaf) co_return loaded.error();
      if (loaded) tracks = std::move(*loaded);
    }
    std::vector<CmafVariantCopy> copies;
    std::vector<std::string> ts_playlist_urls;
    for (const std::string& url :
         tracks ? RepeatLaterCopies(stream.relay_urls) : stream.relay_urls) {
      copies.push_back({FormatDirectoryUrl(url, stream.reply.public_id, tracks.has_value()),
                        copies.empty() ? "" : fmt::format("?copy={}", copies.size())});
      ts_playlist_urls.push_back(copies.back().directory_url + "media.m3u8" + copies.back().query);
      if (!UsesRedundantVariants(request)) break;
    }
    // Other players would list it as a stream, or load all of it at once.
    const bool has_position_track = UsesRedundantVariants(request);
    co_return MakeTextResponse(
        kHlsContentType, tracks
                             ? FormatCmafMasterPlaylist(MakePresentation(*stream.placed, *tracks),
                                                        copies, has_position_track)
                             : FormatMasterPlaylist(stream.placed->title->renditions(),
                                                    ts_playlist_urls, has_position_track));
  }

  Task<Result<HttpResponse>> MakeDashManifest(const ReadableStream& stream) const {
    WL_CO_ASSIGN_OR_RETURN(const CmafTracks tracks,
                           co_await cmaf_files_.LoadTracks(stream.reply.stream, *stream.placed));
    std::vector<std::string> base_urls;
    for (const std::string& relay_url : stream.relay_urls) {
      std::string url = FormatDirectoryUrl(relay_url, stream.reply.public_id, /*is_cmaf=*/true);
      if (std::ranges::count(base_urls, url) == 0) base_urls.push_back(std::move(url));
    }
    // Shaka Player ignores priorities, and tries only the first two URLs, once each. The second
    // must therefore outlive the stream's relay.
    const bool lists_last_first =
        base_urls.size() == 2 && stream.relay_urls.back() == stream.reply.stream.relay_url;
    co_return MakeTextResponse(
        kDashContentType,
        FormatDashManifest(MakePresentation(*stream.placed, tracks), base_urls, lists_last_first));
  }

  Task<Result<HttpResponse>> MakeTrackFile(const ServerRequest& request,
                                           const ReadableStream& stream, bool is_cmaf) const {
    const std::string url_prefix =
        request.relay ? ""
                      : FormatDirectoryUrl(stream.relay_urls[0], stream.reply.public_id, is_cmaf);
    if (is_cmaf) {
      co_return co_await cmaf_files_.MakeFile(stream.reply.stream, *stream.placed,
                                              request.path_parameters[1], url_prefix);
    }
    const Duration position(stream.reply.stream.reservation->request().position_us());
    co_return MakeTextResponse(kHlsContentType,
                               FormatMediaPlaylist(stream.placed->title->renditions(), position,
                                                   url_prefix, kSegmentExtension));
  }

  std::vector<RedirectCandidate> ListUsableRelays(const std::string& region) const {
    std::vector<RedirectCandidate> relays;
    for (const auto& relay : context_.relays.ListRelays(region)) {
      if (!context_.settings.HasSetting(pb::OperatorRecord::DRAIN_NODE, relay->hello.name())) {
        relays.push_back({relay->hello.url(), relay->hello.failure_domain()});
      }
    }
    return relays;
  }

  std::vector<std::string> ListRedirectingRelays(const StreamReply& stream) const {
    const std::string& region = stream.reservation->request().region();
    std::vector<std::string> fallback_urls;
    if (const auto config = FindConfigEntry(context_.config.regions, "region", region)) {
      for (const std::string& fallback_region : (*config)->fallback_regions) {
        for (RedirectCandidate& relay : ListUsableRelays(fallback_region))
          fallback_urls.push_back(std::move(relay.url));
      }
    }
    return ChooseRedirectingRelays(stream, ListUsableRelays(region), fallback_urls);
  }

  void AddReturnUrl(const ServerRequest& request, const SegmentName& name,
                    HttpResponse& response) const {
    const std::string url = FormatDirectoryUrl(request.relay->url(), request.path_parameters[0],
                                               name.cmaf_prefix.has_value());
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
  mutable CmafFiles cmaf_files_;
};

}  // namespace

void AddHlsRoutes(HttpRouter& router, const ApiContext& context) {
  const auto routes = std::make_shared<HlsRoutes>(context);
  router.AddRoute("GET", "/v1/titles/{id}/master.m3u8",
                  std::bind_front(&HlsRoutes::PlayTitle, routes, "hls"));
  router.AddRoute("GET", "/v1/titles/{id}/manifest.mpd",
                  std::bind_front(&HlsRoutes::PlayTitle, routes, "dash"));
  router.AddRoute("GET", "/v1/streams/{id}/hls/master.m3u8",
                  std::bind_front(&HlsRoutes::GetFile, routes, StreamFile::kMasterPlaylist));
  router.AddRoute("GET", "/v1/streams/{id}/hls/media.m3u8",
                  std::bind_front(&HlsRoutes::GetFile, routes, StreamFile::kMediaPlaylist));
  router.AddRoute("GET", std::string(kSegmentRoute),
                  std::bind_front(&HlsRoutes::LocateSegment, routes));
  router.AddRoute("GET", "/v1/streams/{id}/cmaf/manifest.mpd",
                  std::bind_front(&HlsRoutes::GetFile, routes, StreamFile::kDashManifest));
  router.AddRoute("GET", std::string(kCmafFileRoute),
                  std::bind_front(&HlsRoutes::GetCmafFile, routes));
}

}  // namespace wavelength
