#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/unit_text.h"
#include "tests/smoothing/playback_model.h"
#include "tests/smoothing/test_frames.h"

namespace wavelength {
namespace {

struct TestCase {
  ModelTitle title;
  Bytes client_buffer_size;  // Holds at least the lowest rendition.
};

TestCase DrawTestCase(Random& random) {
  const double byte_scale = random.DrawBernoulli(0.5) ? 1 : 1.0 / 16;
  const size_t frame_count = *rc::gen::inRange(1, 2500);
  ModelTitle title(DrawRandomLadder(random, frame_count, 3, 16'000 * byte_scale),
                   {.byte_scale = byte_scale});
  const double factor =
      random.DrawBernoulli(0.8) ? 1 << random.DrawIndex(6) : random.DrawUniform(1, 20);
  const Bytes client_buffer_size = title.ladder.back().min_buffer_size().ScaleBy(factor);
  return {std::move(title), client_buffer_size};
}

void AssertOk(const Status& status) {
  if (!status) RC_FAIL(status.error().message);
}

// After kGuardRampTime, a new stream holds kFailoverGuardTime, half its buffer, or as much as the
// stored schedule.
void CheckGuardRamp(const ModelTitle& title, const SendJoinRequest& request,
                    const HopSchedule& send) {
  const std::vector<StreamFrame> frames = ListStreamFrames(title, request.splices);
  const Duration clock = request.clock + kGuardRampTime;
  const Bytes expected =
      std::min({GetDecodedSize(frames, clock + kFailoverGuardTime - kTimeRounding),
                GetDecodedSize(frames, clock - kTimeRounding) + send.stored->buffer_size() / 2,
                EvaluatePolyline(ListStoredPoints(*send.stored), clock) + send.offset_shift});
  RC_ASSERT(send.EvaluateOffset(clock + kTimeRounding) + kOffsetRounding >= expected);
}

// Joins a random origin schedule from a random relay buffer level.
void CheckRandomFetchJoin(const Rendition& rendition, const HopSchedule& send, Random& random) {
  const auto schedules =
      rendition.schedules().subspan(*rendition.FindScheduleIndex(send.stored->buffer_size()));
  const StoredSchedule& stored =
      schedules[random.DrawBernoulli(0.3) ? 0 : random.DrawIndex(schedules.size())];
  const Bytes fetched_offset =
      random.DrawBernoulli(0.5)
          ? 0_B
          : send.prefix[0].offset + stored.buffer_size().ScaleBy(random.DrawExponential(0.2));
  const Duration lead = kDefaultOriginLead * static_cast<int>(random.DrawIndex(3));
  const Duration retention = 300ms * static_cast<int>(random.DrawIndex(2));
  std::optional<Rate> max_rate;
  if (random.DrawBernoulli(0.5)) max_rate = send.ComputeMaxRate();

  const HopSchedule fetch = JoinFetchSchedule(send, stored, fetched_offset, lead, max_rate);
  const Bytes relay_buffer_size =
      ComputeRelayBufferSize(send, stored, fetched_offset, lead, retention);
  AssertOk(CheckFetchSchedule(send, fetch, relay_buffer_size, retention));
  RC_ASSERT(fetch.prefix[0].time == send.prefix[0].time);
  if (max_rate) RC_ASSERT(fetch.ComputeMaxRate() <= *max_rate);
}

RC_GTEST_PROP(JoinProperty, EveryKeyframeStartsSafelyOnBothHops, ()) {
  Random random = MakePropertyRandom();
  const auto [title, client_buffer_size] = DrawTestCase(random);
  const Rendition& rendition = title.ladder[2];
  const size_t stride = 1 + rendition.keyframes().size() / 16;
  for (uint32_t index = random.DrawIndex(stride); index < rendition.keyframes().size();
       index += stride) {
    const StreamSplice splice{0_B, 2, index};
    const SendJoinRequest request{.splices = {&splice, 1},
                                  .clock = rendition.keyframes()[index].time,
                                  .client_buffer_size = client_buffer_size};
    const auto join = JoinSendSchedule(title.ladder, request);
    RC_ASSERT(join.has_value());
    RC_ASSERT(join->startup_delay <= kDefaultStartupDelay);
    AssertOk(CheckSendSchedule(title, request, join->schedule));
    CheckGuardRamp(title, request, join->schedule);
    CheckRandomFetchJoin(rendition, join->schedule, random);
  }
}

RC_GTEST_PROP(JoinProperty, StoppedClockAlwaysFitsTheCurveRate, ()) {
  Random random = MakePropertyRandom();
  const auto [title, client_buffer_size] = DrawTestCase(random);
  RandomPlayback playback(title.ladder, client_buffer_size, random);
  for (int step = 0; step < 12; ++step) {
    const bool is_resume = playback.is_playing() && random.DrawBernoulli(0.6);
    SendJoinRequest request =
        playback.DrawRequest(is_resume ? PlaybackEvent::kResume : PlaybackEvent::kSeek);
    const Rendition& rendition = title.ladder[request.splices.back().rendition];
    const auto schedule_index = rendition.FindScheduleIndex(client_buffer_size);
    if (!schedule_index) continue;
    if (random.DrawBernoulli(0.3)) request.guard_margin = FromSeconds(random.DrawUniform(0, 2));
    request.max_rate = rendition.schedules()[*schedule_index].curve_rate();
    const auto join = JoinSendSchedule(title.ladder, request);
    RC_ASSERT(join.has_value());
    RC_ASSERT(ComputePeakRate(join->schedule.ListPoints()) <= *request.max_rate);
    AssertOk(CheckSendSchedule(title, request, join->schedule));
    playback.AcceptJoin(*join);
  }
}

RC_GTEST_PROP(JoinProperty, AnySequenceOfEventsIsSafeOnBothHops, ()) {
  Random random = MakePropertyRandom();
  const auto [title, client_buffer_size] = DrawTestCase(random);
  RandomPlayback playback(title.ladder, client_buffer_size, random);
  for (int join_count = 0; join_count < 20;) {
    const auto event = playback.is_playing()
                           ? static_cast<PlaybackEvent>(random.DrawIndex(kPlaybackEventCount))
                           : PlaybackEvent::kSeek;
    SendJoinRequest request = playback.DrawRequest(event);
    if (random.DrawBernoulli(0.3))
      request.target_guard_time = FromSeconds(random.DrawUniform(0.5, 4));
    if (random.DrawBernoulli(0.3)) {
      request.guard_time_before_switch = FromSeconds(random.DrawUniform(0, 3));
    }
    if (request.is_clock_running && random.DrawBernoulli(0.3)) {
      request.deferral = {FromSeconds(random.DrawUniform(1, 10)),
                          title.ladder.back().mean_rate().ScaleBy(random.DrawUniform(0.5, 2))};
    }
    if (random.DrawBernoulli(0.3)) request.guard_margin = FromSeconds(random.DrawUniform(0, 2));
    request.limits_prefetch = random.DrawBernoulli(0.3);
    if (random.DrawBernoulli(0.2)) request.schedule_index = random.DrawIndex(3);
    const auto join = JoinSendSchedule(title.ladder, request);
    if (!join) continue;
    AssertOk(CheckSendSchedule(title, request, join->schedule));
    CheckRandomFetchJoin(title.ladder[request.splices.back().rendition], join->schedule, random);
    playback.AcceptJoin(*join);
    ++join_count;
  }
}

}  // namespace
}  // namespace wavelength
