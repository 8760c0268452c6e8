#include "admission/replanning/reported_stream.h"

namespace wavelength {
namespace {

// Covers the reconnection, and a drop on the new relay that has not been reported yet.
constexpr Duration kMinBufferedTimeForMove = 3500ms;
// To plan and log a change that precedes the rest of its batch.
constexpr Duration kUsualLogDelay = 50ms;

// Plans for a viewer that reconnects with the state in `progress`.
PlacementFailure PlanReconnection(PlannerState& state, ReportedStream& reported,
                                  const StreamProgress& progress, uint32_t rendition,
                                  const PlacementRules& rules, const SendOptions& options = {}) {
  PlaybackPosition position = ResolveReconnectPosition(*reported.stream, progress, state.now());
  position.min_switch_offset = reported.position.min_switch_offset;
  const PlacementFailure failure =
      PlanRendition(state, *reported.stream, position, rendition, rules, options);
  if (!failure) reported.position = std::move(position);
  return failure;
}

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
  const Duration disconnection_delay =
      progress->GetNetworkDelay() + kUsualLogDelay + kSlowestAccessPath.round_trip / 2;
  return (CanChangeSchedule() || IsStarting()) && !stream->is_stock_player &&
         start.stream_offset == 0_B &&
         position.clock + disconnection_delay < GetSpliceKeyframe(stream->ladder, start).time;
}

void ReportedStream::RecordChange(pb::ChangeCause cause) {
  change = {stream->id, cause,
            stream->reservation.send ? position.GetClockMode() : pb::CLOCK_STOPPED};
}

PlacementFailure MoveToOtherRelay(PlannerState& state, ReportedStream& reported, uint32_t rendition,
                                  PlacementRules rules) {
  rules.avoided_node = reported.stream->reservation.path.relay;
  return PlanReconnection(state, reported, *reported.progress, rendition, rules);
}

PlacementFailure ExtendStartup(PlannerState& state, ReportedStream& reported,
                               const PlacementRules& rules, const SendOptions& schedule) {
  StreamProgress progress = *reported.progress;
  progress.is_clock_running = false;
  return PlanReconnection(state, reported, progress, reported.stream->renditions.lowest, rules,
                          schedule);
}

}  // namespace wavelength
