#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

// The parameter is the duration of a pause of the node, which begins 200 ms after the second drop.
class RemeasurementAgeTest : public testing::TestWithParam<Duration> {};

TEST_P(RemeasurementAgeTest, ASmallDropDuringARemeasurementLowersTheMeasuredRateInTimeForTheLog) {
  ModelLink lowered_link(0.49, 0.2);
  lowered_link.capacity = 0.5;
  lowered_link.RunFor(19s);
  // The first remeasurement is due 20 s after the limit has fallen.
  for (Duration phase{}; phase < 3s; phase += 20ms) {
    lowered_link.RunFor(20ms);
    ModelLink link = lowered_link;
    ASSERT_GT(link.GetMeasured(), 0.48) << phase.count();
    link.capacity = 0.45;
    link.RunFor(200ms);
    link.RunFor(GetParam(), /*takes_samples=*/false);
    link.RunFor(700ms - GetParam());
    ASSERT_LT(link.GetMeasured(), link.capacity / kUsableGoodputFraction) << phase.count();
  }
}

INSTANTIATE_TEST_SUITE_P(Pauses, RemeasurementAgeTest, testing::Values(0ms, 480ms));

}  // namespace
}  // namespace wavelength
