#pragma once

#include <functional>

#include "net/event_loop.h"
#include "net/tls.h"

namespace wavelength {

// While it exists, its threads run this process's TLS handshakes. Each real viewer has its own CPU,
// so a handshake must not delay the media of other viewers; see journal/load-generator-lateness.md.
// The event loops that connect must stop before its destruction, and outlive it.
class HandshakeThreads {
 public:
  // `shared_tls` is that of the ClientContext. A StreamClient uses it only after its admission.
  // `handle_connection` is called before each handshake of a new viewer, on the connecting thread.
  HandshakeThreads(const TlsContext* shared_tls,
                   std::function<void(const TlsContext&)> handle_connection);
  ~HandshakeThreads();

  Executor new_viewer_executor() const { return new_viewer_loop_.executor(); }

 private:
  EventLoop admitted_viewer_loop_{"handshakes"};
  EventLoop new_viewer_loop_{"play-handshakes"};  // Has the lowest CPU priority.
};

}  // namespace wavelength
