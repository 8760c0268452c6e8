#pragma once

#include <functional>
#include <map>

#include "simulation/model/world.h"

namespace wavelength {

// A process that also sends requests. Each has its own socket, which needs no handshake if an
// earlier request to that host has left a connection idle.
class RequestingProcess : public SimulatedProcess {
 protected:
  // Gets null after a timeout or a reset.
  using ResponseHandler = std::function<void(const SimulatedMessage* response)>;

  using SimulatedProcess::SimulatedProcess;

  SocketId SendRequest(const std::string& host_name, SimulatedMessage request, Duration timeout,
                       ResponseHandler handler, std::optional<Duration> syn_timeout = {}) {
    const SocketId socket = Connect(host_name, TakeIdleConnection(host_name), syn_timeout);
    Send(socket, std::move(request));
    handlers_[socket] = [this, host_name, handler = std::move(handler)](const auto* response) {
      if (response != nullptr && !std::holds_alternative<MediaReplyMessage>(*response)) {
        idle_connections_.emplace(host_name, now());
      }
      handler(response);
    };
    host().RunAfter(timeout, [this, socket] { CompleteRequest(socket, nullptr); });
    return socket;
  }

  // Returns false if `socket` has no pending request. A MediaReplyMessage leaves it open.
  bool CompleteRequest(SocketId socket, const SimulatedMessage* response) {
    const auto entry = handlers_.extract(socket);
    if (!entry) return false;
    if (response == nullptr) world().network.ResetSocket(socket);  // As in HttpClient.
    if (response == nullptr || !std::holds_alternative<MediaReplyMessage>(*response)) Close(socket);
    entry.mapped()(response);
    return true;
  }

  // Resets the connection of a pending request, whose handler is then not called.
  void CancelRequest(SocketId socket) {
    if (handlers_.erase(socket) > 0) world().network.ResetSocket(socket);
  }

  ConnectionSetup TakeIdleConnection(const std::string& host_name,
                                     Duration max_age = kIdleConnectionTimeout) {
    std::erase_if(idle_connections_,
                  [&](const auto& entry) { return now() - entry.second > kIdleConnectionTimeout; });
    const auto entry = idle_connections_.find(host_name);
    if (entry == idle_connections_.end() || now() - entry->second > max_age) {
      return ConnectionSetup::kHandshake;
    }
    idle_connections_.erase(entry);
    return ConnectionSetup::kKeptAlive;
  }

  void CloseIdleConnections(const std::string& host_name) { idle_connections_.erase(host_name); }

 private:
  // As in IdleConnections. A set-top client keeps its connection until the controller evicts it,
  // which at 800 new connections a second takes this long.
  static constexpr Duration kIdleConnectionTimeout = 20s;

  std::multimap<std::string, Instant> idle_connections_;  // The time of the last response.
  std::map<SocketId, ResponseHandler> handlers_;
};

}  // namespace wavelength
