#include "node/driver/probe/capacity_forwarder.h"

#include <array>
#include <bit>

#include "node/core/controller_session.h"
#include "node/driver/probe/padding_socket.h"

namespace wavelength {
namespace {

constexpr Duration kTimeout = 2s;
constexpr Duration kReconnectDelay = 500ms;
// An empty message shows both ends that an idle connection is alive.
constexpr Duration kKeepaliveInterval = 1s;

using SizeBytes = std::array<char, sizeof(uint16_t)>;

}  // namespace

void CapacityForwarder::SetPeers(const Executor& executor, const ProbePeers& peers) {
  const auto former_peers = std::exchange(peers_, {});
  std::map<pb::NodeRole, int> counts;
  for (const pb::NodeHello& peer : peers) {
    const std::string& address = peer.probe_address();
    if (peers_.contains(address) || ++counts[peer.role()] > kForwardingPeersPerRole) {
      continue;
    }
    if (const auto former = former_peers.find(address); former != former_peers.end()) {
      peers_.insert(*former);
    } else {
      SpawnTask(executor, KeepConnected(address, peers_[address] = std::make_shared<bool>()));
    }
  }
}

Task<> CapacityForwarder::KeepConnected(std::string address, std::weak_ptr<bool> is_needed) {
  while (!is_needed.expired()) {
    Result<StreamSocket> socket =
        co_await ConnectAuthenticated(address, credentials_, std::string(kProbeKeyPath), kTimeout);
    if (socket) co_await SendCapacities(std::move(*socket), is_needed);
    co_await SleepFor(kReconnectDelay);
  }
}

Task<Status> CapacityForwarder::SendCapacities(StreamSocket stream, std::weak_ptr<bool> is_needed) {
  const Executor executor = co_await kCurrentExecutor;
  AsyncSocket socket(executor, std::move(stream));
  const std::string mode(1, static_cast<char>(ProbeMode::kForward));
  WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(mode, ReadClock() + kTimeout));
  Instant send_time = ReadClock();
  while (!is_needed.expired()) {
    // The connections share one wakeup.
    co_await SleepFor(kForwardingInterval - ReadClock().time_since_epoch() % kForwardingInterval);
    const std::optional<pb::ForwardedCapacity> capacity = callbacks_.get_unreported_capacity();
    if (!capacity && ReadClock() - send_time < kKeepaliveInterval) continue;
    send_time = ReadClock();
    std::string message = capacity ? capacity->SerializeAsString() : "";
    const auto size = std::bit_cast<SizeBytes>(htole16(static_cast<uint16_t>(message.size())));
    message.insert(0, size.data(), size.size());
    WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(message, send_time + kTimeout));
    char has_leader = 0;
    WL_CO_RETURN_IF_ERROR(
        co_await socket.ReadExactly(std::span(&has_leader, 1), send_time + kTimeout));
    if (has_leader != 0 && callbacks_.get_unreported_capacity()) callbacks_.handle_forwarded();
  }
  co_return Status();
}

Task<Status> CapacityForwarder::ServeConnection(AsyncSocket& socket) const {
  while (true) {
    const Instant deadline = ReadClock() + kKeepaliveInterval + 2 * kTimeout;
    SizeBytes size{};
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(size, deadline));
    std::string message(le16toh(std::bit_cast<uint16_t>(size)), '\0');
    WL_CO_RETURN_IF_ERROR(co_await socket.ReadExactly(message, deadline));
    pb::ForwardedCapacity capacity;
    const bool has_leader = !message.empty() && capacity.ParseFromString(message) &&
                            callbacks_.forward_capacity(capacity);
    const std::string reply(1, has_leader ? 1 : 0);
    WL_CO_RETURN_IF_ERROR(co_await socket.WriteAll(reply, deadline));
  }
}

}  // namespace wavelength
