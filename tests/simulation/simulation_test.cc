#include "simulation/simulation.h"

#include <gmock/gmock.h>

#include "simulation/random_plan.h"

namespace wavelength {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(SimulationTest, AFaultFreeRunKeepsEveryPromise) {
  const SimulationResult result = RunSimulation(DrawSimulationPlan(1, FaultProfile::kNone)).value();
  EXPECT_THAT(result.violations, testing::IsEmpty());
  EXPECT_GT(result.admitted_count, 5);
}

TEST(SimulationTest, OneSeedGivesOneHistory) {
  const auto compute_hash = [](uint64_t seed) {
    return RunSimulation(DrawSimulationPlan(seed, FaultProfile::kOverlapping)).value().history_hash;
  };
  const uint64_t hash = compute_hash(1);
  EXPECT_NE(compute_hash(2), hash);
  EXPECT_EQ(compute_hash(1), hash);
}

TEST(SimulationTest, PausedViewersKeepTheirStreamsWhileTheyReachNoController) {
  SimulationPlan plan = DrawSimulationPlan(1, FaultProfile::kNone);
  LoadModel& load = plan.scenario.load.value();
  load.slow_fraction = 0;
  load.pauses_per_hour = 0;  // A viewer that pauses before its first connection knows no relay.
  load.mass_events = {{.time = 8s, .action = MassAction::kPause, .pause_duration = 14s}};
  plan.scenario.faults = {
      {.time = 7s, .action = FaultAction::kIsolate, .target = "controllers", .peers = {"viewers"}},
      {20s, FaultAction::kHeal, "controllers"}};
  EXPECT_THAT(RunSimulation(plan).value().violations, Not(Contains(HasSubstr("lost_admission"))));
}

TEST(SimulationTest, ReportsStallsWhenEveryRelayDies) {
  SimulationPlan plan = DrawSimulationPlan(1, FaultProfile::kNone);
  plan.scenario.faults = {{8s, FaultAction::kKill, "relays"}};
  const SimulationResult result = RunSimulation(plan).value();
  EXPECT_THAT(result.violations, Contains(HasSubstr("stall")));
  EXPECT_THAT(result.violations, Not(Contains(HasSubstr("no recovery"))));
}

}  // namespace
}  // namespace wavelength
