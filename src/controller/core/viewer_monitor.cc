#include "controller/core/viewer_monitor.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kRecheckInterval = 250ms;
constexpr int kMaxChecksPerCall = 2000;

}  // namespace

ViewerMonitor::ViewerMonitor(LeaderContext& context)
    : context_(context), earliest_contact_time_(context.now) {
  inherited_streams_.reserve(context.state.streams().size());
  for (const auto& [id, entry] : context.state.streams()) inherited_streams_.push_back(id);
}

void ViewerMonitor::ScheduleInheritedChecks() {
  for (int count = 0; count < kMaxChecksPerCall && !inherited_streams_.empty(); ++count) {
    const StreamId id = inherited_streams_.back();
    inherited_streams_.pop_back();
    if (StreamEntry* entry = context_.state.FindStream(id)) {
      ScheduleCheck(id, *entry, std::min(GetVanishTime(*entry), GetParkTime(id, *entry)));
    }
  }
}

void ViewerMonitor::SetConnected(StreamId id, StreamEntry& entry, bool is_connected) {
  if (is_connected && !entry.is_connected) connected_by_relay_[*entry.relay].push_back(entry);
  if (!is_connected) entry.connection_hook.unlink();
  if (is_connected) entry.unused_plan.reset();
  entry.is_connected = is_connected;
  entry.last_contact_time = context_.now;
  ScheduleCheck(id, entry, std::min(GetVanishTime(entry), GetParkTime(id, entry)));
}

void ViewerMonitor::DisconnectRelay(NodeIndex relay) {
  ConnectionList& streams = connected_by_relay_[relay];
  while (!streams.empty()) SetConnected(streams.front().id, streams.front(), false);
}

void ViewerMonitor::ScheduleCheck(StreamId id, StreamEntry& entry, Instant time) {
  if (time >= entry.next_check) return;
  entry.next_check = time;
  checks_.emplace(time, id);
}

Instant ViewerMonitor::GetVanishTime(const StreamEntry& entry) const {
  // The queue bounds the life of a queued stream.
  if (entry.is_connected || entry.state == pb::STREAM_QUEUED) return Instant::max();
  if (entry.is_cache_fill) return entry.last_contact_time;
  return std::max(entry.last_contact_time, earliest_contact_time_) + kVanishTimeout;
}

Instant ViewerMonitor::GetParkTime(StreamId id, const StreamEntry& entry) const {
  if (entry.state != pb::STREAM_PAUSED) return Instant::max();
  return context_.ledger_origin + context_.planner.SummarizeStream(id).planned_at +
         context_.options.admission.pause_timeout;
}

std::vector<ExpiredStream> ViewerMonitor::CollectExpiredStreams() {
  ScheduleInheritedChecks();
  for (const auto& [relay, streams] : connected_by_relay_) {
    if (!streams.empty() && context_.nodes[relay].reachability == NodeAvailability::kDown) {
      DisconnectRelay(relay);
    }
  }

  std::vector<ExpiredStream> expired;
  const Instant now = context_.now;
  for (int count = 0; count < kMaxChecksPerCall && !checks_.empty() && checks_.top().first <= now;
       ++count) {
    const auto [time, id] = checks_.top();
    checks_.pop();
    StreamEntry* entry = context_.state.FindStream(id);
    if (!entry || entry->next_check != time) continue;

    const Instant vanish_time = GetVanishTime(*entry);
    const Instant park_time = GetParkTime(id, *entry);
    entry->next_check = Instant::max();
    ScheduleCheck(id, *entry, std::max(std::min(vanish_time, park_time), now + kRecheckInterval));
    // A relay that only the controller cannot reach may still be serving the viewer.
    if (entry->relay &&
        context_.nodes[*entry->relay].reachability == NodeAvailability::kUnreachable) {
      continue;
    }
    if (vanish_time <= now) {
      expired.push_back({id, entry->is_cache_fill ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_VANISH});
    } else if (park_time <= now) {
      expired.push_back({id, pb::CAUSE_PAUSE_TIMEOUT});
    }
  }
  return expired;
}

}  // namespace wavelength
