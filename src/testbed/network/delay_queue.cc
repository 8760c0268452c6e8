#include "testbed/network/delay_queue.h"

#include <algorithm>

namespace wavelength {
namespace {

// A shaped link delivers a packet at once, so no packet may take much longer than this.
constexpr Duration kMaxTransmissionTime = 2ms;
constexpr Bytes kFrameSize = 1514_B;

}  // namespace

void DelayQueue::AddPacket(std::span<const uint8_t> packet, Instant now, Rate connection_rate) {
  const size_t segment_count = CountSegments(packet);
  const size_t max_count = connection_rate == Rate()
                               ? segment_count
                               : static_cast<size_t>(std::max(
                                     (connection_rate * kMaxTransmissionTime) / kFrameSize, 1.0));
  const auto enqueue_segments = [&](size_t first_index, size_t end_index) {
    for (size_t index = first_index; index < end_index; index += max_count) {
      const size_t count = std::min(max_count, end_index - index);
      EnqueuePacket(count == segment_count ? OffloadPacket(packet.begin(), packet.end())
                                           : ExtractSegments(packet, index, index + count),
                    now, connection_rate);
    }
  };
  size_t first_index = 0;
  for (size_t index = 0; index <= segment_count; ++index) {
    if (index < segment_count && !random_.DrawBernoulli(loss_fraction_)) continue;
    enqueue_segments(first_index, index);
    first_index = index + 1;
  }
}

void DelayQueue::EnqueuePacket(OffloadPacket packet, Instant now, Rate connection_rate) {
  std::optional<Instant> departure_time = now;
  if (const auto connection =
          connection_rate == Rate() ? std::nullopt : FindConnectionKey(packet)) {
    departure_time =
        shaper_.TransmitBytes(*connection, ComputeWireSize(packet), connection_rate, now);
  }
  if (departure_time)
    packets_.emplace_hint(packets_.end(), *departure_time + delay_, std::move(packet));
}

Instant DelayQueue::GetNextDueTime() const {
  return packets_.empty() ? Instant::max() : packets_.begin()->first;
}

std::optional<OffloadPacket> DelayQueue::TakeDuePacket(Instant now) {
  if (GetNextDueTime() > now) return std::nullopt;
  return std::move(packets_.extract(packets_.begin()).mapped());
}

}  // namespace wavelength
