// The ledger time of a standby that takes over from a leader which it has followed.
#include <gtest/gtest.h>

#include "protocol/ledger_time.h"
#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

class SecondTakeoverTest : public testing::Test {
 protected:
  Instant GetLedgerOrigin(size_t controller) {
    return shard.now - shard.controllers[controller].core->GetStatus(shard.now).ledger_time;
  }

  // Admits a stream on controller 0 and then stops it. Every node is `node_lead` ahead of it.
  // Returns by how much controller 1 has advanced the ledger time.
  Duration MeasureTakeoverJump(Duration node_lead) {
    EXPECT_FALSE(shard.ExecuteCall(MakePlayCall(1)).relay.empty());
    shard.RunFor(4s);
    const Instant origin = GetLedgerOrigin(0);
    for (ScriptedNode& node : shard.nodes) {
      node.amend_acknowledgement = [this, node_origin = origin - node_lead](
                                       const auto&, pb::NodeMessage& message) {
        message.set_ledger_time_us((shard.now - node_origin).count());
      };
    }
    shard.controllers[0].core.reset();
    shard.RunFor(5s);
    EXPECT_TRUE(shard.controllers[1].core->is_leader());
    return origin - GetLedgerOrigin(1);
  }

  ScriptedShard shard;
};

TEST_F(SecondTakeoverTest, ANodesLeadThatTheFormerLeaderIgnoredIsNotAdopted) {
  EXPECT_LE(std::chrono::abs(MeasureTakeoverJump(2s)), kMaxLedgerTimeJump);
}

TEST_F(SecondTakeoverTest, AStandbyThatOutlastsAShortOutageTakesTheNextLeadersTime) {
  shard.RunFor(1s);
  shard.controllers[0].core.reset();
  shard.controllers[1].is_paused = true;
  shard.now += 2s;
  shard.RestartController(0);
  shard.RunFor(1s);
  shard.controllers[1].is_paused = false;
  EXPECT_LE(std::chrono::abs(MeasureTakeoverJump(0s)), kMaxLedgerTimeJump);
}

TEST_F(SecondTakeoverTest, TheDelayOfASlowStoreIsStillCorrected) {
  shard.store_latency = 350ms;
  shard.RestartController(1);
  shard.RunFor(2s);
  EXPECT_EQ(MeasureTakeoverJump(0s), 0s);
}

}  // namespace
}  // namespace wavelength
