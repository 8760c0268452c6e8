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

// Makes TCP space its segments, so that their payload stays within `rate`.
void LimitPacingRate(int descriptor, Rate rate);

// Makes an idle connection fail within about 6 s after its peer's host has vanished.
// The first probe follows `idle_time` of silence, in whole seconds from 1 to 5.
void EnableTcpKeepalive(int descriptor, Duration idle_time = 3s);

// Whether the kernel has TCP_RTO_MAX_MS, as Linux 6.15 does.
bool CanLimitRetransmissionTimeout();

// Limits the interval of window probes and of retransmissions, which otherwise doubles up to 120 s
// with no keepalive in between. `limit` is at least 1 s. If the window is closed on bytes in
// flight, TCP gives up after twice the limit without an acknowledgement.
void LimitRetransmissionTimeout(int descriptor, Duration limit);
inline constexpr Duration kDefaultRetransmissionTimeoutLimit = 120s;

// Whether the connection needs BBR. With a 20 ms round trip and 0.1% loss, a CUBIC
// connection carries only about 20 Mb/s; see journal/separate-machines.md.
bool IsPeerDistant(int descriptor);

// The bytes written that the peer has not acknowledged.
Bytes GetUnacknowledgedSize(int descriptor);
// The bytes written that TCP has not transmitted.
Bytes GetUnsentSize(int descriptor);

struct TcpSendState {
  Bytes unacknowledged_size;
  // The peer has no buffer space for a segment, but answers window probes.
  bool is_window_closed = false;
  bool is_transmission_delayed = false;  // Bytes are unsent, and none is in flight.
  Duration min_round_trip{};
  Duration acknowledgement_age{};
  // The peer has discarded bytes and closed its window, so TCP retransmits instead of probing.
  bool is_window_retracted = false;
  Bytes window_space;  // What the peer's window takes beyond the bytes written; can be negative.
  Bytes selectively_acknowledged_size;  // Of unacknowledged_size.
  // Totals of the connection.
  Bytes delivered_size;            // Acknowledged, also selectively.
  Duration busy_time{};            // With unacknowledged or unsent bytes.
  Duration window_limited_time{};  // The part of busy_time in which the peer's window was full.
};
TcpSendState GetTcpSendState(int descriptor);

// Makes TCP transmit its unsent bytes. If this host's full queue has rejected them while none was
// in flight, Linux otherwise retries only after 200 ms, and then every 500 ms.
void PushUnsentBytes(int descriptor);

}  // namespace wavelength
