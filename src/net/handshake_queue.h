#pragma once

#include "net/async_socket.h"
#include "net/lifo_mutex.h"
#include "net/tcp.h"

namespace wavelength {

// Orders the TLS handshakes of one thread of a TcpServer. The reply to a ClientHello is expensive,
// so the thread computes one in each iteration of its loop. Otherwise a burst of them delays every
// request past its client's timeout, and the clients' retries sustain the burst.
class HandshakeQueue {
 public:
  // `options` must outlive the queue.
  explicit HandshakeQueue(const ListenOptions& options) : options_(options) {}

  Task<Status> AcceptHandshake(AsyncSocket& socket, std::string_view peer_ip, ConnectionSlot& slot);

 private:
  int ChoosePriority(const StreamSocket& socket, std::string_view peer_ip,
                     ConnectionSlot& slot) const;

  const ListenOptions& options_;
  LifoMutex mutex_;
};

}  // namespace wavelength
