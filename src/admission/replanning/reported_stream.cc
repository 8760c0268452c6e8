#include "admission/replanning/reported_stream.h"

namespace wavelength {
namespace {

// Covers the reconnection, and a drop on the new relay that has not been reported yet.
constexpr Duration kMinBufferedTimeForMove = 3500ms;
// To plan and log a change that precedes the rest of its batch.
constexpr Duration kUsualLogDelay = 50ms;

}  // namespace

bool IsLastHop(const Reservation& reservation, ResourceId link) {
  return link == ResourceId{reservation.path.relay, ResourceKind::kEgress};
}

const HopSchedule& GetHopSchedule(const Reservation& reservation, ResourceId link) {
  return IsLastHop(reservation, link) ? *reservation.send : *reservation.fetch;
}

bool ReportedStream::CanChangeSchedule() const {
  return stream->reservation.send && IsPlaying() &&
         position.offset < ComputeEndOffset(stream->ladder, position.splices.back());
}

bool ReportedStream::CanChangeRelay() const {
  return !stream->is_stock_player && EstimateBufferedTime() >= kMinBufferedTimeForMove;
}

bool ReportedStream::CanExtendStartup() const {
  const StreamSplice& start = position.splices.front();
  const Duration disconnection_delay = progress->GetNetworkDelay() + kUsualLogDelay +
                                       kSlowestAccessPath.GetReplyTimeout(/*loss_count=*/1);
  return (CanChangeSchedule() || IsStarting()) && !stream->is_stock_player &&
         start.stream_offset == 0_B &&
         position.clock + disconnection_delay < GetSpliceKeyframe(stream->ladder, start).time;
}

void ReportedStream::RecordChange(pb::ChangeCause cause) {
  change = {stream->id, cause,
            stream->reservation.send ? position.GetClockMode() : pb::CLOCK_STOPPED};
}

PlacementFailure ReportedStream::PlanReconnection(StreamPlacer& placer, LedgerTime now,
                                                  uint32_t rendition, const PlacementRules& rules,
                                                  const SendOptions& options,
                                                  bool is_clock_running) {
  StreamProgress last_progress = *progress;
  last_progress.is_clock_running &= is_clock_running;
  PlaybackPosition next = ResolveReconnectPosition(*stream, last_progress, now);
  next.min_switch_offset = position.min_switch_offset;
  const PlacementFailure failure = placer.PlanRendition(*stream, next, rendition, rules, options);
  if (!failure) position = std::move(next);
  return failure;
}

}  // namespace wavelength
