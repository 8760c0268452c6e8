#pragma once

#include <boost/json/value.hpp>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "net/http_client.h"

namespace wavelength {

// How a command reaches a cluster.
struct ClusterAccess {
  std::vector<std::string> controller_urls;
  std::string operator_token;             // Empty if none was given.
  std::shared_ptr<const TlsContext> tls;  // Null for the system's authorities.
};

// Blocking requests to any controller, with the operator token. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(ClusterAccess access);

  // Tries each controller in turn until one responds, so `request` must be safe to repeat.
  Result<HttpResponse> Send(HttpRequest request, const HttpCallOptions& options = {});
  // These also fail unless the status is 2xx.
  Result<std::string> FetchBody(HttpRequest request, const HttpCallOptions& options = {});
  // An empty body gives null.
  Result<boost::json::value> FetchJson(HttpRequest request, const HttpCallOptions& options = {});

 private:
  // Keeps a paused controller from delaying the first request by its whole timeout.
  void PreferResponsiveController();

  ClusterAccess access_;
  HttpClient client_;
  std::once_flag preference_flag_;
  std::atomic<size_t> preferred_index_ = 0;  // Of the controller that responded last.
};

}  // namespace wavelength
