#include "controller/core/nodes/report_handler.h"

namespace wavelength {
namespace {

// A player that reconnects can seek backward long after it has received the last byte. It may close
// its connection before the relay has seen that byte acknowledged.
bool MaySeekAfterDownload(const LeaderContext& context, const pb::StreamReport& disconnection) {
  const StreamSummary summary = context.planner.SummarizeStream(disconnection.stream_id());
  if (!summary.is_stock_player || summary.cannot_reconnect || disconnection.splices().empty()) {
    return false;
  }
  // The planner's splices may already be those of a later playback.
  const pb::Splice& splice = *disconnection.splices().rbegin();
  const RenditionLadder ladder = summary.title->title->renditions();
  const Bytes source_offset(disconnection.sent_offset() - splice.stream_offset() +
                            splice.source_offset());
  return splice.rendition() < ladder.size() && source_offset >= ladder[splice.rendition()].size();
}

bool HasViewerLeft(const LeaderContext& context, const pb::StreamReport& disconnection) {
  return !disconnection.has_reset_viewer() && !disconnection.has_viewer_timed_out() &&
         !MaySeekAfterDownload(context, disconnection);
}

}  // namespace

void ReportHandler::HandleReport(NodeIndex relay, const pb::StreamReport& report, Duration delay) {
  if (delay > 0us && report.has_disconnected_us()) {
    pb::StreamReport current_report = report;
    current_report.set_disconnected_us(report.disconnected_us() + delay.count());
    return HandleReport(relay, current_report);
  }
  const StreamId id = report.stream_id();
  if (report.kind() == pb::REPORT_REJECTED) {
    return changes_.HandleRejection(id, report.subject_generation());
  }
  StreamEntry* entry = context_.state.FindStream(id);
  if (entry && report.kind() == pb::REPORT_HEARTBEAT) {
    viewers_.RecordContact(*entry);
    return;
  }
  if (entry && report.kind() == pb::REPORT_DISCONNECTED) HandleReplacedConnection(*entry, report);
  if (entry && entry->revision.parked_relay == relay) return HandleParkedReport(*entry, report);
  if (!entry || entry->relay != relay) {
    if (context_.state.unloaded_streams().Contains(id)) return;  // Its end is not durable yet.
    if (report.generation() != 0) sessions_.SendRelease(relay, id, report.generation());
    return;
  }
  if (report.generation() != 0) entry->last_seen_on_relay = context_.now;
  UpdateConnection(*entry, report);
  ResolveSwitch(*entry, report);
  if (entry->is_cache_fill && report.generation() != 0) {
    context_.planner.RecordFillProgress(id, Bytes(report.fetched_offset()), context_.ledger_time());
  }

  const uint64_t generation = entry->revision.generation;
  switch (report.kind()) {
    case pb::REPORT_PROGRESS:
      if (!sessions_.IsUp(relay)) return HandleInitialReport(relay, *entry, report);
      return queries_.HandleReport(relay, report);
    case pb::REPORT_MISSED:
      if (report.subject_generation() != generation) return;
      entry->unused_plan.reset();
      return replanner_.RequestReplan(id, ReplanReason::kMissedPlan);
    case pb::REPORT_SLOW_ACCESS:
      if (report.generation() < entry->revision.min_token_generation) return;
      return context_.planner.LimitAccessRate(id, Rate(report.access_rate_bps()),
                                              context_.ledger_time());
    case pb::REPORT_BLOCKED:
      return replanner_.RequestReplan(id, ReplanReason::kBlocked);
    case pb::REPORT_OFF_PLAN:
      if (report.generation() != generation) return;
      return replanner_.RequestReplan(id, ReplanReason::kOffPlan);
    default:
      return;
  }
}

void ReportHandler::HandleParkedReport(StreamEntry& entry, const pb::StreamReport& report) {
  const NodeIndex relay = *entry.revision.parked_relay;
  UpdateConnection(entry, report);
  // The report can precede the commit of a suspension. A relay that lacks that plan answers the
  // repeated commit with REPORT_MISSED.
  const bool awaits_commit =
      entry.state == pb::STREAM_SUSPENDED && report.generation() < entry.revision.generation;
  // A relay that has missed the plan of the pause would send without a reservation.
  const bool has_missed_plan =
      (report.is_clock_running() && !awaits_commit) || report.kind() == pb::REPORT_MISSED;
  // After a read timeout, GStreamer closes its connection and returns to the relay's URL. The
  // stream of a player that does not return ends with the vanish timeout.
  if (has_missed_plan || (!entry.is_connected && !entry.has_viewer_left)) {
    if (entry.is_connected) viewers_.RecordDisconnection(entry, context_.now);
    if (report.generation() != 0) sessions_.SendRelease(relay, entry.id, report.generation());
  } else if (report.is_clock_running()) {
    sessions_.SendCommit(relay, entry.id, entry.revision.generation);
  } else if (report.kind() == pb::REPORT_OFF_PLAN) {
    replanner_.RequestReplan(entry.id, ReplanReason::kOffPlan);
  }
  if (report.kind() == pb::REPORT_PROGRESS) queries_.HandleReport(relay, report);
}

void ReportHandler::HandleViewerlessStreams(const pb::ForwardedCapacity& forwarded) {
  const std::optional<NodeIndex> relay = context_.nodes.FindNode(forwarded.node());
  // The direct reports of a relay that is up may be newer.
  if (!relay || sessions_.IsUp(*relay)) return;
  for (const pb::StreamReport& report : forwarded.viewerless_streams()) {
    StreamEntry* entry = context_.state.FindStream(report.stream_id());
    if (!entry || entry->GetViewerRelay() != relay ||
        report.generation() < entry->revision.min_token_generation) {
      continue;
    }
    UpdateConnection(*entry, report);
    entry->viewerless_report_time = context_.now;
  }
}

void ReportHandler::HandleReplacedConnection(StreamEntry& entry, const pb::StreamReport& report) {
  if (entry.is_connected || report.generation() >= entry.revision.min_token_generation ||
      report.generation() < entry.connection_generation || !HasViewerLeft(context_, report) ||
      !context_.planner.SummarizeStream(entry.id).is_stock_player) {
    return;
  }
  entry.has_viewer_left = true;
  viewers_.RecordDisconnection(entry, context_.now - Duration(report.disconnected_us()));
}

void ReportHandler::UpdateConnection(StreamEntry& entry, const pb::StreamReport& report) {
  const bool is_current = report.generation() >= entry.revision.min_token_generation;
  const bool is_connected = is_current && (report.is_connected() || entry.is_cache_fill);
  entry.was_reset_by_relay = is_current && report.has_reset_viewer();
  entry.expired_lease_offset.reset();
  if (is_current && report.has_lease_expired())
    entry.expired_lease_offset = Bytes(report.sent_offset());
  if (is_connected && !entry.is_connected) viewers_.RecordConnection(entry);
  if (is_current && report.has_disconnected_us())
    entry.has_viewer_left = HasViewerLeft(context_, report);
  if (!is_connected && (entry.is_connected || report.has_disconnected_us())) {
    viewers_.RecordDisconnection(entry, context_.now - Duration(report.disconnected_us()));
  }
  // The relay has lost the plan that should have closed an earlier playback's connection.
  if (!is_current && report.generation() != 0 && report.kind() == pb::REPORT_MISSED) {
    sessions_.SendRelease(*entry.GetViewerRelay(), report.stream_id(), report.generation());
  }
}

void ReportHandler::ResolveSwitch(StreamEntry& entry, const pb::StreamReport& report) {
  if (entry.revision.previous_histories.empty() || !report.is_connected() ||
      report.generation() != entry.revision.generation) {
    return;
  }
  changes_.ResolveSwitch(entry);
}

// Repairs what was lost with the relay's previous session: commits, and the relay's own reports.
void ReportHandler::HandleInitialReport(NodeIndex relay, const StreamEntry& entry,
                                        const pb::StreamReport& report) {
  if (report.generation() < entry.revision.generation) {
    sessions_.SendCommit(relay, report.stream_id(), entry.revision.generation);
  } else if (entry.state == pb::STREAM_ADMITTED && report.is_connected() &&
             !report.is_clock_running()) {
    replanner_.RequestReplan(report.stream_id(), ReplanReason::kBlocked);
  }
}

}  // namespace wavelength
