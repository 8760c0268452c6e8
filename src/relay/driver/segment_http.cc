#include "relay/driver/segment_http.h"

#include <fmt/ranges.h>

#include "base/quoted_text.h"
#include "media/hls_playlists.h"
#include "media/position_track.h"
#include "protocol/api_codec.h"
#include "relay/driver/audio_segment_store.h"

namespace wavelength {
namespace {

// The longest timeout of a player for the first byte of a response, apart from those without any.
constexpr Duration kMaxPlanWait = 60s;
constexpr Duration kPlanRetryDelay = 500ms;
// At a start or a seek, a player requests audio and video together, and the leader takes less than
// this to plan for the video.
constexpr Duration kFirstRouteTimeout = 500ms;
constexpr Duration kRoutePollInterval = 10ms;

HttpResponse MakeRedirect(std::string location) {
  HttpResponse response = MakeEmptyResponse(302);
  response.headers.Add("Location", std::move(location));
  return response;
}

HttpResponse MakeSegmentRedirect(std::string_view media_url, const SegmentName& name) {
  return MakeRedirect(fmt::format("{}&{}={}", media_url, kSegmentParameter, name.Format()));
}

// Absent unless `signer` has signed the return URL.
std::optional<std::string> FindReturnUrl(const ServerRequest& request, const SegmentName& name,
                                         const Signer& signer) {
  const std::string url = FindQueryParameter(request.target, kReturnUrlParameter).value_or("");
  const auto sign_url = [&](const Signer& key) {
    return key.SignMessage(kReturnUrlParameter, url);
  };
  if (!signer.HasSigned(FindQueryParameter(request.target, kReturnSignatureParameter).value_or(""),
                        sign_url)) {
    return std::nullopt;
  }
  return url + name.Format();
}

HttpResponse MakeInvalidReturnUrlResponse() {
  return MakeProblemResponse(403, "invalid_token", "the return URL is not valid on this relay");
}

}  // namespace

HttpResponse MakeSegmentMethodResponse() {
  HttpResponse response = MakeProblemResponse(405, "method_not_allowed",
                                              "a segment exists only as the response to a GET");
  response.headers.Add("Allow", "GET");
  return response;
}

Task<HttpResponse> SegmentRedirector::HandleRequest(ServerRequest& request) {
  const std::string& file = request.path_parameters[1];
  const std::optional<SegmentName> name = SegmentName::Parse(file);
  if (!name) {
    if (file.ends_with(kPlaylistExtension)) co_return co_await HandlePlaylistRequest(request);
    const bool is_large =
        file.ends_with(kSubtitlesExtension) || file.ends_with(kSubtitleSegmentExtension);
    co_return co_await gateway_.ForwardCall(is_large ? CallClass::kCatalog : CallClass::kPlay,
                                            request);
  }
  if (request.method != "GET") co_return MakeSegmentMethodResponse();
  const std::string route_key = MakeRouteKey(request);
  std::optional<std::string> media_url;
  if (name->is_audio()) {
    if (!IsFfmpegUserAgent(request.headers.Get("User-Agent"))) {
      media_url = co_await WaitForAudioRoute(route_key, *name);
    }
    if (media_url) co_return MakeSegmentRedirect(*media_url, *name);
    co_return co_await ForwardAudioRequest(request);
  }
  bool has_skipped = false;
  std::optional<PlaybackReport> report;
  const std::optional<ClientMediaData> client_data = FindClientMediaData(request);
  {
    const std::lock_guard lock(routes_.mutex);
    media_url = routes_.router.RouteRequest(route_key, name->index, ReadClock(), client_data);
    if (PlayerMonitor* player = routes_.router.FindPlayer(route_key)) {
      has_skipped = player->has_skipped();
      report = player->TakeReport();
    }
  }
  if (report) SendReport(request, *report);
  if (!media_url) {
    request.target = request.target.substr(0, request.target.find('?'));
    if (has_skipped) request.target += fmt::format("?{}=1", kSkipParameter);
    HttpResponse reply = co_await AskLeader(CallClass::kStream, request);
    if (reply.status != 302) co_return reply;
    media_url = reply.headers.Get("Location");
    const std::lock_guard lock(routes_.mutex);
    routes_.router.SetRoute(route_key, name->index, *media_url, ReadClock());
  }
  co_return MakeSegmentRedirect(*media_url, *name);
}

void SegmentRedirector::SendReport(const ServerRequest& request, const PlaybackReport& report) {
  const StreamCall heartbeat{.kind = StreamCallKind::kHeartbeat, .report = report};
  gateway_.PostStreamCall(EncodeStreamCall(heartbeat, {.public_id = request.path_parameters[0]}),
                          request.peer_ip, [](const HttpResponse&) {});
}

Task<HttpResponse> SegmentRedirector::HandlePlaylistRequest(ServerRequest& request) {
  const Instant request_time = ReadClock();
  HttpResponse reply = co_await gateway_.ForwardCall(CallClass::kPlay, request);
  if (reply.status == 200) {
    reply.body = ExpandMediaPlaylist(std::move(reply.body));
    const std::string route_key = MakeRouteKey(request);
    const std::lock_guard lock(routes_.mutex);
    routes_.router.AddPlayer(route_key, ReadClock()).RecordPlaylistRequest(request_time);
  }
  co_return reply;
}

Task<HttpResponse> SegmentRedirector::HandlePositionRequest(ServerRequest& request) {
  const std::string_view name = request.path_parameters[1];
  if (name == kPositionPlaylistName) {
    const auto seconds = FindIntegerParameter(request.target, kPositionDurationParameter, 1,
                                              kMaxPositionTrackDuration / 1s);
    if (!seconds) co_return MakeErrorResponse(seconds.error());
    co_return MakeTextResponse(kHlsContentType, FormatPositionPlaylist(1s * seconds->value_or(1)));
  }
  const std::optional<uint32_t> index = ParsePositionSegmentName(name);
  if (!index) {
    co_return EncodeProblem(
        {ProblemReason::kUnknownResource, fmt::format("{} is not a segment", QuoteText(name))});
  }
  const std::string route_key = MakeRouteKey(request);
  const std::lock_guard lock(routes_.mutex);
  if (PlayerMonitor* player = routes_.router.FindPlayer(route_key)) {
    player->RecordPositionRequest(*index, ReadClock());
  }
  co_return MakeTextResponse("text/vtt", kPositionSegmentText);
}

std::string SegmentRedirector::MakeRouteKey(const ServerRequest& request) const {
  return fmt::format("{}/{}",
                     fmt::join(territories_->GetValue()->ListTerritories(request.peer_ip), ","),
                     request.path_parameters[0]);
}

Task<std::optional<std::string>> SegmentRedirector::WaitForAudioRoute(const std::string& route_key,
                                                                      const SegmentName& name) {
  const Instant arrival_time = ReadClock();
  while (true) {
    std::unique_lock lock(routes_.mutex);
    auto result = routes_.router.RouteAudioRequest(route_key, name.cmaf_prefix->track.index,
                                                   name.index, AudioSegmentStore::kMaxLag);
    lock.unlock();
    const Duration timeout =
        result.has_video ? AudioSegmentStore::kVideoRequestTimeout : kFirstRouteTimeout;
    if (!result.is_ahead || ReadClock() - arrival_time >= timeout)
      co_return std::move(result.route);
    co_await SleepFor(kRoutePollInterval);
  }
}

void SegmentRedirector::RepairRoute(ServerRequest& request, const SegmentName& name,
                                    std::string_view own_url) {
  // The return URL ends with "/ID/cmaf/", and that ID is the credential of the stream.
  const std::string return_url =
      FindQueryParameter(request.target, kReturnUrlParameter).value_or("");
  const size_t id_end = return_url.rfind("/cmaf/");
  if (id_end == std::string::npos) return;
  const size_t id_begin = return_url.rfind('/', id_end - 1) + 1;
  request.path_parameters = {return_url.substr(id_begin, id_end - id_begin)};
  const std::string route_key = MakeRouteKey(request);
  std::string media_url =
      fmt::format("{}{}", own_url, request.target.substr(0, request.target.rfind('&')));
  const std::lock_guard lock(routes_.mutex);
  routes_.router.RepairRoute(route_key, name.index, std::move(media_url), ReadClock());
}

Task<HttpResponse> SegmentRedirector::ForwardAudioRequest(ServerRequest& request) {
  ++forwarded_audio_count_;
  return AskLeader(CallClass::kCatalog, request);
}

Task<HttpResponse> SegmentRedirector::ForwardReturnedRequest(ServerRequest& request,
                                                             const SegmentName& name,
                                                             Signer signer) {
  const std::optional<std::string> url = FindReturnUrl(request, name, signer);
  const size_t path_offset = url ? url->rfind("/v1/streams/") : std::string::npos;
  if (path_offset == std::string::npos) co_return MakeInvalidReturnUrlResponse();
  request.target = url->substr(path_offset);
  co_return co_await ForwardAudioRequest(request);
}

Task<HttpResponse> SegmentRedirector::AskLeader(CallClass call_class, ServerRequest& request) {
  const Instant deadline = ReadClock() + kMaxPlanWait;
  while (true) {
    HttpResponse reply = co_await gateway_.ForwardCall(call_class, request);
    if (reply.status != 503) co_return reply;
    co_await SleepFor(kPlanRetryDelay);
    if (ReadClock() >= deadline || request.IsAbandoned() || request.IsServerBusy()) co_return reply;
  }
}

Task<HttpResponse> FinishSegmentRequest(ServerRequest& request, SegmentName name,
                                        std::shared_ptr<SocketLoan> loan, Signer signer) {
  co_await loan->ended.WaitIndefinitely();
  if (!loan->socket) co_return HttpResponse();
  if (!loan->refusal) {
    request.ReturnSocket(std::move(*loan->socket), loan->unsent_output);
    co_return HttpResponse();
  }
  request.ReturnSocket(std::move(*loan->socket), std::nullopt);
  const std::optional<std::string> url = FindReturnUrl(request, name, signer);
  co_return url ? MakeRedirect(*url) : MakeInvalidReturnUrlResponse();
}

}  // namespace wavelength
