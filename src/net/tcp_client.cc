// The part of tcp.h that initiates connections, and tls_client.h.
#include <openssl/ssl.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <list>

#include "net/async_socket.h"
#include "net/client_hello.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"
#include "net/tls_client.h"
#include "protocol/path_timing.h"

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
  const Instant start_time = ReadClock();
  for (Instant next_attempt_time = start_time;;) {
    for (AsyncSocket& socket : sockets) {
      WL_CO_ASSIGN_OR_RETURN(const bool is_connected, AdvanceConnect(socket, endpoint));
      if (is_connected) co_return socket.Release();
    }
    const Instant now = ReadClock();
    if (now >= next_attempt_time && !sockets.empty() &&
        now - start_time >= kHandshakeRetransmissionTimeout) {
      // TCP now repeats the SYN itself, and further sockets would only multiply a congestion.
      while (sockets.size() > 1) sockets.pop_front();
      next_attempt_time = Instant::max();
    } else if (now >= next_attempt_time) {
      WL_CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenSocket(endpoint));
      if (source) WL_CO_RETURN_IF_ERROR(BindToSource(descriptor, *source));
      AsyncSocket& socket = sockets.emplace_back(executor, StreamSocket(std::move(descriptor)));
      next_attempt_time = now + std::exchange(syn_timeout, 2 * syn_timeout);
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

// A thread that is behind must not spend public-key operations on a caller that has left.
Status CheckHandshakeIsAwaited(const StreamSocket& stream, Instant deadline) {
  if (ReadClock() >= deadline)
    return MakeError(ErrorCode::kTimeout, "the peer did not respond in time");
  if (stream.IsReset()) return MakePeerClosedError();
  return {};
}

Task<Result<StreamSocket>> RunHandshake(StreamSocket stream, std::shared_ptr<const TlsContext> tls,
                                        std::string host, Instant deadline,
                                        HandshakeUrgency urgency) {
  const Executor executor = co_await kCurrentExecutor;
  WL_CO_RETURN_IF_ERROR(CheckHandshakeIsAwaited(stream, deadline));
  TlsSession session = tls->CreateClientSession(host);
  SetHandshakeUrgency(session.get(), urgency);
  stream.StartTls(std::move(session));
  AsyncSocket socket(executor, std::move(stream));
  while (true) {
    const IoStatus status = socket.stream().ContinueHandshake();
    if (status == IoStatus::kOk) co_return socket.Release();
    WL_CO_RETURN_IF_ERROR(co_await socket.WaitUntilReady(status, deadline));
    WL_CO_RETURN_IF_ERROR(CheckHandshakeIsAwaited(socket.stream(), deadline));
  }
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

void SetHandshakeUrgency(ssl_st* session, HandshakeUrgency urgency) {
  if (urgency == HandshakeUrgency::kNormal) return;
  const std::string_view marker =
      urgency == HandshakeUrgency::kUrgent ? kUrgentProtocol : kDeferrableProtocol;
  // A proxy refuses the handshake unless it knows one of the protocols.
  std::string protocols;
  for (const std::string_view name : {std::string_view("http/1.1"), marker}) {
    protocols.append(1, static_cast<char>(name.size())).append(name);
  }
  SSL_set_alpn_protos(session, reinterpret_cast<const unsigned char*>(protocols.data()),
                      protocols.size());
}

Task<Result<StreamSocket>> StartClientTls(StreamSocket socket,
                                          std::shared_ptr<const TlsContext> tls,
                                          std::string address, Instant deadline,
                                          HandshakeUrgency urgency) {
  Task<Result<StreamSocket>> handshake =
      RunHandshake(std::move(socket), tls, GetAddressHost(address), deadline, urgency);
  const HandshakeExecutorSelector& select_executor = GetHandshakeExecutorSelector();
  if (!select_executor) co_return co_await std::move(handshake);
  const Executor executor = select_executor(address, *tls);
  co_return co_await boost::asio::co_spawn(executor, std::move(handshake),
                                           boost::asio::use_awaitable);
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
      socket = co_await StartClientTls(*std::move(socket), tls, address, attempt_deadline);
    }
    if (socket) co_return socket;
    error = socket.error();
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach {}: {}", address, error.message);
}

}  // namespace wavelength
