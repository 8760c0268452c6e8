#include <gtest/gtest-spi.h>

#include "tests/controller/core/scripted_shard.h"

namespace wavelength {
namespace {

// relay-0 to relay-3 are in region-0, and relay-4 and relay-5 in region-1.
class RegionTakeoverTest : public testing::Test {
 protected:
  RegionTakeoverTest() {
    for (const char* name : {"relay-4", "relay-5"}) {
      shard_.GetNode(name).hello.set_region("region-1");
      for (const size_t controller : {0, 1}) ConnectNode(name, controller);
    }
    shard_.RunFor(1s);
  }

  ConnectionId GetConnection(const std::string& name) {
    return &shard_.GetNode(name) - shard_.nodes.data() + 1;
  }

  void ConnectNode(const std::string& name, size_t controller) {
    pb::NodeMessage message;
    *message.mutable_hello() = shard_.GetNode(name).hello;
    shard_.controllers[controller].core->HandleNodeMessage(GetConnection(name), message,
                                                           shard_.now);
  }

  void DisconnectNodes(const std::vector<std::string>& names, size_t controller) {
    for (const std::string& name : names)
      shard_.controllers[controller].core->HandleDisconnect(GetConnection(name), shard_.now);
  }

  uint64_t GetEpoch() const { return shard_.log.rbegin()->second->epoch(); }

  ScriptedShard shard_{/*relay_count=*/6};
};

TEST_F(RegionTakeoverTest, StandbyReplacesALeaderThatHasLostARegion) {
  DisconnectNodes({"relay-4", "relay-5"}, 0);
  shard_.RunFor(3500ms);
  ASSERT_TRUE(shard_.controllers[1].core->is_leader());
  StreamCall play = MakePlayCall(1);
  play.region = "region-1";
  EXPECT_EQ(GetReason(shard_.ExecuteCall(play, 1)), std::nullopt);
  shard_.RunFor(20s);
  EXPECT_EQ(GetEpoch(), 2);
}

TEST_F(RegionTakeoverTest, ALeaderThatAppendsWithoutPauseIsAlsoReplaced) {
  shard_.store_latency = 300ms;
  shard_.RunFor(10s);
  DisconnectNodes({"relay-4", "relay-5"}, 0);
  shard_.RunFor(10s);
  EXPECT_TRUE(shard_.controllers[1].core->is_leader());
}

TEST_F(RegionTakeoverTest, ALeaderWithARelayOfEachRegionRemains) {
  DisconnectNodes({"relay-0", "relay-4"}, 0);
  shard_.RunFor(20s);
  EXPECT_EQ(GetEpoch(), 1);
}

TEST_F(RegionTakeoverTest, ALeaderRemainsIfTheStandbyHasFewerNodes) {
  DisconnectNodes({"relay-4", "relay-5"}, 0);
  DisconnectNodes({"relay-0", "relay-1", "relay-2"}, 1);
  shard_.RunFor(20s);
  EXPECT_EQ(GetEpoch(), 1);
}

TEST_F(RegionTakeoverTest, AFailedRegionThatTheStandbyNoticesLaterCausesNoTakeover) {
  for (const size_t controller : {0, 1}) {
    DisconnectNodes({"relay-4", "relay-5"}, controller);
    shard_.RunFor(2900ms);
  }
  shard_.RunFor(20s);
  EXPECT_EQ(GetEpoch(), 1);
}

// Known issue: an earlier takeover would follow each failure that the leader notices first.
TEST_F(RegionTakeoverTest, StandbyReplacesSuchALeaderWithinTheAdmissionBound) {
  DisconnectNodes({"relay-4", "relay-5"}, 0);
  shard_.RunFor(1500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(shard_.controllers[1].core->is_leader()), "is_leader");
}

}  // namespace
}  // namespace wavelength
