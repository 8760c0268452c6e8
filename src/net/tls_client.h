#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "net/stream_socket.h"
#include "net/task.h"

namespace wavelength {

// Makes a busy TcpServer answer the handshakes of other clients before that of `session`.
void MarkDeferrable(ssl_st* session);

// The TLS handshake of ConnectTcp, on a plaintext `socket` that is connected to `address`. A
// shutdown(2) of both directions cancels it. `is_deferrable` applies MarkDeferrable.
Task<Result<StreamSocket>> StartClientTls(StreamSocket socket,
                                          std::shared_ptr<const TlsContext> tls,
                                          std::string address, Instant deadline,
                                          bool is_deferrable = false);

}  // namespace wavelength
