#pragma once

#include <memory>
#include <string>

#include "base/address_set.h"
#include "net/http_router.h"
#include "net/tcp.h"

namespace wavelength {

struct HttpServerOptions {
  ListenOptions listen;
  Bytes max_body_size = 64_KiB;  // Except on upload routes. A header may have 16 KiB.
  Duration idle_timeout = 60s;   // Between the requests of a connection.
  // To receive a request once it has begun, and to transfer each block of a file or response.
  Duration transfer_timeout = 10s;
  // While the unsent responses take this much memory, a peer with many connections gets 503 in
  // place of a large one.
  Bytes max_unsent_size = 256_MiB;
  bool allows_cross_origin = false;  // Adds the CORS fields and answers preflight requests.
  AddressSet trusted_proxies;        // Their X-Forwarded-For gives ServerRequest::peer_ip.
};

// Serves HTTP/1.1 until the result is destroyed.
Result<std::unique_ptr<TcpServer>> StartHttpServer(const HttpServerOptions& options,
                                                   HttpRouter router);

// For the owner of a taken socket: the status line, Date, `headers` and the empty line.
std::string FormatResponseHeader(int status, const HttpHeaders& headers);
// Lets a page of any origin read the response.
void AddCorsHeaders(HttpHeaders& headers);

}  // namespace wavelength
