#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

class CpuLoadTest : public testing::Test {
 protected:
  // Returns the reason of the first refusal.
  std::optional<RefusalReason> PlayStreams(int stream_count) {
    for (int index = 0; index < stream_count; ++index) {
      const PlanOutcome outcome =
          network_.PlayTitle(index % network_.titles.size(), network_.MakeRequest(), 300s);
      if (const auto* refusal = std::get_if<Refusal>(&outcome)) return refusal->reason;
    }
    return std::nullopt;
  }

  void RecordLoad(NodeIndex node, double load) {
    network_.planner.RecordCpuLoad(node, load, network_.now);
  }

  TestNetwork network_{{.admission = {.max_cache_fraction = 0, .min_streams_for_cpu_limit = 100},
                        .origin_count = 1}};
};

TEST_F(CpuLoadTest, NewStreamsAvoidAnOverloadedRelay) {
  ASSERT_EQ(PlayStreams(100), std::nullopt);
  const NodeIndex relay = network_.GetRelay(0);
  const std::vector<StreamId> expected_streams = network_.FindStreamsOn(relay);
  RecordLoad(relay, 0.95);
  EXPECT_EQ(PlayStreams(30), std::nullopt);
  EXPECT_EQ(network_.FindStreamsOn(relay), expected_streams);
}

TEST_F(CpuLoadTest, RefusesPlaysButNotSeeksUntilTheLoadFalls) {
  ASSERT_EQ(PlayStreams(100), std::nullopt);
  RecordLoad(0, 0.95);
  EXPECT_EQ(PlayStreams(1), RefusalReason::kNoCpuTime);
  EXPECT_TRUE(
      std::holds_alternative<StreamChange>(network_.planner.SeekStream(1, 60s, network_.now)));

  RecordLoad(0, 0.3);
  EXPECT_EQ(PlayStreams(1), std::nullopt);
}

TEST(CpuLoadBackupTest, OneOriginAndOneRelayWithCpuTimeCarryProtectedPlays) {
  TestNetwork network({.admission = {.max_cache_fraction = 0, .min_streams_for_cpu_limit = 0}});
  for (const NodeIndex node :
       {NodeIndex{0}, NodeIndex{1}, network.GetRelay(0), network.GetRelay(1)}) {
    network.planner.RecordCpuLoad(node, 1, network.now);
  }
  for (int index = 0; index < 50; ++index) {
    const PlanOutcome outcome = network.PlayTitle(0, network.MakeRequest());
    ASSERT_TRUE(std::holds_alternative<StreamChange>(outcome));
    const StreamSummary summary =
        network.planner.SummarizeStream(std::get<StreamChange>(outcome).stream_id);
    EXPECT_EQ(summary.path->origin, 2);
    EXPECT_EQ(summary.path->relay, network.GetRelay(2));
    EXPECT_TRUE(summary.is_protected);
  }
}

TEST(CpuLoadBackupTest, ALackOfCpuTimeDoesNotHideAnotherClosureOfABackup) {
  TestNetwork network({.admission = {.min_streams_for_cpu_limit = 0}, .relay_count = 2});
  network.planner.RecordCpuLoad(network.GetRelay(0), 1, network.now);
  network.planner.CloseLink({network.GetRelay(0)}, network.now, ClosureReason::kLateDelivery);
  EXPECT_TRUE(std::holds_alternative<Refusal>(network.PlayTitle(0, network.MakeRequest())));
}

TEST_F(CpuLoadTest, IgnoresTheLoadInAShardWithFewStreams) {
  ASSERT_EQ(PlayStreams(99), std::nullopt);
  RecordLoad(0, 1);
  EXPECT_EQ(PlayStreams(1), std::nullopt);
}

}  // namespace
}  // namespace wavelength
