#include <algorithm>

#include "smoothing/join.h"
#include "smoothing/join_prefix.h"

// Why a prefix is safe. Its lower bound is the send schedule with every point moved earlier, and
// its upper bound is the send schedule moved `lead` earlier, plus the relay's share of the buffer.
// Stored schedules nest, so the one that it joins is between the same bounds.
namespace wavelength {
namespace {

// The lead grows by at most 1 s in each such interval of the send schedule.
constexpr int64_t kSendSecondsPerLeadSecond = 11;

// Covers the rounding of offsets to bytes and of times to microseconds.
constexpr Duration kBufferTimeMargin = 1ms;

struct LeadRamp {
  Polyline points;           // The bytes that must have been fetched by each time.
  bool is_complete = false;  // The last point has the full lead.
};

// Moves the points of `send` earlier by a lead that grows from `initial_lead`, until it is `lead`.
LeadRamp BuildLeadRamp(PolylineView send, Duration initial_lead, Duration lead,
                       std::optional<Rate> max_rate) {
  Duration current_lead = initial_lead;
  Polyline points{{send[0].time - current_lead, send[0].offset}};
  for (size_t index = 1; index < send.size() && current_lead < lead; ++index) {
    const SchedulePoint from = send[index - 1];
    SchedulePoint to = send[index];
    const Duration duration = to.time - from.time;
    Duration gain = duration / kSendSecondsPerLeadSecond;
    if (max_rate > Rate(0)) {
      gain = std::clamp(duration - (to.offset - from.offset) / *max_rate, 0us, gain);
    }
    if (const Duration missing_lead = lead - current_lead; gain > missing_lead) {
      const Duration time = from.time + Duration(MultiplyDivideCeil(
                                            duration.count(), missing_lead.count(), gain.count()));
      to = {time, InterpolateOffset(from, to, time)};
      gain = missing_lead;
    }
    current_lead += gain;
    points.push_back({to.time - current_lead, to.offset});
  }
  return {std::move(points), current_lead == lead};
}

// Lists as much of `send` as the ramp needs. It is incomplete only if the stream ends first.
LeadRamp BuildLeadRamp(const HopSchedule& send, SchedulePoint start, Duration lead,
                       std::optional<Rate> max_rate) {
  for (Duration span = lead * kSendSecondsPerLeadSecond + 1s;; span *= 4) {
    Polyline points = send.ListPoints(start.time + span);
    const Duration initial_lead =
        std::min(FindLastTimeAtOffset(points, start.offset) - start.time, lead);
    points = ClipPolyline(std::move(points), start.time + initial_lead);
    LeadRamp ramp = BuildLeadRamp(points, initial_lead, lead, max_rate);
    if (ramp.is_complete || points.back() == send.GetEndPoint()) return ramp;
  }
}

Bytes GetRelayShare(const HopSchedule& send, const StoredSchedule& stored) {
  return stored.buffer_size() - send.stored->buffer_size();
}

}  // namespace

HopSchedule JoinFetchSchedule(const HopSchedule& send, const StoredSchedule& stored,
                              Bytes fetched_offset, Duration lead, std::optional<Rate> max_rate) {
  const Bytes end_offset = send.GetEndPoint().offset;
  const SchedulePoint start{send.prefix[0].time,
                            std::clamp(fetched_offset, send.prefix[0].offset, end_offset)};
  HopSchedule fetch{.stored = &stored, .lead = lead, .offset_shift = send.offset_shift};
  if (start.offset == end_offset) {
    fetch.prefix = {start};
    return fetch;
  }

  auto [lower, is_ramp_complete] = BuildLeadRamp(send, start, lead, max_rate);
  const Duration ramp_end_time = lower.back().time;
  const Duration min_time =
      std::max({ramp_end_time, send.prefix.back().time - lead, start.time + kMinJoinDuration});
  const SchedulePoint minimum{min_time,
                              std::max(start.offset, send.EvaluateOffset(min_time + lead))};
  const auto meeting_point =
      is_ramp_complete ? FindMeetingPoint(fetch, minimum, send.ComputeMaxRate()) : std::nullopt;
  Polyline advanced =
      ShiftPolyline(send.ListPoints(GetJoinHorizon(meeting_point) + lead), -lead, 0_B);
  lower.insert(lower.end(),
               std::ranges::upper_bound(advanced, ramp_end_time, {}, &SchedulePoint::time),
               advanced.end());
  // Without a lead, the bytes that the relay holds are spent gradually, which lowers the peak rate.
  const Bytes held_size = lead == 0s ? start.offset - send.prefix[0].offset : 0_B;
  const Bytes max_held_size = std::max(GetRelayShare(send, stored), held_size);
  const Polyline upper =
      RaisePolyline(ShiftPolyline(std::move(advanced), 0us, max_held_size), start.offset);
  TruncateLowerBound(lower, meeting_point);
  fetch.prefix = ComputePrefix(fetch, start, lower, upper);
  return fetch;
}

Bytes ComputeRelayBufferSize(const HopSchedule& send, const StoredSchedule& stored,
                             Bytes fetched_offset, Duration lead, Duration retention) {
  const Rate rate = send.ComputeMaxRate();
  const Bytes sent_offset = send.prefix[0].offset;
  const Bytes unsent_size =
      std::max(GetRelayShare(send, stored) + rate * lead, fetched_offset - sent_offset);
  return std::min(unsent_size, send.GetEndPoint().offset - sent_offset) +
         rate * (retention + kBufferTimeMargin) + kRoundingMargin * 2;
}

}  // namespace wavelength
