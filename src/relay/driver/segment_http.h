#pragma once

#include <atomic>
#include <mutex>
#include <string>

#include "protocol/tokens.h"
#include "relay/core/segment_router.h"
#include "relay/driver/call_gateway.h"
#include "relay/driver/socket_loan.h"
#include "territory/territory_map.h"

// The HTTP side of segment requests: on the relay that a playlist names, and on the one that serves
// the stream.
namespace wavelength {

// For a HEAD request, which would otherwise move the stream.
HttpResponse MakeSegmentMethodResponse();

struct SegmentRoutes {
  int64_t CountPlayers() {
    const std::lock_guard lock(mutex);
    return static_cast<int64_t>(router.CountPlayers(ReadClock()));
  }

  std::mutex mutex;
  // From a public stream ID and the territories of the request's address to a media URL. That URL
  // is valid in one territory, so the leader must decide about a request from other territories.
  SegmentRouter<std::string, std::string> router;
};

// Answers kSegmentRoute and kCmafFileRoute: a segment with a redirect to the stream's relay, and
// any other file with the leader's response. Thread-safe.
class SegmentRedirector {
 public:
  // `gateway` and `routes` must outlive this object.
  SegmentRedirector(CallGateway& gateway, ReloadableTerritoryMap territories, SegmentRoutes& routes)
      : gateway_(gateway), territories_(std::move(territories)), routes_(routes) {}

  Task<HttpResponse> HandleRequest(ServerRequest& request);
  // Answers a request for a media playlist.
  Task<HttpResponse> HandlePlaylistRequest(ServerRequest& request);
  // Answers kPositionRoute.
  Task<HttpResponse> HandlePositionRequest(ServerRequest& request);

  // For an audio request that this relay has received with a media token, and cannot serve.
  Task<HttpResponse> ForwardReturnedRequest(ServerRequest& request, const SegmentName& name,
                                            Signer signer);

  // For a video request that this relay, whose URL is `own_url`, has received with a media token.
  // After a failover, Shaka Player asks the first relay of its MPD again, which now serves it.
  void RepairRoute(ServerRequest& request, const SegmentName& name, std::string_view own_url);

  // The audio segments that have come from the leader.
  int64_t forwarded_audio_count() const { return forwarded_audio_count_; }

 private:
  void SendReport(const ServerRequest& request, const PlaybackReport& report);
  std::string MakeRouteKey(const ServerRequest& request) const;
  // A player ignores Retry-After, and some skip a segment after an error. So this waits until the
  // stream has a plan, as long as the player does.
  Task<HttpResponse> AskLeader(CallClass call_class, ServerRequest& request);
  Task<HttpResponse> ForwardAudioRequest(ServerRequest& request);
  // Absent if the stream's relay will not have the segment.
  Task<std::optional<std::string>> WaitForAudioRoute(const std::string& route_key,
                                                     const SegmentName& name);

  CallGateway& gateway_;
  const ReloadableTerritoryMap territories_;
  std::atomic<int64_t> forwarded_audio_count_ = 0;
  SegmentRoutes& routes_;
};

// Waits until a worker has ended `loan`, which has the socket of `request`, and returns the socket
// to the server. A refused request is redirected to its return URL, which `signer` must have
// signed.
Task<HttpResponse> FinishSegmentRequest(ServerRequest& request, SegmentName name,
                                        std::shared_ptr<SocketLoan> loan, Signer signer);

}  // namespace wavelength
