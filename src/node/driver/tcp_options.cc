#include "node/driver/tcp_options.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>

#include "base/file_descriptor.h"
#include "net/tcp.h"
#include "node/driver/tcp_statistics.h"

namespace wavelength {
namespace {

constexpr int kMaxUnansweredProbeCount = 3;
// TCP_RTO_MAX_MS. Older headers lack it.
constexpr int kMaxRetransmissionTimeoutOption = 44;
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

void LimitPacingRate(int descriptor, Rate rate) {
  SetOption(descriptor, SOL_SOCKET, SO_MAX_PACING_RATE, rate.count() / 8);
}

void EnableTcpKeepalive(int descriptor, Duration idle_time) {
  constexpr Duration kTimeout = 6s;
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPIDLE, static_cast<int>(idle_time / 1s));
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, 1);
  SetOption(descriptor, IPPROTO_TCP, TCP_KEEPCNT, static_cast<int>((kTimeout - idle_time) / 1s));
  SetOption(descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

bool CanLimitRetransmissionTimeout() {
  static const bool is_supported = [] {
    const FileDescriptor probe(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    int limit_ms = 0;
    socklen_t size = sizeof(limit_ms);
    return getsockopt(probe.get(), IPPROTO_TCP, kMaxRetransmissionTimeoutOption, &limit_ms,
                      &size) == 0;
  }();
  return is_supported;
}

void LimitRetransmissionTimeout(int descriptor, Duration limit) {
  SetOption(descriptor, IPPROTO_TCP, kMaxRetransmissionTimeoutOption,
            static_cast<int>(limit / 1ms));
}

bool IsPeerDistant(int descriptor) {
  return ReadTcpStatistics(descriptor).min_round_trip >= kMinDistantRoundTrip;
}

Bytes GetUnacknowledgedSize(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCOUTQ, &size);
  return Bytes(size);
}

Bytes GetUnsentSize(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCOUTQNSD, &size);
  return Bytes(size);
}

TcpSendState GetTcpSendState(int descriptor) {
  tcp_info info{};
  socklen_t info_size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &info_size);
  const bool is_drained = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
  const Bytes unacknowledged_size = is_drained ? 0_B : GetUnacknowledgedSize(descriptor);
  // A receiver rounds its window up to a multiple of its scale, so writes into the last unit never
  // close it, and go on until the receiver discards one.
  const Bytes min_window = 2_B * (1 << info.tcpi_snd_wscale);
  const Bytes window(info.tcpi_snd_wnd);
  const Bytes space = window - unacknowledged_size;
  const Bytes sacked_size = Bytes(info.tcpi_snd_mss) * info.tcpi_sacked;
  return {.unacknowledged_size = unacknowledged_size,
          .is_window_closed = window < std::max(Bytes(info.tcpi_snd_mss), min_window) &&
                              info.tcpi_probes < kMaxUnansweredProbeCount,
          .is_transmission_delayed = !is_drained && info.tcpi_unacked == 0,
          .min_round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt)),
          .acknowledgement_age = 1ms * info.tcpi_last_ack_recv,
          .is_window_retracted = window == 0_B && info.tcpi_unacked > 0,
          .window_space = space < min_window ? std::min(space, 0_B) : space,
          .selectively_acknowledged_size = sacked_size,
          .delivered_size = 1_B * info.tcpi_bytes_acked + sacked_size,
          .busy_time = Duration(info.tcpi_busy_time),
          .window_limited_time = Duration(info.tcpi_rwnd_limited)};
}

void PushUnsentBytes(int descriptor) { SetOption(descriptor, IPPROTO_TCP, TCP_NODELAY, 1); }

}  // namespace wavelength
