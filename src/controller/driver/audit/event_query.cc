#include "controller/driver/audit/event_query.h"

#include <climits>

namespace wavelength {
namespace {

BatchQuery MakeBatchQuery(const EventQuery& query) {
  BatchQuery batches{kAnyEventKey, {}, query.since, query.until, query.is_newest_first};
  if (!query.type.empty()) batches.key = MakeTypeKey(query.type);
  if (!query.viewer.empty()) batches.key = MakeViewerKey(query.viewer);
  if (query.stream_id != 0) batches.key = MakeStreamKey(query.stream_id);
  if (query.after && query.is_newest_first) batches.sequences.end = query.after->sequence + 1;
  if (query.after && !query.is_newest_first) batches.sequences.begin = query.after->sequence;
  return batches;
}

bool MatchesQuery(const EventQuery& query, EventPosition position, const EventSubject& subject) {
  if (query.after && (query.is_newest_first ? position >= query.after : position <= query.after)) {
    return false;
  }
  return !subject.type.empty() && (query.type.empty() || query.type == subject.type) &&
         (query.viewer.empty() || query.viewer == subject.viewer) &&
         (query.stream_id == 0 || query.stream_id == subject.stream_id);
}

Status VisitEvents(const AuditArchive& archive, const EventQuery& query,
                   const std::function<void(const pb::LogBatch&, int index)>& visit) {
  size_t count = 0;
  return archive.VisitBatches(MakeBatchQuery(query), [&](const pb::LogBatch& batch) {
    for (int step = 0; step < batch.records_size() && count < query.limit; ++step) {
      const int index = query.is_newest_first ? batch.records_size() - 1 - step : step;
      if (!MatchesQuery(query, {batch.sequence(), index}, GetEventSubject(batch.records(index)))) {
        continue;
      }
      visit(batch, index);
      ++count;
    }
    return count < query.limit;
  });
}

bool ReplacesReservation(const pb::StreamRecord& record) {
  return record.cause() != pb::CAUSE_PLAY && record.reservation().state() != pb::STREAM_ENDED;
}

}  // namespace

Result<boost::json::array> FindEvents(const AuditArchive& archive, const EventFormatter& formatter,
                                      const EventQuery& query) {
  boost::json::array events;
  Status status;
  const auto add_previous = [&](const pb::LogBatch& batch, int index) {
    events.back().get_object()["previous_reservation"] =
        formatter.DescribeReservation(batch.records(index).stream().reservation());
  };
  const auto add_event = [&](const pb::LogBatch& batch, int index) {
    events.push_back(formatter.DescribeEvent(batch, index));
    const pb::LogRecord& record = batch.records(index);
    if (!status || !record.has_stream() || !ReplacesReservation(record.stream())) return;
    // The archive would decode this batch again.
    for (int other = index - 1; other >= 0; --other) {
      const pb::LogRecord& earlier = batch.records(other);
      if (!earlier.is_snapshot() && earlier.has_stream() &&
          earlier.stream().stream_id() == record.stream().stream_id()) {
        return add_previous(batch, other);
      }
    }
    const EventQuery previous{.stream_id = record.stream().stream_id(),
                              .type = "stream",
                              .after = EventPosition{batch.sequence() - 1, INT_MAX},
                              .limit = 1};
    status = VisitEvents(archive, previous, add_previous);
  };
  WL_RETURN_IF_ERROR(VisitEvents(archive, query, add_event));
  WL_RETURN_IF_ERROR(status);
  return events;
}

}  // namespace wavelength
