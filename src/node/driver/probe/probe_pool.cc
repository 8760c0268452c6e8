#include "node/driver/probe/probe_pool.h"

#include <algorithm>

#include "base/random.h"

namespace wavelength {
namespace {

// For each role. With few peers, several connections to each overcome the limits of one.
constexpr size_t kMinConnectionCount = 4;
constexpr size_t kMaxConnectionCount = 6;
// Unless an order asks for all peers, it uses one more connection for each such amount.
constexpr Bytes kSizePerConnection = 2_MiB;
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kReconnectDelay = 250ms;

Bytes GetOutstanding(const ProbeConnection* connection) { return connection->status().outstanding; }

}  // namespace

void ProbePool::SetPeers(const pb::PeerList& peers) {
  std::vector<std::shared_ptr<Slot>> former_slots = std::exchange(slots_, {});
  for (const pb::NodeRole role : {pb::ROLE_ORIGIN, pb::ROLE_RELAY}) {
    for (const std::string& address : SelectAddresses(peers, role)) {
      const auto former = std::ranges::find(former_slots, address, &Slot::address);
      if (former != former_slots.end()) {
        slots_.push_back(*former);
        former_slots.erase(former);
      } else {
        slots_.push_back(std::make_shared<Slot>(Slot{address, role == pb::ROLE_ORIGIN}));
        SpawnTask(executor_, KeepConnected(slots_.back()));
      }
    }
  }
  for (const auto& slot : former_slots) {
    slot->is_removed = true;
    if (slot->connection) slot->connection->Close();
  }
}

PaddingStatus ProbePool::UpdateStatus(Instant now) {
  PaddingStatus total;
  int responsive_count = 0;
  int backlogged_count = 0;
  bool has_evidence = !requires_origin_;
  for (const auto& slot : slots_) {
    if (!slot->connection) continue;
    slot->connection->UpdateStatus(now);
    const PaddingStatus& status = slot->connection->status();
    total.state = PaddingState::kStalled;
    if (status.state == PaddingState::kStalled) continue;
    ++responsive_count;
    has_evidence |= slot->is_origin;
    backlogged_count += status.state == PaddingState::kBacklogged;
    total.outstanding += status.outstanding;
    total.round_trip = std::max(total.round_trip, status.round_trip);
  }
  if (responsive_count > 0) {
    const bool is_backlogged = backlogged_count * 3 > responsive_count * 2;
    if (!is_backlogged) total.state = PaddingState::kDraining;
    if (is_backlogged && has_evidence) total.state = PaddingState::kBacklogged;
  }
  return total;
}

// Equalizes the outstanding padding, so that each connection gets what it has delivered.
void ProbePool::OrderPadding(const PaddingOrder& order, Instant now) {
  if (order.size == 0_B && !order.uses_all_peers) return;
  std::vector<ProbeConnection*> connections = SelectConnections(order);
  std::ranges::sort(connections, {}, GetOutstanding);
  Bytes total = order.size;
  size_t count = 0;
  while (count < connections.size() && GetOutstanding(connections[count]) * count < total) {
    total += GetOutstanding(connections[count++]);
  }
  for (ProbeConnection* connection : std::span(connections).first(count)) {
    connection->OrderPadding(total / count - GetOutstanding(connection), now);
  }
  if (!order.uses_all_peers) return;
  for (ProbeConnection* connection : connections) connection->KeepBusy(now);
}

std::vector<std::string> ProbePool::SelectAddresses(const pb::PeerList& peers,
                                                    pb::NodeRole role) const {
  std::vector<std::string> candidates;
  for (const pb::NodeHello& peer : peers.peers()) {
    if (peer.role() == role) candidates.push_back(peer.probe_address());
  }
  std::ranges::sort(candidates, {}, [this](const std::string& address) {
    return DeriveSeed(seed_, std::hash<std::string>()(address));
  });
  if (candidates.empty()) return {};
  std::vector<std::string> addresses(
      std::clamp(candidates.size(), kMinConnectionCount, kMaxConnectionCount));
  for (size_t index = 0; index < addresses.size(); ++index) {
    addresses[index] = candidates[index % candidates.size()];
  }
  return addresses;
}

Task<> ProbePool::KeepConnected(std::shared_ptr<Slot> slot) {
  while (!slot->is_removed) {
    Result<StreamSocket> socket = co_await ConnectAuthenticated(
        slot->address, credentials_, std::string(kProbeKeyPath), kConnectTimeout);
    if (socket && !slot->is_removed) {
      const auto connection =
          std::make_shared<ProbeConnection>(executor_, std::move(*socket), mode_, meter_);
      slot->connection = connection.get();
      co_await ProbeConnection::Run(connection);
      slot->connection = nullptr;
    }
    co_await SleepFor(kReconnectDelay);
  }
}

std::vector<ProbeConnection*> ProbePool::SelectConnections(const PaddingOrder& order) {
  std::vector<ProbeConnection*> preferred;
  std::vector<ProbeConnection*> responsive;
  for (const auto& slot : slots_) {
    ProbeConnection* connection = slot->connection;
    if (connection == nullptr || connection->status().state == PaddingState::kStalled) continue;
    responsive.push_back(connection);
    // No media enters an origin, so padding that is pushed there delays none.
    if (mode_ == ProbeMode::kPush ? slot->is_origin : !connection->is_throttled())
      preferred.push_back(connection);
  }
  if (order.uses_all_peers || preferred.empty()) return responsive;
  std::ranges::rotate(slots_, slots_.begin() + 1);
  std::ranges::stable_sort(preferred, {}, GetOutstanding);
  preferred.resize(
      std::min(preferred.size(), 1 + static_cast<size_t>(order.size / kSizePerConnection)));
  return preferred;
}

}  // namespace wavelength
