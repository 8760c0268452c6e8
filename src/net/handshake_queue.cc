#include "net/handshake_queue.h"

#include <sys/socket.h>

#include <bit>

#include "net/connection_table.h"
#include "net/session_tickets.h"

namespace wavelength {
namespace {

constexpr Duration kOverloadedHandshakeDelay = 1s;
// If handshakes have waited without a break for longer, it is a lasting overload and not a burst.
constexpr Duration kMaxHandshakeBurstTime = 2s;
// The priority of a peer falls at this many connections, and with each doubling.
constexpr uint64_t kManyPeerConnectionCount = 64;
// With more, one preferred peer could occupy every thread, and starve all others.
constexpr uint64_t kMaxPreferredPeerConnectionCount = 8;
constexpr int kUrgencyCount = static_cast<int>(HandshakeUrgency::kUrgent) + 1;
constexpr int kPreferredPriority = kUrgencyCount;
// About 2 ms of handshakes: enough to keep a thread busy while a permit goes back and forth, and
// the most that they delay its other work.
constexpr size_t kPermitsPerThread = 4;
// Each permit serves a handshake this often during a pause, so that health checks still succeed.
constexpr Duration kMaxPauseTime = 1s;
constexpr Duration kPausePollInterval = 20ms;
// One TLS record. A longer ClientHello gets no preference.
constexpr size_t kMaxPeekSize = 16 * 1024 + 5;

void SetMinReadSize(int descriptor, size_t size) {
  const int value = static_cast<int>(size);
  setsockopt(descriptor, SOL_SOCKET, SO_RCVLOWAT, &value, sizeof value);
}

}  // namespace

HandshakeQueue::HandshakeQueue(const ListenOptions& options, size_t thread_count)
    : options_(options),
      thread_count_(thread_count),
      permits_(thread_count * kPermitsPerThread),
      peek_buffer_(kMaxPeekSize, '\0') {}

Task<std::optional<size_t>> HandshakeQueue::AcquirePermit(AsyncSocket& socket,
                                                          std::string_view peer_ip,
                                                          ConnectionSlot& slot, Instant deadline) {
  const Result<ClientHelloSummary> hello = co_await PeekClientHello(socket, deadline);
  if (!hello) co_return std::nullopt;

  const Instant arrival_time = ReadClock();
  const int priority = ChoosePriority(*hello, peer_ip, slot);
  const bool is_preferred = priority == kPreferredPriority;
  // The excess is not closed at once: its clients' new connections would displace handshakes.
  const bool is_sheddable = !is_preferred && permits_.GetExhaustedTime() > kMaxHandshakeBurstTime;
  const Duration timeout = is_sheddable ? kOverloadedHandshakeDelay : deadline - arrival_time;
  if (is_preferred) slot.BeginPreferredWait();
  std::optional<size_t> permit = co_await permits_.TryAcquireFor(timeout, priority);
  if (is_preferred) slot.EndPreferredWait();
  if (ReadClock() - arrival_time >= kOverloadedHandshakeDelay) options_.overload_listener();
  if (permit && socket.stream().HasPeerClosed())
    permits_.Release(*std::exchange(permit, std::nullopt));
  co_return permit;
}

Task<> HandshakeQueue::ReleasePermit(size_t permit) {
  const Instant deadline = ReadClock() + kMaxPauseTime;
  while (options_.should_pause_handshakes() && ReadClock() < deadline) {
    co_await SleepFor(kPausePollInterval);
  }
  permits_.Release(permit);
}

Task<Result<ClientHelloSummary>> HandshakeQueue::PeekClientHello(AsyncSocket& socket,
                                                                 Instant deadline) {
  const int descriptor = socket.stream().descriptor();
  for (size_t min_size = 1;;) {
    const ssize_t size = recv(descriptor, peek_buffer_.data(), peek_buffer_.size(), MSG_PEEK);
    if (size == 0 || (size < 0 && errno != EAGAIN)) co_return MakePeerClosedError();
    if (size > 0) {
      ClientHelloSummary hello =
          SummarizeClientHello({peek_buffer_.data(), static_cast<size_t>(size)});
      // A FIN or a full receive buffer can end the wait without the required bytes.
      if (std::cmp_less_equal(hello.required_size, size) || std::cmp_less(size, min_size) ||
          hello.required_size > kMaxPeekSize) {
        if (min_size > 1) SetMinReadSize(descriptor, 1);
        co_return hello;
      }
      SetMinReadSize(descriptor, min_size = hello.required_size);
    }
    WL_CO_RETURN_IF_ERROR(co_await socket.WaitUntilReady(IoStatus::kWantRead, deadline));
  }
}

int HandshakeQueue::ChoosePriority(const ClientHelloSummary& hello, std::string_view peer_ip,
                                   ConnectionSlot& slot) const {
  const std::optional<Signer> signer =
      hello.ticket.empty() ? std::nullopt : options_.get_ticket_signer();
  const std::optional<TicketHolder> holder =
      signer ? FindTicketHolder(*signer, hello.ticket) : std::nullopt;
  if (holder == kClusterTicketHolder) return kPreferredPriority;
  // Other clients behind the holder's NAT do not count as its connections.
  if (holder) slot.SetPeerKey(*holder);
  const uint64_t connection_count = slot.CountPeerConnections();
  if (connection_count <= kMaxPreferredPeerConnectionCount &&
      (holder ||
       (hello.urgency != HandshakeUrgency::kDeferrable && options_.is_preferred_peer(peer_ip)))) {
    return kPreferredPriority;
  }
  // A deferrable handshake still precedes those of a peer with more connections.
  return static_cast<int>(hello.urgency) -
         kUrgencyCount *
             static_cast<int>(std::bit_width(connection_count / kManyPeerConnectionCount));
}

}  // namespace wavelength
