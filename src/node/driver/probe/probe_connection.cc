#include "node/driver/probe/probe_connection.h"

#include <sys/socket.h>

#include <numeric>

#include "capacity/backlog_detector.h"
#include "node/driver/short_text.h"
#include "node/driver/tcp_options.h"
#include "node/driver/tcp_statistics.h"

namespace wavelength {
namespace {

constexpr Duration kStallTimeout = 100ms;
// A new connection recovers sooner than one whose retransmission timer has backed off.
constexpr Duration kReconnectTimeout = 2s;
constexpr Bytes kMinObservableSize = 2896_B;  // Two segments.

std::string EncodePreamble(ProbeMode mode, const std::string& region) {
  if (mode == ProbeMode::kPush || region.empty()) return {static_cast<char>(mode)};
  return static_cast<char>(ProbeMode::kPullForRegion) + EncodeShortText(region);
}

}  // namespace

ProbeConnection::ProbeConnection(const Executor& executor, StreamSocket socket, ProbeMode mode,
                                 TrafficMeter& meter, const std::string& region)
    : mode_(mode),
      preamble_(EncodePreamble(mode, region)),
      socket_(executor, std::move(socket), meter, mode == ProbeMode::kPush ? region : "") {}

Task<> ProbeConnection::Run(std::shared_ptr<ProbeConnection> connection) {
  SetResetOnClose(connection->socket_.descriptor(), true);
  SpawnTask(co_await kCurrentExecutor, ReceiveUntilClosed(connection));
  co_await connection->SendOrders();
  connection->Close();
}

void ProbeConnection::Close() {
  is_closed_ = true;
  ::shutdown(socket_.descriptor(), SHUT_RDWR);
  order_event_.Notify();
}

void ProbeConnection::UpdateStatus(Instant now) {
  if (status_.outstanding == 0_B) {
    status_.state = PaddingState::kDraining;
    has_overdue_padding_ = false;
    return;
  }
  const TcpStatistics statistics = ReadTcpStatistics(socket_.descriptor());
  Bytes outstanding = std::accumulate(requests_.begin(), requests_.end(), unsent_ + unreceived_);
  bool is_limited_by_endpoint = false;
  if (mode_ == ProbeMode::kPush) {
    outstanding += GetUnacknowledgedSize(socket_.descriptor());
    is_limited_by_endpoint =
        statistics.is_peer_window_full || (unsent_ > 0_B && !statistics.has_outstanding_data);
  } else {
    const Bytes unread = GetUnreadSize(socket_.descriptor());
    outstanding = std::max(outstanding - unread, 0_B);
    is_limited_by_endpoint = is_source_busy_ || unread > PaddingSocket::kReceiveBatchSize * 2;
  }

  // Segments that arrive behind a lost one do not lower `outstanding`.
  const uint32_t segment_count =
      mode_ == ProbeMode::kPush ? statistics.acknowledged_segment_count : statistics.segment_count;
  if (std::exchange(segment_count_, segment_count) != segment_count ||
      outstanding < status_.outstanding) {
    progress_time_ = now;
  }
  status_.outstanding = outstanding;
  status_.round_trip = statistics.min_round_trip;
  has_overdue_padding_ = UpdateBacklog(now);
  status_.state = has_overdue_padding_ && !is_limited_by_endpoint ? PaddingState::kBacklogged
                                                                  : PaddingState::kDraining;
  if (now - progress_time_ > kStallTimeout + status_.round_trip)
    status_.state = PaddingState::kStalled;
  if (now - progress_time_ > kReconnectTimeout) Close();
}

bool ProbeConnection::UpdateBacklog(Instant now) {
  const size_t due_count = std::erase_if(recent_orders_, [&](const Order& order) {
    return now - order.time >= status_.round_trip + kMinQueueingDelay || status_.outstanding == 0_B;
  });
  Bytes overdue_size = status_.outstanding;
  for (const Order& order : recent_orders_) overdue_size -= order.size;
  return overdue_size > kMaxDrainedSize ||
         (due_count == 0 && status_.state != PaddingState::kDraining);
}

void ProbeConnection::KeepBusy(Instant now) {
  if (status_.outstanding <= kMaxDrainedSize) OrderPadding(kMinObservableSize, now);
}

void ProbeConnection::OrderPadding(Bytes size, Instant now) {
  recent_orders_.push_back({now, size});
  if (status_.outstanding == 0_B) progress_time_ = now;
  status_.outstanding += size;
  unsent_ += size;
  order_event_.Notify();
}

// A peer sends nothing on a kPush connection, so there this only detects the end.
Task<> ProbeConnection::ReceiveUntilClosed(std::shared_ptr<ProbeConnection> connection) {
  co_await connection->ReceiveGrants();
  connection->Close();
}

Task<Status> ProbeConnection::SendOrders() {
  WL_CO_RETURN_IF_ERROR(co_await socket_.SendPreamble(preamble_));
  while (!is_closed_) {
    if (unsent_ == 0_B) {
      co_await order_event_.Wait(1h);
    } else if (mode_ == ProbeMode::kPush) {
      WL_CO_RETURN_IF_ERROR(co_await socket_.SendPadding(unsent_));
    } else {
      const Bytes size = requests_.emplace_back(std::min(unsent_, kMaxPaddingRequest));
      unsent_ -= size;
      WL_CO_RETURN_IF_ERROR(co_await socket_.SendWord(size.count()));
    }
  }
  co_return Status();
}

Task<Status> ProbeConnection::ReceiveGrants() {
  while (true) {
    WL_CO_ASSIGN_OR_RETURN(const uint32_t reply, co_await socket_.ReceiveWord());
    if (requests_.empty()) co_return MakeInvalidArgument("received padding without a request");
    unreceived_ = Bytes(reply & ~kSourceBusyFlag);
    is_source_busy_ = (reply & kSourceBusyFlag) != 0;
    is_throttled_ = unreceived_ < requests_.front();
    requests_.pop_front();
    WL_CO_RETURN_IF_ERROR(co_await socket_.DiscardPadding(unreceived_));
  }
}

}  // namespace wavelength
