#include "net/tcp_socket.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <mutex>

#include "base/number_text.h"
#include "net/connection_table.h"
#include "net/host_resolver.h"
#include "net/tcp.h"

namespace wavelength {
namespace {

bool SetCongestionControl(int descriptor, std::string_view algorithm) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, algorithm.data(), algorithm.size()) ==
         0;
}

}  // namespace

std::string GetAddressHost(std::string_view address) {
  std::string_view host = address.substr(0, address.rfind(':'));
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return std::string(host);
}

Task<Result<std::vector<TcpEndpoint>>> ResolveAddress(const std::string& address,
                                                      Instant deadline) {
  const std::string host = GetAddressHost(address);
  const auto port = ParseNumber<int64_t>(std::string_view(address).substr(address.rfind(':') + 1));
  if (host.empty() || !port || *port < 0 || *port > UINT16_MAX) {
    co_return MakeInvalidArgument("the address \"{}\" is not of the form HOST:PORT", address);
  }
  std::vector<TcpEndpoint> endpoints;
  boost::system::error_code error;
  const boost::asio::ip::address numeric_host = boost::asio::ip::make_address(host, error);
  if (!error) {
    endpoints.emplace_back(numeric_host, *port);
    co_return endpoints;
  }
  WL_CO_ASSIGN_OR_RETURN(const auto ip_addresses, co_await ResolveHost(host, deadline));
  for (const auto& ip_address : ip_addresses) endpoints.emplace_back(ip_address, *port);
  co_return endpoints;
}

void EnableSocketOption(const FileDescriptor& socket, int level, int option) {
  const int enabled = 1;
  setsockopt(socket.get(), level, option, &enabled, sizeof enabled);
}

void EnableIdleKeepalive(int descriptor) {
  constexpr int kIdleSeconds = 50;  // Some NATs drop a binding that is idle for a minute.
  constexpr int kProbeIntervalSeconds = 5;
  constexpr int kProbeCount = 3;
  constexpr int kEnabled = 1;
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, &kIdleSeconds, sizeof(int));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, &kProbeIntervalSeconds, sizeof(int));
  ::setsockopt(descriptor, IPPROTO_TCP, TCP_KEEPCNT, &kProbeCount, sizeof(int));
  ::setsockopt(descriptor, SOL_SOCKET, SO_KEEPALIVE, &kEnabled, sizeof(int));
}

// The kernel assigns the lowest free number, so every descriptor below a new one is in use.
bool ExceedsDescriptorShare(const FileDescriptor& descriptor, double share) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return descriptor.get() >= share * static_cast<double>(limit.rlim_cur);
}

bool EvictIfNearLimit(const FileDescriptor& descriptor) {
  return ExceedsDescriptorShare(descriptor, kIdleDescriptorShare) &&
         ConnectionTable::ReleaseDescriptors(
             /*includes_callers=*/ExceedsDescriptorShare(descriptor, kAcceptedDescriptorShare));
}

Result<FileDescriptor> OpenSocket(const TcpEndpoint& endpoint) {
  FileDescriptor descriptor(
      socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor) return MakeSystemError("socket");
  EvictIfNearLimit(descriptor);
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

bool StartBbr(int descriptor) {
  if (SetCongestionControl(descriptor, "bbr")) return true;
  SetCongestionControl(descriptor, "cubic");
  static std::once_flag warning_flag;
  std::call_once(warning_flag, [] {
    spdlog::warn(
        "BBR is unavailable, so packet loss will limit the rate to distant nodes and stall "
        "streams; run `modprobe tcp_bbr` and restart this node");
  });
  return false;
}

bool RestartBbr(int descriptor) {
  StartReno(descriptor);  // Setting the current algorithm has no effect.
  return StartBbr(descriptor);
}

bool StartReno(int descriptor) { return SetCongestionControl(descriptor, "reno"); }

}  // namespace wavelength
