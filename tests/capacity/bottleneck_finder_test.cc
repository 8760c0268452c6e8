#include "capacity/paths/bottleneck_finder.h"

#include <gtest/gtest.h>

namespace wavelength {
namespace {

const PathSet kAllPaths{{0, 1, 2, 3}, {0, 1, 2}};
const PathSet kFirstUplink{{0, 1}, {0, 1, 2}};
const PathSet kFirstDownlink{{0, 1, 2, 3}, {0}};
const std::vector kResources{kAllPaths, kFirstUplink, kFirstDownlink};

PathGrid<PathState> MakeStates(const PathSet& late_paths) {
  PathGrid<PathState> states(4, 3, PathState::kOnTime);
  states.FillPaths(late_paths, PathState::kLate);
  return states;
}

TEST(BottleneckFinderTest, BlamesTheResourceWhosePathsAreLate) {
  EXPECT_TRUE(FindBottlenecks(MakeStates({}), kResources).empty());
  for (size_t index = 0; index < kResources.size(); ++index) {
    const auto bottlenecks = FindBottlenecks(MakeStates(kResources[index]), kResources);
    ASSERT_EQ(bottlenecks.size(), 1);
    EXPECT_EQ(bottlenecks[0].resource_index, index);
  }
}

TEST(BottleneckFinderTest, OnePathOnTimeDoesNotExcuseALargeResource) {
  PathGrid<PathState> states = MakeStates(kAllPaths);
  states[{3, 2}] = PathState::kOnTime;
  const auto bottlenecks = FindBottlenecks(states, kResources);
  ASSERT_EQ(bottlenecks.size(), 1);
  EXPECT_EQ(bottlenecks[0].resource_index, 0);
}

TEST(BottleneckFinderTest, PrefersTheNarrowestResourceThatExplainsTheEvidence) {
  PathGrid<PathState> states(4, 3, PathState::kIgnored);
  states.FillPaths(kFirstDownlink, PathState::kLate);
  EXPECT_EQ(FindBottlenecks(states, kResources).at(0).resource_index, 2);
}

TEST(BottleneckFinderTest, InfersTheBottlenecksThatMatchNoResource) {
  const PathSet unknown_link{{2, 3}, {2}};
  PathGrid<PathState> states = MakeStates(unknown_link);
  EXPECT_EQ(FindBottlenecks(states, kResources).at(0).paths, unknown_link);

  states.FillPaths(kFirstUplink, PathState::kLate);
  const auto bottlenecks = FindBottlenecks(states, kResources);
  ASSERT_EQ(bottlenecks.size(), 2);
  EXPECT_EQ(bottlenecks[0].resource_index, 1);
  EXPECT_EQ(bottlenecks[1].paths, unknown_link);
  EXPECT_EQ(bottlenecks[1].resource_index, std::nullopt);
}

TEST(BottleneckFinderTest, BlamesANarrowerResourceOnlyIfAllItsPathsWaitLongest) {
  QueueingDelays delays(4, 3, 20ms);
  delays.FillPaths(kFirstDownlink, 80ms);
  EXPECT_EQ(FindBottlenecks(MakeStates(kAllPaths), kResources, &delays).at(0).resource_index, 2);
  delays[{3, 2}] = 75ms;
  EXPECT_EQ(FindBottlenecks(MakeStates(kAllPaths), kResources, &delays).at(0).resource_index, 0);
}

}  // namespace
}  // namespace wavelength
