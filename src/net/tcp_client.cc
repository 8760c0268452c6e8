// The part of tcp.h that initiates connections.
#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <list>

#include "net/async_socket.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

std::optional<TcpEndpoint>& GetSourceEndpoint() {
  static std::optional<TcpEndpoint> endpoint;
  return endpoint;
}

HandshakeExecutorSelector& GetHandshakeExecutorSelector() {
  static HandshakeExecutorSelector selector;
  return selector;
}

Result<TcpEndpoint> ParseSourceEndpoint(const std::string& ip_address) {
  boost::system::error_code error;
  TcpEndpoint source(boost::asio::ip::make_address(ip_address, error), 0);
  if (!error) return source;
  return MakeInvalidArgument("the source address \"{}\" is not an IP address", ip_address);
}

Status BindToSource(const FileDescriptor& socket, const TcpEndpoint& source) {
  // connect(2) then chooses the port, which connections to different peers can share.
  EnableSocketOption(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT);
  if (bind(socket.get(), source.data(), source.size()) == 0) return {};
  return MakeSystemError("cannot use the source address " + source.address().to_string());
}

// Starts the TCP handshake, or returns whether it is complete: a repeated connect(2) returns the
// result of the first.
Result<bool> AdvanceConnect(AsyncSocket& socket, const TcpEndpoint& endpoint) {
  if (connect(socket.stream().descriptor(), endpoint.data(), endpoint.size()) == 0) return true;
  if (errno == EINPROGRESS || errno == EALREADY) return false;
  return MakeSystemError("connect");
}

Task<Result<StreamSocket>> ConnectEndpoint(const TcpEndpoint& endpoint,
                                           std::optional<TcpEndpoint> source, Instant deadline,
                                           Duration syn_timeout) {
  const Executor executor = co_await kCurrentExecutor;
  std::list<AsyncSocket> sockets;
  for (Instant next_attempt_time = ReadClock();;) {
    if (const Instant now = ReadClock(); now >= next_attempt_time) {
      WL_CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenSocket(endpoint));
      if (source) WL_CO_RETURN_IF_ERROR(BindToSource(descriptor, *source));
      sockets.emplace_back(executor, StreamSocket(std::move(descriptor)));
      next_attempt_time = now + std::exchange(syn_timeout, 2 * syn_timeout);
    }
    for (AsyncSocket& socket : sockets) {
      WL_CO_ASSIGN_OR_RETURN(const bool is_connected, AdvanceConnect(socket, endpoint));
      if (is_connected) co_return socket.Release();
    }
    const Status status = co_await sockets.back().WaitUntilReady(
        IoStatus::kWantWrite, std::min(deadline, next_attempt_time));
    if (!status && (status.error().code != ErrorCode::kTimeout || deadline <= next_attempt_time)) {
      co_return status.error();
    }
  }
}

Task<Result<StreamSocket>> RunHandshake(StreamSocket stream, std::shared_ptr<const TlsContext> tls,
                                        std::string host, Instant deadline) {
  const Executor executor = co_await kCurrentExecutor;
  stream.StartTls(tls->CreateClientSession(host));
  AsyncSocket socket(executor, std::move(stream));
  WL_CO_RETURN_IF_ERROR(co_await socket.CompleteHandshake(deadline));
  co_return socket.Release();
}

}  // namespace

void SetHandshakeExecutorSelector(HandshakeExecutorSelector selector) {
  GetHandshakeExecutorSelector() = std::move(selector);
}

Status SetSourceAddress(const std::string& ip_address) {
  WL_ASSIGN_OR_RETURN(const TcpEndpoint source, ParseSourceEndpoint(ip_address));
  WL_ASSIGN_OR_RETURN(const FileDescriptor socket, OpenSocket(source));
  WL_RETURN_IF_ERROR(BindToSource(socket, source));
  GetSourceEndpoint() = source;
  return {};
}

Task<Result<StreamSocket>> ConnectTcp(std::string address, std::shared_ptr<const TlsContext> tls,
                                      Duration timeout, std::string source_ip,
                                      std::optional<Duration> syn_timeout) {
  std::optional<TcpEndpoint> source = GetSourceEndpoint();
  if (!source_ip.empty()) {
    WL_CO_ASSIGN_OR_RETURN(source, ParseSourceEndpoint(source_ip));
  }
  const Instant deadline = ReadClock() + timeout;
  const Result<std::vector<TcpEndpoint>> endpoints = co_await ResolveAddress(address, deadline);
  Error error = endpoints.error();
  for (size_t i = 0; endpoints && i < endpoints->size(); ++i) {
    // An address that drops packets must leave time for the host's other addresses.
    const Instant now = ReadClock();
    const Instant attempt_deadline =
        now + (deadline - now) / static_cast<int>(endpoints->size() - i);
    Result<StreamSocket> socket = co_await ConnectEndpoint(
        (*endpoints)[i], source, attempt_deadline, syn_timeout.value_or(timeout));
    if (socket && tls) {
      Task<Result<StreamSocket>> handshake =
          RunHandshake(*std::move(socket), tls, GetAddressHost(address), attempt_deadline);
      if (const HandshakeExecutorSelector& select_executor = GetHandshakeExecutorSelector()) {
        const Executor executor = select_executor(address, *tls);
        socket = co_await boost::asio::co_spawn(executor, std::move(handshake),
                                                boost::asio::use_awaitable);
      } else {
        socket = co_await std::move(handshake);
      }
    }
    if (socket) co_return socket;
    error = socket.error();
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach {}: {}", address, error.message);
}

}  // namespace wavelength
