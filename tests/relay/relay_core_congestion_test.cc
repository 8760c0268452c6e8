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

}  // namespace
}  // namespace wavelength
