#include "testbed/network/connection_shaper.h"

#include <algorithm>

namespace wavelength {

std::optional<Instant> ConnectionShaper::TransmitBytes(ConnectionKey connection, Bytes size,
                                                       Rate rate, Instant now) {
  if (now >= next_cleanup_time_) {
    std::erase_if(idle_times_, [&](const auto& entry) { return entry.second < now; });
    next_cleanup_time_ = now + 10s;
  }
  Instant& idle_time = idle_times_.try_emplace(connection, now).first->second;
  if (idle_time > now + kMaxQueueDelay) return std::nullopt;
  return idle_time = std::max(idle_time, now) + size / rate;
}

}  // namespace wavelength
