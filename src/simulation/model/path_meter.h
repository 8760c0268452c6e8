#pragma once

#include <algorithm>
#include <deque>

#include "base/units.h"

namespace wavelength {

// Counts the bytes of a route that have been acknowledged. Each transfer passes at a steady rate.
class PathMeter {
 public:
  void AddTransfer(Bytes size, Duration start_time, Duration end_time, Duration now) {
    while (!transfers_.empty() && transfers_.front().end_time <= now) transfers_.pop_front();
    transfers_.push_back({size, start_time, end_time});
    submitted_ += size;
  }

  Bytes ReadDeliveredSize(Duration now) const {
    Bytes delivered = submitted_;
    for (const Transfer& transfer : transfers_) {
      if (transfer.end_time <= now) continue;
      delivered -= now <= transfer.start_time
                       ? transfer.size
                       : transfer.size.ScaleBy(ToSeconds(transfer.end_time - now) /
                                               ToSeconds(transfer.end_time - transfer.start_time));
    }
    return delivered;
  }

  // The `duration` from `start_time` on takes `factor` times as long, and later bytes follow it.
  void StretchTime(Duration start_time, Duration duration, double factor) {
    const auto stretch = [&](Duration& time) {
      time += FromSeconds(ToSeconds(std::clamp(time - start_time, 0us, duration)) * (factor - 1));
    };
    for (Transfer& transfer : transfers_) {
      stretch(transfer.start_time);
      stretch(transfer.end_time);
    }
  }

  Bytes submitted() const { return submitted_; }

 private:
  struct Transfer {
    Bytes size;
    Duration start_time;
    Duration end_time;
  };

  std::deque<Transfer> transfers_;
  Bytes submitted_;
};

}  // namespace wavelength
