#include "simulation/model/tcp_flow.h"

#include <algorithm>
#include <utility>

namespace wavelength {
namespace {

// Linux's values.
constexpr Duration kSynTimeout = 1s;
constexpr Duration kMinRetransmissionTimeout = 200ms;
constexpr int kDuplicateThreshold = 3;
constexpr int kMaxBackoffCount = 9;

// The delay until `packet_count` packets in a row get through, with exponential backoff after
// `probe_count` tail loss probes.
Duration DrawRetryDelay(double loss, int packet_count, Duration timeout, int probe_count,
                        Random& random) {
  Duration delay{};
  for (int count = 0; count < kMaxBackoffCount; ++count) {
    if (random.DrawBernoulli(std::pow(1 - loss, packet_count))) break;
    delay += timeout * (1 << std::max(count - probe_count, 0));
  }
  return delay;
}

int64_t CountPackets(Bytes size) { return (size.count() - 1) / kTcpSegmentSize.count() + 1; }

}  // namespace

Duration DrawHandshakeRetransmissionDelay(const TcpPath& path, bool uses_tls, Random& random,
                                          std::optional<Duration> syn_timeout) {
  if (path.loss == 0) return {};
  // SYN and SYN-ACK.
  const Duration delay =
      DrawRetryDelay(path.loss, 2, syn_timeout.value_or(kSynTimeout), /*probe_count=*/0, random);
  if (!uses_tls) return delay;
  // ClientHello, the server's two packets, and Finished.
  return delay + DrawRetryDelay(path.loss, 4, path.round_trip + kMinRetransmissionTimeout,
                                /*probe_count=*/1, random);
}

TcpFlow::TcpFlow(const TcpPath& path, CongestionControl algorithm, Duration start_time,
                 uint64_t seed)
    : path_(path),
      start_time_(start_time),
      random_(seed),
      window_(algorithm),
      packet_count_before_loss_(DrawPacketCountBeforeLoss()),
      send_time_(start_time),
      timer_start_(start_time) {}

Duration TcpFlow::Advance(Duration now, Channel& channel) {
  if (now < start_time_) return start_time_;
  for (Duration time = GetNextEventTime(); time <= now; time = GetNextEventTime()) {
    if (std::ranges::all_of(bursts_in_flight_, &Burst::is_lost)) {
      HandleTimeout(now, channel);
    } else {
      HandleAcknowledgement(time);
      if (busy_start_ && bursts_in_flight_.empty() && GetAcknowledgedOffset() >= busy_end_offset_)
        delivery_.busy_time += time - *std::exchange(busy_start_, std::nullopt);
    }
  }
  if (std::exchange(busy_end_offset_, written_offset_) < written_offset_ && !busy_start_)
    busy_start_ = now;
  TransmitWindow(now, channel);
  const bool is_complete = sent_offset_ == written_offset_ && missing_offsets_.empty();
  return is_complete ? Duration::max() : GetNextEventTime();
}

void TcpFlow::DiscardUnacknowledged() {
  bursts_in_flight_.clear();
  retransmission_queue_.clear();
  missing_offsets_.clear();
  flight_size_ = 0_B;
  sent_offset_ = written_offset_;
}

Bytes TcpFlow::GetUnacknowledgedSize() const { return written_offset_ - GetAcknowledgedOffset(); }

TcpFlow::Delivery TcpFlow::TakeDelivery(Duration now) {
  if (busy_start_) delivery_.busy_time += now - std::exchange(*busy_start_, now);
  Bytes size = sent_offset_ - GetAcknowledgedOffset() - flight_size_;
  for (const Burst& burst : retransmission_queue_) size -= burst.size;
  delivery_.selectively_acknowledged_size = size;
  return std::exchange(delivery_, {});
}

Bytes TcpFlow::GetAcknowledgedOffset() const {
  Bytes offset = sent_offset_;
  for (const Burst& burst : bursts_in_flight_) offset = std::min(offset, burst.offset);
  for (const Burst& burst : retransmission_queue_) offset = std::min(offset, burst.offset);
  return offset;
}

Duration TcpFlow::GetRetransmissionTimeout() const {
  return (path_.round_trip + kMinRetransmissionTimeout) *
         (1 << std::min(timeout_count_, kMaxBackoffCount));
}

Duration TcpFlow::GetNextEventTime() const {
  if (bursts_in_flight_.empty()) return Duration::max();
  const auto burst = std::ranges::find_if_not(bursts_in_flight_, &Burst::is_lost);
  if (burst == bursts_in_flight_.end()) {
    // The probe of a single packet also waits for a delayed acknowledgement.
    const bool is_probe_early = CanProbe() && bursts_in_flight_.size() > 1;
    return timer_start_ + std::min(GetRetransmissionTimeout(),
                                   is_probe_early ? 2 * path_.round_trip : Duration::max());
  }
  const bool awaits_reordering =
      burst != bursts_in_flight_.begin() && CountPackets(burst->size) < kDuplicateThreshold;
  return burst->acknowledgement_time + (awaits_reordering ? path_.round_trip / 4 : 0s);
}

void TcpFlow::HandleAcknowledgement(Duration time) {
  const bool was_recovering = IsRecovering();
  const bool reveals_loss = bursts_in_flight_.front().is_lost();
  MarkLeadingLosses();
  const Bytes size = bursts_in_flight_.front().size;
  bursts_in_flight_.pop_front();
  flight_size_ -= size;
  delivery_.size += size;
  if (reveals_loss && !was_recovering) {
    window_.HandleLoss();
    recovery_end_offset_ = sent_offset_;
  }
  window_.HandleAcknowledgement(size, peak_flight_size_, time);
  timer_start_ = std::max(timer_start_, time);
  timeout_count_ = 0;
  has_probed_ = false;
}

void TcpFlow::HandleTimeout(Duration now, Channel& channel) {
  if (CanProbe()) {
    has_probed_ = true;
    const Burst last = bursts_in_flight_.back();
    bursts_in_flight_.pop_back();
    flight_size_ -= last.size;
    if (bursts_in_flight_.empty()) window_.HandleLoss();  // Otherwise the acknowledgement does so.
    return TransmitRange(last.offset, last.size, now, channel);
  }
  MarkLeadingLosses();
  window_.HandleTimeout();
  recovery_end_offset_ = sent_offset_;
  ++timeout_count_;
}

void TcpFlow::MarkLeadingLosses() {
  while (!bursts_in_flight_.empty() && bursts_in_flight_.front().is_lost()) {
    flight_size_ -= bursts_in_flight_.front().size;
    retransmission_queue_.splice(retransmission_queue_.end(), bursts_in_flight_,
                                 bursts_in_flight_.begin());
  }
}

void TcpFlow::TransmitWindow(Duration now, Channel& channel) {
  // A fast retransmit does not wait for the reduced window.
  for (bool is_first = true; !retransmission_queue_.empty(); is_first = false) {
    if (flight_size_ >= window_.GetSize() && (!is_first || timeout_count_ > 0)) return;
    const Burst burst = retransmission_queue_.front();
    retransmission_queue_.pop_front();
    TransmitRange(burst.offset, burst.size, now, channel);
  }
  if (sent_offset_ == written_offset_) return;
  if (flight_size_ == 0_B)
    window_.RestartAfterIdle((now - send_time_) / GetRetransmissionTimeout());
  const int64_t packet_count = (window_.GetSize() - flight_size_).count() / kTcpSegmentSize.count();
  const Bytes size = std::min(written_offset_ - sent_offset_, kTcpSegmentSize * packet_count);
  if (size <= 0_B) return;
  TransmitRange(std::exchange(sent_offset_, sent_offset_ + size), size, now, channel);
}

void TcpFlow::TransmitRange(Bytes offset, Bytes size, Duration now, Channel& channel) {
  const Bytes end_offset = offset + size;
  while (offset < end_offset) {
    const bool is_lost = packet_count_before_loss_ == 0;
    const Bytes burst_size =
        std::min(end_offset - offset, kTcpSegmentSize * (is_lost ? 1 : packet_count_before_loss_));
    const Transmission transmission = channel.TransmitBurst(burst_size);
    bursts_in_flight_.push_back(
        {offset, burst_size, is_lost ? Duration::max() : transmission.acknowledgement_time});
    if (is_lost) {
      missing_offsets_.insert(offset);
      packet_count_before_loss_ = DrawPacketCountBeforeLoss();
    } else {
      const bool is_in_order = missing_offsets_.empty() || *missing_offsets_.begin() == offset;
      const bool fills_gap = missing_offsets_.erase(offset) > 0;
      const Bytes received_offset = fills_gap ? sent_offset_ : offset + burst_size;
      if (is_in_order) {
        channel.DeliverBytes(missing_offsets_.empty() ? received_offset : *missing_offsets_.begin(),
                             transmission.arrival_time);
      }
      if (path_.loss > 0) packet_count_before_loss_ -= CountPackets(burst_size);
    }
    offset += burst_size;
  }
  flight_size_ += size;
  if (flight_size_ >= peak_flight_size_ || now > peak_flight_time_ + path_.round_trip) {
    peak_flight_size_ = flight_size_;
    peak_flight_time_ = now;
  }
  send_time_ = timer_start_ = now;
}

int64_t TcpFlow::DrawPacketCountBeforeLoss() {
  constexpr double kMaxCount = 1e12;
  if (path_.loss == 0) return static_cast<int64_t>(kMaxCount);
  return static_cast<int64_t>(
      std::min(random_.DrawExponential(-1 / std::log1p(-path_.loss)), kMaxCount));
}

}  // namespace wavelength
