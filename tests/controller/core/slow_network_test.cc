#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// Makes `relay` report each queried stream as connected, at the start of its last committed plan.
void AnswerProgressQueries(ScriptedNode& relay) {
  relay.amend_acknowledgement = [generations = std::map<StreamId, uint64_t>()](
                                    const pb::NodeCommand& command,
                                    pb::NodeMessage& message) mutable {
    for (const auto& commit : command.commits()) {
      generations[commit.stream_id()] = commit.generation();
    }
    for (const StreamId id : command.progress_queries()) {
      pb::StreamReport& report = *message.add_reports();
      report.set_stream_id(id);
      report.set_generation(generations[id]);
      report.set_is_connected(true);
      report.set_is_clock_running(true);
    }
  };
}

NodeAvailability GetAvailability(ScriptedShard& shard, const ScriptedNode& node) {
  const ShardStatus status = shard.controllers[0].core->GetStatus(shard.now);
  return status.nodes.at(&node - shard.nodes.data()).availability;
}

TEST(SlowNetworkTest, DropIsRenegotiatedFromLateProgressReports) {
  for (const Duration round_trip : {20ms, 150ms, 350ms}) {
    ScriptedShard shard(1);
    ScriptedNode& relay = shard.GetNode("relay-0");
    AnswerProgressQueries(relay);
    for (StreamId id = 1; id <= 20; ++id) ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(id)).problem);

    relay.link_rate = 30_Mbps;
    relay.round_trip = round_trip;
    shard.RunFor(300ms + 3 * round_trip);
    EXPECT_GT(shard.controllers[0].CountChanges(pb::CAUSE_CAPACITY_DROP), 0) << round_trip.count();
  }
}

TEST(SlowNetworkTest, NodeBehindAGrowingQueueStaysUp) {
  ScriptedShard shard(1);
  ScriptedNode& relay = shard.GetNode("relay-0");
  for (; relay.round_trip < 900ms; relay.round_trip += 5ms) {
    shard.RunFor(10ms);
    ASSERT_EQ(GetAvailability(shard, relay), NodeAvailability::kUp) << relay.round_trip.count();
  }
  shard.RunFor(2s);
  EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).problem);
}

TEST(SlowNetworkTest, SilentNodeIsUnreachableSoonAfterAnEarlierOutage) {
  ScriptedShard shard(1);
  ScriptedNode& relay = shard.GetNode("relay-0");
  relay.is_responsive = false;
  shard.RunFor(5s);
  shard.ResumeNode(relay);
  shard.RunFor(5s);
  ASSERT_EQ(GetAvailability(shard, relay), NodeAvailability::kUp);
  relay.is_responsive = false;
  shard.RunFor(900ms);
  EXPECT_EQ(GetAvailability(shard, relay), NodeAvailability::kUnreachable);
}

TEST(SlowStoreTest, StandbyTakesOverOnlyOnceTheLeaderHasFailed) {
  for (const Duration latency : {100ms, 300ms, 700ms}) {
    ScriptedShard shard;
    shard.store_latency = latency;
    shard.RunFor(20s);
    ASSERT_TRUE(shard.controllers[0].core->is_leader()) << latency.count();
    ASSERT_EQ(shard.log.rbegin()->second->epoch(), 1) << latency.count();

    shard.controllers[0].core.reset();
    shard.RunFor(700ms + 8 * latency);
    EXPECT_TRUE(shard.controllers[1].core->is_leader()) << latency.count();
  }
}

TEST(SlowStoreTest, StandbyReplacesALeaderThatReachesNoNode) {
  for (const Duration latency : {0ms, 100ms, 300ms}) {
    ScriptedShard shard;
    shard.store_latency = latency;
    shard.RunFor(10s);
    for (ConnectionId connection = 1; connection <= shard.nodes.size(); ++connection) {
      shard.controllers[0].core->HandleDisconnect(connection, shard.now);
    }
    shard.RunFor(2s + 20 * latency);
    EXPECT_TRUE(shard.controllers[1].core->is_leader()) << latency.count();
  }
}

}  // namespace
}  // namespace wavelength
