// The part of tcp.h that accepts connections.
#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>

#include "base/periodic_thread.h"
#include "net/async_socket.h"
#include "net/connection_table.h"
#include "net/event_loop.h"
#include "net/handshake_queue.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

constexpr Duration kResolveTimeout = 1min;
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

struct AcceptedConnection {
  FileDescriptor descriptor;
  TcpEndpoint peer;
  std::unique_ptr<ConnectionSlot> slot;
  std::unique_ptr<EvictableScope> evictable;  // Until the end of its TLS handshake.
};

class ThreadedTcpServer final : public TcpServer {
 public:
  ThreadedTcpServer(const ListenOptions& options, FileDescriptor listener, std::string address,
                    SlotHandler handler, std::string refusal)
      : address_(std::move(address)),
        options_(options),
        handler_(std::move(handler)),
        refusal_(options.tls ? "" : std::move(refusal)),
        listener_(fcntl(listener.get(), F_DUPFD_CLOEXEC, 0)),
        connections_(options.max_connection_count) {
    for (int index = 0; index < std::max(1, options.thread_count); ++index) {
      handshake_queues_.emplace_back(options_, listener_.get());
      loops_.emplace_back("server");
    }
    SpawnTask(loops_.front().executor(), AcceptConnections(std::move(listener)));
    watchdog_ = StartPeriodicThread([this](const std::stop_token&) { return CheckLoopDelay(); });
  }

  ~ThreadedTcpServer() override {
    for (EventLoop& loop : loops_) loop.Stop();
  }

  const std::string& address() const override { return address_; }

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
    AsyncSocket listener(loops_.front().executor(), StreamSocket(std::move(descriptor)));
    for (int64_t count = 1;; ++count) {
      // This thread also serves connections, and closes those that are evicted.
      if (count % kMaxConsecutiveAcceptCount == 0) co_await SleepFor(0s);
      TcpEndpoint peer;
      auto peer_size = static_cast<socklen_t>(peer.capacity());
      FileDescriptor connection(accept4(listener.stream().descriptor(), peer.data(), &peer_size,
                                        SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (connection) {
        const bool is_evicting = EvictIfNearLimit(connection);
        const bool is_past_limit = ExceedsDescriptorShare(connection, kAcceptedDescriptorShare);
        if ((is_evicting || !is_past_limit) && connections_.MakeRoom()) {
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

  void DispatchConnection(FileDescriptor connection, const TcpEndpoint& peer) {
    next_loop_index_ = (next_loop_index_ + 1) % loops_.size();
    AcceptedConnection accepted{
        .descriptor = std::move(connection),
        .peer = peer,
        .slot = std::make_unique<ConnectionSlot>(connections_, peer.address())};
    accepted.evictable =
        std::make_unique<EvictableScope>(*accepted.slot, accepted.descriptor.get());
    SpawnTask(loops_[next_loop_index_].executor(),
              ServeConnection(std::move(accepted), handshake_queues_[next_loop_index_]));
  }

  Task<> ServeConnection(AcceptedConnection connection, HandshakeQueue& handshakes) {
    const Executor executor = co_await kCurrentExecutor;
    AsyncSocket socket(executor,
                       StreamSocket(std::move(connection.descriptor),
                                    options_.tls ? options_.tls->CreateServerSession() : nullptr));
    auto evictable = std::move(connection.evictable);  // It must end before `socket` closes.
    std::string peer_ip = FormatIpAddress(connection.peer.address());
    if (options_.tls) {
      const Status handshake =
          co_await handshakes.AcceptHandshake(socket, peer_ip, *connection.slot);
      if (!handshake) co_return;
    }
    evictable.reset();
    co_await handler_(socket.Release(), std::move(peer_ip), *connection.slot);
  }

  const std::string address_;
  const ListenOptions options_;
  const SlotHandler handler_;
  const std::string refusal_;
  const FileDescriptor listener_;  // A duplicate that outlives all loops.
  ConnectionTable connections_;
  size_t next_loop_index_ = 0;
  Instant check_time_;
  std::atomic<size_t> pending_check_count_ = 0;
  std::deque<HandshakeQueue> handshake_queues_;  // One for each loop.
  std::deque<EventLoop> loops_;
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
  WL_ASSIGN_OR_RETURN(FileDescriptor listener, OpenSocket(endpoint));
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
