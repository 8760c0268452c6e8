#include <gtest/gtest.h>

#include "catalog/catalog_file.h"
#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// Both fills fit the floor limit of the origin, but not together with a stream from the origin.
TEST(CopyFillsTest, TheLowestRenditionsFillDoesNotBlockThatOfTheTopRendition) {
  const auto titles = GenerateTitles({.title_count = 1,
                                      .min_duration = 600s,
                                      .max_duration = 600s,
                                      .min_mean_rate = 2_Mbps,
                                      .max_mean_rate = 2_Mbps});
  for (Rate limit = 12500_kbps; limit <= 14_Mbps; limit += 500_kbps) {
    TestNetwork network({.origin_count = 1, .relay_count = 1, .origin_egress = limit}, *titles);
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(10s);
    ASSERT_EQ(network.planner.GetUsage({0}, network.now).cache_fill_count, 2) << limit.count();
    for (int index = 0; index < 20; ++index) {
      ASSERT_TRUE(std::holds_alternative<StreamChange>(network.PlayTitle(0, network.MakeRequest())))
          << limit.count() << " " << index;
    }
  }
}

}  // namespace
}  // namespace wavelength
