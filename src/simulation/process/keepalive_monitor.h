#pragma once

#include <map>
#include <vector>

#include "simulation/model/world.h"

namespace wavelength {

// The transport of node connections: it sends keepalives, and closes a connection that is silent.
class KeepaliveMonitor {
 public:
  // Must be a member of the program that runs on `host`.
  KeepaliveMonitor(SimulatedNetwork& network, SimulatedHost& host)
      : network_(network), host_(host) {
    host_.RunAfter(kInterval, [this] { CheckSockets(); });
  }

  // Starts to monitor a socket if it is new.
  void RecordActivity(SocketId socket) { silent_interval_counts_[socket] = 0; }
  // Returns false if the socket was not monitored.
  bool RemoveSocket(SocketId socket) { return silent_interval_counts_.erase(socket) > 0; }

 private:
  static constexpr Duration kInterval = 1s;
  static constexpr int kMaxSilentIntervalCount = 3;

  void CheckSockets() {
    host_.RunAfter(kInterval, [this] { CheckSockets(); });
    std::vector<SocketId> silent_sockets;
    for (auto& [socket, count] : silent_interval_counts_) {
      network_.Send(socket, KeepaliveMessage());
      if (++count > kMaxSilentIntervalCount) silent_sockets.push_back(socket);
    }
    for (const SocketId socket : silent_sockets) {
      network_.Close(socket);
      host_.program()->HandleClose(socket);
    }
  }

  SimulatedNetwork& network_;
  SimulatedHost& host_;
  std::map<SocketId, int> silent_interval_counts_;
};

}  // namespace wavelength
