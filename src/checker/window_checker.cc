#include "checker/window_checker.h"

#include <ranges>

#include "checker/reserved_load.h"

namespace wavelength {
namespace {

// Short beside the span of a cohort, which is at least a minute.
constexpr Duration kSampleInterval = 4s;

// A title version, a relay, a rendition, and the start and the span of a cohort.
using WindowKey = std::tuple<uint64_t, uint32_t, uint32_t, int64_t, int64_t>;

WindowKey MakeWindowKey(const pb::Reservation& reservation, uint32_t relay) {
  return {reservation.request().title_version(), relay, reservation.splices().rbegin()->rendition(),
          reservation.cohort_start_us(), reservation.cohort_span_us()};
}

// A reservation, and the interval of ledger time in which it was the stream's newest.
struct TimedReservation {
  const pb::StreamRecord* record = nullptr;
  Duration history_time{};
  Duration start_time{};
  Duration ledger_lag{};  // The history time less the ledger time of its batch.
  Duration end_time = Duration::max();
};

class Window {
 public:
  // `records` are all those of one fill.
  explicit Window(std::span<const TimedReservation> records)
      : records_(records), first_(records.front().record->reservation()) {
    const auto last = std::ranges::find_if(records, [](const TimedReservation& entry) {
      return entry.record->cause() == pb::CAUSE_CAPACITY_DROP ||
             !entry.record->reservation().has_path();
    });
    if (last != records.end()) end_time_ = last->start_time;
  }

  // Adds the rendition offsets that `reader` sends at the sample times within both lifetimes.
  void AddReader(const TimedReservation& reader, PolylineView send_points) {
    const pb::Reservation& reservation = reader.record->reservation();
    if (reader.start_time < records_.front().start_time) return;
    const pb::Splice& splice = *reservation.splices().rbegin();
    const Duration clock_origin(reservation.clock_origin_us());
    const Duration end_time =
        std::min({reader.end_time, end_time_, clock_origin + send_points.back().time});
    const Bytes outage_size = SumOutageSize(reader);
    for (size_t index = (reader.start_time - GetTime(0)) / kSampleInterval + 1;
         GetTime(index) < end_time; ++index) {
      const Bytes offset = EvaluatePolyline(send_points, GetTime(index) - clock_origin) -
                           Bytes(splice.stream_offset());
      if (offset < 0_B) continue;
      if (index >= ranges_.size()) ranges_.resize(index + 1);
      const Bytes source_offset = offset + Bytes(splice.source_offset());
      auto& [low, high, min_head_offset] = ranges_[index];
      low = std::min(low, source_offset);
      high = std::max(high, source_offset);
      min_head_offset = std::max(min_head_offset, source_offset - outage_size);
    }
  }

  // Follows the fastest fetch that discards no byte of a later reader.
  void CheckReaders(ViolationLog& violations) {
    if (ranges_.empty()) return;
    for (size_t index = ranges_.size() - 1; index > 0; --index) {
      ranges_[index - 1].low = std::min(ranges_[index - 1].low, ranges_[index].low);
    }
    const Bytes first_offset(first_.splices(0).source_offset());
    Bytes head_offset = first_offset;
    for (size_t index = 1; index < ranges_.size(); ++index) {
      const auto [low, high, min_head_offset] = ranges_[index];
      const Bytes max_offset = low + GetBufferSize(first_, GetTime(index));
      head_offset =
          std::min(head_offset + SumReservedSize(GetTime(index - 1), GetTime(index)), max_offset);
      if (low >= first_offset && high <= max_offset && min_head_offset <= head_offset) continue;
      return violations.Add(
          ViolationKind::kOverbooking, records_.front().history_time,
          "after {} s, the readers of window {:016x} need the offsets {} to {}, but it starts at "
          "{} and can reach at most {}",
          ToSeconds(GetTime(index) - GetTime(0)), records_.front().record->stream_id(), low.count(),
          high.count(), first_offset.count(), head_offset.count());
    }
  }

 private:
  // The readers' offsets at one sample time.
  struct ReadRange {
    Bytes low{INT64_MAX / 2};
    Bytes high;
    Bytes min_head_offset;  // What the fetch must reach in ledger time.
  };

  // The ledger time can omit an outage of all controllers, in which the relay keeps fetching. A
  // reader that is planned after it may use those bytes.
  Bytes SumOutageSize(const TimedReservation& reader) const {
    Bytes size;
    for (size_t index = 0; index < records_.size(); ++index) {
      const TimedReservation& entry = records_[index];
      if (entry.history_time > reader.history_time) break;
      const bool is_last =
          index + 1 == records_.size() || records_[index + 1].history_time > reader.history_time;
      const Duration outage =
          (is_last ? reader : records_[index + 1]).ledger_lag - entry.ledger_lag;
      size += Rate(entry.record->reservation().fetch_floor_bps()) * outage;
    }
    return std::max(size, 0_B);
  }

  Duration GetTime(size_t index) const {
    return Duration(first_.clock_origin_us()) + static_cast<int64_t>(index) * kSampleInterval;
  }

  Bytes SumReservedSize(Duration start_time, Duration end_time) const {
    Bytes size;
    for (const TimedReservation& entry : records_) {
      const Duration duration =
          std::min(end_time, entry.end_time) - std::max(start_time, entry.start_time);
      if (duration > 0s) size += Rate(entry.record->reservation().fetch_floor_bps()) * duration;
    }
    return size;
  }

  std::span<const TimedReservation> records_;
  const pb::Reservation& first_;
  Duration end_time_ = Duration::max();
  std::vector<ReadRange> ranges_;  // By sample.
};

bool HasCohort(const pb::Reservation& reservation) {
  return reservation.cohort_span_us() != 0 && reservation.has_path() &&
         !reservation.splices().empty();
}

// The records of each stream, from its first that names a window.
std::map<StreamId, std::vector<TimedReservation>> IndexRecords(const std::vector<TimedBatch>& log) {
  std::map<StreamId, std::vector<TimedReservation>> streams;
  for (const TimedBatch& entry : log) {
    for (const pb::LogRecord& record : entry.batch->records()) {
      if (!record.has_stream() || record.is_snapshot()) continue;
      const pb::StreamRecord& stream = record.stream();
      if (!HasCohort(stream.reservation()) && !streams.contains(stream.stream_id())) continue;
      std::vector<TimedReservation>& records = streams[stream.stream_id()];
      // A record without a path has no time of its plan, and a rollback has an earlier one.
      const Duration time(stream.reservation().has_path() && stream.cause() != pb::CAUSE_ROLLBACK
                              ? stream.reservation().planned_at_us()
                              : entry.batch->ledger_time_us());
      if (!records.empty()) records.back().end_time = time;
      records.push_back(
          {&stream, entry.time, time, entry.time - Duration(entry.batch->ledger_time_us())});
    }
  }
  return streams;
}

void CheckShardWindows(const std::vector<TimedBatch>& log, const TitlesByVersion& titles,
                       ViolationLog& violations) {
  const auto streams = IndexRecords(log);
  std::multimap<WindowKey, Window> windows;
  for (const std::vector<TimedReservation>& records : std::views::values(streams)) {
    const pb::Reservation& first = records.front().record->reservation();
    if (first.fill_rate_bps() != 0)
      windows.emplace(MakeWindowKey(first, first.path().relay()), records);
  }
  for (const TimedReservation& reader : std::views::values(streams) | std::views::join) {
    const pb::Reservation& reservation = reader.record->reservation();
    if (!HasCohort(reservation) || !reservation.has_send_schedule()) continue;
    const auto title = titles.find(reservation.request().title_version());
    const auto schedules =
        ReservedSchedules::Decode(reservation, title == titles.end() ? nullptr : title->second);
    if (!schedules) continue;
    const auto add_reader = [&](uint32_t relay) {
      const auto [first, last] = windows.equal_range(MakeWindowKey(reservation, relay));
      for (auto& [key, window] : std::ranges::subrange(first, last)) {
        window.AddReader(reader, schedules->send_points());
      }
    };
    add_reader(reservation.path().relay());
    if (reservation.path().has_backup_relay() && !reservation.has_uncached_backup())
      add_reader(reservation.path().backup_relay());
  }
  for (auto& [key, window] : windows) window.CheckReaders(violations);
}

}  // namespace

void CheckWindows(const History& history, HistoryReport& report) {
  const TitlesByVersion titles = IndexTitles(history);
  for (const std::vector<TimedBatch>& log : history.shard_logs) {
    CheckShardWindows(log, titles, report.violations);
  }
}

}  // namespace wavelength
