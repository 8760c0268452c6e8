#include "node/driver/tcp_statistics.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

namespace wavelength {

TcpStatistics ReadTcpStatistics(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const Bytes segment_size(info.tcpi_snd_mss);
  // With a large MTU, most segments are far shorter than segment_size.
  const Bytes outstanding =
      1_B * (info.tcpi_bytes_sent - info.tcpi_bytes_retrans) - 1_B * info.tcpi_bytes_acked;
  const Bytes mean_segment_size =
      std::clamp(outstanding / std::max(info.tcpi_unacked, 1U), 0_B, segment_size);
  const Bytes acknowledged = 1_B * info.tcpi_bytes_acked + mean_segment_size * info.tcpi_sacked;
  // Both are upper bounds: segments can be short, and the total includes what a local queue
  // dropped.
  const Bytes in_flight =
      std::min(segment_size * (info.tcpi_unacked - info.tcpi_sacked - info.tcpi_lost),
               1_B * (info.tcpi_bytes_sent - info.tcpi_bytes_retrans) - acknowledged);
  return {.in_flight = std::max(in_flight, 0_B),
          .acknowledged = acknowledged,
          .received = 1_B * info.tcpi_bytes_received,
          .acknowledged_segment_count = info.tcpi_delivered,
          .retransmitted_segment_count = info.tcpi_total_retrans,
          .segment_count = info.tcpi_data_segs_in,
          .out_of_order_segment_count = info.tcpi_rcv_ooopack,
          .received_segment_size = Bytes(info.tcpi_rcv_mss),
          .has_outstanding_data = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
          .acknowledgement_age = 1ms * info.tcpi_last_ack_recv,
          .min_round_trip = Duration(std::min(info.tcpi_min_rtt, info.tcpi_rtt))};
}

Bytes GetUnreadSize(int descriptor) {
  int size = 0;
  ioctl(descriptor, SIOCINQ, &size);
  return Bytes(size);
}

Bytes GetReceiveMemorySize(int descriptor) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof(memory);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return Bytes(memory[SK_MEMINFO_RMEM_ALLOC]);
}

}  // namespace wavelength
