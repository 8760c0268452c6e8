#pragma once

#include <vector>

#include "client/driver/socket_poller.h"
#include "media/frame_parser.h"
#include "net/cluster_client.h"
#include "net/event_loop.h"

namespace wavelength {

// Validates the controller URLs, and loads the system's authorities if they need TLS.
Result<ClusterAccess> PrepareClientAccess(ClusterAccess access);

// A thread, and what the StreamClients that run on it share. To end them from another thread, call
// loop.Stop(), destroy the clients, and then destroy the context.
struct ClientContext {
  // `cluster` is a result of PrepareClientAccess. SocketPoller documents `poll_interval`.
  explicit ClientContext(ClusterAccess cluster, Duration poll_interval = 0s)
      : access(std::move(cluster)), poller(loop.executor(), poll_interval) {}
  ~ClientContext() { loop.Stop(); }

  const ClusterAccess access;
  // Scratch space of one read. It is small enough to stay in the L2 cache.
  std::vector<char> read_buffer = std::vector<char>(256 * 1024);
  std::vector<ParsedFrame> frames;
  EventLoop loop{"client"};
  SocketPoller poller;
};

}  // namespace wavelength
