#pragma once

#include <optional>
#include <vector>

#include "capacity/media/slot_history.h"
#include "capacity/media/starvation.h"

namespace wavelength {

struct MeasuredDrop {
  Rate rate;
  double withheld_fraction = 0;
  // A host has withheld CPU time, or the delivery was as uneven as if one had.
  bool is_disturbed = false;
  bool is_even = false;  // The delivery was as even as on a host without starvation.
  std::vector<LinkSlot> slots;
};

// Finds the rate of a link that has a queue or losses, and yet delivers less than its limit.
//
// A link with a queue is busy, so it delivers at its capacity. The first slots of a queue can
// precede the drop, so they only raise a suspicion, and the following ones measure the rate.
class DropDetector {
 public:
  // Returns the link's rate once a drop below `limit` is measured. `history` includes `slot`.
  // While the link `has_proven_demand`, a short queue raises no suspicion.
  std::optional<MeasuredDrop> AddSlot(const LinkSlot& slot, const SlotHistory& history, Rate limit,
                                      bool has_proven_demand);

  // While a drop is suspected, the least rate that must be offered so that the queue lasts.
  std::optional<Rate> GetMeasuringRate() const;
  // Losses do not show where they occur. So while they are suspected, this much must be added on
  // other paths than the media's. It arrives in addition unless the link itself is the bottleneck.
  Rate GetMinPaddingRate() const;
  // How long the bytes that wait for the link take at `rate`, including those in sockets.
  Duration GetBacklogTime(Rate rate) const;
  // Whether more waits than the bursts of a healthy link with `limit` explain.
  bool HasLongBacklog(Rate limit) const;

 private:
  struct Measurement {
    Rate suspected_rate;
    std::vector<LinkSlot> suspicion_slots;  // They precede `slots`.
    std::vector<LinkSlot> slots;
  };

  // Returns whether the link has been busy throughout `slot`.
  bool TrackQueue(const LinkSlot& slot);
  std::optional<MeasuredDrop> EvaluateMeasurement(Rate limit);

  std::optional<Instant> busy_start_time_;
  Instant timestamp_time_;  // When the last one returned.
  Duration queue_delay_{};
  bool has_loss_ = false;
  Bytes backlog_;  // Submitted and not delivered since busy_start_time_.
  std::optional<Measurement> measurement_;
};

}  // namespace wavelength
