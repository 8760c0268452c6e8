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

// Servers with the same `signer` accept each other's tickets; without one, the session has none.
void PrepareServerSession(ssl_st* session, std::optional<Signer> signer);
// The holder of the `ticket` that a ClientHello offers. The client has not yet proved that it owns
// the ticket, so the result must grant no access.
std::optional<TicketHolder> FindTicketHolder(const Signer& signer, std::string_view ticket);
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
