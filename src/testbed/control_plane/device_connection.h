#pragma once

#include "net/http_connection.h"
#include "protocol/http_message.h"

namespace wavelength {

// One viewer's connection to a controller, from a loopback address of its own. Like a set-top box,
// the viewer never closes it. Used on one executor.
class DeviceConnection {
 public:
  DeviceConnection(int64_t viewer_id, std::shared_ptr<const TlsContext> tls)
      : viewer_id_(viewer_id), tls_(std::move(tls)) {}

  // Connects first, unless the last request went to `url` and succeeded.
  Task<Result<HttpResponse>> SendRequest(const std::string& url, const HttpRequest& request,
                                         Duration timeout);
  // Leaves the connection to a task that frees its descriptor once the server has closed it.
  void AbandonConnection(const Executor& executor);

 private:
  Task<Result<HttpResponse>> ExchangeMessages(const std::string& address,
                                              const HttpRequest& request, Duration timeout);

  const int64_t viewer_id_;
  const std::shared_ptr<const TlsContext> tls_;
  std::string url_;
  std::unique_ptr<HttpConnection> connection_;
};

}  // namespace wavelength
