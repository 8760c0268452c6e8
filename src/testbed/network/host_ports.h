#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/tcp.h"
#include "testbed/network/network_namespace.h"

namespace wavelength {

// The loopback ports that a local cluster holds in the host's network namespace, until destruction.
// Each method returns `preferred_port` if that is free and not 0, and otherwise any free port. Call
// them from a thread in the host's namespace.
class HostPorts {
 public:
  // Keeps the kernel from assigning the port to another socket. A node can still listen on it.
  Result<uint16_t> ReservePort(uint16_t preferred_port);

  // Forwards the port's connections, with their resets, to `target_address` in `target_namespace`,
  // which must outlive this object. If `has_delay`, the kernel sizes the receive window.
  Result<uint16_t> ForwardPort(uint16_t preferred_port, const NetworkNamespace& target_namespace,
                               const std::string& target_address, bool has_delay = false);

 private:
  std::vector<FileDescriptor> reservations_;
  std::vector<std::unique_ptr<TcpServer>> forwarders_;
};

std::string FormatLoopbackAddress(uint16_t port);

}  // namespace wavelength
