#pragma once

#include <memory>
#include <mutex>
#include <optional>

#include "protocol/tokens.h"

struct ssl_ctx_st;
struct ssl_session_st;
struct ssl_st;

// TLS 1.3 session tickets that a server issues only on request. A ticket names its holder, so the
// server recognizes a client before the costly part of its handshake; see
// journal/handshake-priority.md.
namespace wavelength {

using TicketHolder = uint64_t;
// Another server of the cluster.
inline constexpr TicketHolder kClusterTicketHolder = 0;

// The other functions need a session of a context for which this was called.
void ConfigureSessionTickets(ssl_ctx_st* context);

// Makes a server's session suspend its handshake once, with SSL_ERROR_WANT_CLIENT_HELLO_CB. Servers
// with the same `signer` accept each other's tickets; without one, the session has no tickets.
void PrepareServerSession(ssl_st* session, std::optional<Signer> signer);
// From that suspension on, returns the holder of the ticket that the client has offered. The client
// has not yet proved that it owns the ticket, so the result must grant no access.
std::optional<TicketHolder> FindTicketHolder(const ssl_st* session);
// Sends a ticket with the next write, unless the client has one. `holder` is not encrypted.
void IssueSessionTicket(ssl_st* session, TicketHolder holder);

// The newest ticket that one client has received. Thread-safe.
class SessionTicketCache : public std::enable_shared_from_this<SessionTicketCache> {
 public:
  // Makes a client's new session offer the ticket, and store any that it receives.
  void AttachSession(ssl_st* session);
  void StoreTicket(const ssl_session_st* ticket);
  bool HasTicket() const;

 private:
  mutable std::mutex mutex_;
  std::shared_ptr<ssl_session_st> ticket_;
};

}  // namespace wavelength
