#include "simulation/model/shared_link.h"

#include <algorithm>
#include <utility>

namespace wavelength {

SimulatedSharedLink::Interval SimulatedSharedLink::TransmitBytes(Bytes size, Duration arrival_time,
                                                                 Duration now) {
  while (!busy_intervals_.empty() && busy_intervals_.begin()->second < now)
    busy_intervals_.erase(busy_intervals_.begin());
  const Duration start_time = arrival_time + GetBacklogDelay(arrival_time);
  return ReserveTime(bucket.ConsumeTokens(size / goodput_, start_time), arrival_time);
}

SimulatedSharedLink::Interval SimulatedSharedLink::ReserveTime(Duration duration,
                                                               Duration min_start_time) {
  auto next = busy_intervals_.upper_bound(min_start_time);
  const bool is_busy = next != busy_intervals_.begin() && std::prev(next)->second >= min_start_time;
  Duration& end_time =
      is_busy ? std::prev(next)->second
              : busy_intervals_.emplace_hint(next, min_start_time, min_start_time)->second;
  const Duration start_time = end_time;
  end_time += duration;
  Duration transfer_end_time = end_time;
  for (; next != busy_intervals_.end() && next->first <= end_time;
       next = busy_intervals_.erase(next)) {
    const bool is_interrupted = next->first < end_time;
    end_time += next->second - next->first;
    if (is_interrupted) transfer_end_time = end_time;
  }
  return {start_time, transfer_end_time};
}

Duration SimulatedSharedLink::GetBacklogDelay(Duration now) const {
  const auto next = busy_intervals_.upper_bound(now);
  return next == busy_intervals_.begin() ? 0us : std::max(std::prev(next)->second - now, 0us);
}

void SimulatedSharedLink::SetGoodput(Rate rate, Duration now) {
  const Rate former_rate = std::exchange(goodput_, rate);
  if (former_rate == rate) return;
  for (const auto& [meter, round_trip] : round_trips_)
    meter->StretchTime(now + round_trip, GetBacklogDelay(now), std::max(former_rate / rate, 1.0));
  for (const auto& [start_time, end_time] : std::exchange(busy_intervals_, {})) {
    for (Duration time = std::max(start_time, now); time < end_time; time += kMaxPieceTime)
      ReserveTime(former_rate * std::min(end_time - time, kMaxPieceTime) / rate, time);
  }
}

}  // namespace wavelength
