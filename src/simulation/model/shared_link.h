#pragma once

#include <map>

#include "simulation/model/path_meter.h"
#include "simulation/model/token_bucket.h"

namespace wavelength {

// A shaped link between origins and relays. Bytes that wait for another link of their route reach
// it later, and meanwhile it carries those of other routes.
class SimulatedSharedLink {
 public:
  struct Interval {
    Duration start_time;
    Duration end_time;
  };

  // Transmits `size` bytes in the first idle time from `arrival_time` on, which is `now` or later.
  Interval TransmitBytes(Bytes size, Duration arrival_time, Duration now);
  // Until the link is next idle.
  Duration GetBacklogDelay(Duration now) const;

  // `meter` counts bytes of this link `round_trip` after they pass, and must outlive the link.
  void AddMeter(PathMeter& meter, Duration round_trip) { round_trips_[&meter] = round_trip; }

  Rate goodput() const { return goodput_; }
  // Messages keep their arrival times. So the queued bytes take their time at the new rate, but
  // pass no sooner than before. The meters follow a lower rate.
  void SetGoodput(Rate rate, Duration now);

  TokenBucket bucket;

 private:
  Interval ReserveTime(Duration duration, Duration min_start_time);

  Rate goodput_ = 1000_Gbps;
  std::map<Duration, Duration> busy_intervals_;  // The end by the start. No two are adjacent.
  std::map<PathMeter*, Duration> round_trips_;
};

// The bytes of a transfer reach a shared link in pieces of at most this time, as packets would.
inline constexpr Duration kMaxPieceTime = 4ms;

}  // namespace wavelength
