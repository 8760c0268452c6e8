// The part of tcp.h that initiates connections.
#include "net/async_socket.h"
#include "net/tcp.h"
#include "net/tcp_socket.h"

namespace wavelength {
namespace {

std::optional<TcpEndpoint>& GetSourceEndpoint() {
  static std::optional<TcpEndpoint> endpoint;
  return endpoint;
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

Task<Result<StreamSocket>> ConnectEndpoint(const TcpEndpoint& endpoint,
                                           std::optional<TcpEndpoint> source, TlsSession session,
                                           Instant deadline) {
  WL_CO_ASSIGN_OR_RETURN(FileDescriptor descriptor, OpenSocket(endpoint));
  if (source) WL_CO_RETURN_IF_ERROR(BindToSource(descriptor, *source));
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

}  // namespace

Status SetSourceAddress(const std::string& ip_address) {
  WL_ASSIGN_OR_RETURN(const TcpEndpoint source, ParseSourceEndpoint(ip_address));
  WL_ASSIGN_OR_RETURN(const FileDescriptor socket, OpenSocket(source));
  WL_RETURN_IF_ERROR(BindToSource(socket, source));
  GetSourceEndpoint() = source;
  return {};
}

Task<Result<StreamSocket>> ConnectTcp(std::string address, std::shared_ptr<const TlsContext> tls,
                                      Duration timeout, std::string source_ip) {
  std::optional<TcpEndpoint> source = GetSourceEndpoint();
  if (!source_ip.empty()) {
    WL_CO_ASSIGN_OR_RETURN(source, ParseSourceEndpoint(source_ip));
  }
  const Instant deadline = ReadClock() + timeout;
  const Result<std::vector<TcpEndpoint>> endpoints = co_await ResolveAddress(address);
  Error error = endpoints.error();
  for (size_t i = 0; endpoints && i < endpoints->size(); ++i) {
    TlsSession session = tls ? tls->CreateClientSession(GetAddressHost(address)) : nullptr;
    // An address that drops packets must leave time for the host's other addresses.
    const Instant now = ReadClock();
    const Instant attempt_deadline =
        now + (deadline - now) / static_cast<int>(endpoints->size() - i);
    Result<StreamSocket> socket =
        co_await ConnectEndpoint((*endpoints)[i], source, std::move(session), attempt_deadline);
    if (socket) co_return socket;
    error = socket.error();
  }
  co_return MakeError(ErrorCode::kUnavailable, "cannot reach {}: {}", address, error.message);
}

}  // namespace wavelength
