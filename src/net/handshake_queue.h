#pragma once

#include "net/async_socket.h"
#include "net/client_hello.h"
#include "net/lifo_semaphore.h"
#include "net/tcp.h"

namespace wavelength {

// Orders the TLS handshakes of a TcpServer, on its accepting thread. A connection waits here
// without a TLS session, and reaches a serving thread only when that is about to answer its
// ClientHello. So the serving threads' queues stay short however many connections arrive, and they
// spend no time on those that are shed; see journal/handshake-priority.md.
class HandshakeQueue {
 public:
  // `options` must outlive the queue.
  HandshakeQueue(const ListenOptions& options, size_t thread_count);

  // Waits for the ClientHello, and then for its turn. Absent if the connection is to be closed.
  Task<std::optional<size_t>> AcquirePermit(AsyncSocket& socket, std::string_view peer_ip,
                                            ConnectionSlot& slot, Instant deadline);
  // The serving thread that is to answer.
  size_t GetThreadIndex(size_t permit) const { return permit % thread_count_; }
  // Call it once that thread has answered the ClientHello.
  Task<> ReleasePermit(size_t permit);

 private:
  // Leaves the bytes of the ClientHello in the socket.
  Task<Result<ClientHelloSummary>> PeekClientHello(AsyncSocket& socket, Instant deadline);
  int ChoosePriority(const ClientHelloSummary& hello, std::string_view peer_ip,
                     ConnectionSlot& slot) const;

  const ListenOptions& options_;
  const size_t thread_count_;
  LifoSemaphore permits_;
  std::string peek_buffer_;
};

}  // namespace wavelength
