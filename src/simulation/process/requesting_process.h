#pragma once

#include <functional>
#include <map>

#include "simulation/model/world.h"

namespace wavelength {

// A process that also sends requests, each on its own connection.
class RequestingProcess : public SimulatedProcess {
 protected:
  // Gets null after a timeout or a reset.
  using ResponseHandler = std::function<void(const SimulatedMessage* response)>;

  using SimulatedProcess::SimulatedProcess;

  SocketId SendRequest(const std::string& host_name, SimulatedMessage request, Duration timeout,
                       ResponseHandler handler) {
    const SocketId socket = Connect(host_name);
    Send(socket, std::move(request));
    handlers_[socket] = std::move(handler);
    host().RunAfter(timeout, [this, socket] { CompleteRequest(socket, nullptr); });
    return socket;
  }

  // Returns false if `socket` has no pending request.
  bool CompleteRequest(SocketId socket, const SimulatedMessage* response) {
    const auto entry = handlers_.extract(socket);
    if (!entry) return false;
    Close(socket);
    entry.mapped()(response);
    return true;
  }

 private:
  std::map<SocketId, ResponseHandler> handlers_;
};

}  // namespace wavelength
