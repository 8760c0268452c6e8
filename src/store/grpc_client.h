#pragma once

#include <mutex>

#include "net/http_client.h"
#include "net/idle_connections.h"

namespace wavelength {

// Unary gRPC calls to one server. Each call has a connection of a pool to itself, so that it can
// be abandoned without delaying another. Thread-safe and tied to no executor; it must outlive its
// calls.
class GrpcClient {
 public:
  // `address` is "host:port". `tls` is null for plaintext.
  GrpcClient(std::string address, const std::shared_ptr<const TlsContext>& tls);
  GrpcClient(const GrpcClient&) = delete;
  GrpcClient& operator=(const GrpcClient&) = delete;
  ~GrpcClient();

  // `path` is "/SERVICE/METHOD". The request and the result are serialized messages. Of `options`,
  // the two timeouts and is_cancelled apply. kInvalidArgument means that the server refused the
  // request; after any other error its outcome is unknown.
  Task<Result<std::string>> CallMethod(std::string_view path, std::string_view request,
                                       const HttpCallOptions& options);

 private:
  struct Connection;

  std::unique_ptr<Connection> TakeIdleConnection();

  const std::string address_;
  const std::shared_ptr<const TlsContext> tls_;
  std::mutex mutex_;
  IdleConnections<std::unique_ptr<Connection>> idle_connections_;
};

}  // namespace wavelength
