#include "testbed/network/idle_filler.h"

#include <arpa/inet.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>

#include "testbed/network/link_shaper.h"

namespace wavelength {
namespace {

constexpr double kMaxPacketsPerSecond = 12'000;
constexpr int kSegmentSize = 1400;
constexpr Bytes kMaxDatagramSize = 60_KiB;
constexpr uint16_t kDiscardPort = 9;
// The socket's buffer bounds the filler's queue, which must outlast a late wakeup of the thread.
constexpr Duration kQueueTime = 100ms;
constexpr Duration kRefillInterval = 5ms;

struct FillerSocket {
  FileDescriptor descriptor;
  Bytes packet_size;
};

Bytes ComputePacketSize(Rate rate) {
  return std::min(ComputeMaxPacketSize(rate), kMaxDatagramSize);
}

Result<FillerSocket> OpenFillerSocket(const Shaper& shaper) {
  return shaper.network_namespace->RunInside([&]() -> Result<FillerSocket> {
    FileDescriptor socket(::socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
    const auto set_option = [&](int level, int name, int value) {
      return ::setsockopt(socket.get(), level, name, &value, sizeof(value)) == 0;
    };
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(kDiscardPort),
                              .sin_addr = {::inet_addr(kFillerAddress)}};
    const Bytes queue_size = std::clamp(shaper.initial_rate * kQueueTime, 64_KiB, 4_MiB);
    if (::setsockopt(socket.get(), SOL_SOCKET, SO_BINDTODEVICE, shaper.device.data(),
                     shaper.device.size()) != 0 ||
        !set_option(SOL_SOCKET, SO_SNDBUF, static_cast<int>(queue_size.count())) ||
        !set_option(SOL_UDP, UDP_SEGMENT, kSegmentSize) ||
        ::connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0)
      return MakeSystemError("open the filler socket of " + shaper.device);
    return FillerSocket{std::move(socket), ComputePacketSize(shaper.initial_rate)};
  });
}

void SendFiller(const std::stop_token& stop, const std::vector<FillerSocket>& sockets) {
  ::pthread_setname_np(::pthread_self(), "idle-filler");
  const std::vector<char> zeros(kMaxDatagramSize.count());
  while (!stop.stop_requested()) {
    for (const FillerSocket& socket : sockets) {
      // Ends when the socket's buffer is full.
      while (!stop.stop_requested() &&
             ::send(socket.descriptor.get(), zeros.data(), socket.packet_size.count(), 0) > 0) {
      }
    }
    std::this_thread::sleep_for(kRefillInterval);
  }
}

}  // namespace

bool IsIdleFillerAffordable(const std::vector<Shaper>& shapers) {
  double packets_per_second = 0;
  for (const Shaper& shaper : shapers) {
    packets_per_second +=
        1 / ToSeconds(ComputePacketSize(shaper.initial_rate) / shaper.initial_rate);
  }
  return packets_per_second <= kMaxPacketsPerSecond;
}

Result<std::unique_ptr<std::jthread>> StartIdleFiller(const std::vector<Shaper>& shapers) {
  std::vector<FillerSocket> sockets;
  for (const Shaper& shaper : shapers) {
    WL_ASSIGN_OR_RETURN(sockets.emplace_back(), OpenFillerSocket(shaper));
  }
  return std::make_unique<std::jthread>(SendFiller, std::move(sockets));
}

}  // namespace wavelength
