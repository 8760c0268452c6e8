#include "node/driver/probe/probe_connection.h"

#include <sys/socket.h>

#include <numeric>

#include "node/driver/short_text.h"
#include "node/driver/tcp_options.h"
#include "node/driver/tcp_statistics.h"

namespace wavelength {
namespace {

constexpr Duration kStallTimeout = 100ms;
// A new connection recovers sooner than one whose retransmission timer has backed off.
constexpr Duration kReconnectTimeout = 2s;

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
  if (outstanding_size_ == 0_B) return;
  const TcpStatistics statistics = ReadTcpStatistics(socket_.descriptor());
  Bytes size = std::accumulate(requests_.begin(), requests_.end(), unsent_ + unreceived_);
  size = mode_ == ProbeMode::kPush ? size + GetUnacknowledgedSize(socket_.descriptor())
                                   : std::max(size - GetUnreadSize(socket_.descriptor()), 0_B);
  // Segments that arrive behind a lost one do not lower `size`.
  const uint32_t segment_count =
      mode_ == ProbeMode::kPush ? statistics.acknowledged_segment_count : statistics.segment_count;
  if (std::exchange(segment_count_, segment_count) != segment_count || size < outstanding_size_)
    progress_time_ = now;
  outstanding_size_ = size;
  round_trip_ = statistics.min_round_trip;
  is_stalled_ = now - progress_time_ > kStallTimeout + round_trip_;
  if (now - progress_time_ > kReconnectTimeout) Close();
}

void ProbeConnection::OrderPadding(Bytes size, Instant now) {
  if (outstanding_size_ == 0_B) progress_time_ = now;
  outstanding_size_ += size;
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
    unreceived_ = Bytes(reply);
    is_throttled_ = unreceived_ < requests_.front();
    requests_.pop_front();
    WL_CO_RETURN_IF_ERROR(co_await socket_.DiscardPadding(unreceived_));
  }
}

}  // namespace wavelength
