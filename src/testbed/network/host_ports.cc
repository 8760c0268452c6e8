#include "testbed/network/host_ports.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include "net/async_socket.h"

namespace wavelength {
namespace {

// Small buffers, because a relay counts the bytes in them as delivered to the viewer.
constexpr int kForwarderBufferSize = 64 << 10;
constexpr int kForwarderThreadCount = 4;
constexpr Duration kConnectTimeout = 30s;
constexpr Duration kTransferTimeout = 24h;

void LimitSocketBuffers(int descriptor) {
  ::setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &kForwarderBufferSize, sizeof(int));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kForwarderBufferSize, sizeof(int));
}

// Connecting to AF_UNSPEC sends a reset and fails the socket's pending operations.
void AbortConnection(AsyncSocket& socket) {
  const sockaddr unspecified{.sa_family = AF_UNSPEC};
  std::ignore = ::connect(socket.stream().descriptor(), &unspecified, sizeof(unspecified));
}

Task<> CopyUntilClosed(std::shared_ptr<AsyncSocket> source, std::shared_ptr<AsyncSocket> sink) {
  std::vector<char> buffer(kForwarderBufferSize / 4);
  for (;;) {
    const Result<size_t> size = co_await source->ReadSome(buffer, ReadClock() + kTransferTimeout);
    if (!size) break;
    if (*size == 0) co_return sink->stream().ShutdownWrite();
    const std::string_view data(buffer.data(), *size);
    const Status status = co_await sink->WriteAll(data, ReadClock() + kTransferTimeout);
    if (!status) break;
  }
  AbortConnection(*source);
  AbortConnection(*sink);
}

Task<> ForwardConnection(StreamSocket accepted, const NetworkNamespace& target_namespace,
                         std::string target_address, bool has_delay) {
  const Executor executor = co_await kCurrentExecutor;
  const auto client = std::make_shared<AsyncSocket>(executor, std::move(accepted));
  // A socket stays in the namespace where it was created, so the listener is unaffected.
  if (!target_namespace.MoveThreadInside()) co_return AbortConnection(*client);
  Result<StreamSocket> connected = co_await ConnectTcp(target_address, nullptr, kConnectTimeout);
  if (!connected) co_return AbortConnection(*client);
  const auto server = std::make_shared<AsyncSocket>(executor, std::move(*connected));
  LimitSocketBuffers(client->stream().descriptor());
  // A fixed receive window would limit a path with a 60 ms round trip to about 7 Mb/s.
  if (!has_delay) LimitSocketBuffers(server->stream().descriptor());
  SpawnTask(executor, CopyUntilClosed(client, server));
  co_await CopyUntilClosed(server, client);
}

}  // namespace

std::string FormatLoopbackAddress(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

Result<uint16_t> HostPorts::ReservePort(uint16_t preferred_port) {
  // Sockets with SO_REUSEADDR can share a port as long as at most one of them listens.
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  sockaddr_in address{AF_INET, htons(preferred_port), {htonl(INADDR_LOOPBACK)}};
  socklen_t length = sizeof(address);
  if (::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), length) != 0) {
    if (preferred_port != 0) return ReservePort(0);
    return MakeSystemError("bind a loopback port");
  }
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &length);
  reservations_.push_back(std::move(socket));
  return ntohs(address.sin_port);
}

Result<uint16_t> HostPorts::ForwardPort(uint16_t preferred_port,
                                        const NetworkNamespace& target_namespace,
                                        const std::string& target_address, bool has_delay) {
  WL_ASSIGN_OR_RETURN(const uint16_t port, ReservePort(preferred_port));
  const auto handle_connection = [&target_namespace, target_address, has_delay](
                                     StreamSocket socket, std::string /*peer_ip*/) {
    return ForwardConnection(std::move(socket), target_namespace, target_address, has_delay);
  };
  WL_ASSIGN_OR_RETURN(forwarders_.emplace_back(),
                      TcpServer::Start({.address = FormatLoopbackAddress(port),
                                        .thread_count = kForwarderThreadCount},
                                       handle_connection));
  return port;
}

}  // namespace wavelength
