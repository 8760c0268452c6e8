#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class FailedRelayTest : public testing::Test {
 protected:
  // Locates after a disconnection from a relay whose links have just dropped.
  StreamReply LocateAfterDrop(bool has_reset_viewer) {
    ScriptedNode& relay = shard_.GetNode(stream_.relay);
    relay.link_rate = relay.link_rate / 10;
    return LocateAfterDisconnection(has_reset_viewer);
  }

  // `names` become unreachable, and then answer again.
  void InterruptNodes(const std::vector<std::string>& names) {
    for (const std::string& name : names) shard_.GetNode(name).is_responsive = false;
    shard_.RunFor(800ms);
    for (const std::string& name : names) shard_.ResumeNode(shard_.GetNode(name));
  }

  StreamReply LocateAfterDisconnection(bool has_reset_viewer) {
    pb::StreamReport& report = shard_.GetNode(stream_.relay).next_reports.emplace_back();
    report.set_kind(pb::REPORT_DISCONNECTED);
    report.set_stream_id(1);
    report.set_generation(stream_.generation);
    report.set_has_reset_viewer(has_reset_viewer);
    shard_.RunFor(300ms);
    return shard_.ExecuteCall({.kind = StreamCallKind::kLocate,
                               .stream_id = 1,
                               .sequence = 2,
                               .client_position = ClientPosition{1_MiB, 1s, 0},
                               .failed_relay = stream_.relay});
  }

  ScriptedShard shard_;
  const StreamReply stream_ = shard_.ExecuteCall(MakePlayCall(1));
};

TEST_F(FailedRelayTest, ViewerThatLeftACongestedRelayReturnsToIt) {
  EXPECT_EQ(LocateAfterDrop(/*has_reset_viewer=*/false).relay, stream_.relay);
}

TEST_F(FailedRelayTest, ViewerThatItsRelayHasResetMovesAtOnce) {
  const StreamReply reply = LocateAfterDrop(/*has_reset_viewer=*/true);
  EXPECT_FALSE(reply.problem);
  EXPECT_NE(reply.relay, stream_.relay);
}

TEST_F(FailedRelayTest, ViewerThatWasResetWhileEveryOriginFailedReturnsToItsRelay) {
  InterruptNodes({"origin-0", "origin-1"});
  EXPECT_EQ(LocateAfterDisconnection(/*has_reset_viewer=*/true).relay, stream_.relay);
}

TEST_F(FailedRelayTest, ViewerThatWasResetWhileAnOriginStayedUpMoves) {
  InterruptNodes({"origin-0"});
  const StreamReply reply = LocateAfterDisconnection(/*has_reset_viewer=*/true);
  EXPECT_FALSE(reply.problem);
  EXPECT_NE(reply.relay, stream_.relay);
}

TEST_F(FailedRelayTest, ADropSuspendsAStreamThatItsRelayHasLostInARestart) {
  ScriptedNode& relay = shard_.GetNode(stream_.relay);
  relay.amend_acknowledgement = [](const pb::NodeCommand& command, pb::NodeMessage& message) {
    for (const StreamId id : command.progress_queries()) message.add_reports()->set_stream_id(id);
  };
  shard_.RunFor(2s);
  for (ScriptedNode& node : shard_.nodes) node.link_rate = 10_kbps;
  shard_.RunFor(1s);
  EXPECT_EQ(shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}).state,
            pb::STREAM_SUSPENDED);
}

TEST_F(FailedRelayTest, ADropOfALinkWithOnlyAPausedStreamParksIt) {
  ASSERT_FALSE(shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = 1}).problem);
  shard_.GetNode(stream_.relay).link_rate = 10_kbps;
  shard_.RunFor(1s);
  EXPECT_EQ(shard_.ExecuteCall({.kind = StreamCallKind::kGet, .stream_id = 1}).state,
            pb::STREAM_PARKED);
}

}  // namespace
}  // namespace wavelength
