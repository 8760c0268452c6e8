#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/result.h"

struct ssl_st;

namespace wavelength {

class CertificateSet;
class SessionTicketCache;
template <typename T>
class Reloadable;

struct TlsSessionDeleter {
  void operator()(ssl_st* session) const;
};
using TlsSession = std::unique_ptr<ssl_st, TlsSessionDeleter>;

// The certificates of one process, for both accepted and initiated connections. After a
// reload, new sessions use the new ones. Thread-safe.
class TlsContext {
 public:
  // All files are PEM. An empty `ca_file` selects the system's authorities; a process that accepts
  // no connections needs no certificate or key. Makes the process ignore SIGPIPE, which OpenSSL's
  // writes would raise. A server presents the public certificate to a client that asks
  // for a name that only it has. A reload refuses a certificate that is not valid for `host`,
  // unless that is empty, and a public one that loses the name `public_host`.
  static Result<std::shared_ptr<const TlsContext>> Load(
      const std::filesystem::path& ca_file, const std::filesystem::path& certificate_file = {},
      const std::filesystem::path& key_file = {},
      const std::filesystem::path& public_certificate_file = {},
      const std::filesystem::path& public_key_file = {}, const std::string& host = {},
      const std::string& public_host = {});

  // Returns a context whose client sessions negotiate HTTP/2.
  std::shared_ptr<const TlsContext> CopyForHttp2() const;
  // Returns a context for one client, whose sessions offer the last ticket that any has received.
  // The result is null if `context` is.
  static std::shared_ptr<const TlsContext> CopyWithTicketCache(
      const std::shared_ptr<const TlsContext>& context);
  bool HasSessionTicket() const;

  TlsSession CreateServerSession() const;
  // The handshake fails unless the server's certificate is valid for `host`.
  TlsSession CreateClientSession(const std::string& host) const;

 private:
  std::shared_ptr<const Reloadable<CertificateSet>> certificates_;
  std::shared_ptr<SessionTicketCache> ticket_cache_;  // May be null.
  bool requests_http2_ = false;
};

// Describes and clears the calling thread's OpenSSL error.
std::string TakeTlsError();

}  // namespace wavelength
