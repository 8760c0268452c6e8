#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "net/bearer_tokens.h"
#include "net/stream_socket.h"
#include "net/task.h"
#include "protocol/http_message.h"

namespace wavelength {

namespace pb {
class NodeHello;
}  // namespace pb

// A received request and its connection. Valid until the handler returns.
class ServerRequest : public HttpRequest {
 public:
  std::string peer_ip;
  bool is_http_1_0 = false;
  std::vector<std::string> path_parameters;  // Decoded, in the order of the route's placeholders.
  const pb::NodeHello* relay = nullptr;      // The relay that passed the request on, if any.

  // Upload routes only: writes the body to a file, and returns its size.
  virtual Task<Result<Bytes>> SaveBody(int descriptor, Bytes max_size) = 0;

  // Takes the connection from the server, which then discards the handler's response. The new
  // owner writes its own (see FormatResponseHeader) and closes the connection after it. The
  // handler must call EvaluatePreconditions first.
  virtual StreamSocket TakeSocket() = 0;
  // Gives the connection back for the next request. The server first writes `unsent_output`, which
  // completes the new owner's response. If that owner has written nothing, pass nullopt, and the
  // server sends the handler's response. Only the handler may call it.
  virtual void ReturnSocket(StreamSocket /*socket*/,
                            const std::optional<std::string>& /*unsent_output*/) {}

  // Sends a 102 response of about `size`, if the connection is HTTP/1.1. Call it at most once,
  // before any other method that writes. A failure shows in the final response.
  virtual Task<> SendFiller(Bytes /*size*/) { co_return; }

  // True if the client no longer waits for the response; closing only its sending side is not that.
  // Polling detects it one round trip late. Neither may precede SaveBody or TakeSocket.
  virtual bool IsAbandoned() = 0;
  // The same, but waits for that round trip if necessary.
  virtual Task<bool> CheckAbandonment() = 0;
  // Whether one of those two has sent the first bytes of the response, to a half-closed connection.
  virtual bool HasStartedResponse() = 0;
  // True if requests in progress hold most of the server's connections, or preferred handshakes
  // are backlogged. A handler should then refuse all but urgent requests.
  virtual bool IsServerBusy() = 0;
  // The time since the request arrived, including any for which this process did not run.
  virtual Duration GetAge() = 0;
  // The least round trip of the connection.
  virtual Duration GetRoundTrip() = 0;
  // With TLS, a session ticket for `holder` precedes the response; see session_tickets.h.
  virtual void IssueTicket(uint64_t holder) = 0;
  // Replaces the server's idle_timeout until the connection's next request.
  virtual void SetIdleTimeout(Duration timeout) = 0;

 protected:
  ~ServerRequest() = default;
};

// Whether `request` is to be executed even if it is abandoned. A client need not wait for the reply
// to a call such as a stop. But one that has given up on an old call may have made a later one.
bool IsFreshWrite(ServerRequest& request);

// Handlers run concurrently on the server's threads and must not block. An exception gives a 500.
using HttpHandler = std::function<Task<HttpResponse>(ServerRequest&)>;

// A 503 response with Retry-After.
HttpResponse MakeOverloadResponse(std::string_view detail);

// Adapts a function that needs no co_await.
HttpHandler MakeSyncHandler(std::function<HttpResponse(ServerRequest&)> function);
// Adapts a function that blocks or computes for long. Each call gets a thread, up to a limit.
HttpHandler MakeBlockingHandler(std::function<Result<HttpResponse>(const ServerRequest&)> function);

struct RouteOptions {
  // A request without one of these tokens gets a 401.
  std::optional<BearerTokens> bearer_token;
  // The handler is called after the header, and receives the body with SaveBody.
  bool is_upload = false;
};

// Maps a method and a path to a handler. In a pattern such as "/v1/streams/{id}", a placeholder
// matches one segment. The first match wins. A GET route also serves HEAD.
class HttpRouter {
 public:
  struct Route {
    std::string method;
    std::string pattern;
    HttpHandler handler;
    RouteOptions options;
  };

  void AddRoute(std::string method, std::string pattern, HttpHandler handler,
                RouteOptions options = {});

  // `listener` is called on the server's threads for each request that AuthorizeRequest refuses.
  void SetRefusalListener(std::function<void(const ServerRequest&)> listener) {
    refusal_listener_ = std::move(listener);
  }

  bool AuthorizeRequest(const Route& route, const ServerRequest& request) const;
  // Returns the route, and sets request.path_parameters; null if there is none.
  const Route* FindRoute(ServerRequest& request) const;
  // The value of the Allow field for `target`; empty if no pattern matches.
  std::string ListAllowedMethods(std::string_view target) const;

 private:
  std::vector<Route> routes_;
  std::function<void(const ServerRequest&)> refusal_listener_;
};

}  // namespace wavelength
