// Seeks, resumes and failovers on a link whose limit is not confirmed by a measurement.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

constexpr StreamId kStreamId = 1;

void SetMeasuredEgress(TestNetwork& network, NodeIndex node, Rate rate) {
  network.nodes[node].egress.measured = rate;
  network.planner.SetNode(node, network.nodes[node], network.now);
}

StreamPath PlayAndPause(TestNetwork& network) {
  network.PlayTitle(0, network.MakeRequest());
  network.RunFor(5s);
  network.ConfirmOutcome(
      network.planner.PauseStream(network.ReportProgress(kStreamId), network.now));
  return *network.planner.SummarizeStream(kStreamId).path;
}

// As a controller does, aborts and repeats a change that cannot enter the log, for up to 2 s.
bool RetryUntilLogged(TestNetwork& network, bool is_seek) {
  Planner& planner = network.planner;
  for (int attempt = 0; attempt < 8; ++attempt) {
    const PlanOutcome outcome =
        is_seek ? planner.SeekStream(kStreamId, 50s, network.now)
                : planner.ContinueStream(planner.EstimateProgress(kStreamId, network.now), {},
                                         network.now);
    if (std::holds_alternative<Refusal>(outcome)) return false;
    if (!planner.SelectChangesToLog({&kStreamId, 1}, network.now).empty()) {
      network.ConfirmOutcome(outcome);
      return true;
    }
    network.now += 250ms;
    planner.AbortChange(kStreamId, network.now);
  }
  return false;
}

TEST(UnmeasuredPathTest, ASeekOrResumeLeavesANodeThatNoProbeMeasures) {
  for (const bool is_seek : {false, true}) {
    for (const auto member : {&StreamPath::relay, &StreamPath::origin}) {
      TestNetwork network({});
      const NodeIndex node = PlayAndPause(network).*member;
      SetMeasuredEgress(network, node, Rate());
      ASSERT_TRUE(RetryUntilLogged(network, is_seek));
      const StreamSummary summary = network.planner.SummarizeStream(kStreamId);
      EXPECT_NE(summary.path.value().*member, node);
      EXPECT_EQ(summary.rendition, 0);
    }
  }
}

TEST(UnmeasuredPathTest, ASeekOrResumeWithoutAnotherPathUsesItsFloor) {
  for (const bool is_seek : {false, true}) {
    TestNetwork network({.origin_count = 1, .relay_count = 1});
    SetMeasuredEgress(network, PlayAndPause(network).relay, Rate());
    ASSERT_TRUE(RetryUntilLogged(network, is_seek));
    EXPECT_EQ(network.planner.SummarizeStream(kStreamId).state, pb::STREAM_ADMITTED);
  }
}

TEST(UnmeasuredPathTest, ASeekKeepsItsRenditionWhileAProbeMayStillSucceed) {
  TestNetwork network({.origin_count = 1, .relay_count = 1});
  SetMeasuredEgress(network, PlayAndPause(network).relay, Rate());
  for (int attempt = 0; attempt < 3; ++attempt) {
    network.planner.SeekStream(kStreamId, 50s, network.now);
    EXPECT_EQ(network.planner.SummarizeStream(kStreamId).rendition, 0);
    network.now += 250ms;
    network.planner.AbortChange(kStreamId, network.now);
  }
}

// Expected to fail until the recovery is measured, because a failover cannot wait for a probe.
TEST(UnmeasuredPathTest, FailoversToARecoveredLinkKeepTheirRenditions) {
  for (const bool is_measured : {true, false}) {
    TestNetwork network({.admission = {.max_cache_fraction = 0}, .relay_count = 2});
    for (int index = 0; index < 12; ++index) network.PlayTitle(index, network.MakeRequest());
    network.RunFor(10s);
    const NodeIndex failed_relay = network.GetRelay(0);
    const NodeIndex backup_relay = network.GetRelay(1);
    network.SetLimit({backup_relay}, 10_Mbps);
    network.RunFor(20s);
    network.SetLimit({backup_relay}, 200_Mbps);
    if (!is_measured) SetMeasuredEgress(network, backup_relay, 10_Mbps);
    network.SetAvailability(failed_relay, NodeAvailability::kDown);
    int downgrade_count = 0;
    for (const StreamId id : network.FindStreamsOn(failed_relay)) {
      network.ConfirmOutcome(network.planner.ContinueStream(
          network.planner.EstimateProgress(id, network.now), failed_relay, network.now));
      downgrade_count += network.planner.SummarizeStream(id).rendition > 0 ? 1 : 0;
    }
    if (is_measured) {
      EXPECT_EQ(downgrade_count, 0);
    } else {
      EXPECT_NONFATAL_FAILURE(EXPECT_EQ(downgrade_count, 0), "downgrade_count");
    }
    SetMeasuredEgress(network, backup_relay, 200_Mbps);
    network.RunFor(20s);
    EXPECT_THAT(network.FindStreamsOn(failed_relay), testing::IsEmpty());
    EXPECT_THAT(network.FindDowngradedStreams(), testing::IsEmpty());
  }
}

}  // namespace
}  // namespace wavelength
