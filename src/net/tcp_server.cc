// The part of tcp.h that accepts connections.
#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>

#include "base/periodic_thread.h"
#include "net/async_socket.h"
#include "net/connection_table.h"
#include "net/event_loop.h"
#include "net/handshake_queue.h"
#include "net/session_tickets.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

constexpr Duration kResolveTimeout = 1min;
constexpr Duration kHandshakeTimeout = 5s;
// A client has given up its next request by then.
constexpr Duration kResumeTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
// For other threads to close evicted connections.
constexpr Duration kEvictionDelay = 1ms;
constexpr int kMaxConsecutiveAcceptCount = 64;
constexpr Duration kLoopCheckInterval = 500ms;
constexpr Duration kMaxLoopDelay = 1s;
// accept(2) reports these for one pending connection, so the next one is accepted without a delay.
constexpr std::array kConnectionErrors{ECONNABORTED, EHOSTDOWN,   EHOSTUNREACH,
                                       ENETDOWN,     ENETUNREACH, ENONET,
                                       ENOPROTOOPT,  EOPNOTSUPP,  EPROTO};

std::string FormatIpAddress(const boost::asio::ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return boost::asio::ip::make_address_v4(boost::asio::ip::v4_mapped, address.to_v6())
        .to_string();
  }
  return address.to_string();
}

// The address :: stands for all addresses of both families, whatever net.ipv6.bindv6only is. If the
// kernel lacks IPv6, `endpoint` becomes 0.0.0.0.
Result<FileDescriptor> OpenListener(TcpEndpoint& endpoint) {
  Result<FileDescriptor> listener = OpenSocket(endpoint);
  if (endpoint.address() != boost::asio::ip::address_v6::any()) return listener;
  if (!listener) {
    endpoint.address(boost::asio::ip::address_v4::any());
    return OpenSocket(endpoint);
  }
  const int is_ipv6_only = 0;
  setsockopt(listener->get(), IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only, sizeof is_ipv6_only);
  return listener;
}

struct AcceptedConnection {
  StreamSocket socket;
  std::string peer_ip;
  std::unique_ptr<ConnectionSlot> slot;
  // Until the end of its TLS handshake. It must end before the socket closes.
  std::unique_ptr<EvictableScope> evictable;
  Instant handshake_deadline;
};

class ThreadedTcpServer final : public TcpServer {
 public:
  ThreadedTcpServer(const ListenOptions& options, FileDescriptor listener, std::string address,
                    SlotHandler handler, std::string refusal)
      : address_(std::move(address)),
        options_(options),
        handler_(std::move(handler)),
        refusal_(options.tls ? "" : std::move(refusal)),
        thread_count_(std::max(1, options.thread_count)),
        connections_(options.max_connection_count) {
    for (size_t index = 0; index < thread_count_; ++index) loops_.emplace_back("server");
    SpawnTask(loops_.emplace_back("accept").executor(), AcceptConnections(std::move(listener)));
    watchdog_ = StartPeriodicThread([this](const std::stop_token&) { return CheckLoopDelay(); });
  }

  ~ThreadedTcpServer() override {
    for (EventLoop& loop : loops_) loop.Stop();
  }

  const std::string& address() const override { return address_; }

  void ResumeConnection(StreamSocket socket, std::string unsent_output) override {
    SpawnTask(loops_[next_loop_index_++ % thread_count_].executor(),
              ServeResumedConnection(std::move(socket), std::move(unsent_output)));
  }

 private:
  // A loop that is blocked or lacks CPU time delays its connections, and cannot report that itself.
  Duration CheckLoopDelay() {
    if (pending_check_count_ == 0) {
      check_time_ = ReadClock();
      pending_check_count_ = loops_.size();
      for (const EventLoop& loop : loops_)
        PostFunction(loop.executor(), [this] { --pending_check_count_; });
    } else if (ReadClock() - check_time_ >= kMaxLoopDelay) {
      options_.overload_listener();
    }
    return kLoopCheckInterval;
  }

  Task<> AcceptConnections(FileDescriptor descriptor) {
    AsyncSocket listener(loops_.back().executor(), StreamSocket(std::move(descriptor)));
    for (int64_t count = 1;; ++count) {
      // This thread also queues the handshakes, and closes those that are evicted.
      if (count % kMaxConsecutiveAcceptCount == 0) co_await SleepFor(0s);
      TcpEndpoint peer;
      auto peer_size = static_cast<socklen_t>(peer.capacity());
      FileDescriptor connection(accept4(listener.stream().descriptor(), peer.data(), &peer_size,
                                        SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (connection) {
        const bool is_evicting = EvictIfNearLimit(connection);
        const bool is_past_limit = ExceedsDescriptorShare(connection, kAcceptedDescriptorShare);
        // A thread without CPU time closes evicted connections late, so the reserve needs a check.
        const bool is_in_reserve = ExceedsDescriptorShare(connection, kSocketDescriptorShare);
        if (!is_in_reserve && (is_evicting || !is_past_limit) && connections_.MakeRoom()) {
          DispatchConnection(std::move(connection), peer);
        } else {
          RefuseConnection(std::move(connection));
        }
        if (is_past_limit && is_evicting) co_await SleepFor(kEvictionDelay);
      } else if (errno == EAGAIN) {
        co_await listener.WaitUntilReady(IoStatus::kWantRead, ReadClock() + 1h);
      } else if (std::ranges::count(kConnectionErrors, errno) == 0) {
        spdlog::warn("{}: {}", address_, MakeSystemError("accept").message);
        co_await SleepFor(kAcceptRetryDelay);
      }
    }
  }

  void RefuseConnection(FileDescriptor connection) {
    options_.overload_listener();
    // Discards what has arrived, since closing with unread input would reset the connection.
    recv(connection.get(), nullptr, INT32_MAX, MSG_TRUNC);
    StreamSocket(std::move(connection)).Write(refusal_);
  }

  void DispatchConnection(FileDescriptor descriptor, const TcpEndpoint& peer) {
    AcceptedConnection connection{
        .socket = StreamSocket(std::move(descriptor)),
        .peer_ip = FormatIpAddress(peer.address()),
        .slot = std::make_unique<ConnectionSlot>(connections_, peer.address()),
        .handshake_deadline = ReadClock() + kHandshakeTimeout};
    connection.evictable =
        std::make_unique<EvictableScope>(*connection.slot, connection.socket.descriptor());
    if (options_.tls)
      return SpawnTask(loops_.back().executor(), QueueHandshake(std::move(connection)));
    SpawnTask(loops_[next_loop_index_++ % thread_count_].executor(),
              ServeConnection(std::move(connection)));
  }

  Task<> QueueHandshake(AcceptedConnection connection) {
    AsyncSocket socket(loops_.back().executor(), std::move(connection.socket));
    auto evictable = std::move(connection.evictable);
    const std::optional<size_t> permit = co_await handshakes_.AcquirePermit(
        socket, connection.peer_ip, *connection.slot, connection.handshake_deadline);
    if (!permit) co_return;
    connection.socket = socket.Release();
    connection.evictable = std::move(evictable);
    SpawnTask(loops_[handshakes_.GetThreadIndex(*permit)].executor(),
              ServeTlsConnection(std::move(connection), *permit));
  }

  Task<> ServeTlsConnection(AcceptedConnection connection, size_t permit) {
    TlsSession session = options_.tls->CreateServerSession();
    PrepareServerSession(session.get(), options_.get_ticket_signer());
    connection.socket.StartTls(std::move(session));
    const IoStatus status = connection.socket.ContinueHandshake();
    SpawnTask(loops_.back().executor(), handshakes_.ReleasePermit(permit));
    if (IsConnectionLost(status)) co_return;
    {
      const Executor executor = co_await kCurrentExecutor;
      AsyncSocket socket(executor, std::move(connection.socket));
      const auto evictable = std::move(connection.evictable);
      const Status handshake = co_await socket.CompleteHandshake(connection.handshake_deadline);
      if (!handshake) co_return;
      connection.socket = socket.Release();
      options_.handshake_listener(connection.socket.descriptor());
    }
    co_await ServeConnection(std::move(connection));
  }

  Task<> ServeResumedConnection(StreamSocket stream, std::string unsent_output) {
    TcpEndpoint peer;
    auto peer_size = static_cast<socklen_t>(peer.capacity());
    if (getpeername(stream.descriptor(), peer.data(), &peer_size) != 0) co_return;
    ConnectionSlot slot(connections_, peer.address());
    {
      const Executor executor = co_await kCurrentExecutor;
      AsyncSocket socket(executor, std::move(stream));
      const EvictableScope evictable(slot, socket.stream().descriptor());
      const Status status = co_await socket.WriteAll(unsent_output, ReadClock() + kResumeTimeout);
      if (!status) co_return;
      stream = socket.Release();
    }
    co_await handler_(std::move(stream), FormatIpAddress(peer.address()), slot);
  }

  Task<> ServeConnection(AcceptedConnection connection) {
    connection.evictable.reset();
    co_await handler_(std::move(connection.socket), std::move(connection.peer_ip),
                      *connection.slot);
  }

  const std::string address_;
  const ListenOptions options_;
  const SlotHandler handler_;
  const std::string refusal_;
  const size_t thread_count_;  // That serve connections.
  ConnectionTable connections_;
  std::atomic<size_t> next_loop_index_ = 0;
  Instant check_time_;
  std::atomic<size_t> pending_check_count_ = 0;
  HandshakeQueue handshakes_{options_, thread_count_};
  std::deque<EventLoop> loops_;  // The last one only accepts.
  std::jthread watchdog_;
};

}  // namespace

Result<std::unique_ptr<TcpServer>> TcpServer::Start(const ListenOptions& options, Handler handler) {
  return Start(options, [handler = std::move(handler)](StreamSocket socket, std::string peer_ip,
                                                       ConnectionSlot& /*slot*/) {
    return handler(std::move(socket), std::move(peer_ip));
  });
}

Result<std::unique_ptr<TcpServer>> TcpServer::Start(const ListenOptions& options,
                                                    SlotHandler handler, std::string refusal) {
  WL_ASSIGN_OR_RETURN(const auto endpoints,
                      RunBlocking(ResolveAddress(options.address, ReadClock() + kResolveTimeout)));
  TcpEndpoint endpoint = endpoints.front();
  WL_ASSIGN_OR_RETURN(FileDescriptor listener, OpenListener(endpoint));
  auto size = static_cast<socklen_t>(endpoint.size());
  // The kernel lowers the backlog to net.core.somaxconn.
  if (bind(listener.get(), endpoint.data(), size) != 0 || listen(listener.get(), INT32_MAX) != 0 ||
      getsockname(listener.get(), endpoint.data(), &size) != 0) {
    return MakeSystemError(fmt::format("cannot listen on {}", options.address));
  }
  std::string address =
      fmt::format("{}:{}", options.address.substr(0, options.address.rfind(':')), endpoint.port());
  return std::make_unique<ThreadedTcpServer>(options, std::move(listener), std::move(address),
                                             std::move(handler), std::move(refusal));
}

}  // namespace wavelength
