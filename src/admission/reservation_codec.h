#pragma once

#include "admission/stream.h"

// Conversions between the planner's streams and their protobuf forms.
namespace wavelength {

pb::Splice EncodeSplice(RenditionLadder ladder, const StreamSplice& splice);
StreamSplice DecodeSplice(RenditionLadder ladder, const pb::Splice& splice);

void EncodeReservation(const PlannedStream& stream, pb::Reservation& message);
// `message` comes from EncodeReservation for the same title version.
Reservation DecodeReservation(RenditionLadder ladder, const pb::Reservation& message);

// Sets every field of `plan` but the two generations. The stream must have a path.
void EncodePlan(const PlannedStream& stream, pb::ClockMode clock_mode, const Topology& topology,
                pb::StreamPlan& plan);

}  // namespace wavelength
