#include "controller/core/nodes/progress_queries.h"

namespace wavelength {
namespace {

// For a relay's worker threads to collect the reports of a large query.
constexpr Duration kMaxProcessingTime = 100ms;

StreamProgress ToStreamProgress(const pb::StreamReport& report, const NodeTable& nodes) {
  return {.stream_id = report.stream_id(),
          .clock = Duration(report.clock_us()),
          .is_clock_running = report.is_clock_running(),
          .is_connected = report.is_connected(),
          .acknowledged_offset = Bytes(report.acknowledged_offset()),
          .sent_offset = Bytes(report.sent_offset()),
          .fetched_offset = Bytes(report.fetched_offset()),
          .splices = {report.splices().begin(), report.splices().end()},
          .origin = nodes.FindNode(report.origin())};
}

}  // namespace

void ProgressQueries::QueryStreams(std::span<const StreamId> ids, Callback callback) {
  const uint64_t query_id = ++last_query_id_;
  PendingQuery& query = queries_[query_id];
  query.start_time = context_.now;
  query.callback = std::move(callback);
  for (const StreamId id : ids) {
    const StreamEntry* entry = context_.state.FindStream(id);
    if (!entry || !entry->GetViewerRelay()) continue;
    const NodeIndex relay = *entry->GetViewerRelay();
    if (!sessions_.IsUp(relay)) continue;
    if (!query.unanswered.emplace(id, entry->revision.generation).second) continue;
    sessions_.GetNextCommand(relay).add_progress_queries(id);
    if (!query.relays.insert(relay).second) continue;

    const Duration round_trip = context_.nodes[relay].round_trip.timing().GetMaxRoundTrip();
    query.deadline = std::max(query.deadline, context_.now + round_trip + kMaxProcessingTime);
    const auto position = queries_by_relay_.emplace(relay, query_id);
    sessions_.AwaitAcknowledgement(relay, [this, position](bool is_acknowledged) {
      const auto [relay, query_id] = *position;
      queries_by_relay_.erase(position);
      const auto found = queries_.find(query_id);
      if (found == queries_.end()) return;
      if (is_acknowledged) found->second.report_times[relay] = sessions_.GetReportTime(relay);
      found->second.relays.erase(relay);
      if (found->second.relays.empty()) FinishQuery(query_id);
    });
  }
  if (query.relays.empty()) FinishQuery(query_id);
}

void ProgressQueries::HandleReport(NodeIndex relay, const pb::StreamReport& report) {
  // A relay answers in order, so a report belongs to the oldest query that names its stream.
  const auto [first, last] = queries_by_relay_.equal_range(relay);
  for (auto position = first; position != last; ++position) {
    const auto query = queries_.find(position->second);
    if (query == queries_.end()) return;  // It may answer this query, which timed out.
    auto& unanswered = query->second.unanswered;
    const auto found = unanswered.find(report.stream_id());
    if (found == unanswered.end()) continue;
    query->second.answers.push_back(
        {ToStreamProgress(report, context_.nodes), report.generation(), found->second});
    unanswered.erase(found);
    return;
  }
}

void ProgressQueries::RunTimers() {
  std::vector<uint64_t> due_ids;
  for (const auto& [id, query] : queries_) {
    if (query.deadline <= context_.now && query.answers.size() > query.unanswered.size()) {
      due_ids.push_back(id);
    }
  }
  for (const uint64_t id : due_ids) FinishQuery(id);
}

void ProgressQueries::FinishQuery(uint64_t query_id) {
  PendingQuery query = std::move(queries_.extract(query_id).mapped());
  // An answer is void if the relay lacks a cache fill, or if the stream has changed since the
  // query.
  std::erase_if(query.answers, [&](const ReportedProgress& answer) {
    const StreamEntry* entry = context_.state.FindStream(answer.progress.stream_id);
    return !entry || !entry->GetViewerRelay() ||
           (entry->is_cache_fill && answer.relay_generation == 0) ||
           entry->revision.generation != answer.logged_generation;
  });
  for (ReportedProgress& answer : query.answers) {
    const StreamEntry& entry = *context_.state.FindStream(answer.progress.stream_id);
    const NodeIndex relay = *entry.GetViewerRelay();
    answer.progress.parked_relay = entry.revision.parked_relay;
    const Instant report_time = query.report_times.emplace(relay, query.start_time).first->second;
    answer.progress.age = context_.now - report_time;
    answer.progress.control_timing = context_.nodes[relay].round_trip.timing();
  }
  query.callback(std::move(query.answers));
}

}  // namespace wavelength
