#pragma once

#include <cstdint>

namespace wavelength {

// Totals of one RelayCore since it started.
struct RelayCounters {
  int64_t sent_byte_count = 0;
  int64_t fetched_byte_count = 0;
  int64_t write_count = 0;
  int64_t late_write_count = 0;  // Writes that began after their estimated deadline.
  int64_t read_count = 0;
  int64_t pool_exhaustion_count = 0;  // Reads postponed because no block was free.
  int64_t origin_failure_count = 0;   // Transitions of an origin from up to down.
  int64_t origin_switch_count = 0;    // Streams that changed their origin.
};

}  // namespace wavelength
