#include "relay/core/origin_monitor.h"

#include <algorithm>

namespace wavelength {
namespace {

// Below the window of NodeMessage.reachable_peers.
constexpr Duration kIdleKeepaliveInterval = 1500ms;
constexpr Duration kReconnectInterval = 250ms;
constexpr Duration kKeepaliveTimeout = kOriginSilenceTimeout - kOriginKeepaliveInterval;
constexpr Duration kMaxRoundTrip = 100ms;

}  // namespace

void OriginMonitor::WatchOrigin(const std::string& origin, Instant now) {
  if (origin.empty()) return;
  const auto [entry, is_new] = origins_.try_emplace(origin);
  if (is_new) RequestKeepalive(origin, entry->second, now);
}

// A read may wait for the origin's disk, but a keepalive does not, so only the latter times out.
void OriginMonitor::RecordRequest(const std::string& origin, Instant now) {
  Instant& keepalive_time = origins_[origin].keepalive_time;
  keepalive_time = std::min(keepalive_time, now + kOriginKeepaliveInterval);
}

void OriginMonitor::RecordActivity(const std::string& origin, bool has_pending_reads, Instant now) {
  const Duration interval = has_pending_reads ? kOriginKeepaliveInterval : kIdleKeepaliveInterval;
  activity_time_ = now;
  const Origin active{.keepalive_time = now + interval};
  down_count_ -= std::exchange(origins_[origin], active).is_down;
}

bool OriginMonitor::RecordFailure(const std::string& origin, Instant now) {
  const Origin failed{.is_down = true, .keepalive_time = now + kReconnectInterval};
  const bool was_up = !std::exchange(origins_[origin], failed).is_down;
  down_count_ += was_up;
  return was_up;
}

bool OriginMonitor::IsDown(const std::string& origin) const {
  const auto entry = origins_.find(origin);
  return entry == origins_.end() || entry->second.is_down;
}

std::vector<std::string> OriginMonitor::PollOrigins(Instant now) {
  const auto is_waiting = [now](const Origin& origin, Duration min_duration) {
    return !origin.is_down && origin.timeout_time <= now + kKeepaliveTimeout - min_duration;
  };
  const auto is_any_waiting = [&](Duration min_duration) {
    return std::ranges::any_of(
        origins_, [&](const auto& entry) { return is_waiting(entry.second, min_duration); });
  };
  // If this relay is the one that is cut off, its origins must time out together. Otherwise the
  // streams of several would switch to the last one, which has spare capacity for those of one.
  const bool should_query_all = is_any_waiting(kMaxRoundTrip);
  const bool is_cut_off =
      now - activity_time_ >= kKeepaliveTimeout && is_any_waiting(kKeepaliveTimeout);
  std::vector<std::string> silent_origins;
  for (auto& [name, origin] : origins_) {
    if (should_query_all && !origin.is_down) origin.keepalive_time = now;
    if (now >= origin.timeout_time || (is_cut_off && is_waiting(origin, kMaxRoundTrip))) {
      silent_origins.push_back(name);
    } else if (now >= origin.keepalive_time && origin.timeout_time == Instant::max()) {
      RequestKeepalive(name, origin, now);
    }
  }
  return silent_origins;
}

void OriginMonitor::RequestKeepalive(const std::string& name, Origin& origin, Instant now) {
  origin.timeout_time = now + kKeepaliveTimeout;
  effects_.SendRead(name, RangeRead{});
}

}  // namespace wavelength
