#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

struct ssl_ctx_st;
struct ssl_st;

namespace wavelength {

struct TlsSessionDeleter {
  void operator()(ssl_st* session) const;
};
using TlsSession = std::unique_ptr<ssl_st, TlsSessionDeleter>;

// The certificates of one process, for both accepted and initiated connections. Thread-safe.
class TlsContext {
 public:
  // All files are PEM. An empty `ca_file` selects the system's authorities; a process that accepts
  // no connections needs no certificate or key. Makes the process ignore SIGPIPE, which OpenSSL's
  // writes would raise. A server presents the certificate of `alternative` to a client that asks
  // for a name that only it has.
  static Result<std::shared_ptr<const TlsContext>> Load(
      const std::filesystem::path& ca_file, const std::filesystem::path& certificate_file = {},
      const std::filesystem::path& key_file = {},
      std::shared_ptr<const TlsContext> alternative = nullptr);

  // Returns a context whose client sessions negotiate HTTP/2.
  std::shared_ptr<const TlsContext> CopyForHttp2() const;

  TlsSession CreateServerSession() const;
  // The handshake fails unless the server's certificate is valid for `host`.
  TlsSession CreateClientSession(const std::string& host) const;

 private:
  std::shared_ptr<ssl_ctx_st> context_;
  std::shared_ptr<const TlsContext> alternative_;
  bool requests_http2_ = false;
};

// Describes and clears the calling thread's OpenSSL error.
std::string TakeTlsError();

}  // namespace wavelength
