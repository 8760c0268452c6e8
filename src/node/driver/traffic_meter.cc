#include "node/driver/traffic_meter.h"

#include <cmath>
#include <utility>

#include "capacity/link_rates.h"

namespace wavelength {
namespace {

// A peer that has acknowledged nothing for longer has vanished, and has not received what was sent.
constexpr Duration kMaxAcknowledgementAge = 1s;
// Several writes to viewers, so that one distant viewer hardly moves the mean.
constexpr Bytes kRoundTripAveragingSize = 1_MiB;
// From the first segment of a write until it is marked, and until the end of a reading.
constexpr Duration kMaxWriteTime = 2ms;
// Segments without data, for the ClientHello and the client's Finished.
constexpr int kHandshakeAcknowledgementCount = 2;
// A path that retransmits less is assumed to lose segments at random.
constexpr double kMinLossFraction = 0.02;

// A receiver cannot count losses, but sees the segments that have overtaken one.
bool HasLoss(const TcpStatistics& former, const TcpStatistics& current, LinkDirection direction) {
  if (direction == LinkDirection::kIngress)
    return current.out_of_order_segment_count != former.out_of_order_segment_count;
  return current.retransmitted_segment_count - former.retransmitted_segment_count >
         (current.acknowledged_segment_count - former.acknowledged_segment_count) *
             kMinLossFraction;
}

}  // namespace

TrafficMeter::Flow::Flow(TrafficMeter& meter, int descriptor, const std::string& region)
    : meter_(meter),
      descriptor_(descriptor),
      statistics_(ReadTcpStatistics(descriptor)),
      delivered_(meter.direction_ == LinkDirection::kEgress ? statistics_.acknowledged
                                                            : statistics_.received) {
  const std::scoped_lock lock(meter_.mutex_);
  if (!region.empty()) region_delivered_ = &meter_.delivered_by_region_[region];
  index_ = meter_.flows_.size();
  meter_.flows_.push_back(this);
}

// If a system call fails, the flow is read every time.
void TrafficMeter::Flow::SetIdleSkipping(bool is_enabled) {
  if (is_enabled && !is_in_epoll_ && meter_.direction_ == LinkDirection::kIngress) {
    const std::scoped_lock lock(meter_.mutex_);
    if (!meter_.epoll_) meter_.epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = this}};
    is_in_epoll_ = ::epoll_ctl(meter_.epoll_.get(), EPOLL_CTL_ADD, descriptor_, &event) == 0;
  }
  is_skippable_ = is_enabled && is_in_epoll_;
}

TrafficMeter::Flow::~Flow() {
  const std::scoped_lock lock(meter_.mutex_);
  if (is_in_epoll_) ::epoll_ctl(meter_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  const Bytes sent = delivered_ + statistics_.in_flight;  // A reset clears the kernel's count.
  UpdateDelivered();
  // A viewer that seeks resets its connection, and never acknowledges what was on the link.
  if (meter_.direction_ == LinkDirection::kEgress &&
      statistics_.acknowledgement_age < kMaxAcknowledgementAge)
    AddDelivered(std::max(sent - delivered_, statistics_.in_flight));
  meter_.flows_.back()->index_ = index_;
  meter_.flows_[index_] = meter_.flows_.back();
  meter_.flows_.pop_back();
}

TrafficMeter::Reading TrafficMeter::Read() {
  const std::scoped_lock lock(mutex_);
  const Instant now = ReadClock();
  if (epoll_) MarkReadableFlows();
  for (Flow* flow : flows_) {
    if (flow->MayHaveDelivered(now)) flow->UpdateDelivered();
  }
  unread_size_ = 0_B;
  delivered_ += Bytes(handshake_size_.exchange(0, std::memory_order_relaxed));
  return {delivered_, delivered_by_region_, lossy_size_, FromSeconds(mean_round_trip_s_),
          FromSeconds(last_round_trip_s_)};
}

void TrafficMeter::AddHandshake(int descriptor) {
  const TcpStatistics statistics = ReadTcpStatistics(descriptor);
  const Bytes overhead =
      ComputeShortSegmentOverhead(statistics.acknowledged, statistics.acknowledged_segment_count +
                                                               kHandshakeAcknowledgementCount);
  handshake_size_.fetch_add((statistics.acknowledged + overhead).count(),
                            std::memory_order_relaxed);
}

// Bytes count on arrival, even if their reader is late.
void TrafficMeter::MarkReadableFlows() {
  if (flows_.empty()) return;
  events_.resize(flows_.size());
  const int count = ::epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), 0);
  for (int index = 0; index < count; ++index)
    static_cast<Flow*>(events_[index].data.ptr)->MarkRead();
}

void TrafficMeter::AddRoundTrip(Duration round_trip, Bytes size) {
  unread_size_ += size;
  last_round_trip_s_ = std::lerp(last_round_trip_s_, ToSeconds(round_trip), size / unread_size_);
  mean_round_trip_s_ = std::lerp(mean_round_trip_s_, ToSeconds(round_trip),
                                 std::min(size / kRoundTripAveragingSize, 1.0));
}

bool TrafficMeter::Flow::MayHaveDelivered(Instant now) const {
  if (meter_.direction_ == LinkDirection::kIngress) return !is_skippable_ || has_read_ || has_gap_;
  // No byte is acknowledged sooner than a round trip after its write.
  return statistics_.has_outstanding_data || write_time_.load(std::memory_order_relaxed) <=
                                                 now + kMaxWriteTime - statistics_.min_round_trip;
}

void TrafficMeter::Flow::UpdateDelivered() {
  write_time_ = kNoWrite;
  has_read_.store(false, std::memory_order_relaxed);
  const TcpStatistics former = std::exchange(statistics_, ReadTcpStatistics(descriptor_));
  const Bytes delivered = meter_.direction_ == LinkDirection::kEgress ? statistics_.acknowledged
                                                                      : EstimateReceived(former);
  const Bytes size = delivered - std::exchange(delivered_, delivered);
  AddDelivered(size);
  const bool has_loss = HasLoss(former, statistics_, meter_.direction_);
  if (has_loss) meter_.lossy_size_ += std::max(size, 0_B);
  has_gap_ = has_loss || delivered > statistics_.received;
  if (meter_.direction_ == LinkDirection::kEgress) {
    if (size > 0_B) meter_.AddRoundTrip(statistics_.min_round_trip, size);
    // Otherwise many small writes read as a capacity drop; see journal/mass-seek.md.
    AddDelivered(ComputeShortSegmentOverhead(
        statistics_.acknowledged - former.acknowledged,
        statistics_.acknowledged_segment_count - former.acknowledged_segment_count));
  }
}

void TrafficMeter::Flow::AddDelivered(Bytes size) {
  meter_.delivered_ += size;
  if (region_delivered_ != nullptr) *region_delivered_ += size;
}

// Segments that wait behind a lost one have crossed the link too, but the kernel reports only their
// number. Each term is an upper bound.
Bytes TrafficMeter::Flow::EstimateReceived(const TcpStatistics& former) const {
  const TcpStatistics& current = statistics_;
  const Bytes arrived =
      current.received_segment_size * (current.segment_count - former.segment_count);
  const Bytes reordered = current.received_segment_size *
                          (current.out_of_order_segment_count - former.out_of_order_segment_count);
  const Bytes estimate =
      delivered_ + std::min(arrived, current.received - former.received + reordered);
  if (estimate <= current.received) return current.received;
  return std::min(estimate, current.received + GetReceiveMemorySize(descriptor_));
}

}  // namespace wavelength
