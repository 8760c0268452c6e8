#pragma once

#include "base/units.h"
#include "protocol/node.pb.h"
#include "protocol/stream_id.h"
#include "tests/node/test_media.h"

namespace wavelength {

inline void AddPoint(pb::Polyline& polyline, Duration time, Bytes offset) {
  polyline.add_time_us(time.count());
  polyline.add_offset(offset.count());
}

// Generation 1 of a stream that plays rendition 0 of title version 1 from origin-0, and fetches
// `lead` ahead of what it sends.
inline pb::StreamPlan MakeConstantRatePlan(StreamId id, Rate rate, Duration duration,
                                           Duration lead) {
  const Bytes size = rate * duration;
  pb::StreamPlan plan;
  plan.set_stream_id(id);
  plan.set_generation(1);
  plan.set_min_token_generation(1);
  plan.set_title_version(1);
  plan.set_content_type("video/mp2t");
  plan.add_splices();
  plan.set_end_offset(size.count());
  plan.set_max_end_offset(size.count());
  AddPoint(*plan.mutable_send_schedule(), 0s, 0_B);
  AddPoint(*plan.mutable_send_schedule(), duration, size);
  AddPoint(*plan.mutable_fetch_schedule(), -lead, 0_B);
  AddPoint(*plan.mutable_fetch_schedule(), duration - lead, size);
  plan.set_relay_buffer_bytes((rate * lead).count());
  plan.set_client_buffer_bytes((rate * 16s).count());
  plan.set_origin("origin-0");
  return plan;
}

// The next generation of `plan`, which continues at `stream_offset` with offset 500 of rendition 1.
inline pb::StreamPlan MakeSwitchPlan(pb::StreamPlan plan, Bytes stream_offset) {
  plan.set_generation(plan.generation() + 1);
  plan.set_clock_mode(pb::CLOCK_UNCHANGED);
  pb::Splice& splice = *plan.add_splices();
  splice.set_stream_offset(stream_offset.count());
  splice.set_rendition(1);
  splice.set_source_offset(500);
  return plan;
}

// The first `size` bytes of a stream after MakeSwitchPlan.
inline std::string MakeSwitchedMedia(Bytes stream_offset, Bytes size) {
  return MakeMedia(0, 0_B, stream_offset) + MakeMedia(1, 500_B, size - stream_offset);
}

inline pb::StreamGeneration GetGeneration(const pb::StreamPlan& plan) {
  pb::StreamGeneration generation;
  generation.set_stream_id(plan.stream_id());
  generation.set_generation(plan.generation());
  return generation;
}

inline pb::NodeCommand MakePrepareCommand(const pb::StreamPlan& plan) {
  pb::NodeCommand command;
  *command.add_prepares() = plan;
  return command;
}

inline pb::NodeCommand MakeCommitCommand(const pb::StreamPlan& plan) {
  pb::NodeCommand command;
  *command.add_commits() = GetGeneration(plan);
  return command;
}

inline pb::NodeCommand MakeReleaseCommand(const pb::StreamPlan& plan) {
  pb::NodeCommand command;
  *command.add_releases() = GetGeneration(plan);
  return command;
}

}  // namespace wavelength
