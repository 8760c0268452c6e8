#pragma once

#include <optional>
#include <string_view>

#include "base/units.h"

// Options and state of the TCP sockets that carry media.
namespace wavelength {

// The least value of net.ipv4.tcp_min_tso_segs for a relay's host. Linux lets a connection queue
// two packets for a device, and by default gives them two segments each if the connection has never
// had a short round trip. One that opens behind a 50 ms queue then carries under 1 Mb/s.
inline constexpr int kMinOffloadSegmentCount = 16;

// Logs a warning if this host's setting is below kMinOffloadSegmentCount. No socket option sets it.
void CheckOffloadSegmentCount();

// Makes the socket refuse writes while it holds `size` unsent bytes, so that later bytes wait where
// their deadlines are known.
void LimitUnsentSize(int descriptor, Bytes size);

// If enabled, closing the socket, also by a crash, drops its unsent bytes and resets the peer.
void SetResetOnClose(int descriptor, bool is_enabled);

// Makes an idle connection fail within about 6 s after its peer's host has vanished.
void EnableTcpKeepalive(int descriptor);

// Returns whether the socket now uses BBR. With a 20 ms round trip and 0.1% loss, a CUBIC
// connection carries only about 20 Mb/s; see journal/separate-machines.md.
bool UseBbrIfDistant(int descriptor);

// The bytes written that the peer has not acknowledged.
Bytes GetUnacknowledgedSize(int descriptor);

struct TcpSendState {
  Bytes unacknowledged_size;
  Bytes window_size;  // What the peer has promised to accept, unacknowledged bytes included.
  bool is_window_closed =
      false;  // The peer has no buffer space for a segment, but answers window probes.
  bool is_transmission_deferred = false;  // Bytes are unsent, and none is in flight.
  Duration min_round_trip{};
};
TcpSendState GetTcpSendState(int descriptor);

// Makes TCP transmit its unsent bytes. If this host's full queue has rejected them while none was
// in flight, Linux otherwise retries only after 200 ms, and then every 500 ms.
void PushUnsentBytes(int descriptor);

// Sends `data`, which must never change, with MSG_ZEROCOPY and MSG_MORE. Returns the size sent,
// which is 0 if the system does not permit this.
size_t SendLocalityProbe(int descriptor, std::string_view data);

// True if the probe left the machine: the kernel reports that it had to copy data that it delivered
// locally, in any namespace. Absent until the probe is acknowledged, and after it has been read.
std::optional<bool> ReadLocalityProbe(int descriptor);

}  // namespace wavelength
