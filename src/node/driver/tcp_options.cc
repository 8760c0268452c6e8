#include "node/driver/tcp_options.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace wavelength {
namespace {

constexpr int kMaxUnansweredProbeCount = 3;

template <typename T>
void SetOption(int descriptor, int level, int name, T value) {
  setsockopt(descriptor, level, name, &value, sizeof(value));
}

}  // namespace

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

Bytes GetUnacknowledgedSize(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCOUTQ, &size);
  return Bytes(size);
}

bool IsPeerWindowClosed(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_snd_wnd < info.tcpi_snd_mss && info.tcpi_probes < kMaxUnansweredProbeCount;
}

}  // namespace wavelength
