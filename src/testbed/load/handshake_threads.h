#pragma once

#include <string>
#include <vector>

#include "net/event_loop.h"

namespace wavelength {

// While it exists, its threads run this process's TLS handshakes. Each real viewer has its own CPU,
// so a handshake must not delay the media of other viewers; see journal/load-generator-lateness.md.
// The event loops that connect must stop before its destruction, and outlive it.
class HandshakeThreads {
 public:
  explicit HandshakeThreads(const std::vector<std::string>& controller_urls);
  ~HandshakeThreads();

 private:
  EventLoop admitted_viewer_loop_{"handshakes"};
  EventLoop new_viewer_loop_{"play-handshakes"};  // Has the lowest CPU priority.
};

}  // namespace wavelength
