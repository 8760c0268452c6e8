#pragma once

#include <optional>
#include <string>
#include <unordered_map>
#include <utility>

#include "base/units.h"
#include "protocol/segments.h"
#include "protocol/timing.h"
#include "relay/core/player_monitor.h"

namespace wavelength {

// Where a relay redirects the segment requests of each stream. Only a request for the segment after
// the previous one has a route, unless its player has skipped. Any other follows a seek or a
// failure, and needs the leader. Pure and single-threaded.
template <typename Key, typename Route>
class SegmentRouter {
 public:
  // Counts the request. Without a route, the stream has none until the next SetRoute.
  std::optional<Route> RouteRequest(const Key& stream, uint32_t segment_index, Instant now,
                                    const std::optional<ClientMediaData>& data = std::nullopt) {
    using enum PlayerMonitor::Order;
    EraseIdleRoutes(now);
    const auto found = entries_.find(stream);
    if (found == entries_.end()) return std::nullopt;
    Entry& entry = found->second;
    const auto previous_index = std::exchange(entry.segment_index, segment_index);
    PlayerMonitor::Order order = previous_index ? kSeek : kFirst;
    if (previous_index == segment_index) order = kRepeated;
    if (previous_index && *previous_index + 1 == segment_index) order = kNext;
    entry.request_time = now;
    entry.player.RecordSegmentRequest(order, data, now);
    if (order != kNext || entry.player.has_skipped()) entry.route.reset();
    return entry.route;
  }

  // The leader has answered a request of `stream` for a playlist.
  PlayerMonitor& AddPlayer(const Key& stream, Instant now) {
    EraseIdleRoutes(now);
    Entry& entry = entries_[stream];
    entry.request_time = now;
    return entry.player;
  }

  // The leader has answered the request for `segment_index` with `route`.
  void SetRoute(const Key& stream, uint32_t segment_index, Route route, Instant now) {
    Entry& entry = entries_[stream];
    entry.route = std::move(route);
    entry.segment_index = segment_index;
    entry.first_index = segment_index;
    entry.last_audio_request.reset();
    entry.request_time = now;
    entry.player.ClearSkip();
  }

  // Null until the leader has answered a request of `stream`. Valid until the next call.
  PlayerMonitor* FindPlayer(const Key& stream) {
    const auto entry = entries_.find(stream);
    return entry == entries_.end() ? nullptr : &entry->second.player;
  }

  // A request for `segment_index` has arrived through `route`. If this router has given that
  // request another route, that has failed, and the player has repeated the request on another
  // relay.
  void RepairRoute(const Key& stream, uint32_t segment_index, Route route, Instant now) {
    const auto entry = entries_.find(stream);
    if (entry != entries_.end() && entry->second.segment_index == segment_index &&
        entry->second.route && entry->second.route != route) {
      SetRoute(stream, segment_index, std::move(route), now);
    }
  }

  struct AudioRoute {
    std::optional<Route> route;
    bool is_ahead = false;  // Without a route: a later video request may provide one.
    bool has_video = false;
  };

  // An audio request has the route of the stream's video if that relay holds the segment or will
  // soon, which is within `max_distance` segments of the last video request. A session's first
  // audio segment starts in the video segment before it. A repeated request follows a failure.
  AudioRoute RouteAudioRequest(const Key& stream, uint32_t audio_index, uint32_t segment_index,
                               uint32_t max_distance) {
    const auto found = entries_.find(stream);
    if (found == entries_.end() || !found->second.route) return {.is_ahead = true};
    Entry& entry = found->second;
    const int64_t lead = int64_t{segment_index} - *entry.segment_index;
    if (lead > max_distance) return {.is_ahead = true, .has_video = true};
    const std::pair request(audio_index, segment_index);
    if (-lead > max_distance || (segment_index <= entry.first_index && entry.first_index > 0) ||
        std::exchange(entry.last_audio_request, request) == request) {
      return {};
    }
    return {entry.route};
  }

  // The players with a request in about the last 30 s.
  size_t CountPlayers(Instant now) {
    EraseIdleRoutes(now);
    return entries_.size();
  }

 private:
  // Exceeds the time between two requests of a player that keeps its lease, even if a floor plan
  // sends the longest segment at half of its rate.
  static constexpr Duration kRouteLifetime = 2 * kMaxSegmentDuration + kVanishTimeout;

  struct Entry {
    std::optional<Route> route;
    std::optional<uint32_t> segment_index;  // Of the last request.
    Instant request_time;
    uint32_t first_index = 0;
    std::optional<std::pair<uint32_t, uint32_t>> last_audio_request;  // Its track and segment.
    PlayerMonitor player;
  };

  void EraseIdleRoutes(Instant now) {
    if (now < next_sweep_time_) return;
    next_sweep_time_ = now + kRouteLifetime / 10;
    std::erase_if(entries_, [&](const auto& entry) {
      return now - entry.second.request_time >= kRouteLifetime;
    });
  }

  std::unordered_map<Key, Entry> entries_;
  Instant next_sweep_time_ = Instant::min();
};

}  // namespace wavelength
