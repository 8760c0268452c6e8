#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "net/task.h"
#include "net/tls.h"
#include "protocol/http_message.h"

namespace wavelength {

inline constexpr Duration kCancellationPollInterval = 50ms;

struct HttpCallOptions {
  // For the whole exchange; it restarts with each block of an uploaded or downloaded file.
  Duration timeout = 10s;
  Duration connect_timeout = 5s;
  std::optional<Duration> syn_timeout;  // See ConnectTcp.
  // If not negative, the body of a 2xx response is written to this file instead of to `body`.
  int output_descriptor = -1;
  Bytes max_body_size = 256_MiB;  // Of a response that is held in memory.
  // If set, it is polled until the response begins; true ends the call with kTimeout.
  std::function<bool()> is_cancelled;
};

// What happens to the most recently used idle connection to each server.
enum class IdleConnectionPolicy {
  kExpire,
  // It stays until the server closes it. TCP keepalive preserves its NAT binding, and detects a
  // server that has vanished. The caller should hedge, because that detection takes over a minute.
  kKeepAlive,
};

// An HTTP/1.1 client with a pool of keep-alive connections. Thread-safe and tied to no executor;
// it must outlive its calls. It follows no redirects.
class HttpClient {
 public:
  // `tls` is for https URLs; if it is null, they are verified with the system's authorities.
  explicit HttpClient(std::shared_ptr<const TlsContext> tls = nullptr,
                      IdleConnectionPolicy idle_policy = IdleConnectionPolicy::kExpire);
  ~HttpClient();

  // `base_url` is "http[s]://host:port[/prefix]". A response of any status is a success.
  // kUnavailable means that the request was not sent; after any other error its outcome is unknown,
  // but TCP does not retransmit it later.
  // A request whose pooled connection closes before the first response byte is sent again on a new
  // connection.
  Task<Result<HttpResponse>> Send(std::string_view base_url, const HttpRequest& request,
                                  const HttpCallOptions& options);

  // The same, for a thread that is not an event loop's.
  Result<HttpResponse> SendBlocking(std::string_view base_url, const HttpRequest& request,
                                    const HttpCallOptions& options = {});

 private:
  class ConnectionPool;

  std::unique_ptr<ConnectionPool> pool_;
};

// For the owner of a socket: the request line, Host, the fields and the empty line.
std::string FormatRequestHeader(const HttpRequest& request, std::string_view host,
                                std::string_view path_prefix = {});

}  // namespace wavelength
