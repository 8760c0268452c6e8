// A relay has restarted, and has lost its cache fills and the plans of its streams.
#include <gtest/gtest.h>

#include "tests/admission/test_network.h"

namespace wavelength {
namespace {

// The stream reads a pinned title. The origin can replace neither its fill nor its floor.
class RestartedRelayTest : public testing::Test {
 protected:
  static constexpr ResourceId kLink{0, ResourceKind::kEgress};

  void SetUp() override {
    network.planner.SetTitlePinned(network.titles[0], true);
    network.RunFor(1s);
    stream_id = std::get<StreamChange>(network.PlayTitle(0, network.MakeRequest())).stream_id;
    network.RunFor(2s);
    network.planner.SetTitlePinned(network.titles[0], false);
    network.SetLimit(kLink, 50_kbps);
    for (const StreamId id : network.FindStreams(std::mem_fn(&StreamSummary::is_cache_fill))) {
      network.ConfirmOutcome(network.planner.EndStream(id, pb::CAUSE_CACHE_EVICTION, network.now));
    }
  }

  StreamProgress EstimateProgress() const {
    return network.planner.EstimateProgress(stream_id, network.now);
  }

  void ReplanDisconnectedStream(bool is_unknown_to_relay) {
    for (int round = 0; round < 8 && GetState() == pb::STREAM_ADMITTED; ++round) {
      network.now += 700ms;
      StreamProgress progress = EstimateProgress();
      progress.is_unknown_to_relay = is_unknown_to_relay;
      for (const auto& change : network.planner.ReplanStreams({&progress, 1}, network.now)) {
        network.ConfirmOutcome(change);
      }
    }
  }

  pb::StreamState GetState() const { return network.planner.SummarizeStream(stream_id).state; }

  TestNetwork network{{.origin_count = 1, .relay_count = 2, .relay_buffer = 4_GiB}};
  StreamId stream_id = 0;
};

TEST_F(RestartedRelayTest, ALostFillDoesNotSuspendAStreamThatTheRelayHasLostToo) {
  ReplanDisconnectedStream(/*is_unknown_to_relay=*/true);
  EXPECT_EQ(GetState(), pb::STREAM_ADMITTED);

  const auto continue_stream = [&] {
    return network.ConfirmOutcome(
        network.planner.ContinueStream(EstimateProgress(), {}, network.now));
  };
  EXPECT_TRUE(std::holds_alternative<Refusal>(continue_stream()));
  network.SetLimit(kLink, 1_Gbps);
  EXPECT_TRUE(std::holds_alternative<StreamChange>(continue_stream()));
}

TEST_F(RestartedRelayTest, ALostFillSuspendsAStreamThatItsViewerCouldStillRead) {
  ReplanDisconnectedStream(/*is_unknown_to_relay=*/false);
  EXPECT_EQ(GetState(), pb::STREAM_SUSPENDED);
}

}  // namespace
}  // namespace wavelength
