#include "simulation/model/send_queue.h"

#include <algorithm>

namespace wavelength {

SendQueue::SendQueue(Route route, Route return_route, Duration latency, Duration start_time,
                     uint64_t seed)
    : route_(std::move(route)),
      return_route_(std::move(return_route)),
      latency_(latency),
      random_(seed),
      flow_(route_.path, route_.congestion_control, start_time, random_.DrawBits()) {}

void SendQueue::PushMessage(std::shared_ptr<const SimulatedMessage> message) {
  const Bytes size = message ? GetPayloadSize(*message) : 0_B;
  carries_media_ = size > 0_B || (carries_media_ && !pending_messages_.empty());
  // Any other message is one byte of the stream, and so needs one packet.
  pending_messages_.push_back({flow_.Write(std::max(size, 1_B)), std::move(message)});
}

Duration SendQueue::Advance(Duration now) {
  now_ = now;
  return flow_.Advance(now, *this);
}

void SendQueue::Clear() {
  segments.clear();
  pending_messages_.clear();
  flow_.DiscardUnacknowledged();
  arrival_time_ = Duration::min();
}

TcpFlow::Transmission SendQueue::TransmitBurst(Bytes size) {
  const Duration one_way_delay = route_.path.round_trip / 2;
  const Duration departure_time =
      carries_media_ ? route_.TransmitBytes(size, now_) : now_ + route_.GetQueueDelay(now_);
  const Duration jitter(random_.DrawIndex(latency_.count()));
  arrival_time_ = std::max(arrival_time_, departure_time + one_way_delay + latency_ + jitter);
  return {arrival_time_, arrival_time_ + one_way_delay + return_route_.GetQueueDelay(now_)};
}

void SendQueue::DeliverBytes(Bytes end_offset, Duration time) {
  for (; !pending_messages_.empty(); pending_messages_.pop_front()) {
    auto& [message_end_offset, message] = pending_messages_.front();
    const Bytes missing_size = message_end_offset - end_offset;
    if (missing_size <= 0_B) {
      segments.push_back({time, std::move(message)});
      continue;
    }
    const auto* data = std::get_if<MediaDataMessage>(message.get());
    if (data == nullptr || data->size <= missing_size) return;
    MediaDataMessage head = *data;
    MediaDataMessage tail = *data;
    head.size -= missing_size;
    tail.size = missing_size;
    tail.source.offset += head.size;
    segments.push_back({time, std::make_shared<const SimulatedMessage>(head)});
    message = std::make_shared<const SimulatedMessage>(tail);
    return;
  }
}

}  // namespace wavelength
