#include "node/driver/bbr_restarter.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "net/tcp.h"
#include "node/driver/tcp_options.h"

namespace wavelength {
namespace {

constexpr Duration kRestartInterval = 250ms;
constexpr double kMaxRandomLossFraction = 0.03;
// In segments beyond that fraction: what chance explains, and the most that is remembered.
constexpr double kToleratedExcessLossCount = 4;
constexpr double kMaxExcessLossCount = 150;

BbrRestarter::Sample ReadSample(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  const bool is_drained = info.tcpi_unacked == 0 && info.tcpi_notsent_bytes == 0;
  const bool has_queue = info.tcpi_rtt > info.tcpi_min_rtt + info.tcpi_min_rtt / 4;
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans,
          is_drained || (info.tcpi_ca_state == TCP_CA_Open && !has_queue)};
}

}  // namespace

BbrRestarter::BbrRestarter(int descriptor)
    : descriptor_(descriptor),
      due_time_(UseBbrIfDistant(descriptor) ? ReadClock() + kRestartInterval : Instant::max()) {}

void BbrRestarter::RestartIfDue(Instant now) {
  if (now < due_time_) return;
  RestartBbr(descriptor_);
  due_time_ = now + kRestartInterval;
}

void BbrRestarter::RestartIfDueAndIdle(Instant now) {
  if (now >= due_time_ && EvaluateSample(ReadSample(descriptor_))) RestartIfDue(now);
}

bool BbrRestarter::EvaluateSample(const Sample& sample) {
  const Sample last = std::exchange(last_sample_, sample);
  const uint32_t sent_count = sample.sent_segment_count - last.sent_segment_count;
  const uint32_t lost_count = sample.retransmitted_segment_count - last.retransmitted_segment_count;
  excess_loss_count_ =
      std::clamp(excess_loss_count_ + lost_count - sent_count * kMaxRandomLossFraction, 0.0,
                 kMaxExcessLossCount);
  return sample.is_path_idle && excess_loss_count_ <= kToleratedExcessLossCount;
}

}  // namespace wavelength
