#pragma once

#include <algorithm>
#include <cstddef>

#include "base/units.h"

namespace wavelength {

// How many of a load process's plays may be connecting at once. Like the window of TCP Vegas, it
// keeps the time that they spend in queues near a target; see journal/play-backlog.md.
class ConnectWindow {
 public:
  // A play passes those queues about four times, which must take less than its hedge delay.
  static constexpr Duration kMaxQueueTime = 50ms;
  // One lost SYN, or a few plays at an unreachable relay, must not halt the others.
  static constexpr double kMinSize = 4;
  static constexpr double kInitialSize = 32;

  size_t size() const { return static_cast<size_t>(size_); }

  // With a sample for each play, the size doubles or halves in one `connect_time`.
  void AddSample(Duration connect_time, bool has_waiting_plays) {
    min_connect_time_ = std::min(min_connect_time_, connect_time);
    if (connect_time - min_connect_time_ > kMaxQueueTime) return AddTimeout();
    if (has_waiting_plays) ++size_;
  }
  void AddTimeout() { size_ = std::max(size_ - 0.5, kMinSize); }

 private:
  double size_ = kInitialSize;
  Duration min_connect_time_ = Duration::max();
};

}  // namespace wavelength
