#include <gtest/gtest.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

constexpr Duration kOutage = 70s;

void SetLedgerTimeAhead(ScriptedShard& shard, ScriptedNode& node) {
  node.amend_acknowledgement = [&shard, start = shard.now](const auto&, pb::NodeMessage& message) {
    message.set_ledger_time_us((shard.now - start + kOutage).count());
  };
}

TEST(LedgerTimeTest, OnlyAControllerThatMissedTheOutageAdoptsANodesTime) {
  for (const bool is_standby_restarted : {false, true}) {
    ScriptedShard shard;
    shard.RunFor(4s);
    SetLedgerTimeAhead(shard, shard.GetNode("relay-0"));
    shard.controllers[0].core.reset();
    if (is_standby_restarted) shard.RestartController(1);
    shard.RunFor(2s);
    const ShardStatus status = shard.controllers[1].core->GetStatus(shard.now);
    ASSERT_TRUE(status.is_leader);
    EXPECT_EQ(status.ledger_time > kOutage, is_standby_restarted);
  }
}

TEST(LedgerTimeTest, ANodeThatConnectsAfterAnAdmissionDoesNotMoveTheTime) {
  ScriptedShard shard;
  shard.RunFor(4s);
  ScriptedNode& relay = shard.GetNode("relay-0");
  relay.is_responsive = false;
  shard.controllers[0].core.reset();
  shard.RestartController(1);
  const ControllerCore& core = *shard.controllers[1].core;
  while (!core.is_leader()) shard.RunFor(10ms);
  const Instant takeover_time = shard.now;
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1), 1).relay.empty());
  ASSERT_LT(shard.now - takeover_time, 2s);
  SetLedgerTimeAhead(shard, relay);
  shard.ResumeNode(relay, 1);
  shard.RunFor(1s);
  EXPECT_LT(shard.controllers[1].core->GetStatus(shard.now).ledger_time, kOutage);
}

TEST(LedgerTimeTest, ANodeThatIsTwoSecondsAheadDoesNotShiftAnAdmission) {
  ScriptedShard shard;
  shard.RunFor(4s);
  ScriptedNode& relay = shard.GetNode("relay-0");
  relay.is_responsive = false;
  shard.controllers[0].core.reset();
  shard.RestartController(1);
  ControllerCore& core = *shard.controllers[1].core;
  while (!core.is_leader()) shard.RunFor(10ms);
  ASSERT_FALSE(shard.ExecuteCall(MakePlayCall(1), 1).relay.empty());
  const Instant ledger_origin = shard.now - core.GetStatus(shard.now).ledger_time;
  relay.amend_acknowledgement = [&](const auto&, pb::NodeMessage& message) {
    message.set_ledger_time_us((shard.now - ledger_origin + 2s).count());
  };
  shard.ResumeNode(relay, 1);
  shard.RunFor(1s);
  EXPECT_EQ(core.GetStatus(shard.now).ledger_time, shard.now - ledger_origin);
}

TEST(LedgerTimeTest, StandbyThatOutlastsAnOutageTakesTheNextLeadersTime) {
  ScriptedShard shard;
  shard.controllers[0].core.reset();
  shard.controllers[1].is_paused = true;
  shard.now += kOutage;
  shard.RestartController(0);
  shard.RunFor(2s);
  shard.controllers[1].is_paused = false;
  shard.RunFor(2s);
  ASSERT_TRUE(shard.controllers[0].core->is_leader());
  shard.controllers[0].core.reset();
  shard.RunFor(2s);
  const ShardStatus status = shard.controllers[1].core->GetStatus(shard.now);
  ASSERT_TRUE(status.is_leader);
  EXPECT_LT(status.ledger_time, kOutage);
}

TEST(LedgerTimeTest, StreamsOfARelayThatReturnsWithALaterTimeAreReplanned) {
  ScriptedShard shard;
  shard.RunFor(4s);
  const StreamReply stream = shard.ExecuteCall(MakePlayCall(1));
  ScriptedNode& relay = shard.GetNode(stream.relay);
  relay.is_responsive = false;
  shard.RunFor(1s);
  relay.amend_acknowledgement = [&](const pb::NodeCommand& command, pb::NodeMessage& message) {
    message.set_ledger_time_us(command.ledger_time_us() + kOutage.count());
    pb::StreamReport& report = *message.add_reports();
    report.set_stream_id(1);
    report.set_generation(stream.generation);
    report.set_is_connected(true);
    report.set_is_clock_running(true);
  };
  shard.ResumeNode(relay);
  shard.RunFor(1s);
  EXPECT_TRUE(std::ranges::any_of(relay.commands, [](const pb::NodeCommand& command) {
    return std::ranges::count(command.progress_queries(), StreamId{1}) > 0;
  }));
}

}  // namespace
}  // namespace wavelength
