#include "node/driver/probe/delay_probe.h"

#include <sys/socket.h>

#include <array>
#include <bit>
#include <boost/endian/arithmetic.hpp>

#include "capacity/queue_delay_filter.h"
#include "net/async_event.h"
#include "node/driver/probe/padding_socket.h"

namespace wavelength {
namespace {

constexpr size_t kPeerCount = 2;
constexpr Duration kReplyLifetime = 1s;  // Samples are up to 450 ms apart.
constexpr Duration kIoTimeout = 2s;
constexpr Duration kReconnectDelay = 500ms;

// A request, and with `peer_time_us` its reply. Each time is of its sender's monotonic clock.
struct Timestamps {
  boost::endian::little_int56_t request_time_us = 0;
  boost::endian::little_int56_t peer_time_us = 0;
  boost::endian::little_int32_t egress_delay_us = 0;
  // Some queues give priority to packets of the size of an acknowledgement.
  std::array<char, 110> padding{};
};

using TimestampBytes = std::array<char, sizeof(Timestamps)>;

int64_t ReadClockMicroseconds() { return ReadClock().time_since_epoch().count(); }

Task<Status> SendTimestamps(AsyncSocket& socket, TrafficMeter::Flow& flow, Timestamps timestamps) {
  const auto bytes = std::bit_cast<TimestampBytes>(timestamps);
  Status status = co_await socket.WriteAll(std::string_view(bytes.data(), bytes.size()),
                                           ReadClock() + kIoTimeout);
  flow.MarkWritten();
  co_return status;
}

Task<Result<Timestamps>> ReceiveTimestamps(AsyncSocket& socket) {
  TimestampBytes bytes{};
  WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(bytes, ReadClock() + kIoTimeout));
  co_return std::bit_cast<Timestamps>(bytes);
}

}  // namespace

struct DelayProbe::Peer {
  bool is_removed = false;
  AsyncEvent request_event;
  QueueDelayFilter forward_filter;
  QueueDelayFilter reverse_filter;
  QueueDelays delays;
  Instant expiry_time;  // Of `delays`.
};

Task<Status> DelayProbe::ServeConnection(AsyncSocket& socket, Meters meters,
                                         const std::atomic<Duration>& egress_delay) {
  TrafficMeter::Flow flow(meters.egress, socket.stream().descriptor());
  TrafficMeter::Flow ingress_flow(meters.ingress, socket.stream().descriptor());
  while (true) {
    WL_CO_ASSIGN_OR_RETURN(Timestamps timestamps, co_await ReceiveTimestamps(socket));
    timestamps.peer_time_us = ReadClockMicroseconds();
    timestamps.egress_delay_us = static_cast<int32_t>(egress_delay.load().count());
    WL_CO_RETURN_IF_ERROR(co_await SendTimestamps(socket, flow, timestamps));
  }
}

void DelayProbe::SetPeers(const Executor& executor, const ProbePeers& peers, pb::NodeRole role) {
  auto former_peers = std::exchange(peers_, {});
  for (const pb::NodeHello& hello : peers) {
    const std::string& address = hello.probe_address();
    if (hello.role() != role || peers_.size() == kPeerCount || peers_.contains(address)) continue;
    if (peers_.insert(former_peers.extract(address)).inserted) continue;
    peers_[address] = std::make_shared<Peer>();
    SpawnTask(executor, KeepConnected(address, peers_[address]));
  }
  for (const auto& [address, peer] : former_peers) peer->is_removed = true;
}

std::optional<QueueDelays> DelayProbe::SampleDelays(Instant now) {
  std::optional<QueueDelays> min_delays;
  for (const auto& [address, peer] : peers_) {
    peer->request_event.Notify();
    if (now >= peer->expiry_time) continue;
    const QueueDelays other = min_delays.value_or(peer->delays);
    min_delays = {std::min(other.forward, peer->delays.forward),
                  std::min(other.reverse, peer->delays.reverse)};
  }
  return min_delays;
}

Task<> DelayProbe::KeepConnected(std::string address, std::shared_ptr<Peer> peer) {
  const Executor executor = co_await kCurrentExecutor;
  const std::string preamble(1, static_cast<char>(ProbeMode::kTimestamps));
  while (!peer->is_removed) {
    Result<StreamSocket> stream = co_await ConnectAuthenticated(
        address, credentials_, std::string(kProbeKeyPath), kIoTimeout);
    if (stream) {
      const auto socket = std::make_shared<AsyncSocket>(executor, std::move(*stream));
      TrafficMeter::Flow flow(meters_.egress, socket->stream().descriptor());
      TrafficMeter::Flow ingress_flow(meters_.ingress, socket->stream().descriptor());
      SpawnTask(executor, ReceiveReplies(socket, peer));
      Status status = co_await socket->WriteAll(preamble, ReadClock() + kIoTimeout);
      while (status && !peer->is_removed) {
        const Timestamps request{.request_time_us = ReadClockMicroseconds()};
        status = co_await SendTimestamps(*socket, flow, request);
        co_await peer->request_event.Wait(kReplyLifetime);
      }
    }
    co_await SleepFor(kReconnectDelay);
  }
}

Task<> DelayProbe::ReceiveReplies(std::shared_ptr<AsyncSocket> socket, std::shared_ptr<Peer> peer) {
  while (true) {
    const Result<Timestamps> reply = co_await ReceiveTimestamps(*socket);
    if (!reply) break;
    const Instant now = ReadClock();
    const Duration request_time(reply->request_time_us.value());
    const Duration peer_time(reply->peer_time_us.value());
    peer->delays = {peer->forward_filter.AddSample(peer_time - request_time, now),
                    peer->reverse_filter.AddSample(now.time_since_epoch() - peer_time, now)};
    peer->delays.reverse -=
        std::clamp(Duration(reply->egress_delay_us.value()), 0us, peer->delays.reverse);
    peer->expiry_time = now + kReplyLifetime;
  }
  ::shutdown(socket->stream().descriptor(), SHUT_RDWR);  // Fails the next request.
}

}  // namespace wavelength
