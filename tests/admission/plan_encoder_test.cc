#include "admission/plan_encoder.h"

#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

TEST(PlanEncoderTest, SourceGivesTheSamePlanAfterItsPlannerIsDestroyed) {
  std::vector<PlanSource> sources;
  pb::NodeCommand expected;
  {
    TestNetwork network({});
    for (size_t index = 0; index < network.titles.size(); ++index) {
      const auto change =
          std::get<StreamChange>(network.PlayTitle(index, network.MakeRequest(index * 10s)));
      sources.push_back(network.planner.CapturePlan(change));
      network.planner.WritePlan(change, *expected.add_prepares());
      ASSERT_GT(expected.prepares().rbegin()->send_schedule().time_us_size(), 1);
    }
  }
  pb::NodeCommand command;
  PlanEncoder().AppendPlans(sources, command);
  EXPECT_EQ(command.SerializeAsString(), expected.SerializeAsString());
}

}  // namespace
}  // namespace wavelength
