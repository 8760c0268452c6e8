#include "checker/audit_index.h"

#include "protocol/api_codec.h"

namespace wavelength {
namespace {

// Whether the cluster, and not the viewer, asked for a new schedule.
bool IsUnrequestedChange(const AuditedState& state) {
  constexpr std::array kCauses = {pb::CAUSE_RELAY_FAILOVER, pb::CAUSE_ORIGIN_FAILOVER,
                                  pb::CAUSE_CAPACITY_DROP,  pb::CAUSE_UPGRADE,
                                  pb::CAUSE_DRAIN,          pb::CAUSE_OFF_PLAN};
  return std::ranges::count(kCauses, state.cause) > 0;
}

// The upgrades of a playback that the viewer started with a seek, and that the cluster has not
// changed since. On a full link, a seek starts in a lower rendition whether or not anything failed.
int64_t CountSeekUpgrades(std::span<const AuditedState> states) {
  int64_t count = 0;
  bool follows_seek = false;
  for (const AuditedState& state : states) {
    count += follows_seek && state.cause == pb::CAUSE_UPGRADE;
    follows_seek = state.cause == pb::CAUSE_SEEK || (follows_seek && !IsUnrequestedChange(state));
  }
  return count;
}

bool IsMoveByDrop(const AuditedState& previous, const AuditedState& state) {
  return state.cause == pb::CAUSE_CAPACITY_DROP && state.state == pb::STREAM_ADMITTED &&
         (state.relay != previous.relay || state.origin != previous.origin);
}

void CheckBatchOrder(const pb::LogBatch& previous, const TimedBatch& entry,
                     ViolationLog& violations) {
  const pb::LogBatch& batch = *entry.batch;
  const bool has_valid_writer =
      batch.epoch() > previous.epoch() ||
      (batch.epoch() == previous.epoch() && batch.leader() == previous.leader());
  if (has_valid_writer && batch.sequence() == previous.sequence() + 1) return;
  violations.Add(ViolationKind::kFencing, entry.time,
                 "in shard {}, batch {} by {} in epoch {} follows batch {} by {} in epoch {}",
                 batch.shard(), batch.sequence(), batch.leader(), batch.epoch(),
                 previous.sequence(), previous.leader(), previous.epoch());
}

AuditedState ExtractState(const pb::StreamRecord& record, Duration time,
                          const TitlesByVersion& titles,
                          std::map<uint32_t, std::string_view>& node_names) {
  const pb::Reservation& reservation = record.reservation();
  AuditedState state{time, record.generation(), record.cause(), reservation.state()};
  if (reservation.has_path()) {
    state.relay = node_names[reservation.path().relay()];
    if (reservation.request().segment_window_us() > 0 && reservation.path().has_backup_relay())
      state.redirecting_relay = node_names[reservation.path().backup_relay()];
    state.origin = node_names[reservation.path().origin()];
  }
  for (const pb::Splice& splice : reservation.splices()) {
    if (splice.rendition() < state.renditions.size()) state.renditions.set(splice.rendition());
    state.last_rendition = splice.rendition();
  }
  state.floor = Rate(reservation.send_floor_bps());
  state.is_segmented = reservation.request().segment_window_us() > 0;
  state.max_floor = Rate(std::max(
      {reservation.send_floor_bps(), reservation.fetch_floor_bps(), reservation.max_floor_bps()}));
  state.region = reservation.request().region();
  state.is_cached = reservation.cache_fill_id() != 0;
  const auto title = titles.find(reservation.request().title_version());
  if (title != titles.end()) state.title = title->second;
  if (state.state == pb::STREAM_ADMITTED && state.title != nullptr && state.last_rendition &&
      *state.last_rendition < state.title->renditions().size()) {
    state.mean_rate = state.title->renditions()[*state.last_rendition].mean_rate();
  }
  return state;
}

// A play that replaces a stream must directly follow that stream's end, in the same batch.
void IndexReplacement(const pb::LogRecord& preceding, const pb::LogRecord& record, Duration time,
                      AuditIndex& index, HistoryReport& report) {
  const StreamId replaced_id = record.stream().replaced_stream_id();
  if (replaced_id == 0) return;
  if (preceding.stream().stream_id() == replaced_id && !preceding.is_snapshot() &&
      preceding.stream().reservation().state() == pb::STREAM_ENDED &&
      record.stream().reservation().state() == pb::STREAM_ADMITTED) {
    index[replaced_id].back().is_replaced = true;
    return;
  }
  report.violations.Add(ViolationKind::kUnrecordedChange, time,
                        "the admission of stream {:016x} is not atomic with the end of {:016x}",
                        record.stream().stream_id(), replaced_id);
}

void IndexShardLog(const std::vector<TimedBatch>& log, Duration duration,
                   const TitlesByVersion& titles, AuditIndex& index, HistoryReport& report) {
  std::map<uint32_t, std::string_view> node_names;
  const pb::LogBatch* previous = &pb::LogBatch::default_instance();
  Duration previous_time{};
  for (const TimedBatch& entry : log) {
    CheckBatchOrder(*std::exchange(previous, entry.batch.get()), entry, report.violations);
    const Duration time = std::clamp(entry.time, Duration(), duration);
    report.max_log_gap = std::max(report.max_log_gap, time - std::exchange(previous_time, time));
    const pb::LogRecord* preceding = &pb::LogRecord::default_instance();
    for (const pb::LogRecord& record : entry.batch->records()) {
      IndexReplacement(*std::exchange(preceding, &record), record, entry.time, index, report);
      if (record.has_node()) node_names[record.node().index()] = record.node().hello().name();
      if (!record.has_stream() || record.is_snapshot()) continue;
      index[record.stream().stream_id()].push_back(
          ExtractState(record.stream(), entry.time, titles, node_names));
    }
  }
}

void CountStreamChanges(StreamId id, std::span<const AuditedState> states, HistoryReport& report) {
  const AuditedState* previous = nullptr;
  std::optional<uint32_t> rendition;
  int64_t unrequested_count = 0;
  for (const AuditedState& state : states) {
    ++report.change_counts[GetCauseName(state.cause)];
    if (previous != nullptr && state.generation <= previous->generation) {
      report.violations.Add(ViolationKind::kFencing, state.time,
                            "stream {:016x} has generation {} after {}", id, state.generation,
                            previous->generation);
    }
    if (rendition && state.last_rendition) {
      report.downgrade_count += state.last_rendition > rendition;
      report.upgrade_count += state.last_rendition < rendition;
    }
    if (state.last_rendition) rendition = state.last_rendition;
    const bool is_new_state = previous == nullptr || previous->state != state.state;
    report.suspended_count += is_new_state && state.state == pb::STREAM_SUSPENDED;
    report.moved_count += previous != nullptr && IsMoveByDrop(*previous, state);
    unrequested_count += IsUnrequestedChange(state);
    previous = &state;
  }
  report.max_schedule_change_count = std::max(report.max_schedule_change_count, unrequested_count);
  report.max_imposed_change_count =
      std::max(report.max_imposed_change_count, unrequested_count - CountSeekUpgrades(states));
}

// A relay changes a stream's origin at the stream's next read, which can be seconds away when its
// buffer is full. So the first change after a failure times the detection, and not the last.
void MeasureOriginFailovers(const History& history, const AuditIndex& index,
                            HistoryReport& report) {
  std::map<const NodeFailure*, Duration> first_delays;
  for (const auto& [id, states] : index) {
    for (auto state = states.begin() + 1; state < states.end(); ++state) {
      if (state->cause != pb::CAUSE_ORIGIN_FAILOVER) continue;
      const NodeFailure* failure =
          FindRecentFailure(history, std::prev(state)->origin, state->time);
      if (failure == nullptr) continue;
      const Duration delay = state->time - failure->start;
      ++report.failover_count;
      report.max_origin_change = std::max(report.max_origin_change, delay);
      Duration& first_delay = first_delays.try_emplace(failure, delay).first->second;
      first_delay = std::min(first_delay, delay);
    }
  }
  for (const auto& [failure, delay] : first_delays) {
    report.max_origin_detection = std::max(report.max_origin_detection, delay);
  }
}

}  // namespace

AuditIndex IndexAuditRecord(const History& history, HistoryReport& report) {
  AuditIndex index;
  const TitlesByVersion titles = IndexTitles(history);
  for (const auto& log : history.shard_logs)
    IndexShardLog(log, history.duration, titles, index, report);
  for (const auto& [id, states] : index) {
    const auto end = std::ranges::find_if(
        states, [&](const AuditedState& state) { return state.time > history.duration; });
    CountStreamChanges(id, {states.begin(), end}, report);
  }
  MeasureOriginFailovers(history, index, report);
  return index;
}

const NodeFailure* FindRecentFailure(const History& history, std::string_view node, Duration time) {
  const NodeFailure* latest = nullptr;
  for (const NodeFailure& failure : history.failures) {
    if (failure.node != node || failure.start > time) continue;
    if (failure.end && *failure.end + kFailoverBound < time) continue;
    if (latest == nullptr || failure.start > latest->start) latest = &failure;
  }
  return latest;
}

}  // namespace wavelength
