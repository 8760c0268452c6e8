#include "simulation/model/network.h"

#include <algorithm>

namespace wavelength {
namespace {

constexpr Duration kRetransmissionTimeout = 200ms;

SocketId GetOtherEnd(SocketId id) { return id ^ 1; }

}  // namespace

SocketId SimulatedNetwork::Connect(SimulatedHost& client, SimulatedHost& server,
                                   ConnectionSetup setup, std::optional<Duration> syn_timeout) {
  const SocketId id = std::exchange(next_socket_id_, next_socket_id_ + 2);
  Duration start_time = clock_.now();
  // A host without a program answers the SYN with a reset, as it does the first message.
  if (setup == ConnectionSetup::kHandshake && server.program() != nullptr) {
    const Route route = topology_.FindRoute(client, server);
    const bool uses_tls = topology_.profile().uses_tls;
    const Duration round_trip = route.path.round_trip + 2 * latency_ +
                                route.GetQueueDelay(start_time) +
                                topology_.FindRoute(server, client).GetQueueDelay(start_time);
    start_time += round_trip * (uses_tls ? 2 : 1) +
                  DrawHandshakeRetransmissionDelay(route.path, uses_tls, random_, syn_timeout);
  }
  AddSocket(id, client, server, start_time).has_handshakes = setup == ConnectionSetup::kHandshake;
  return id;
}

Duration SimulatedNetwork::GetHandshakeDelay(SocketId socket) const {
  const auto entry = sockets_.find(socket);
  if (entry == sockets_.end()) return {};
  return std::max(entry->second.handshake_end_time - clock_.now(), Duration());
}

bool SimulatedNetwork::HasCompletedTcpHandshake(SocketId socket) const {
  const SimulatedHost* peer = FindPeer(socket);
  if (peer == nullptr || peer->program() == nullptr) return false;
  const Socket& entry = sockets_.at(socket);
  return entry.has_handshakes && clock_.now() >= entry.handshake_end_time &&
         !IsBlocked(*entry.host, *peer) && !IsBlocked(*peer, *entry.host);
}

bool SimulatedNetwork::HasCompletedTlsHandshake(SocketId socket) const {
  return HasCompletedTcpHandshake(socket) && !FindPeer(socket)->is_paused() &&
         topology_.profile().uses_tls;
}

void SimulatedNetwork::Send(SocketId socket, SimulatedMessage message) {
  if (Socket* sender = FindOpenSocket(socket)) {
    EnqueueMessage(socket, *sender, std::make_shared<const SimulatedMessage>(std::move(message)));
  }
}

void SimulatedNetwork::Close(SocketId socket) {
  if (Socket* sender = FindOpenSocket(socket)) {
    sender->is_open = false;
    if (clock_.now() < sender->handshake_end_time) {
      // No message has left yet, so the peer's program knows nothing of the connection.
      sender->queue.Clear();
    }
    EnqueueMessage(socket, *sender, nullptr);
  }
}

void SimulatedNetwork::ResetSocket(SocketId socket) {
  if (Socket* sender = FindOpenSocket(socket)) {
    sender->queue.Clear();
    sender->unconfirmed_size = 0_B;  // A reset does not wait for acknowledgements.
  }
  Close(socket);
}

void SimulatedNetwork::ResetAll(const SimulatedHost& host) {
  if (!host.has_power) {
    std::erase_if(sockets_, [&](const auto& entry) { return entry.second.host == &host; });
  }
  for (const auto& [id, socket] : sockets_) {
    if (socket.host == &host) ResetSocket(id);
  }
}

Bytes SimulatedNetwork::GetUnacknowledgedSize(SocketId socket) {
  Socket* sender = FindOpenSocket(socket);
  if (sender == nullptr) return 0_B;
  if (!IsBlocked(*sender->peer, *sender->host)) sender->unconfirmed_size = 0_B;
  AdvanceQueue(socket, *sender);
  return std::max(sender->in_flight_size + sender->unconfirmed_size,
                  sender->queue.GetUnacknowledgedSize());
}

TcpFlow::Delivery SimulatedNetwork::TakeDelivery(SocketId socket) {
  Socket* sender = FindOpenSocket(socket);
  if (sender == nullptr) return {};
  AdvanceQueue(socket, *sender);
  return sender->queue.TakeDelivery();
}

const SimulatedHost* SimulatedNetwork::FindPeer(SocketId socket) const {
  const auto entry = sockets_.find(socket);
  return entry != sockets_.end() && entry->second.is_open ? entry->second.peer : nullptr;
}

void SimulatedNetwork::BlockTraffic(const std::string& cause, const std::string& from_group,
                                    const std::string& to_group) {
  blocks_by_cause_.emplace(cause, std::pair(from_group, to_group));
}

void SimulatedNetwork::UnblockTraffic(const std::string& cause) { blocks_by_cause_.erase(cause); }

SimulatedNetwork::Socket& SimulatedNetwork::AddSocket(SocketId id, SimulatedHost& host,
                                                      SimulatedHost& peer, Duration start_time) {
  SendQueue queue(topology_.FindRoute(host, peer), topology_.FindRoute(peer, host), latency_,
                  start_time, random_.DrawBits());
  return sockets_.emplace(id, Socket{&host, &peer, std::move(queue), start_time}).first->second;
}

SimulatedNetwork::Socket* SimulatedNetwork::FindOpenSocket(SocketId id) {
  const auto entry = sockets_.find(id);
  return entry != sockets_.end() && entry->second.is_open ? &entry->second : nullptr;
}

bool SimulatedNetwork::IsBlocked(const SimulatedHost& from, const SimulatedHost& to) const {
  return !from.has_power || !to.has_power ||
         std::ranges::any_of(blocks_by_cause_, [&](const auto& entry) {
           return entry.second.first == from.group() && entry.second.second == to.group();
         });
}

void SimulatedNetwork::EnqueueMessage(SocketId id, Socket& socket,
                                      std::shared_ptr<const SimulatedMessage> message) {
  if (message) socket.in_flight_size += GetPayloadSize(*message);
  socket.queue.PushMessage(std::move(message));
  AdvanceQueue(id, socket);
}

void SimulatedNetwork::AdvanceQueue(SocketId id, Socket& socket) {
  const auto& segments = socket.queue.segments;
  const bool was_idle = segments.empty();
  const Duration time = socket.queue.Advance(clock_.now());
  if (was_idle && !segments.empty()) ScheduleDelivery(id, socket, segments.front().arrival_time);
  if (std::exchange(socket.advance_time, time) == time || time == Duration::max()) return;
  clock_.ScheduleAt(time, [this, id] {
    const auto entry = sockets_.find(id);
    if (entry == sockets_.end() || entry->second.advance_time > clock_.now()) return;
    entry->second.advance_time = Duration::max();
    AdvanceQueue(id, entry->second);
  });
}

void SimulatedNetwork::ScheduleDelivery(SocketId id, Socket& socket, Duration time) {
  socket.delivery_time = time;
  clock_.ScheduleAt(time, [this, id] { DeliverSegment(id); });
}

void SimulatedNetwork::DeliverSegment(SocketId id) {
  const auto entry = sockets_.find(id);
  const Duration now = clock_.now();
  if (entry == sockets_.end()) return;
  Socket& socket = entry->second;
  auto& segments = socket.queue.segments;
  if (segments.empty() || socket.delivery_time > now) return;
  const bool awaits_peer = !socket.is_established || socket.unconfirmed_size > 0_B;
  if (IsBlocked(*socket.host, *socket.peer) ||
      (awaits_peer && IsBlocked(*socket.peer, *socket.host))) {
    // A host aborts a connection that its program has closed before it was established.
    if (!socket.is_open && (!socket.is_established || !socket.peer->has_power)) {
      sockets_.erase(entry);
      return;
    }
    return ScheduleDelivery(id, socket, now + kRetransmissionTimeout);
  }

  const auto message = std::move(segments.front().message);
  segments.pop_front();
  if (!segments.empty()) ScheduleDelivery(id, socket, segments.front().arrival_time);
  if (message) return DeliverMessage(id, socket, message);
  sockets_.erase(entry);
  NotifyClose(GetOtherEnd(id));
}

void SimulatedNetwork::DeliverMessage(SocketId id, Socket& socket,
                                      const std::shared_ptr<const SimulatedMessage>& message) {
  SimulatedHost& peer = *socket.peer;
  const SocketId peer_id = GetOtherEnd(id);
  if (!std::exchange(socket.is_established, true) && peer.program() != nullptr) {
    AddSocket(peer_id, peer, *socket.host, clock_.now()).is_established = true;
  }
  if (FindOpenSocket(peer_id) == nullptr) {
    // A socket that is still closing sends its remaining segments instead of a reset.
    if (sockets_.contains(peer_id)) return;
    clock_.ScheduleAfter(socket.queue.route().path.round_trip / 2, [this, id] { NotifyClose(id); });
    return;
  }
  sockets_.at(peer_id).receive_time = clock_.now();
  peer.Run([this, &peer, peer_id, message] {
    if (Socket* sender = FindOpenSocket(GetOtherEnd(peer_id))) {
      const Bytes size = GetPayloadSize(*message);
      sender->in_flight_size -= size;
      sender->unconfirmed_size =
          IsBlocked(peer, *sender->host) ? sender->unconfirmed_size + size : 0_B;
    }
    if (FindOpenSocket(peer_id) != nullptr) peer.program()->HandleMessage(peer_id, *message);
  });
}

void SimulatedNetwork::NotifyClose(SocketId id) {
  const Socket* socket = FindOpenSocket(id);
  if (socket == nullptr) return;
  SimulatedHost& host = *socket->host;
  host.Run([this, &host, id] {
    if (FindOpenSocket(id) == nullptr) return;
    sockets_.erase(id);
    host.program()->HandleClose(id);
  });
}

}  // namespace wavelength
