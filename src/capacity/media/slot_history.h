#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/units.h"

namespace wavelength {

// What a link did in one slot.
struct LinkSlot {
  Instant end_time;
  Duration duration{};
  Bytes delivered;  // Media and padding.
  // Handed to the link. Absent if it is unknown, as on a shared link.
  std::optional<Bytes> submitted;
  // The least of the timestamps that returned in the slot. Absent if none did.
  std::optional<Duration> queue_delay;
  int timestamp_count = 1;  // Of those that returned.
  // The part of `duration` in which the node was due to run and did not. A host that withholds CPU
  // time can stop its queues and devices too, so that time shows nothing of the link's rate.
  Duration withheld_time{};
  // Of the recent time; see StarvationMeter. A hypervisor has stolen the first, on a shared link at
  // the ends of its median path. The second is the lateness of a node's wakeups.
  double stolen_fraction = 0;
  double late_fraction = 0;
  // The queue of the opposite direction, in which the acknowledgements of `delivered` may wait.
  std::optional<Duration> reverse_delay;
  // The link seems busy without a queue. Only a node's link has this second signal.
  bool has_loss = false;
  bool lacks_timestamps = false;  // Media crosses the link, but timestamps get no reply.
};

// The slots of a link in about the last cycle.
class SlotHistory {
 public:
  struct Window {
    Instant start_time;
    Rate rate;
  };

  void AddSlot(const LinkSlot& slot);

  // Of the windows that end with the newest slot and last about `min_duration` or longer, the one
  // that proves the highest rate.
  // A window below `trusted_rate` counts as longer by its longest queue.
  // Each counts as longer by `added_time`.
  Window FindBestWindow(Duration min_duration, Rate trusted_rate, Duration added_time = {}) const;
  // The lowest upper bound of the link's rate that the slots which began at `start_time` or later
  // give, if the link was busy throughout them. Absent if they span less than `min_duration`.
  std::optional<Rate> FindRateBound(Instant start_time, Duration min_duration,
                                    Duration counting_error) const;
  // The mean rate of the slots that began at `start_time` or later, without their withheld time.
  Rate ComputeMeanRate(Instant start_time) const;
  // Those slots, the oldest first.
  std::vector<LinkSlot> ListSlots(Instant start_time) const;
  bool lacks_timestamps() const { return !slots_.empty() && slots_.front().lacks_timestamps; }

 private:
  std::deque<LinkSlot> slots_;  // The newest is first. Each has a queue_delay.
};

}  // namespace wavelength
