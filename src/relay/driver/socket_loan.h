#pragma once

#include <optional>
#include <string>

#include "net/async_event.h"
#include "net/stream_socket.h"
#include "relay/core/relay_effects.h"

namespace wavelength {

// A persistent connection that an HTTP handler has passed to a relay worker for one response. The
// worker sets the last three members before it notifies `ended`, and the handler reads them
// afterwards.
struct SocketLoan {
  // Set by the handler. The worker reads no input, and keeps the socket after a complete response
  // until the next request arrives, so that its link's meter sees the last bytes acknowledged.
  bool awaits_next_request = false;

  AsyncEvent ended;
  std::optional<StreamSocket> socket;   // Absent if the worker has reset the connection.
  std::string unsent_output;            // The end of the response; see ServerRequest::ReturnSocket.
  std::optional<MediaRefusal> refusal;  // If present, the worker has written nothing.
};

}  // namespace wavelength
