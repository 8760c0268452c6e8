#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

// The limit 800 ms after an ingress carries only 60%, while its peers report that they are busy.
double ComputeLimit(QueueDelays delays) {
  ModelLink link(0.9, 0.55, 130_Mbps);
  link.reports_media_backlog = false;
  link.are_peers_busy = true;
  link.capacity = 0.6;
  link.queue_delays = delays;
  link.RunFor(800ms);
  return link.GetLimit();
}

// The delays follow a trace of a relay whose links both lost 40%.
TEST(IngressQueueTest, AQueueThatDelaysOriginsAndRelaysShowsADropAlthoughPeersAreBusy) {
  EXPECT_NEAR(ComputeLimit({.forward = 80ms, .reverse = 70ms, .local_forward = 70ms}), 0.6, 0.02);
}

TEST(IngressQueueTest, AQueueThatSparesSomePeersShowsNoDrop) {
  EXPECT_EQ(ComputeLimit({.forward = 80ms, .reverse = 70ms, .local_forward = 40ms}), 1);
  EXPECT_EQ(ComputeLimit({.forward = 40ms, .local_forward = 80ms}), 1);
  EXPECT_EQ(ComputeLimit({.forward = 80ms}), 1);
}

}  // namespace
}  // namespace wavelength
