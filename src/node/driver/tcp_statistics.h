#pragma once

#include "base/units.h"

namespace wavelength {

// The kernel's state of one open TCP socket. Sizes include TLS overhead.
struct TcpStatistics {
  Bytes in_flight;     // Sent, and neither acknowledged nor known to be lost.
  Bytes acknowledged;  // With an estimate of the selectively acknowledged bytes.
  Bytes received;      // In order, whether or not they were read.
  uint32_t acknowledged_segment_count = 0;   // Wraps around.
  uint32_t retransmitted_segment_count = 0;  // Likewise.
  // Of data segments received. Both wrap around.
  uint32_t segment_count = 0;
  uint32_t out_of_order_segment_count = 0;
  Bytes received_segment_size;
  bool has_outstanding_data = false;
  Duration acknowledgement_age{};
  Duration min_round_trip{};
};

TcpStatistics ReadTcpStatistics(int descriptor);

// The bytes received in order and not read yet.
Bytes GetUnreadSize(int descriptor);

// The memory that holds unread and out-of-order segments.
Bytes GetReceiveMemorySize(int descriptor);

}  // namespace wavelength
