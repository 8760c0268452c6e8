#include "simulation/model/link.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kMinBacklogDelay = 20ms;

}  // namespace

Duration SimulatedLink::TransmitBytes(Bytes size, Duration now, TrafficKind kind) {
  DeliverUntil(now);
  const Duration end_time = (queue_.empty() ? now : queue_.back().end_time) + size / goodput;
  if (size > 0_B) queue_.push_back({end_time, size, kind});
  if (kind == TrafficKind::kMedia) sample_.media_submitted += size;
  if (kind == TrafficKind::kOwnPadding) sample_.padding.outstanding += size;
  return end_time;
}

LinkSample SimulatedLink::TakeSample(Duration now) {
  DeliverUntil(now);
  sample_.is_media_backlogged = !is_sender_limited && GetBacklogDelay(now) > kMinBacklogDelay;
  sample_.padding.state = !is_sender_limited && sample_.padding.outstanding > 0_B
                              ? PaddingState::kBacklogged
                              : PaddingState::kDraining;
  return sample_;
}

void SimulatedLink::DeliverUntil(Duration now) {
  while (!queue_.empty() && delivery_time_ < now) {
    Transfer& transfer = queue_.front();
    const Duration time = std::min(now, transfer.end_time);
    const Bytes size(MultiplyDivideFloor(transfer.remaining_size.count(),
                                         (time - delivery_time_).count(),
                                         (transfer.end_time - delivery_time_).count()));
    delivery_time_ = time;
    transfer.remaining_size -= size;
    (transfer.kind == TrafficKind::kMedia ? sample_.media_delivered : sample_.padding_delivered) +=
        size;
    if (transfer.kind == TrafficKind::kOwnPadding) {
      sample_.padding.outstanding -= size;
      own_padding_delivered_ += size;
    }
    if (time == transfer.end_time) queue_.pop_front();
  }
  delivery_time_ = now;
}

}  // namespace wavelength
