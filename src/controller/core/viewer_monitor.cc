#include "controller/core/viewer_monitor.h"

#include "protocol/segments.h"
#include "protocol/timing.h"

namespace wavelength {
namespace {

constexpr Duration kRecheckInterval = 250ms;
constexpr int kMaxChecksPerCall = 2000;

// A client that is alive calls or connects within these times after a call and a disconnection.
constexpr Duration kLogDelayAfterCall = kViewerHeartbeatInterval + 500ms;
constexpr Duration kLogDelayAfterDisconnection = 500ms;
// For a viewer whose call the former leader did not answer, or a paused controller delayed.
constexpr Duration kMinRemainingTimeout = 1s;
// Two reports of one disconnection differ by their transit times.
constexpr Duration kMaxReportJitter = 100ms;
// From a locate call until its connection is reported, or the relay counts as unreachable.
constexpr Duration kMaxConnectionReportDelay = 4s;
// Longer than kRecheckInterval, so that a check follows each report.
constexpr Duration kViewerlessReportLifetime = 2 * kRecheckInterval;
// After a longer silence, the stream remains only because calls could not be answered.
constexpr Duration kMaxInheritedSilence = kVanishTimeout + 1500ms;

Instant GetSilenceStart(const StreamEntry& entry) {
  return std::max(entry.last_contact_time, entry.disconnection_time);
}

// A player of segments also closes a connection for a seek or after a timeout. So it then keeps its
// stream as a set-top does.
bool HasStockPlayerRetention(const StreamSummary& summary, const StreamEntry& entry) {
  return summary.is_stock_player && !(summary.is_segmented && entry.has_viewer_left);
}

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
  if (entry.has_inherited_silence) return;
  Instant time = context_.start_time;
  if (entry.logged_silence_start) {
    const Duration silence = time - context_.ledger_origin - *entry.logged_silence_start;
    if (silence <= kMaxInheritedSilence) {
      time -= std::min(silence, kVanishTimeout - kMinRemainingTimeout);
    }
  }
  entry.last_contact_time = std::max(entry.last_contact_time, time);
  entry.silence_log_delay = kLogDelayAfterCall;
}

bool ViewerMonitor::RecordContact(StreamEntry& entry, Duration age) {
  const Instant time = context_.now - std::min(age, kVanishTimeout - kMinRemainingTimeout);
  const bool ends_logged_silence = RestartSilence(entry, time, kLogDelayAfterCall);
  entry.last_contact_time = std::max(entry.last_contact_time, time);
  entry.last_call_time = context_.now;
  ScheduleCheck(entry, GetCheckTime(entry));
  return ends_logged_silence;
}

// Does nothing if the silence started after `time`. Returns true if it ends a logged silence.
bool ViewerMonitor::RestartSilence(StreamEntry& entry, Instant time, Duration log_delay) {
  if (time < GetSilenceStart(entry)) return false;
  entry.silence_log_delay = log_delay;
  if (!entry.logged_silence_start) return false;
  LogSilence(entry, std::nullopt);
  return true;
}

void ViewerMonitor::LogSilence(StreamEntry& entry, std::optional<LedgerTime> start) {
  entry.logged_silence_start = start;
  log_.AppendInPlace([&](pb::LogRecord& record) {
    record.mutable_silence()->set_stream_id(entry.id);
    if (start) record.mutable_silence()->set_silence_start_us(start->count());
  });
}

void ViewerMonitor::RecordConnection(StreamEntry& entry) {
  if (!std::exchange(entry.is_connected, true))
    connected_by_relay_[*entry.GetViewerRelay()].push_back(entry);
  entry.unused_plan.reset();
  entry.has_viewer_left = false;
  entry.connection_generation = entry.revision.min_token_generation;
  RestartSilence(entry, context_.now, kLogDelayAfterDisconnection);
}

void ViewerMonitor::RecordDisconnection(StreamEntry& entry, Instant time) {
  entry.connection_hook.unlink();
  entry.is_connected = false;
  const auto& logged_start = entry.logged_silence_start;
  // A report that was delayed ends the logged silence, but the next report corrects `time`.
  if (logged_start && !inherited_streams_.empty()) {
    InheritContactTime(entry);
    entry.has_inherited_silence = true;
  }
  if (!logged_start || time > context_.ledger_origin + *logged_start + kMaxReportJitter) {
    RestartSilence(entry, time, kLogDelayAfterDisconnection);
  }
  entry.disconnection_time = time;
  ScheduleCheck(entry, GetCheckTime(entry));
}

void ViewerMonitor::HandleStateChange(StreamEntry& entry, pb::StreamState previous_state) {
  if (entry.is_connected || entry.is_cache_fill) RecordConnection(entry);
  // Any other change follows a call, which has already counted, or is no sign of the viewer.
  if (previous_state == pb::STREAM_ENDED || previous_state == pb::STREAM_QUEUED) {
    entry.has_viewer_left = !entry.is_connected;
    RecordContact(entry);
  }
  ScheduleCheck(entry, GetCheckTime(entry));
}

void ViewerMonitor::DisconnectRelay(NodeIndex relay) {
  // An unreachable relay may have served its viewers for as long as its peers heard it.
  const LedgerTime now = context_.ledger_time();
  const LedgerTime failure_time = std::max(context_.nodes[relay].outage_time.value_or(now),
                                           now - kPeerActivityWindow - kNodeDownTimeout);
  ConnectionList& streams = connected_by_relay_[relay];
  while (!streams.empty()) {
    RecordDisconnection(streams.front(), context_.ledger_origin + failure_time);
  }
}

void ViewerMonitor::ScheduleCheck(StreamEntry& entry, Instant time) {
  if (time >= entry.next_check) return;
  entry.next_check = time;
  checks_.emplace(time, entry.id);
}

Instant ViewerMonitor::GetCheckTime(const StreamEntry& entry) const {
  return std::min(
      {GetSilenceLogTime(entry), GetVanishTime(entry), GetPauseTime(entry), GetParkTime(entry)});
}

Instant ViewerMonitor::GetSilenceLogTime(const StreamEntry& entry) const {
  const Instant vanish_time = GetVanishTime(entry);
  if (vanish_time == Instant::max() || entry.is_connected || entry.is_cache_fill ||
      entry.logged_silence_start) {
    return Instant::max();
  }
  return vanish_time - kVanishTimeout + entry.silence_log_delay;
}

Instant ViewerMonitor::GetVanishTime(const StreamEntry& entry) const {
  // The queue bounds the life of a queued stream.
  if (entry.state == pb::STREAM_QUEUED || (entry.is_connected && entry.state != pb::STREAM_PARKED))
    return Instant::max();
  if (entry.is_cache_fill) return GetSilenceStart(entry);
  if (IsPausedSegmentPlayer(entry)) return Instant::max();
  const Instant time = std::max(GetSilenceStart(entry), earliest_contact_time_) + kVanishTimeout;
  if (entry.state != pb::STREAM_PARKED) return time;
  const StreamSummary summary = context_.planner.SummarizeStream(entry.id);
  const Instant park_time = context_.ledger_origin + summary.planned_at;
  if (HasStockPlayerRetention(summary, entry)) {
    // A stock player sends no heartbeats, and notices that the cluster has ended its connection
    // only once it has read the bytes before that. If it is paused, that can take hours.
    if (entry.has_viewer_left) return time;
    return std::max(time, park_time + context_.options.stock_player_retention);
  }
  if (ShouldParkAtVanishTime(entry)) return time;
  return std::max(time, park_time + context_.options.set_top_retention);
}

// Silence does not show that a set-top has left, because its host or a server may lack CPU time.
// Nor does a closed connection, which precedes each of its pauses, seeks and locates. So a set-top
// keeps its stream for set_top_retention after each vanish timeout, and only its stop ends it
// earlier. A stock player makes no stop call, and leaves by closing its connection.
bool ViewerMonitor::ShouldParkAtVanishTime(const StreamEntry& entry) const {
  if (entry.is_cache_fill) return false;
  const StreamSummary summary = context_.planner.SummarizeStream(entry.id);
  const bool is_stock_player = HasStockPlayerRetention(summary, entry);
  if (entry.state != pb::STREAM_PARKED) return !is_stock_player || !entry.has_viewer_left;
  const bool is_parked_for_this_silence =
      entry.revision.cause == pb::CAUSE_VANISH &&
      entry.last_call_time < context_.ledger_origin + summary.planned_at;
  return !is_stock_player && !is_parked_for_this_silence;
}

// A player that is only behind its schedule requests its next segment before this time.
Instant ViewerMonitor::GetPauseTime(const StreamEntry& entry) const {
  if (entry.state != pb::STREAM_ADMITTED || !entry.expired_lease_offset || entry.unused_plan) {
    return Instant::max();
  }
  return entry.disconnection_time + kSegmentLeaseTimeout;
}

// Such a player sends nothing, so it cannot be told from one that has left between two requests.
bool ViewerMonitor::IsPausedSegmentPlayer(const StreamEntry& entry) const {
  return entry.state == pb::STREAM_PAUSED && !entry.is_connected && !entry.has_viewer_left &&
         context_.planner.SummarizeStream(entry.id).is_segmented;
}

Instant ViewerMonitor::GetParkTime(const StreamEntry& entry) const {
  if (entry.state != pb::STREAM_PAUSED) return Instant::max();
  const AdmissionConfig& config = context_.options.admission;
  if (IsPausedSegmentPlayer(entry)) {
    return GetSilenceStart(entry) + std::min(config.pause_timeout, config.segment_pause_timeout);
  }
  return context_.ledger_origin + context_.planner.SummarizeStream(entry.id).planned_at +
         config.pause_timeout;
}

// A relay that only the controller cannot reach may still be serving the viewer. But a client that
// numbers its calls follows the set-top protocol, and connects only just after such a call.
bool ViewerMonitor::MayHaveUnreportedConnection(const StreamEntry& entry) const {
  if (!entry.relay || context_.now <= entry.viewerless_report_time + kViewerlessReportLifetime)
    return false;
  const NodeEntry& relay = context_.nodes[*entry.relay];
  if (relay.reachability != NodeAvailability::kUnreachable) return false;
  // located_sequence is not in the log, so a new leader has only call_sequence.
  const bool is_set_top =
      entry.located_sequence != 0 || (entry.revision.call_sequence != 0 &&
                                      !context_.planner.SummarizeStream(entry.id).is_stock_player);
  return !is_set_top || !relay.outage_time ||
         context_.ledger_origin + *relay.outage_time <
             GetSilenceStart(entry) + kMaxConnectionReportDelay;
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
    // A report can schedule a check before ScheduleInheritedChecks reaches the stream.
    if (!inherited_streams_.empty()) InheritContactTime(*entry);

    const Instant vanish_time = GetVanishTime(*entry);
    if (GetSilenceLogTime(*entry) <= now) {
      LogSilence(*entry, vanish_time - kVanishTimeout - context_.ledger_origin);
    }
    entry->next_check = Instant::max();
    // Only its relay's report shows that a fill is lost, and new plans must then avoid it at once.
    // The planner evicts the unused fills of a relay that is down.
    if (entry->is_cache_fill && !entry->is_connected && entry->relay &&
        context_.nodes[*entry->relay].reachability != NodeAvailability::kUp) {
      ScheduleCheck(*entry, now + 1us);
      continue;
    }
    ScheduleCheck(*entry, std::max(GetCheckTime(*entry), now + kRecheckInterval));
    if (MayHaveUnreportedConnection(*entry)) continue;
    if (GetPauseTime(*entry) <= now) {
      expired.push_back({id, pb::CAUSE_PAUSE});
    } else if (vanish_time <= now) {
      expired.push_back({id, entry->is_cache_fill ? pb::CAUSE_CACHE_EVICTION : pb::CAUSE_VANISH,
                         ShouldParkAtVanishTime(*entry)});
    } else if (GetParkTime(*entry) <= now) {
      expired.push_back({id, pb::CAUSE_PAUSE_TIMEOUT, /*is_parked=*/true});
    }
  }
  return expired;
}

}  // namespace wavelength
