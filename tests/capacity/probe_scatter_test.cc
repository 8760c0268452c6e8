#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "capacity/paths/shared_link_estimator.h"

namespace wavelength {
namespace {

// On the `rural` network, a long probe of a full link can carry 7% less than the link's rate.
TEST(ProbeScatterTest, ExpectedFailureOneLowProbeKeepsTheLimitOfAnUndeclaredLink) {
  SharedLinkEstimator link(3_Gbps, /*has_configured_rate=*/false, /*byte_scale=*/1);
  Instant now{1h};
  link.SetDemand(1_Gbps);
  link.HandleSaturation(1_Gbps, now);
  const Rate initial_limit = link.estimate().limit.value();
  const auto run_probe = [&](Rate carried) {
    const Instant start_time = std::exchange(now, now + 4s);
    link.HandleObservation(
        {.carried = carried, .is_long = true, .start_time = start_time, .is_queued = true}, now);
    return link.estimate().limit.value();
  };

  for (int count = 0; count < 10; ++count) ASSERT_EQ(run_probe(1_Gbps), initial_limit);
  const Rate final_limit = run_probe(930_Mbps);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(final_limit, initial_limit), "final_limit");
}

}  // namespace
}  // namespace wavelength
