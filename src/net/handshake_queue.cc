#include "net/handshake_queue.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <bit>

#include "net/connection_table.h"
#include "net/session_tickets.h"

namespace wavelength {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kOverloadedHandshakeDelay = 1s;
// If handshakes have waited without a break for longer, it is a lasting overload and not a burst.
constexpr Duration kMaxHandshakeBurstTime = 2s;
// The priority of a peer falls at this many connections, and with each doubling.
constexpr uint64_t kManyPeerConnectionCount = 64;
// With more, one preferred peer could occupy every thread, and starve all others.
constexpr uint64_t kMaxPreferredPeerConnectionCount = 8;
constexpr int kPreferredPriority = 1;
// A preferred handshake waits this long for an ordinary one that is postponed.
constexpr Duration kBacklogPollInterval = 5ms;

uint32_t GetAcceptQueueLength(int listener) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(listener, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_unacked;  // Its meaning for a listening socket.
}

}  // namespace

Task<Status> HandshakeQueue::AcceptHandshake(AsyncSocket& socket, std::string_view peer_ip,
                                             ConnectionSlot& slot) {
  const Instant deadline = ReadClock() + kHandshakeTimeout;
  // OpenSSL allocates its buffers at the first step, which a silent peer therefore does not get.
  WL_CO_RETURN_IF_ERROR(co_await socket.WaitUntilReady(IoStatus::kWantRead, deadline));
  PrepareServerSession(socket.stream().tls_session(), options_.get_ticket_signer());
  WL_CO_RETURN_IF_ERROR(co_await socket.CompleteHandshake(deadline));  // Up to the suspension.

  const Instant arrival_time = ReadClock();
  const int priority = ChoosePriority(socket.stream(), peer_ip, slot);
  const bool is_preferred = priority == kPreferredPriority;
  // The excess is not closed at once: its clients' new connections would displace handshakes.
  const bool is_sheddable = !is_preferred && mutex_.GetLockedTime() > kMaxHandshakeBurstTime;
  const Duration timeout = is_sheddable ? kOverloadedHandshakeDelay : deadline - arrival_time;
  if (is_preferred) slot.BeginPreferredWait();
  const bool is_locked = co_await WaitForTurn(priority, arrival_time + timeout);
  if (is_preferred) slot.EndPreferredWait();
  if (ReadClock() - arrival_time >= kOverloadedHandshakeDelay) options_.overload_listener();
  if (!is_locked) co_return MakeError(ErrorCode::kTimeout, "too many TLS handshakes are waiting");
  const IoStatus status =
      socket.stream().HasPeerClosed() ? IoStatus::kClosed : socket.stream().ContinueHandshake();
  co_await SleepFor(0s);
  mutex_.Unlock();
  if (IsConnectionLost(status)) co_return MakePeerClosedError();
  co_return co_await socket.CompleteHandshake(deadline);
}

Task<bool> HandshakeQueue::WaitForTurn(int priority, Instant deadline) {
  do {
    const bool is_locked = co_await mutex_.TryLockFor(deadline - ReadClock(), priority);
    if (!is_locked || priority == kPreferredPriority) co_return is_locked;
    if (ReadClock() - ordinary_handshake_time_ >= kBackloggedHandshakeInterval ||
        GetAcceptQueueLength(listener_) < kAcceptBacklogSize || !options_.get_ticket_signer()) {
      ordinary_handshake_time_ = ReadClock();
      co_return true;
    }
    co_await SleepFor(kBacklogPollInterval);
    mutex_.Unlock();
  } while (ReadClock() < deadline);
  co_return false;
}

int HandshakeQueue::ChoosePriority(const StreamSocket& socket, std::string_view peer_ip,
                                   ConnectionSlot& slot) const {
  const std::optional<TicketHolder> holder = FindTicketHolder(socket.tls_session());
  if (holder == kClusterTicketHolder) return kPreferredPriority;
  // Other clients behind the holder's NAT do not count as its connections.
  if (holder) slot.SetPeerKey(*holder);
  const uint64_t connection_count = slot.CountPeerConnections();
  if (connection_count <= kMaxPreferredPeerConnectionCount &&
      (holder || options_.is_preferred_peer(peer_ip))) {
    return kPreferredPriority;
  }
  return -static_cast<int>(std::bit_width(connection_count / kManyPeerConnectionCount));
}

}  // namespace wavelength
