#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

// The peers supply 0.5% of the link, and the headroom is 2%, so each probe for it times out.
constexpr double kPeerCapacity = 0.005;

TEST(DemandProbeTest, ADemandThatThePeersCanSupplyIsMeasuredWhileAPlayWaits) {
  for (Duration phase{}; phase < 5s; phase += 50ms) {
    ModelLink link(0, 0);
    link.peer_capacity = kPeerCapacity;
    link.RunFor(8s + phase);
    ASSERT_LT(link.GetMeasured(), 0.004);
    link.SetLoad(0.0045, 0);
    link.RunFor(540ms);
    ASSERT_GT(link.GetMeasured(), 0.00449) << phase.count();
    ASSERT_LE(link.GetMeasured(), kPeerCapacity);
  }
}

TEST(DemandProbeTest, ADemandThatThePeersCannotSupplyLeavesIntervalsBetweenProbes) {
  ModelLink link(0, 0);
  link.peer_capacity = kPeerCapacity;
  link.RunFor(8s);
  link.SetLoad(0.01, 0);
  const Bytes initial_padding = link.padding_delivered();
  link.RunFor(20s);
  EXPECT_LT(link.GetMeasured(), kPeerCapacity * 1.01);
  EXPECT_LT((link.padding_delivered() - initial_padding) / 20s / kFullRate, kPeerCapacity * 0.8);
}

}  // namespace
}  // namespace wavelength
