#include <gtest/gtest.h>

#include "capacity/paths/shared_link_estimator.h"

namespace wavelength {
namespace {

// A full undeclared link of 1 Gb/s, whose limit many long probes have confirmed.
class ProbeScatterTest : public testing::Test {
 protected:
  void SetUp() override {
    link_.SetDemand(1_Gbps);
    link_.HandleSaturation(1_Gbps, now_);
    initial_limit_ = link_.estimate().limit.value();
    for (int count = 0; count < 10; ++count) ASSERT_EQ(RunProbe(1_Gbps), initial_limit_);
  }

  // Runs the next remeasurement, and returns the limit after it.
  Rate RunProbe(Rate carried) {
    const Instant start_time = link_.GetRemeasurementTime();
    now_ = start_time + 300ms;
    link_.HandleObservation(
        {.carried = carried, .is_long = true, .start_time = start_time, .is_queued = true}, now_);
    return link_.estimate().limit.value();
  }

  SharedLinkEstimator link_{3_Gbps, /*has_configured_rate=*/false, /*byte_scale=*/1};
  Instant now_{1h};
  Rate initial_limit_;
};

// On the `rural` network, a long probe of a full link can carry 7% less than the link's rate.
TEST_F(ProbeScatterTest, OneLowProbeKeepsTheLimitOfAnUndeclaredLink) {
  for (const Rate low_rate : {930_Mbps, 850_Mbps, 750_Mbps}) {
    EXPECT_EQ(RunProbe(low_rate), initial_limit_);
    EXPECT_EQ(RunProbe(950_Mbps), initial_limit_);
    EXPECT_EQ(RunProbe(960_Mbps), initial_limit_);
  }
}

TEST_F(ProbeScatterTest, TwoLowProbesKeepTheLimit) {
  for (const Rate rate : {912_Mbps, 929_Mbps, 990_Mbps, 935_Mbps, 907_Mbps, 1_Gbps}) {
    EXPECT_EQ(RunProbe(rate), initial_limit_);
  }
}

TEST_F(ProbeScatterTest, ASmallDropIsConfirmedByFurtherProbesAtOnce) {
  for (int count = 0; count < 2; ++count) {
    RunProbe(925_Mbps);
    EXPECT_LE(link_.GetRemeasurementTime(), now_);
  }
  EXPECT_NEAR(RunProbe(930_Mbps) / 1_Mbps, 897, 1);
  EXPECT_GT(link_.GetRemeasurementTime(), now_);
}

TEST_F(ProbeScatterTest, TheLimitOfANewDropIsCorrectedByOneProbe) {
  link_.HandleSaturation(625_Mbps, now_);
  EXPECT_NEAR(RunProbe(582_Mbps) / 1_Mbps, 562, 1);
}

}  // namespace
}  // namespace wavelength
