#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class RelayQuarantineTest : public ::testing::Test {
 protected:
  // Admits 30 streams, and reports the failure of relay-0 for at most `max_count` of its streams.
  void ReportFailures(int max_count, uint64_t quota_key) {
    std::vector<StreamId> ids;
    for (StreamId id = 1; id <= 30; ++id) {
      StreamCall play = MakePlayCall(id);
      play.quota_key = quota_key;
      if (shard_.ExecuteCall(play).relay == "relay-0" && max_count-- > 0) ids.push_back(id);
    }
    for (const StreamId id : ids) {
      const StreamCall locate{
          .kind = StreamCallKind::kLocate, .stream_id = id, .failed_relay = "relay-0"};
      EXPECT_NE(shard_.ExecuteCall(locate).relay, "relay-0");
    }
  }

  NodeAvailability GetAvailability() {
    return shard_.controllers[0].core->GetStatus(shard_.now).nodes.at(2).availability;
  }

  ScriptedShard shard_;
};

TEST_F(RelayQuarantineTest, AvoidsARelayThatFailsManyClientsForALimitedTime) {
  ReportFailures(30, 0);
  for (StreamId id = 100; id < 110; ++id)
    EXPECT_NE(shard_.ExecuteCall(MakePlayCall(id)).relay, "relay-0");
  EXPECT_EQ(GetAvailability(), NodeAvailability::kDraining);
  shard_.RunFor(5s);
  EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
}

TEST_F(RelayQuarantineTest, TheRecordOfAStreamThatItMovesNamesTheRelay) {
  StreamId id = 100;
  while (shard_.ExecuteCall(MakePlayCall(id)).relay != "relay-0") ++id;
  shard_.ExecuteCall({.kind = StreamCallKind::kPause, .stream_id = id});
  ReportFailures(30, 0);
  shard_.RunFor(500ms);
  std::vector<std::string> resources;
  for (const auto& [sequence, batch] : shard_.log) {
    for (const pb::LogRecord& record : batch->records()) {
      const pb::StreamRecord& stream = record.stream();
      if (!record.is_snapshot() && stream.stream_id() == id && stream.cause() == pb::CAUSE_DRAIN)
        resources.push_back(stream.resource());
    }
  }
  EXPECT_EQ(resources, std::vector<std::string>{"relay-0/egress"});
}

TEST_F(RelayQuarantineTest, StreamsReturnToTheirRelaysAfterTheWholeClusterRestarts) {
  std::map<StreamId, std::string> relays;
  for (StreamId id = 1; id <= 30; ++id) relays[id] = shard_.ExecuteCall(MakePlayCall(id)).relay;
  shard_.controllers[1].core.reset();
  shard_.RestartController(0);  // Scripted relays report no streams.
  shard_.RunFor(2s);
  int returned_count = 0;
  for (const auto& [id, relay] : relays) {
    const StreamCall locate{
        .kind = StreamCallKind::kLocate, .stream_id = id, .failed_relay = relay};
    returned_count += shard_.ExecuteCall(locate).relay == relay;
  }
  EXPECT_EQ(returned_count, 30);
}

TEST_F(RelayQuarantineTest, SilenceAfterASevereDropIsNotARelayFailure) {
  const std::string relay = shard_.ExecuteCall(MakePlayCall(1)).relay;
  for (ScriptedNode& node : shard_.nodes) node.link_rate = node.link_rate / 3;
  shard_.RunFor(1s);
  const StreamCall locate{.kind = StreamCallKind::kLocate, .stream_id = 1, .failed_relay = relay};
  EXPECT_EQ(shard_.ExecuteCall(locate).relay, relay);
  EXPECT_NE(shard_.ExecuteCall(locate).relay, relay);
}

TEST_F(RelayQuarantineTest, IgnoresTimeoutsJustAfterAShortOutage) {
  shard_.GetNode("relay-0").is_responsive = false;
  shard_.RunFor(800ms);
  shard_.ResumeNode(shard_.GetNode("relay-0"));
  shard_.RunFor(10ms);
  ReportFailures(30, 0);
  EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
}

TEST_F(RelayQuarantineTest, IgnoresTwoClients) {
  ReportFailures(2, 0);
  EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
}

TEST_F(RelayQuarantineTest, IgnoresManyStreamsOfOneClient) {
  ReportFailures(30, 7);
  EXPECT_EQ(GetAvailability(), NodeAvailability::kUp);
}

}  // namespace
}  // namespace wavelength
