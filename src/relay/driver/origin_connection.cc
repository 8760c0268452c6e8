#include "relay/driver/origin_connection.h"

#include <algorithm>
#include <vector>

#include "capacity/media/batch_cycle.h"
#include "node/driver/tcp_options.h"

namespace wavelength {
namespace {

// The reader may already hold one TLS record of a payload.
constexpr Bytes kMaxBufferedInputSize = 17_KiB;
// Less than one offloaded packet saves no wakeup. Unread bytes occupy the receive window, so they
// are at most half of the largest reply.
constexpr Bytes kMinDeferredSize = 64_KiB;
constexpr Bytes kMaxDeferredSize = kMaxReadSize / 2;
// An origin's activity is noticed within half of a slot of the measurement.
constexpr Duration kMaxInputDelay = kSlotTime / 2;

}  // namespace

OriginConnection::OriginConnection(std::string origin, DataNode& node, const PoolMemory& memory,
                                   RelayCore& core)
    : origin_(std::move(origin)),
      meter_(node.GetMeter(LinkDirection::kIngress)),
      memory_(memory),
      core_(core),
      activity_reporter_(node.link(), origin_) {}

void OriginConnection::AttachSocket(StreamSocket socket) {
  socket_ = std::move(socket);
  flow_.emplace(meter_, socket_.descriptor());
  flow_->SetIdleSkipping(true);
}

void OriginConnection::Close() {
  flow_.reset();
  socket_ = StreamSocket();
  requests_.clear();
  min_readable_size_ = 1_B;
  poll_time_ = Instant::max();
  remaining_payload_size_ = 0_B;
  next_reply_size_ = 0;
}

void OriginConnection::QueueRequest(const RangeRead& read, Rate ingress_rate) {
  ReadRequestFrame frame = ReadRequestFrame::Encode(read);
  frame.ingress_kbps = static_cast<uint32_t>(ingress_rate.count() / 1000);
  requests_.append(reinterpret_cast<const char*>(&frame), sizeof(frame));
}

bool OriginConnection::SendRequests() {
  if (requests_.empty() || !is_connected()) return true;
  const IoResult result = socket_.Write(requests_);
  requests_.erase(0, result.size);
  return !IsConnectionLost(result.status);
}

bool OriginConnection::ReceiveReplies(Instant now) {
  bool has_received = false;
  while (true) {
    TransferIovecs iovecs;
    if (remaining_payload_size_ > 0_B) AppendPayloadIovecs(iovecs);
    iovecs.push_back({reinterpret_cast<char*>(&next_reply_) + next_reply_size_,
                      sizeof(next_reply_) - next_reply_size_});
    const size_t capacity = remaining_payload_size_.count() + iovecs.back().iov_len;
    const IoResult result = socket_.ReadVector({iovecs.data(), iovecs.size()});
    if (flow_) flow_->MarkRead();
    if (IsConnectionLost(result.status)) return false;
    if (result.status != IoStatus::kOk) break;
    has_received = true;
    activity_reporter_.ReportActivity(now);
    if (!ConsumeReceivedBytes(Bytes(static_cast<int64_t>(result.size)), now)) return false;
    if (result.size < capacity) break;
  }
  const Bytes expected_size = has_received ? remaining_payload_size_ : 0_B;
  if (expected_size > 0_B) core_.HandleOriginActivity(origin_, now);
  DeferInputEvents(expected_size, now);
  return true;
}

// A paced origin sends a reply as many packets, and each would otherwise wake the worker.
void OriginConnection::DeferInputEvents(Bytes expected_size, Instant now) {
  Bytes size = std::min(expected_size - kMaxBufferedInputSize, kMaxDeferredSize);
  if (size < kMinDeferredSize) size = 1_B;
  poll_time_ = size > 1_B ? now + kMaxInputDelay : Instant::max();
  if (std::exchange(min_readable_size_, size) == size) return;
  socket_.SetMinReadableSize(size.count());
  flow_->SetIdleSkipping(size == 1_B);
}

void OriginConnection::AppendPayloadIovecs(TransferIovecs& iovecs) {
  if (std::optional<BufferRange> range = core_.FindReadDestination(origin_, reply_.id)) {
    return memory_.AppendIovecs(range->DropPrefix(range->size - remaining_payload_size_), iovecs);
  }
  thread_local std::vector<char> discarded_payload;
  discarded_payload.resize(remaining_payload_size_.count());
  iovecs.push_back({discarded_payload.data(), discarded_payload.size()});
}

bool OriginConnection::ConsumeReceivedBytes(Bytes size, Instant now) {
  const auto deliver_if_complete = [&] {
    if (remaining_payload_size_ == 0_B)
      core_.HandleReadReply(origin_, reply_.id, reply_.status, now);
  };
  const Bytes payload_size = std::min(size, remaining_payload_size_);
  remaining_payload_size_ -= payload_size;
  if (payload_size > 0_B) deliver_if_complete();

  next_reply_size_ += (size - payload_size).count();
  if (next_reply_size_ < sizeof(next_reply_)) return true;
  next_reply_size_ = 0;
  reply_ = next_reply_;
  remaining_payload_size_ = Bytes(reply_.size);
  if (remaining_payload_size_ > kMaxReadSize) return false;
  if (const std::optional<BufferRange> range = core_.FindReadDestination(origin_, reply_.id)) {
    const Bytes expected_size = reply_.status == ReadStatus::kOk ? range->size : 0_B;
    if (remaining_payload_size_ != expected_size) return false;
  }
  deliver_if_complete();
  return true;
}

}  // namespace wavelength
