#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "net/client_hello.h"
#include "net/stream_socket.h"
#include "net/task.h"

namespace wavelength {

// Tells a busy TcpServer when to answer the handshake of `session`.
void SetHandshakeUrgency(ssl_st* session, HandshakeUrgency urgency);

// The TLS handshake of ConnectTcp, on a plaintext `socket` that is connected to `address`. A
// shutdown(2) of both directions cancels it.
Task<Result<StreamSocket>> StartClientTls(StreamSocket socket,
                                          std::shared_ptr<const TlsContext> tls,
                                          std::string address, Instant deadline,
                                          HandshakeUrgency urgency = HandshakeUrgency::kNormal);

}  // namespace wavelength
