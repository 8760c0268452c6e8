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

  // As in IdleConnections. A set-top client keeps its connection until the controller evicts it,
  // which at 800 new connections a second takes this long.
  static constexpr Duration kIdleConnectionTimeout = 20s;

  using SimulatedProcess::SimulatedProcess;

  SocketId SendRequest(const std::string& host_name, SimulatedMessage request, Duration timeout,
                       ResponseHandler handler, std::optional<Duration> syn_timeout = {}) {
    const SocketId socket = AcquireConnection(host_name, kIdleConnectionTimeout, syn_timeout);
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

  // Returns an idle connection or a preconnection that is younger than `max_age`, or a new one.
  SocketId AcquireConnection(const std::string& host_name, Duration max_age,
                             std::optional<Duration> syn_timeout) {
    std::erase_if(idle_connections_,
                  [&](const auto& entry) { return now() - entry.second > kIdleConnectionTimeout; });
    const auto entry = idle_connections_.find(host_name);
    if (entry != idle_connections_.end() && now() - entry->second <= max_age) {
      idle_connections_.erase(entry);
      return Connect(host_name, ConnectionSetup::kKeptAlive, syn_timeout);
    }
    if (HasPreconnection(host_name, max_age)) return std::exchange(preconnection_.socket, 0);
    return Connect(host_name, ConnectionSetup::kHandshake, syn_timeout);
  }

  // Starts the handshakes of a later AcquireConnection, unless it has a connection for `max_age`.
  void Preconnect(const std::string& host_name, Duration max_age, Duration syn_timeout) {
    if (HasPreconnection(host_name, max_age)) return;
    Close(std::exchange(preconnection_.socket, 0));
    preconnection_ = {AcquireConnection(host_name, max_age, syn_timeout), host_name, now()};
  }

  void CloseIdleConnections(const std::string& host_name) {
    idle_connections_.erase(host_name);
    if (preconnection_.host_name == host_name) Close(std::exchange(preconnection_.socket, 0));
  }

 private:
  struct Preconnection {
    SocketId socket = 0;
    std::string host_name;
    Instant start_time;
  };

  bool HasPreconnection(const std::string& host_name, Duration max_age) const {
    return preconnection_.host_name == host_name && now() - preconnection_.start_time < max_age &&
           world().network.FindPeer(preconnection_.socket) != nullptr;
  }

  Preconnection preconnection_;
  std::multimap<std::string, Instant> idle_connections_;  // The time of the last response.
  std::map<SocketId, ResponseHandler> handlers_;
};

}  // namespace wavelength
