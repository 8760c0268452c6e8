#include "tests/relay/relay_core_fixture.h"

namespace wavelength {
namespace {

TEST_F(RelayCoreTest, AQueueOnTheOriginHopCostsYoungStreamsLessThanTheirGuardTime) {
  std::vector<const Viewer*> viewers;
  for (StreamId id = 1; id <= 8; ++id) {
    pb::StreamPlan plan = MakePlan(id);
    plan.set_relay_buffer_bytes((kRate * 1250ms).count());
    viewers.push_back(&PlayStream(plan));
  }
  RunFor(500ms);
  queueing_delay_ = 280ms;
  for (Duration clock = 510ms; clock <= 1800ms; clock += 10ms) {
    RunFor(10ms);
    for (const Viewer* viewer : viewers) {
      ASSERT_GE(viewer->size(), kRate * (clock - kMinGuardTime)) << ToSeconds(clock);
    }
  }
}

TEST_F(RelayCoreTest, ASeekReplacesTheDeadlineOfAQueuedRead) {
  for (StreamId id = 1; id <= 8; ++id)
    PlayStream(MakeConstantRatePlan(id, kRate, 120s, /*lead=*/20s));
  RunFor(40s);
  resources_.ingress_pacer().SetRate(kRate * 5);
  RunFor(15s);
  for (StreamId id = 1; id <= 2; ++id) {
    pb::StreamPlan plan = MakePlan(id, /*generation=*/2);
    plan.set_min_token_generation(2);
    const Viewer& viewer = PlayStream(plan);
    RunFor(kMinGuardTime);
    EXPECT_GT(viewer.size(), 0_B);
  }
}

TEST_F(RelayCoreTest, ReadsOnlyDueBytesWhileReadsWaitForThePacer) {
  pb::StreamPlan plan = MakePlan(1);
  plan.set_relay_buffer_bytes((kRate * 5s).count());
  PlayStream(plan);
  resources_.ingress_pacer().SetRate(kRate * 8);
  for (StreamId id = 2; id <= 9; ++id) {
    plan = MakeConstantRatePlan(id, kRate * 3 / 4, 120s, /*lead=*/30s);
    plan.set_origin("origin-2");
    PlayStream(plan);
  }
  RunFor(10s);
  for (Duration clock = 10100ms; clock <= 20s; clock += 100ms) {
    RunFor(100ms);
    ASSERT_LE(read_sizes_["origin-0"], kRate * (clock + 50ms)) << ToSeconds(clock);
  }
}

}  // namespace
}  // namespace wavelength
