#pragma once

#include <optional>
#include <string>
#include <unordered_map>

#include "base/units.h"
#include "protocol/segments.h"
#include "protocol/timing.h"

namespace wavelength {

// Where a relay redirects the segment requests of each stream. Only a request for the segment after
// the previous one has a route. Any other follows a seek or a failure, and needs the leader. Pure
// and single-threaded.
template <typename Key, typename Route>
class SegmentRouter {
 public:
  // Counts the request. Without a route, the stream has none until the next SetRoute.
  std::optional<Route> RouteRequest(const Key& stream, uint32_t segment_index, Instant now) {
    EraseIdleRoutes(now);
    const auto entry = entries_.find(stream);
    if (entry == entries_.end()) return std::nullopt;
    if (segment_index != entry->second.segment_index + 1) {
      entries_.erase(entry);
      return std::nullopt;
    }
    entry->second.segment_index = segment_index;
    entry->second.request_time = now;
    return entry->second.route;
  }

  // The leader has answered the request for `segment_index` with `route`.
  void SetRoute(const Key& stream, uint32_t segment_index, Route route, Instant now) {
    entries_.insert_or_assign(stream, Entry{std::move(route), segment_index, now});
  }

  size_t route_count() const { return entries_.size(); }

 private:
  // Exceeds the time between two requests of a player that keeps its lease, even if a floor plan
  // sends the longest segment at half of its rate.
  static constexpr Duration kRouteLifetime = 2 * kMaxSegmentDuration + kVanishTimeout;

  struct Entry {
    Route route;
    uint32_t segment_index = 0;  // Of the last request.
    Instant request_time;
  };

  void EraseIdleRoutes(Instant now) {
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + kRouteLifetime;
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.request_time >= kRouteLifetime;
    });
  }

  std::unordered_map<Key, Entry> entries_;
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace wavelength
