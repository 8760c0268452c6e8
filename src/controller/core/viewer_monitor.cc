#include "controller/core/viewer_monitor.h"

#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kRecheckInterval = 250ms;
constexpr int kMaxChecksPerCall = 2000;

// A client that is alive calls or connects within these times after a call and a disconnection.
constexpr Duration kLogDelayAfterCall = kViewerHeartbeatInterval + 500ms;
constexpr Duration kLogDelayAfterDisconnection = 500ms;
// For a call that the former leader did not answer.
constexpr Duration kMinTimeoutAfterTakeover = 1s;
// After a longer silence, the stream remains only because calls could not be answered.
constexpr Duration kMaxInheritedSilence = kVanishTimeout + 1500ms;

}  // namespace

ViewerMonitor::ViewerMonitor(LeaderContext& context, LogWriter& log)
    : context_(context), log_(log) {
  inherited_streams_.reserve(context.state.streams().size());
  for (const auto& [id, entry] : context.state.streams()) inherited_streams_.push_back(id);
}

void ViewerMonitor::ScheduleInheritedChecks() {
  for (int count = 0; count < kMaxChecksPerCall && !inherited_streams_.empty(); ++count) {
    const StreamId id = inherited_streams_.back();
    inherited_streams_.pop_back();
    if (StreamEntry* entry = context_.state.FindStream(id)) {
      InheritContactTime(*entry);
      ScheduleCheck(*entry, GetCheckTime(*entry));
    }
  }
}

void ViewerMonitor::InheritContactTime(StreamEntry& entry) const {
  Instant time = context_.start_time;
  if (entry.logged_silence_start) {
    const Duration silence = time - context_.ledger_origin - *entry.logged_silence_start;
    if (silence <= kMaxInheritedSilence) {
      time -= std::min(silence, kVanishTimeout - kMinTimeoutAfterTakeover);
    }
  }
  entry.last_contact_time = std::max(entry.last_contact_time, time);
  entry.silence_log_delay = kLogDelayAfterCall;
}

bool ViewerMonitor::RecordContact(StreamEntry& entry) {
  const bool ends_logged_silence = entry.logged_silence_start.has_value();
  if (ends_logged_silence) LogSilence(entry, std::nullopt);
  entry.last_contact_time = context_.now;
  entry.silence_log_delay = kLogDelayAfterCall;
  ScheduleCheck(entry, GetSilenceLogTime(entry));
  return ends_logged_silence;
}

void ViewerMonitor::LogSilence(StreamEntry& entry, std::optional<LedgerTime> start) {
  entry.logged_silence_start = start;
  log_.AppendInPlace([&](pb::LogRecord& record) {
    record.mutable_silence()->set_stream_id(entry.id);
    if (start) record.mutable_silence()->set_silence_start_us(start->count());
  });
}

void ViewerMonitor::SetConnected(StreamEntry& entry, bool is_connected) {
  if (is_connected && !entry.is_connected) connected_by_relay_[*entry.relay].push_back(entry);
  if (!is_connected) entry.connection_hook.unlink();
  if (is_connected) entry.unused_plan.reset();
  const bool was_connected = std::exchange(entry.is_connected, is_connected);
  RecordContact(entry);
  if (was_connected) entry.silence_log_delay = kLogDelayAfterDisconnection;
  ScheduleCheck(entry, GetCheckTime(entry));
}

void ViewerMonitor::DisconnectRelay(NodeIndex relay) {
  ConnectionList& streams = connected_by_relay_[relay];
  while (!streams.empty()) SetConnected(streams.front(), false);
}

void ViewerMonitor::ScheduleCheck(StreamEntry& entry, Instant time) {
  if (time >= entry.next_check) return;
  entry.next_check = time;
  checks_.emplace(time, entry.id);
}

Instant ViewerMonitor::GetCheckTime(const StreamEntry& entry) const {
  return std::min({GetSilenceLogTime(entry), GetVanishTime(entry), GetParkTime(entry)});
}

Instant ViewerMonitor::GetSilenceLogTime(const StreamEntry& entry) const {
  const Instant vanish_time = GetVanishTime(entry);
  if (vanish_time == Instant::max() || entry.is_cache_fill || entry.logged_silence_start) {
    return Instant::max();
  }
  return vanish_time - kVanishTimeout + entry.silence_log_delay;
}

Instant ViewerMonitor::GetVanishTime(const StreamEntry& entry) const {
  // The queue bounds the life of a queued stream.
  if (entry.is_connected || entry.state == pb::STREAM_QUEUED) return Instant::max();
  if (entry.is_cache_fill) return entry.last_contact_time;
  return std::max(entry.last_contact_time, earliest_contact_time_) + kVanishTimeout;
}

Instant ViewerMonitor::GetParkTime(const StreamEntry& entry) const {
  if (entry.state != pb::STREAM_PAUSED) return Instant::max();
  return context_.ledger_origin + context_.planner.SummarizeStream(entry.id).planned_at +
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
    if (GetSilenceLogTime(*entry) <= now) {
      LogSilence(*entry, vanish_time - kVanishTimeout - context_.ledger_origin);
    }
    entry->next_check = Instant::max();
    ScheduleCheck(*entry, std::max(GetCheckTime(*entry), now + kRecheckInterval));
    // A relay that only the controller cannot reach may still be serving the viewer.
    if (entry->relay &&
        context_.nodes[*entry->relay].reachability == NodeAvailability::kUnreachable) {
      continue;
    }
    if (vanish_time <= now) {
      expired.push_back({id, entry->is_cache_fill ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_VANISH});
    } else if (GetParkTime(*entry) <= now) {
      expired.push_back({id, pb::CAUSE_PAUSE_TIMEOUT});
    }
  }
  return expired;
}

}  // namespace wavelength
