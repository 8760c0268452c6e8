#include <gtest/gtest.h>

#include "tests/capacity/model_link.h"

namespace wavelength {
namespace {

TEST(MeasurementAgeTest, ADropThatNoProbeCanAttributeLowersTheMeasuredRateInTimeForTheLog) {
  for (Duration phase{}; phase < 500ms; phase += 10ms) {
    ModelLink link(0.4, 0.05);
    link.RunFor(phase);
    ASSERT_GE(link.GetMeasured(), 0.4);
    link.peer_capacity = 0.1;
    link.RunFor(850ms);
    ASSERT_LT(link.GetMeasured(), 0.2) << phase.count();
  }
}

}  // namespace
}  // namespace wavelength
