#include "origin/driver/relay_connection.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "node/driver/tcp_options.h"
#include "origin/core/origin_core.h"

namespace wavelength {

RelayConnection::RelayConnection(StreamSocket socket, TrafficMeter& meter, Bytes max_unsent_size,
                                 const std::string& region)
    : socket_(std::move(socket)),
      flow_(meter, socket_.descriptor(), region),
      bbr_restarter_(socket_.descriptor()),
      max_unsent_size_(max_unsent_size) {
  SetAwaitsTransmission(false);
  EnableTcpKeepalive(descriptor());
}

void RelayConnection::QueueReply(const RangeRead& read, std::shared_ptr<const MediaSource> source) {
  const Bytes size = source ? read.size : 0_B;
  const ReadStatus status = size == read.size ? ReadStatus::kOk : ReadStatus::kUnavailable;
  if (replies_.empty()) bbr_restarter_.RestartIfDue(ReadClock());
  replies_.push_back({.frame = {read.id, static_cast<uint32_t>(size.count()), status},
                      .source = std::move(source),
                      .offset = read.offset,
                      .size = size});
}

bool RelayConnection::ReceiveReads(std::vector<RangeRead>& reads) {
  std::array<ReadRequestFrame, 256> frames;
  const std::span buffer(reinterpret_cast<char*>(frames.data()), sizeof(frames));
  while (reads.size() <= OriginCore::kMaxQueuedReadCount) {
    const size_t partial_size = partial_request_.copy(buffer.data(), buffer.size());
    const IoResult result = socket_.Read(buffer.subspan(partial_size));
    if (result.status != IoStatus::kOk) return !IsConnectionLost(result.status);
    const size_t size = partial_size + result.size;
    const std::span complete_frames = std::span(frames).first(size / sizeof(ReadRequestFrame));
    for (const ReadRequestFrame& frame : complete_frames) {
      if (reads.emplace_back(frame.Decode()).size > kMaxReadSize) return false;
    }
    if (!complete_frames.empty()) SetRelayRate(1_kbps * complete_frames.back().ingress_kbps);
    partial_request_.assign(buffer.data() + complete_frames.size_bytes(), buffer.data() + size);
    if (size < buffer.size()) return true;
  }
  return false;
}

// A reply that left faster than the relay's ingress would queue there, ahead of viewers' handshakes
// and controllers' replies.
void RelayConnection::SetRelayRate(Rate rate) {
  // The excess covers TLS, and lets a connection that has fallen behind its reads catch up.
  constexpr double kExcessRatio = 1.1;
  if (rate > Rate() && std::exchange(relay_rate_, rate) != rate)
    LimitPacingRate(descriptor(), rate.ScaleBy(kExcessRatio));
}

void RelayConnection::SetAwaitsTransmission(bool awaits_transmission) {
  // The output of an OriginCore is less than this.
  constexpr Bytes kMaxQueuedSize = kMaxReadSize * 2;
  awaits_transmission_ = awaits_transmission;
  LimitUnsentSize(descriptor(), max_unsent_size_ + (awaits_transmission ? 0_B : kMaxQueuedSize));
}

bool RelayConnection::BlockIfBacklogged() {
  if (awaits_transmission_ || unsent_size_ <= max_unsent_size_) return awaits_transmission_;
  unsent_size_ = GetUnsentSize(descriptor());
  if (unsent_size_ <= max_unsent_size_) return false;
  SetAwaitsTransmission(true);
  if (socket_.IsWritable()) SetAwaitsTransmission(false);
  return awaits_transmission_;
}

bool RelayConnection::SendReplies() {
  if (awaits_transmission_) SetAwaitsTransmission(false);
  while (!replies_.empty()) {
    const IoResult result = SendGathered();
    if (result.status != IoStatus::kOk) return !IsConnectionLost(result.status);
    flow_.MarkWritten();
    unsent_size_ += 1_B * result.size;
    ConsumeSentBytes(result.size);
  }
  return true;
}

IoResult RelayConnection::SendGathered() {
  GatherList list;
  for (Reply& reply : replies_) {
    if (list.iovecs.size() + 2 > GatherList::kMaxIovecCount) break;
    char* frame_end = reinterpret_cast<char*>(&reply.frame + 1);
    list.iovecs.push_back({frame_end - reply.frame_size, reply.frame_size});
    if (reply.size == 0_B) continue;
    if (reply.source->Gather(reply.offset, reply.size, list) < reply.size) break;
  }
  return socket_.WriteVector({list.iovecs.data(), list.iovecs.size()});
}

void RelayConnection::ConsumeSentBytes(size_t size) {
  while (size > 0) {
    Reply& reply = replies_.front();
    const size_t frame_size = std::min(size, reply.frame_size);
    const Bytes payload_size = std::min(Bytes(static_cast<int64_t>(size - frame_size)), reply.size);
    reply.frame_size -= frame_size;
    reply.offset += payload_size;
    reply.size -= payload_size;
    size -= frame_size + payload_size.count();
    if (reply.frame_size == 0 && reply.size == 0_B) replies_.pop_front();
  }
}

}  // namespace wavelength
