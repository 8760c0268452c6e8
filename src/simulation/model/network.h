#pragma once

#include <map>

#include "base/random.h"
#include "simulation/model/send_queue.h"

namespace wavelength {

enum class ConnectionSetup {
  kHandshake,  // TCP, and TLS if the network uses it.
  kKeptAlive,  // The client has a connection from an earlier request.
};

// TCP connections between simulated hosts: handshakes, ordered messages, resets and partitions.
// What a partition blocks is retransmitted until it passes.
class SimulatedNetwork {
 public:
  // `clock` and `topology` must outlive the network, as must the hosts. `latency` is the one-way
  // delay of hosts and switches, to which the topology adds.
  SimulatedNetwork(VirtualClock& clock, NetworkTopology& topology, Duration latency, uint64_t seed)
      : clock_(clock), topology_(topology), latency_(latency), random_(seed) {}

  SocketId Connect(SimulatedHost& client, SimulatedHost& server, ConnectionSetup setup,
                   std::optional<Duration> syn_timeout = {});
  // The time until the handshakes of `socket` end, unless a partition blocks them; 0 afterwards.
  Duration GetHandshakeDelay(SocketId socket) const;
  // False for a connection that was kept alive, and while its peer is cut off.
  bool HasCompletedTcpHandshake(SocketId socket) const;
  // Also false while its peer is paused.
  bool HasCompletedTlsHandshake(SocketId socket) const;
  // These three ignore a closed socket.
  void Send(SocketId socket, SimulatedMessage message);
  void Close(SocketId socket);
  void ResetSocket(SocketId socket);  // Also drops what has not arrived yet.
  // Resets the sockets of a program that has died.
  void ResetAll(const SimulatedHost& host);

  Bytes GetUnacknowledgedSize(SocketId socket);
  // See TcpFlow::TakeDelivery.
  TcpFlow::Delivery TakeDelivery(SocketId socket);
  // The time since a message last arrived at the host of `socket`, which must be open.
  Duration GetReceiveIdleTime(SocketId socket) const {
    return clock_.now() - sockets_.at(socket).receive_time;
  }
  const SimulatedHost* FindPeer(SocketId socket) const;  // Null if `socket` is closed.

  // Drops the packets from one group of hosts to another, until UnblockTraffic of the same `cause`.
  void BlockTraffic(const std::string& cause, const std::string& from_group,
                    const std::string& to_group);
  void UnblockTraffic(const std::string& cause);
  bool IsBlocked(const SimulatedHost& from, const SimulatedHost& to) const;

 private:
  struct Socket {
    SimulatedHost* host = nullptr;
    SimulatedHost* peer = nullptr;
    SendQueue queue;
    Duration handshake_end_time{};
    bool is_open = true;
    bool is_established = false;
    bool has_handshakes = false;
    Duration delivery_time{};                 // Of the first segment.
    Duration advance_time = Duration::max();  // Of the next SendQueue::Advance.
    Duration receive_time{};
    Bytes in_flight_size;    // Not yet read by the peer's program: there is no receive buffer.
    Bytes unconfirmed_size;  // Delivered, but the acknowledgement is blocked.
  };

  Socket& AddSocket(SocketId id, SimulatedHost& host, SimulatedHost& peer, Duration start_time);
  Socket* FindOpenSocket(SocketId id);
  void EnqueueMessage(SocketId id, Socket& socket, std::shared_ptr<const SimulatedMessage> message);
  void AdvanceQueue(SocketId id, Socket& socket);
  void ScheduleDelivery(SocketId id, Socket& socket, Duration time);
  void DeliverSegment(SocketId id);
  void DeliverMessage(SocketId id, Socket& socket,
                      const std::shared_ptr<const SimulatedMessage>& message);
  void NotifyClose(SocketId id);

  VirtualClock& clock_;
  NetworkTopology& topology_;
  const Duration latency_;
  Random random_;
  SocketId next_socket_id_ = 2;  // The two ends of a connection differ in the lowest bit.
  std::map<SocketId, Socket> sockets_;
  std::multimap<std::string, std::pair<std::string, std::string>> blocks_by_cause_;
};

}  // namespace wavelength
