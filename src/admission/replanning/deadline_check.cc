#include "admission/replanning/deadline_check.h"

#include <algorithm>

#include "smoothing/stream_bounds.h"

namespace wavelength {
namespace {

// A frame must have crossed the link this long before its decode time, for the relay's next write.
constexpr Duration kDeliveryMargin = kFirstFrameGuardTime;
constexpr Duration kCheckInterval = 250ms;

// The end of the bytes that have crossed `link`.
Bytes GetTransferredOffset(const ReportedStream& reported, ResourceId link) {
  const PlaybackPosition& position = reported.position;
  return IsLastHop(reported.stream->reservation, link)
             ? position.offset
             : std::max(position.offset, position.fetched_offset);
}

// The supply and the demand of one stream on the link, from the present on.
class StreamBalance {
 public:
  StreamBalance(ReportedStream& reported, ResourceId link, Duration queue_delay, LedgerTime now)
      : reported_(&reported),
        schedule_(&GetHopSchedule(reported.stream->reservation, link)),
        clock_(now - reported.stream->reservation.clock_origin),
        due_time_(clock_ + queue_delay + kDeliveryMargin),
        overdue_size_(std::max(
            schedule_->EvaluateOffset(clock_) - GetTransferredOffset(reported, link), 0_B)) {
    const PlannedStream& stream = *reported.stream;
    const std::vector<StreamSplice>& splices = stream.reservation.splices;
    const Duration begin_time =
        std::clamp(due_time_, GetSpliceKeyframe(stream.ladder, splices.front()).time,
                   stream.ladder[0].duration());
    decoded_ = ClipPolyline(StreamBounds(stream.ladder, splices)
                                .BuildMaxDecodedBytes(begin_time, begin_time + kFullGuardTime),
                            begin_time);
  }

  ReportedStream* reported() const { return reported_; }

  // The bytes that the stream has beyond those that are due, once `elapsed` of its schedule has
  // been transferred. Other streams can use only the part that crosses the link until then.
  Bytes ComputeSurplus(Duration elapsed) const {
    const Bytes scheduled_offset = schedule_->EvaluateOffset(clock_ + elapsed);
    const Bytes supply = scheduled_offset - schedule_->EvaluateOffset(clock_);
    if (due_time_ + elapsed < decoded_.front().time) return supply;
    return std::min(
        supply, scheduled_offset - overdue_size_ - EvaluatePolyline(decoded_, due_time_ + elapsed));
  }

 private:
  ReportedStream* reported_;
  const HopSchedule* schedule_;
  Duration clock_;
  Duration due_time_;  // The last decode time that is due when the queue has drained.
  Bytes overdue_size_;
  Polyline decoded_;
};

}  // namespace

std::vector<ReportedStream*> SelectLateStreams(std::span<ReportedStream* const> streams,
                                               ResourceId link, Duration queue_delay,
                                               LedgerTime now) {
  std::vector<std::pair<Bytes, StreamBalance>> surpluses;
  for (ReportedStream* reported : streams) {
    surpluses.emplace_back(0_B, StreamBalance(*reported, link, queue_delay, now));
  }
  std::vector<ReportedStream*> late_streams;
  for (Duration elapsed{}; elapsed <= kFullGuardTime; elapsed += kCheckInterval) {
    Bytes total_surplus;
    for (auto& [surplus, balance] : surpluses) {
      surplus = balance.ComputeSurplus(elapsed);
      total_surplus += surplus;
    }
    if (total_surplus >= 0_B) continue;
    std::ranges::stable_sort(surpluses, std::greater(),
                             [](const auto& entry) { return entry.first; });
    for (; total_surplus < 0_B; surpluses.pop_back()) {
      total_surplus -= surpluses.back().first;
      late_streams.push_back(surpluses.back().second.reported());
    }
  }
  return late_streams;
}

}  // namespace wavelength
