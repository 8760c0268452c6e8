#include "net/tcp.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <deque>
#include <mutex>

#include "base/number_text.h"
#include "net/async_socket.h"
#include "net/event_loop.h"
#include "net/lifo_mutex.h"

namespace wavelength {
namespace {

namespace ip = boost::asio::ip;
using Endpoint = ip::tcp::endpoint;

constexpr Duration kHandshakeTimeout = 5s;
constexpr Duration kOverloadedHandshakeDelay = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;
// Of the process's descriptor limit. Accepted connections leave descriptors for initiated ones, and
// both leave some for files and event loops.
constexpr double kAcceptedDescriptorShare = 0.94;
constexpr double kSocketDescriptorShare = 0.97;
// accept(2) reports these for one pending connection, so the next one is accepted without a delay.
constexpr std::array kConnectionErrors{ECONNABORTED, EHOSTDOWN,   EHOSTUNREACH,
                                       ENETDOWN,     ENETUNREACH, ENONET,
                                       ENOPROTOOPT,  EOPNOTSUPP,  EPROTO};

// Without the brackets of an IPv6 address.
std::string GetAddressHost(std::string_view address) {
  std::string_view host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return std::string(host);
}

Task<Result<std::vector<Endpoint>>> ResolveAddress(const std::string& address) {
  const std::string host = GetAddressHost(address);
  const auto port = ParseNumber<int64_t>(std::string_view(address).substr(address.rfind(':') + 1));
  if (host.empty() || !port || *port < 0 || *port > UINT16_MAX) {
    co_return MakeInvalidArgument("the address \"{}\" is not of the form HOST:PORT", address);
  }
  std::vector<Endpoint> endpoints;
  boost::system::error_code error;
  const ip::address numeric_host = ip::make_address(host, error);
  if (!error) {
    endpoints.emplace_back(numeric_host, *port);
    co_return endpoints;
  }
  ip::tcp::resolver resolver(co_await kCurrentExecutor);
  const auto entries =
      co_await resolver.async_resolve(host, "0", redirect_error(boost::asio::use_awaitable, error));
  if (error) co_return MakeError(ErrorCode::kIo, "cannot resolve {}: {}", host, error.message());
  for (const auto& entry : entries) endpoints.emplace_back(entry.endpoint().address(), *port);
  co_return endpoints;
}

void EnableSocketOption(const FileDescriptor& socket, int level, int option) {
  const int enabled = 1;
  setsockopt(socket.get(), level, option, &enabled, sizeof enabled);
}

bool SetCongestionControl(int descriptor, std::string_view algorithm) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) ==
         0;
}

// The kernel assigns the lowest free number, so every descriptor below a new one is in use.
bool ExceedsDescriptorShare(const FileDescriptor& descriptor, double share) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return descriptor.get() >= share * static_cast<double>(limit.rlim_cur);
}

Result<FileDescriptor> OpenSocket(const Endpoint& endpoint) {
  FileDescriptor descriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor) return MakeSystemError("socket");
  if (ExceedsDescriptorShare(descriptor, kSocketDescriptorShare)) {
    return MakeError(ErrorCode::kIo, "{} open descriptors are too near the limit",
                     descriptor.get());
  }
  EnableSocketOption(descriptor, IPPROTO_TCP, TCP_NODELAY);  // Accepted sockets inherit it.
  // Also on initiated connections, whose local port would otherwise block a restarting listener.
  EnableSocketOption(descriptor, SOL_SOCKET, SO_REUSEADDR);
  // BBR paces each connection with timers and hides a capacity drop for up to a second. If the
  // system does not permit CUBIC, its default remains.
  SetCongestionControl(descriptor.get(), "cubic");
  return descriptor;
}

std::optional<Endpoint>& GetSourceEndpoint() {
  static std::optional<Endpoint> endpoint;
  return endpoint;
}

Status BindToSource(const FileDescriptor& socket, const Endpoint& source) {
  // connect(2) then chooses the port, which connections to different peers can share.
  EnableSocketOption(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  if (bind(socket.get(), source.data(), source.size()) == 0) return {};
  return MakeSystemError("cannot use the source address " + source.address().to_string());
}

Task<Result<StreamSocket>> ConnectEndpoint(const Endpoint& endpoint, TlsSession session,
                                           Instant deadline) {
  WL_CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenSocket(endpoint));
  if (const auto& source = GetSourceEndpoint()) {
    WL_CO_RETURN_IF_ERROR(BindToSource(descriptor, *source));
  }
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, StreamSocket(std::move(descriptor), std::move(session)));
  // Once the socket is writable, a second connect(2) returns the result of the first.
  while (connect(socket.stream().descriptor(), endpoint.data(), endpoint.size()) != 0) {
    if (errno != EINPROGRESS && errno != EALREADY) co_return MakeSystemError("connect");
    WL_CO_RETURN_IF_ERROR(co_await socket.WaitUntilReady(IoStatus::kWantWrite, deadline));
  }
  WL_CO_RETURN_IF_ERROR(co_await socket.CompleteHandshake(deadline));
  co_return socket.Release();
}

std::string FormatIpAddress(const ip::address& address) {
  if (address.is_v6() && address.to_v6().is_v4_mapped()) {
    return ip::make_address_v4(ip::v4_mapped, address.to_v6()).to_string();
  }
  return address.to_string();
}

class ThreadedTcpServer final : public TcpServer {
 public:
  ThreadedTcpServer(const ListenOptions& options, FileDescriptor listener, std::string address,
                    Handler handler, std::string refusal)
      : address_(std::move(address)),
        tls_(options.tls),
        handler_(std::move(handler)),
        overload_listener_(options.overload_listener),
        refusal_(tls_ ? "" : std::move(refusal)),
        max_connection_count_(options.max_connection_count),
        handshake_mutexes_(std::max(1, options.thread_count)) {
    while (loops_.size() < handshake_mutexes_.size()) loops_.emplace_back("server");
    SpawnTask(loops_.front().executor(), AcceptConnections(std::move(listener)));
  }

  ~ThreadedTcpServer() override {
    for (EventLoop& loop : loops_) loop.Stop();
  }

  const std::string& address() const override { return address_; }

 private:
  Task<> AcceptConnections(FileDescriptor descriptor) {
    AsyncSocket listener(loops_.front().executor(), StreamSocket(std::move(descriptor)));
    while (true) {
      Endpoint peer;
      auto peer_size = static_cast<socklen_t>(peer.capacity());
      FileDescriptor connection(accept4(listener.stream().descriptor(), peer.data(), &peer_size,
                                        SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (connection) {
        DispatchConnection(std::move(connection), peer);
      } else if (errno == EAGAIN) {
        co_await listener.WaitUntilReady(IoStatus::kWantRead, ReadClock() + 1h);
      } else if (std::ranges::count(kConnectionErrors, errno) == 0) {
        spdlog::warn("{}: {}", address_, MakeSystemError("accept").message);
        co_await SleepFor(kAcceptRetryDelay);
      }
    }
  }

  void DispatchConnection(FileDescriptor connection, const Endpoint& peer) {
    if (connection_count_ >= max_connection_count_ ||
        ExceedsDescriptorShare(connection, kAcceptedDescriptorShare)) {
      overload_listener_();
      // Discards what has arrived, since closing with unread input would reset the connection.
      recv(connection.get(), nullptr, INT32_MAX, MSG_TRUNC);
      StreamSocket(std::move(connection)).Write(refusal_);
      return;
    }
    ++connection_count_;
    next_loop_index_ = (next_loop_index_ + 1) % loops_.size();
    SpawnTask(loops_[next_loop_index_].executor(),
              ServeConnection(std::move(connection), peer, handshake_mutexes_[next_loop_index_]));
  }

  // The first step of a handshake is expensive, so a loop runs one in each of its
  // iterations. Otherwise a burst of them delays every request past its client's timeout, and the
  // clients' retries sustain the burst.
  Task<Status> AcceptHandshake(AsyncSocket& socket, LifoMutex& mutex) {
    if (!tls_) co_return Status();
    const Instant deadline = ReadClock() + kHandshakeTimeout;
    WL_CO_RETURN_IF_ERROR(co_await socket.WaitUntilReady(IoStatus::kWantRead, deadline));
    const Instant arrival_time = ReadClock();
    const bool is_locked = co_await mutex.TryLockFor(deadline - arrival_time);
    if (ReadClock() - arrival_time > kOverloadedHandshakeDelay) overload_listener_();
    if (!is_locked) co_return MakeError(ErrorCode::kTimeout, "too many TLS handshakes are waiting");
    const IoStatus status =
        socket.stream().HasPeerClosed() ? IoStatus::kClosed : socket.stream().ContinueHandshake();
    co_await SleepFor(0s);
    mutex.Unlock();
    if (IsConnectionLost(status)) co_return MakePeerClosedError();
    co_return co_await socket.CompleteHandshake(deadline);
  }

  Task<> ServeConnection(FileDescriptor connection, Endpoint peer, LifoMutex& handshake_mutex) {
    const Executor executor = co_await kCurrentExecutor;
    AsyncSocket socket(executor, StreamSocket(std::move(connection),
                                              tls_ ? tls_->CreateServerSession() : nullptr));
    const Status handshake = co_await AcceptHandshake(socket, handshake_mutex);
    if (handshake) co_await handler_(socket.Release(), FormatIpAddress(peer.address()));
    --connection_count_;
  }

  const std::string address_;
  const std::shared_ptr<const TlsContext> tls_;
  const Handler handler_;
  const std::function<void()> overload_listener_;
  const std::string refusal_;
  const int64_t max_connection_count_;
  std::atomic<int64_t> connection_count_ = 0;
  size_t next_loop_index_ = 0;
  std::vector<LifoMutex> handshake_mutexes_;  // One for each loop.
  std::deque<EventLoop> loops_;
};

}  // namespace

bool StartBbr(int descriptor) {
  if (SetCongestionControl(descriptor, "bbr")) return true;
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [] {
    spdlog::warn(
        "BBR is unavailable, so packet loss will limit the rate to distant nodes and stall "
        "streams; run `modprobe tcp_bbr` and restart this node");
  });
  return false;
}

void RestartBbr(int descriptor) {
  SetCongestionControl(descriptor, "reno");  // Setting the current algorithm has no effect.
  StartBbr(descriptor);
}

Status SetSourceAddress(const std::string& ip_address) {
  boost::system::error_code error;
  const Endpoint source(ip::make_address(ip_address, error), 0);
  if (error) {
    return MakeInvalidArgument("the source address \"{}\" is not an IP address", ip_address);
  }
  WL_ASSIGN_OR_RETURN(const FileDescriptor socket, OpenSocket(source));
  WL_RETURN_IF_ERROR(BindToSource(socket, source));
  GetSourceEndpoint() = source;
  return {};
}

Task<Result<StreamSocket>> ConnectTcp(std::string address, std::shared_ptr<const TlsContext> tls,
                                      Duration timeout) {
  const Instant deadline = ReadClock() + timeout;
  const Result<std::vector<Endpoint>> endpoints = co_await ResolveAddress(address);
  Error error = endpoints.error();
  for (size_t i = 0; endpoints && i < endpoints->size(); ++i) {
    TlsSession session = tls ? tls->CreateClientSession(GetAddressHost(address)) : nullptr;
    // An address that drops packets must leave time for the host's other addresses.
    const Instant now = ReadClock();
    const Instant attempt_deadline =
        now + (deadline - now) / static_cast<int>(endpoints->size() - i);
    Result<StreamSocket> socket =
        co_await ConnectEndpoint((*endpoints)[i], std::move(session), attempt_deadline);
    if (socket) co_return socket;
    error = socket.error();
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach {}: {}", address, error.message);
}

Result<std::unique_ptr<TcpServer>> TcpServer::Start(const ListenOptions& options, Handler handler,
                                                    std::string refusal) {
  WL_ASSIGN_OR_RETURN(const auto endpoints, RunBlocking(ResolveAddress(options.address)));
  Endpoint endpoint = endpoints.front();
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
