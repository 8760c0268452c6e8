#pragma once

#include "base/units.h"
#include "net/stream_socket.h"
#include "net/task.h"

// What viewers that do not follow the protocol do with their media connections.
namespace wavelength {

// Behaves like a host that has lost power: no acknowledgement, FIN or reset is sent until the
// cluster has had ample time to notice. Some kernels require CAP_NET_ADMIN for that; without it,
// the connection is closed.
Task<> SilenceSocket(StreamSocket socket);

// Discards data at no more than `rate` for as long as `owner` exists and the connection is open.
Task<> ReadSlowly(StreamSocket socket, Rate rate, std::weak_ptr<void> owner);

}  // namespace wavelength
