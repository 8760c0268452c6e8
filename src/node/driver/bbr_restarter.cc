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
constexpr uint32_t kMaxRenoSegmentCount = 1024;  // More than a playback needs to start.
constexpr double kMaxRandomLossFraction = 0.03;
// In segments beyond that fraction: what chance explains, and the most that is remembered.
constexpr double kToleratedExcessLossCount = 4;
constexpr double kMaxExcessLossCount = 150;

BbrRestarter::Sample ReadSample(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans, info.tcpi_ca_state >= TCP_CA_Recovery};
}

}  // namespace

BbrRestarter::BbrRestarter(int descriptor, InitialAlgorithm algorithm)
    : descriptor_(descriptor), uses_reno_(algorithm == InitialAlgorithm::kReno) {
  if (IsPeerDistant(descriptor) && (uses_reno_ ? StartReno(descriptor) : StartBbr(descriptor))) {
    due_time_ = ReadClock() + (uses_reno_ ? 0us : kRestartInterval);
  }
}

void BbrRestarter::RestartIfDue(Instant now) {
  if (now >= due_time_ && !ReadSample(descriptor_).is_in_recovery) RestartAlgorithm(now);
}

void BbrRestarter::RestartIfDueAndUncongested(Instant now) {
  if (now >= due_time_ && EvaluateSample(ReadSample(descriptor_))) RestartAlgorithm(now);
}

void BbrRestarter::RestartAlgorithm(Instant now) {
  due_time_ = RestartBbr(descriptor_) ? now + kRestartInterval : Instant::max();
}

bool BbrRestarter::EvaluateSample(const Sample& sample) {
  const Sample last = std::exchange(last_sample_, sample);
  const uint32_t sent_count = sample.sent_segment_count - last.sent_segment_count;
  const uint32_t lost_count = sample.retransmitted_segment_count - last.retransmitted_segment_count;
  excess_loss_count_ =
      std::clamp(excess_loss_count_ + lost_count - sent_count * kMaxRandomLossFraction, 0.0,
                 kMaxExcessLossCount);
  if (uses_reno_) {
    uses_reno_ = lost_count == 0 && sample.sent_segment_count < kMaxRenoSegmentCount;
    return !uses_reno_;
  }
  return !sample.is_in_recovery && excess_loss_count_ <= kToleratedExcessLossCount;
}

}  // namespace wavelength
