#pragma once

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

// Makes an idle connection fail within about 6 s after its peer's host has vanished.
void EnableTcpKeepalive(int descriptor);

// Makes TCP probe a closed window every second. It otherwise doubles that interval up to 120 s, and
// sends no keepalive meanwhile. Needs Linux 6.15. Disable it while bytes are in flight: it also
// limits their retransmission timeout, and TCP then gives up a closed window after one lost
// segment.
void SetFrequentWindowProbes(int descriptor, bool is_enabled);

// Whether the connection needs BBR. With a 20 ms round trip and 0.1% loss, a CUBIC
// connection carries only about 20 Mb/s; see journal/separate-machines.md.
bool IsPeerDistant(int descriptor);

// The bytes written that the peer has not acknowledged.
Bytes GetUnacknowledgedSize(int descriptor);

struct TcpSendState {
  Bytes unacknowledged_size;
  // The peer has no buffer space for a segment, but answers window probes.
  bool is_window_closed = false;
  bool is_transmission_delayed = false;  // Bytes are unsent, and none is in flight.
  Duration min_round_trip{};
  Duration acknowledgement_age{};
};
TcpSendState GetTcpSendState(int descriptor);

// Makes TCP transmit its unsent bytes. If this host's full queue has rejected them while none was
// in flight, Linux otherwise retries only after 200 ms, and then every 500 ms.
void PushUnsentBytes(int descriptor);

}  // namespace wavelength
