#pragma once

#include "admission/stream.h"

// Conversions between the planner's streams and their protobuf forms.
namespace wavelength {

pb::Splice EncodeSplice(RenditionLadder ladder, const StreamSplice& splice);
StreamSplice DecodeSplice(RenditionLadder ladder, const pb::Splice& splice);

void EncodeReservation(const PlannedStream& stream, pb::Reservation& message);
// `message` comes from EncodeReservation for the same title version.
Reservation DecodeReservation(RenditionLadder ladder, const pb::Reservation& message);

// These two set the fields that pb::Reservation and pb::StreamPlan share.
void EncodeSplices(const PlannedStream& stream, auto& message) {
  for (const StreamSplice& splice : stream.reservation.splices) {
    *message.add_splices() = EncodeSplice(stream.ladder, splice);
  }
}

void EncodeInitialGuard(const InitialGuard& guard, auto& message) {
  message.set_initial_guard_us(guard.guard_time.count());
  message.set_guard_growth_clock_us(guard.growth_clock.count());
}

}  // namespace wavelength
