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
  // The kernel's accept queue has no priorities, so the thread that drains it must get the CPU.
  // While that queue is this long, a thread starts one ordinary handshake in each interval,
  // unless the server issues no tickets and so has no callers to prefer.
  static constexpr uint32_t kAcceptBacklogSize = 64;
  static constexpr Duration kBackloggedHandshakeInterval = 50ms;

  // `options` and the socket `listener` must outlive the queue.
  HandshakeQueue(const ListenOptions& options, int listener)
      : options_(options), listener_(listener) {}

  Task<Status> AcceptHandshake(AsyncSocket& socket, std::string_view peer_ip, ConnectionSlot& slot);

 private:
  int ChoosePriority(const StreamSocket& socket, std::string_view peer_ip,
                     ConnectionSlot& slot) const;
  // Locks mutex_ once the handshake may run. Returns false at `deadline`.
  Task<bool> WaitForTurn(int priority, Instant deadline);

  const ListenOptions& options_;
  const int listener_;
  LifoMutex mutex_;
  Instant ordinary_handshake_time_{};
};

}  // namespace wavelength
