#pragma once

#include "base/units.h"
#include "net/stream_socket.h"

// Options and state of the TCP sockets that carry media. None of these calls can fail on an open
// TCP socket.
namespace wavelength {

constexpr bool IsConnectionLost(IoStatus status) {
  return status == IoStatus::kClosed || status == IoStatus::kFailed;
}

// Makes the socket refuse writes while it holds `size` unsent bytes, so that later bytes wait where
// their deadlines are known.
void LimitUnsentSize(int descriptor, Bytes size);

// If enabled, closing the socket, also by a crash, drops its unsent bytes and resets the peer.
void SetResetOnClose(int descriptor, bool is_enabled);

// Makes an idle connection fail within about 6 s after its peer's host has vanished.
void EnableTcpKeepalive(int descriptor);

// The bytes written that the peer has not acknowledged.
Bytes GetUnacknowledgedSize(int descriptor);

// True if the peer has no room for a segment, and still answers window probes.
bool IsPeerWindowClosed(int descriptor);

}  // namespace wavelength
