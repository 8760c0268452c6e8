#pragma once

#include <atomic>
#include <deque>

#include "controller/driver/relayed/relay_directory.h"
#include "net/event_loop.h"
#include "net/http_router.h"
#include "net/rpc_connection.h"

namespace wavelength {

// Answers the viewers' requests that relays pass on, with the handlers of the HTTP server. It has
// threads of its own, so neither that server's load nor these requests delay a node's messages, and
// that server's load does not delay these requests. Thread-safe.
class RelayedCallServer {
 public:
  // Serves the routes of `router` that kViewerRoutes lists. A large response is replaced by a
  // redirect to this controller's `public_url`. `directory` must outlive it.
  RelayedCallServer(HttpRouter router, std::string public_url, int thread_count,
                    RelayDirectory& directory);
  ~RelayedCallServer();

  // Accepts the connection of the authenticated relay `hello`, and returns the handler of its
  // further messages. Destroy that when the connection has closed, and before this server.
  RpcConnection::MessageHandler OpenSession(const pb::NodeHello& hello,
                                            std::shared_ptr<RpcConnection> connection);

 private:
  const HttpRouter router_;
  const std::string public_url_;
  RelayDirectory& directory_;
  std::atomic<size_t> session_count_ = 0;
  std::deque<EventLoop> loops_;
};

}  // namespace wavelength
