#include "testbed/network/delay_queue.h"

namespace wavelength {

void DelayQueue::AddPacket(std::span<const uint8_t> packet, Instant now) {
  const size_t segment_count = CountSegments(packet);
  size_t first_index = 0;
  for (size_t index = 0; index <= segment_count; ++index) {
    if (index < segment_count && !random_.DrawBernoulli(loss_fraction_)) continue;
    if (index - first_index == segment_count) {
      entries_.push_back({now + delay_, {packet.begin(), packet.end()}});
    } else if (index > first_index) {
      entries_.push_back({now + delay_, ExtractSegments(packet, first_index, index)});
    }
    first_index = index + 1;
  }
}

Instant DelayQueue::GetNextDueTime() const {
  return entries_.empty() ? Instant::max() : entries_.front().due_time;
}

std::optional<OffloadPacket> DelayQueue::TakeDuePacket(Instant now) {
  if (GetNextDueTime() > now) return std::nullopt;
  OffloadPacket packet = std::move(entries_.front().packet);
  entries_.pop_front();
  return packet;
}

}  // namespace wavelength
