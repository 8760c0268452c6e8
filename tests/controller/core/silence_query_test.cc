#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class SilenceQueryTest : public testing::Test {
 protected:
  void ReportConnection() {
    pb::StreamReport& report = relay_.next_reports.emplace_back();
    report.set_kind(pb::REPORT_CONNECTED);
    report.set_stream_id(1);
    report.set_generation(stream_.generation);
    report.set_is_connected(true);
    shard_.RunFor(200ms);
  }

  bool IsConnectedAfter(Duration delay) {
    shard_.RunFor(delay);
    return shard_.ExecuteCall({.kind = StreamCallKind::kHeartbeat, .stream_id = 1}).is_connected;
  }

  ScriptedShard shard_;
  const StreamReply stream_ = shard_.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay_ = shard_.GetNode(stream_.relay);
};

TEST_F(SilenceQueryTest, ReplyStatesWhatTheRelayHasReported) {
  EXPECT_FALSE(IsConnectedAfter(0s));
  ReportConnection();
  EXPECT_TRUE(IsConnectedAfter(0s));
}

TEST_F(SilenceQueryTest, ViewerIsNotConnectedJustAfterItsRelayStopsAnswering) {
  ReportConnection();
  relay_.is_responsive = false;
  EXPECT_FALSE(IsConnectedAfter(820ms));
  EXPECT_TRUE(IsConnectedAfter(2s));  // Its data peers still hear the relay.
}

TEST_F(SilenceQueryTest, PartitionedControllerCausesNoFailover) {
  ReportConnection();
  for (ScriptedNode& node : shard_.nodes) node.is_responsive = false;
  for (int i = 0; i < 140; ++i) EXPECT_TRUE(IsConnectedAfter(10ms));
}

}  // namespace
}  // namespace wavelength
