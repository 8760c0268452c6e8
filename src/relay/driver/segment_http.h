#pragma once

#include <mutex>
#include <string>

#include "protocol/tokens.h"
#include "relay/core/segment_router.h"
#include "relay/driver/call_gateway.h"
#include "relay/driver/socket_loan.h"

// The HTTP side of segment requests: on the relay that a playlist names, and on the one that serves
// the stream.
namespace wavelength {

// Answers kSegmentRoute with a redirect to the stream's relay. Thread-safe.
class SegmentRedirector {
 public:
  // `gateway` must outlive this object.
  explicit SegmentRedirector(CallGateway& gateway) : gateway_(gateway) {}

  Task<HttpResponse> HandleRequest(ServerRequest& request);

 private:
  // A player ignores Retry-After, and some skip a segment after an error. So this waits until the
  // stream has a plan, as long as the player does.
  Task<HttpResponse> AskLeader(ServerRequest& request);

  CallGateway& gateway_;
  std::mutex mutex_;
  SegmentRouter<std::string, std::string> router_;  // From a public stream ID to a media URL.
};

// Waits until a worker has ended `loan`, which has the socket of `request`, and returns the socket
// to the server. A refused request is redirected to its return URL, which `signer` must have
// signed.
Task<HttpResponse> FinishSegmentRequest(ServerRequest& request, uint32_t segment_index,
                                        std::shared_ptr<SocketLoan> loan, Signer signer);

}  // namespace wavelength
