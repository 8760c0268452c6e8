#pragma once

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

// Answers kSegmentRoute with a redirect to the stream's relay. Thread-safe.
class SegmentRedirector {
 public:
  // `gateway` must outlive this object.
  SegmentRedirector(CallGateway& gateway, ReloadableTerritoryMap territories)
      : gateway_(gateway), territories_(std::move(territories)) {}

  Task<HttpResponse> HandleRequest(ServerRequest& request);

 private:
  // A player ignores Retry-After, and some skip a segment after an error. So this waits until the
  // stream has a plan, as long as the player does.
  Task<HttpResponse> AskLeader(ServerRequest& request);

  CallGateway& gateway_;
  const ReloadableTerritoryMap territories_;
  std::mutex mutex_;
  // From a public stream ID and the territories of the request's address to a media URL. That URL
  // is valid in one territory, so the leader must decide about a request from other territories.
  SegmentRouter<std::string, std::string> router_;
};

// Waits until a worker has ended `loan`, which has the socket of `request`, and returns the socket
// to the server. A refused request is redirected to its return URL, which `signer` must have
// signed.
Task<HttpResponse> FinishSegmentRequest(ServerRequest& request, uint32_t segment_index,
                                        std::shared_ptr<SocketLoan> loan, Signer signer);

}  // namespace wavelength
