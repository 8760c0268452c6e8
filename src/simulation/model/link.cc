#include "simulation/model/link.h"

#include <algorithm>
#include <utility>

namespace wavelength {

Duration SimulatedLink::TransmitBytes(Bytes size, Duration now, TrafficKind kind) {
  DeliverUntil(now);
  idle_time_ = std::max(idle_time_, now);
  idle_time_ += bucket.ConsumeTokens(size / goodput_, idle_time_);
  if (size > 0_B) queue_.push_back({idle_time_, size, kind});
  return idle_time_;
}

void SimulatedLink::InsertGap(Duration duration, Duration now) {
  DeliverUntil(now);
  idle_time_ = std::max(idle_time_, now) + std::max(duration, Duration(1));
  queue_.push_back({idle_time_, 0_B, TrafficKind::kPadding});
}

void SimulatedLink::SetGoodput(Rate rate, Duration now) {
  if (std::exchange(goodput_, rate) == rate) return;
  DeliverUntil(now);
  idle_time_ = now;
  for (Transfer& transfer : queue_) {
    idle_time_ += std::max(transfer.remaining_size / rate, Duration(1));
    transfer.end_time = idle_time_;
  }
}

DeliveredTotals SimulatedLink::ReadTotals(Duration now) {
  DeliverUntil(now);
  return totals_;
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
    (transfer.kind == TrafficKind::kMedia ? totals_.media : totals_.padding) += size;
    if (time == transfer.end_time) queue_.pop_front();
  }
  delivery_time_ = now;
}

}  // namespace wavelength
