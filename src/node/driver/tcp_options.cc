#include "node/driver/tcp_options.h"

#include <linux/errqueue.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "net/tcp.h"
#include "node/driver/tcp_statistics.h"

namespace wavelength {
namespace {

constexpr int kMaxUnansweredProbeCount = 3;
constexpr Duration kMinDistantRoundTrip = 2ms;

template <typename T>
void SetOption(int descriptor, int level, int name, T value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

void CheckOffloadSegmentCount() {
  int count = 0;
  if (std::ifstream("/proc/sys/net/ipv4/tcp_min_tso_segs") >> count &&
      count < kMinOffloadSegmentCount) {
    spdlog::warn(
        "net.ipv4.tcp_min_tso_segs is {}, so streams that start while the link is backlogged can "
        "stall; run `sysctl net.ipv4.tcp_min_tso_segs={}`",
        count, kMinOffloadSegmentCount);
  }
}

void LimitUnsentSize(int descriptor, Bytes size) {
  SetOption(descriptor, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(size.count()));
}

void SetResetOnClose(int descriptor, bool is_enabled) {
  SetOption(descriptor, SOL_SOCKET, SO_LINGER, linger{.l_onoff = is_enabled, .l_linger = 0});
}

void EnableTcpKeepalive(int descriptor) {
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, 3);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, kMaxUnansweredProbeCount);
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

bool UseBbrIfDistant(int descriptor) {
  return ReadTcpStatistics(descriptor).min_round_trip >= kMinDistantRoundTrip &&
         StartBbr(descriptor);
}

Bytes GetUnacknowledgedSize(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCOUTQ, &size);
  return Bytes(size);
}

TcpSendState GetTcpSendState(int descriptor) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  const bool is_drained = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
  return {is_drained ? 0_B : GetUnacknowledgedSize(descriptor), Bytes(info.tcpi_snd_wnd),
          info.tcpi_snd_wnd < info.tcpi_snd_mss && info.tcpi_probes < kMaxUnansweredProbeCount,
          !is_drained && info.tcpi_unacked == 0,
          Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt))};
}

void PushUnsentBytes(int descriptor) { SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1); }

size_t SendLocalityProbe(int descriptor, std::string_view data) {
  SetOption(descriptor, SOL_SOCKET, SO_ZEROCOPY, 1);
  const int flags = MSG_ZEROCOPY | MSG_MORE | MSG_NOSIGNAL;
  return std::max<ssize_t>(send(descriptor, data.data(), data.size(), flags), 0);
}

std::optional<bool> ReadLocalityProbe(int descriptor) {
  alignas(cmsghdr) std::array<char, 128> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  if (recvmsg(descriptor, &message, MSG_ERRQUEUE) < 0) return std::nullopt;
  const cmsghdr* header = CMSG_FIRSTHDR(&message);
  sock_extended_err error{};
  if (header != nullptr) std::memcpy(&error, CMSG_DATA(header), sizeof(error));
  return error.ee_origin == SO_EE_ORIGIN_ZEROCOPY && error.ee_code != SO_EE_CODE_ZEROCOPY_COPIED;
}

}  // namespace wavelength
