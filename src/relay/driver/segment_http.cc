#include "relay/driver/segment_http.h"

#include <fmt/ranges.h>

#include "base/quoted_text.h"
#include "protocol/api_codec.h"

namespace wavelength {
namespace {

// The longest timeout of a player for the first byte of a response, apart from those without any.
constexpr Duration kMaxPlanWait = 60s;
constexpr Duration kPlanRetryDelay = 500ms;

HttpResponse MakeRedirect(std::string location) {
  HttpResponse response = MakeEmptyResponse(302);
  response.headers.Add("Location", std::move(location));
  return response;
}

}  // namespace

HttpResponse MakeSegmentMethodResponse() {
  HttpResponse response = MakeProblemResponse(405, "method_not_allowed",
                                              "a segment exists only as the response to a GET");
  response.headers.Add("Allow", "GET");
  return response;
}

Task<HttpResponse> SegmentRedirector::HandleRequest(ServerRequest& request) {
  const std::optional<uint32_t> index = ParseSegmentName(request.path_parameters[1]);
  if (!index) {
    co_return EncodeProblem(
        {ProblemReason::kUnknownResource,
         fmt::format("{} is not a segment", QuoteText(request.path_parameters[1]))});
  }
  if (request.method != "GET") co_return MakeSegmentMethodResponse();
  const std::string route_key = fmt::format(
      "{}/{}", fmt::join(territories_->GetValue()->ListTerritories(request.peer_ip), ","),
      request.path_parameters[0]);
  std::optional<std::string> media_url;
  {
    const std::lock_guard lock(mutex_);
    media_url = router_.RouteRequest(route_key, *index, ReadClock());
  }
  if (!media_url) {
    HttpResponse reply = co_await AskLeader(request);
    if (reply.status != 302) co_return reply;
    media_url = reply.headers.Get("Location");
    const std::lock_guard lock(mutex_);
    router_.SetRoute(route_key, *index, *media_url, ReadClock());
  }
  co_return MakeRedirect(fmt::format("{}&{}={}", *media_url, kSegmentParameter, *index));
}

Task<HttpResponse> SegmentRedirector::AskLeader(ServerRequest& request) {
  const Instant deadline = ReadClock() + kMaxPlanWait;
  while (true) {
    HttpResponse reply = co_await gateway_.ForwardCall(CallClass::kStream, request);
    if (reply.status != 503) co_return reply;
    co_await SleepFor(kPlanRetryDelay);
    if (ReadClock() >= deadline || request.IsAbandoned() || request.IsServerBusy()) co_return reply;
  }
}

Task<HttpResponse> FinishSegmentRequest(ServerRequest& request, uint32_t segment_index,
                                        std::shared_ptr<SocketLoan> loan, Signer signer) {
  co_await loan->ended.WaitIndefinitely();
  if (!loan->socket) co_return HttpResponse();
  if (!loan->refusal) {
    request.ReturnSocket(std::move(*loan->socket), loan->unsent_output);
    co_return HttpResponse();
  }
  request.ReturnSocket(std::move(*loan->socket), std::nullopt);
  const std::string url = FindQueryParameter(request.target, kReturnUrlParameter).value_or("");
  const auto sign_url = [&](const Signer& key) {
    return key.SignMessage(kReturnUrlParameter, url);
  };
  if (!signer.HasSigned(FindQueryParameter(request.target, kReturnSignatureParameter).value_or(""),
                        sign_url)) {
    co_return MakeProblemResponse(403, "invalid_token",
                                  "the return URL is not valid on this relay");
  }
  co_return MakeRedirect(fmt::format("{}{}{}", url, segment_index, kSegmentExtension));
}

}  // namespace wavelength
