#include "net/cluster_client.h"

#include "protocol/json_text.h"
#include "protocol/path_timing.h"

namespace wavelength {
namespace {

constexpr Duration kHealthCheckTimeout =
    (kSlowestAccessPath + kSlowestBackbonePath).GetMaxRoundTrip() * (kHandshakeRoundTripCount + 1) +
    kMinRetransmissionDelay;

}  // namespace

ClusterClient::ClusterClient(ClusterAccess access)
    : access_(std::move(access)), client_(access_.tls) {}

Result<HttpResponse> ClusterClient::Send(HttpRequest request, const HttpCallOptions& options) {
  if (!access_.operator_token.empty()) AddBearerToken(request, access_.operator_token);
  const std::vector<std::string>& urls = access_.controller_urls;
  if (urls.size() > 1) std::call_once(preference_flag_, [this] { PreferResponsiveController(); });
  const size_t first_index = preferred_index_;
  Error error = MakeInvalidArgument("no controller URL is given");
  for (size_t attempt = 0; attempt < urls.size(); ++attempt) {
    const size_t index = (first_index + attempt) % urls.size();
    Result<HttpResponse> response = client_.SendBlocking(urls[index], request, options);
    if (response) {
      preferred_index_ = index;
      return response;
    }
    error = response.error();
  }
  return error;
}

Result<std::string> ClusterClient::FetchBody(HttpRequest request, const HttpCallOptions& options) {
  WL_ASSIGN_OR_RETURN(HttpResponse response, Send(std::move(request), options));
  WL_RETURN_IF_ERROR(CheckHttpStatus(response));
  return std::move(response.body);
}

Result<boost::json::value> ClusterClient::FetchJson(HttpRequest request,
                                                    const HttpCallOptions& options) {
  WL_ASSIGN_OR_RETURN(const std::string body, FetchBody(std::move(request), options));
  if (body.empty()) return boost::json::value();
  return ParseJson(body);
}

void ClusterClient::PreferResponsiveController() {
  for (size_t index = 0; index < access_.controller_urls.size(); ++index) {
    if (client_.SendBlocking(access_.controller_urls[index], {.target = "/healthz"},
                             {.timeout = kHealthCheckTimeout})) {
      preferred_index_ = index;
      return;
    }
  }
}

}  // namespace wavelength
