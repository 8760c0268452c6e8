#pragma once

#include <deque>

#include "net/http_connection.h"
#include "protocol/http_message.h"

namespace wavelength {

// One viewer's connection to a controller, from a loopback address of its own. Like a set-top box,
// the viewer never closes it. Used on one executor.
class DeviceConnection {
 public:
  // The executor's connections share `abandoned_sockets`.
  DeviceConnection(int64_t viewer_id, std::shared_ptr<const TlsContext> tls,
                   std::deque<StreamSocket>& abandoned_sockets)
      : viewer_id_(viewer_id), tls_(std::move(tls)), abandoned_sockets_(abandoned_sockets) {}

  // Connects first, unless the last request went to `url` and succeeded.
  Task<Result<HttpResponse>> SendRequest(const std::string& url, const HttpRequest& request,
                                         Duration timeout);
  // The socket stays open until the server closes it or this process nears its descriptor limit.
  void AbandonConnection();

 private:
  void ReleaseDescriptors();
  Task<Result<HttpResponse>> ExchangeMessages(const std::string& address,
                                              const HttpRequest& request, Duration timeout);

  const int64_t viewer_id_;
  const std::shared_ptr<const TlsContext> tls_;
  std::deque<StreamSocket>& abandoned_sockets_;  // Oldest first.
  std::string url_;
  std::unique_ptr<HttpConnection> connection_;
};

}  // namespace wavelength
