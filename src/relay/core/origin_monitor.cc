#include "relay/core/origin_monitor.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "node/core/link_pacer.h"

namespace wavelength {
namespace {

// Below the window of NodeMessage.reachable_peers.
constexpr Duration kIdleKeepaliveInterval = 1500ms;
constexpr Duration kReconnectInterval = 250ms;
// Beside the path's round trip: the origin's own keepalive interval, and a queue and a pacer's
// burst in each direction.
constexpr Duration kMaxReplyDelay =
    kOriginKeepaliveInterval + 2 * (kMaxQueueDelay + LinkPacer::kMaxBurst);
constexpr int kSilentLossCount = 1;
constexpr int kDownLossCount = 3;

}  // namespace

bool OriginMonitor::Origin::HasTimedOut(int loss_count, Instant now) const {
  return request_time && now - *request_time >= path.GetReplyTimeout(loss_count) + kMaxReplyDelay;
}

bool OriginMonitor::Origin::IsLate(Instant now) const {
  return !is_down && request_time &&
         now - *request_time >= path.round_trip + kMaxQueueDelay + LinkPacer::kMaxBurst;
}

void OriginMonitor::WatchOrigin(const std::string& origin, Instant now) {
  if (origin.empty()) return;
  const auto [entry, is_new] = origins_.try_emplace(origin);
  if (is_new) RequestKeepalive(origin, entry->second, now);
}

void OriginMonitor::SetRoundTrip(const std::string& origin, Duration round_trip) {
  origins_[origin].path.round_trip = round_trip;
}

// A read may wait for the origin's disk, but a keepalive does not, so only the latter times out.
void OriginMonitor::RecordRequest(const std::string& origin, Instant now) {
  Instant& keepalive_time = origins_[origin].keepalive_time;
  keepalive_time = std::min(keepalive_time, now + kOriginKeepaliveInterval);
}

void OriginMonitor::RecordActivity(const std::string& origin, bool has_pending_reads, Instant now) {
  const Duration interval = has_pending_reads ? kOriginKeepaliveInterval : kIdleKeepaliveInterval;
  activity_time_ = now;
  Origin& entry = origins_[origin];
  down_count_ -= entry.is_down;
  entry = {.path = entry.path, .keepalive_time = now + interval};
}

bool OriginMonitor::RecordFailure(const std::string& origin, Instant now) {
  Origin& entry = origins_[origin];
  const bool was_up = !entry.is_down;
  down_count_ += was_up;
  entry = {.path = entry.path, .is_down = true, .keepalive_time = now + kReconnectInterval};
  return was_up;
}

bool OriginMonitor::IsDown(const std::string& origin) const {
  const auto entry = origins_.find(origin);
  return entry == origins_.end() || entry->second.is_down;
}

bool OriginMonitor::IsSilentOrDown(const std::string& origin, Instant now) const {
  return IsDown(origin) || origins_.at(origin).HasTimedOut(kSilentLossCount, now);
}

bool OriginMonitor::IsResponsive(const std::string& origin, Instant now) const {
  return !IsDown(origin) && !origins_.at(origin).IsLate(now);
}

Duration OriginMonitor::GetRoundTrip(const std::string& origin) const {
  const auto entry = origins_.find(origin);
  return entry == origins_.end() ? 0us : entry->second.path.round_trip;
}

// If this relay is the one that is partitioned, its origins must time out together. Otherwise the
// streams of several would switch to the last one, which has spare capacity for those of one.
bool OriginMonitor::IsPartitioned(Instant now) const {
  const auto is_first_silent = [&](const Origin& origin) {
    return !origin.is_down && origin.HasTimedOut(kSilentLossCount, now) &&
           activity_time_ <= *origin.request_time;
  };
  return origins_.size() > 1 && std::ranges::any_of(origins_ | std::views::values, is_first_silent);
}

std::vector<std::string> OriginMonitor::PollOrigins(Instant now) {
  const bool should_query_all = std::ranges::any_of(
      origins_ | std::views::values, [now](const Origin& origin) { return origin.IsLate(now); });
  const bool is_partitioned = IsPartitioned(now);
  std::vector<std::string> failed_origins;
  for (auto& [name, origin] : origins_) {
    if (should_query_all && !origin.is_down) origin.keepalive_time = now;
    // A new connection to an origin that is down is not worth TCP's backoff.
    const int loss_count = origin.is_down ? kSilentLossCount : kDownLossCount;
    if (origin.HasTimedOut(loss_count, now) || (is_partitioned && origin.IsLate(now))) {
      failed_origins.push_back(name);
    } else if (now >= origin.keepalive_time && !origin.request_time) {
      RequestKeepalive(name, origin, now);
    }
  }
  return failed_origins;
}

void OriginMonitor::RequestKeepalive(const std::string& name, Origin& origin, Instant now) {
  origin.request_time = now;
  effects_.SendRead(name, RangeRead{});
}

}  // namespace wavelength
