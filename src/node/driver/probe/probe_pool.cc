#include "node/driver/probe/probe_pool.h"

#include <algorithm>

#include "capacity/media/batch_cycle.h"

namespace wavelength {
namespace {

// An order uses one more connection for each such amount.
constexpr Bytes kSizePerConnection = 2_MiB;
constexpr Duration kMaxOriginBurstTime = 500ms;  // At the maximum rate: the time between probes.
constexpr Duration kConnectTimeout = 1s;
constexpr Duration kReconnectDelay = 250ms;

Bytes GetOutstanding(const ProbeConnection* connection) { return connection->outstanding_size(); }

}  // namespace

void ProbePool::SetPeers(const ProbePeers& peers) {
  std::vector<std::shared_ptr<Slot>> former_slots = std::exchange(slots_, {});
  for (const pb::NodeHello& peer : peers) {
    Slot slot{peer.probe_address(), peer.role() == pb::ROLE_ORIGIN, GetMeteredRegion(peer)};
    if (options_.mode == ProbeMode::kPush) slot.ingress = Rate(peer.configured_ingress_bps());
    const auto former = std::ranges::find_if(former_slots, [&](const auto& other) {
      return other->address == slot.address && other->region == slot.region;
    });
    if (former != former_slots.end()) {
      slots_.push_back(*former);
      former_slots.erase(former);
    } else {
      slots_.push_back(std::make_shared<Slot>(std::move(slot)));
      SpawnTask(options_.executor, KeepConnected(slots_.back()));
    }
  }
  for (const auto& slot : former_slots) {
    slot->is_removed = true;
    if (slot->connection) slot->connection->Close();
  }
}

// Equalizes the outstanding padding, so that each connection gets what it has delivered.
void ProbePool::OrderPadding(Bytes total_size, Instant now) {
  if (total_size == 0_B) return;
  std::vector<ProbeConnection*> connections = SelectConnections(total_size, now);
  if (max_origin_rate_ > Rate() && now < origin_resume_time_) {
    std::erase_if(connections, std::bind_front(&ProbePool::IsOrigin, this));
  }
  std::ranges::sort(connections, {}, GetOutstanding);
  Bytes total = total_size;
  size_t count = 0;
  while (count < connections.size() && GetOutstanding(connections[count]) * count < total) {
    total += GetOutstanding(connections[count++]);
  }
  for (ProbeConnection* connection : std::span(connections).first(count)) {
    const Bytes size = total / count - GetOutstanding(connection);
    connection->OrderPadding(size, now);
    if (max_origin_rate_ == Rate() || !IsOrigin(connection)) continue;
    origin_resume_time_ =
        std::max(origin_resume_time_, now - kMaxOriginBurstTime) + size / max_origin_rate_;
  }
}

bool ProbePool::IsOrigin(const ProbeConnection* connection) const {
  return std::ranges::any_of(
      slots_, [&](const auto& slot) { return slot->connection == connection && slot->is_origin; });
}

std::string ProbePool::GetMeteredRegion(const pb::NodeHello& peer) const {
  if (!is_relay()) return peer.region();
  const bool is_from_origin = options_.mode == ProbeMode::kPull && peer.role() == pb::ROLE_ORIGIN;
  return is_from_origin ? options_.region : "";
}

Task<> ProbePool::KeepConnected(std::shared_ptr<Slot> slot) {
  while (!slot->is_removed) {
    Result<StreamSocket> socket = co_await ConnectAuthenticated(
        slot->address, options_.credentials, std::string(kProbeKeyPath), kConnectTimeout);
    if (socket && !slot->is_removed) {
      const auto connection = std::make_shared<ProbeConnection>(
          options_.executor, std::move(*socket), options_.mode, *options_.meter, slot->region);
      slot->connection = connection.get();
      co_await ProbeConnection::Run(connection);
      slot->connection = nullptr;
    }
    co_await SleepFor(kReconnectDelay);
  }
}

std::vector<ProbeConnection*> ProbePool::SelectConnections(Bytes size, Instant now) {
  std::vector<ProbeConnection*> preferred;
  std::vector<ProbeConnection*> responsive;
  for (const auto& slot : slots_) {
    ProbeConnection* connection = slot->connection;
    if (connection == nullptr) continue;
    connection->UpdateStatus(now);
    const bool is_backlogged = slot->ingress > Rate() &&
                               connection->outstanding_size() >
                                   slot->ingress * (kMaxPaddingBacklog + connection->round_trip());
    if (connection->is_stalled() || is_backlogged) continue;
    responsive.push_back(connection);
    // No media enters an origin, so padding that is pushed there delays none. Padding that is
    // pulled from an origin takes capacity from the media on the shared links.
    const bool is_push = options_.mode == ProbeMode::kPush;
    if (is_push ? slot->is_origin : !slot->is_origin && !connection->is_throttled())
      preferred.push_back(connection);
  }
  if (preferred.empty()) return responsive;
  std::ranges::rotate(slots_, slots_.begin() + 1);
  std::ranges::stable_sort(preferred, {}, GetOutstanding);
  preferred.resize(std::min(preferred.size(), 1 + static_cast<size_t>(size / kSizePerConnection)));
  return preferred;
}

}  // namespace wavelength
